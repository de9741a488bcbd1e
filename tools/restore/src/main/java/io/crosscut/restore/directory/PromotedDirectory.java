package io.crosscut.restore.directory;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code promote}, locked against followers and other promotions until it is closed.
 */
final class PromotedDirectory implements Closeable {
  private final Path directory;
  private final ClusterConfig production;
  private final FollowedDirectory copy;
  private final PortReservation ports = new PortReservation();

  /**
   * Stops the follower, or throws a {@link UsageException} if the directory cannot start {@code
   * timeline}.
   */
  PromotedDirectory(Path directory, ClusterConfig production, int timeline) throws IOException {
    this.directory = directory;
    this.production = production;
    Path configFile = directory.resolve(ConfigFiles.FILE_NAME);
    if (Files.exists(configFile) && ConfigFiles.read(configFile).getTimeline() != timeline) {
      throw new UsageException(
          "--output "
              + directory
              + " contains services that do not belong to timeline "
              + timeline
              + "; choose an empty directory or the output of 'crosscut follow'");
    }
    copy = FollowedDirectory.takeOver(directory, production);
  }

  /**
   * Throws a {@link UsageException} if the directory has other services than those of {@code
   * committed}, the promotion to {@code timeline} if there is one.
   */
  void requireNoOtherServices(int timeline, @Nullable Promotion committed) throws IOException {
    copy.requireNoOtherPromotion(
        timeline, committed == null ? null : committed.finalWatermark().epoch());
    if (isFinished() && !copy.hasFinalCut()) {
      throw new UsageException(
          "--output %s has a %s that no promotion has written; move that file out of it"
              .formatted(directory, ConfigFiles.FILE_NAME));
    }
  }

  /** Throws a {@link UsageException} if {@link #startServices} could not create its directories. */
  private void requireStartable(ClusterConfig services) {
    for (Path path :
        List.of(directory.resolve(NodeSupervisor.LOG_DIRECTORY), services.getControlDirectory())) {
      Path existingPath = OutputPaths.findExistingPath(path);
      if (!Files.isDirectory(existingPath) || !Files.isWritable(existingPath)) {
        throw new UsageException(
            "the promoted services could not start, because "
                + existingPath
                + " is not a writable directory; correct that, or add --no-start");
      }
    }
  }

  /** Returns the durable id by which the catalog identifies this directory. */
  UUID getOrCreateOwnerId() throws IOException {
    return new OwnerFile(new SystemDisk(), directory).getOrCreateId();
  }

  /** Returns whether the services are startable. */
  boolean isFinished() {
    return Files.exists(directory.resolve(ConfigFiles.FILE_NAME));
  }

  String describeLocation() throws IOException {
    return OutputPaths.describeLocation(directory);
  }

  /**
   * Does all of {@link #finishPromotion} that is reversible, for {@code intactEpoch} or else the
   * newest saved cut, and returns that cut's epoch.
   */
  long preparePromotion(
      CatalogClient catalog,
      DecisionClient decisions,
      int timeline,
      boolean startsServices,
      @Nullable Long intactEpoch)
      throws IOException {
    RestorePlan plan =
        intactEpoch == null
            ? copy.applyNewestCut(catalog, decisions)
            : copy.applyEarlierCut(catalog, decisions, intactEpoch);
    ClusterConfig services =
        copy.validateServices(plan, timeline, createConfigEditor(plan.breaks()));
    if (startsServices) {
      requireStartable(services);
    }
    return plan.epoch();
  }

  /**
   * Applies the final cut, which {@code breaks} flag, makes the services startable, and returns
   * their configuration file.
   */
  Path finishPromotion(CatalogClient catalog, Promotion promotion, List<HistoryBreak> breaks)
      throws IOException {
    Path configFile =
        copy.finishPromotion(
            catalog,
            promotion.finalWatermark().epoch(),
            promotion.timeline(),
            createConfigEditor(breaks));
    PromotedConfig.addLateBreaks(configFile, breaks);
    return configFile;
  }

  private UnaryOperator<ClusterConfig> createConfigEditor(List<HistoryBreak> breaks)
      throws IOException {
    PromotedConfig config = new PromotedConfig(production, ports);
    return services -> config.addBackupNodes(services, breaks);
  }

  /** Starts the services that do not run, and waits until all accept requests. */
  void startServices() throws IOException, InterruptedException {
    try (Launcher launcher = new Launcher(Launcher.Lifetime.DETACHED)) {
      NodeSupervisor cluster = new NodeSupervisor(directory, launcher);
      List<LocalNode> nodes = cluster.listSourceNodes();
      ClusterReadiness.startAndAwait(cluster, nodes);
      for (SourceConfig source : cluster.getConfig().sources()) {
        try {
          Connectors.getByConfig(source).awaitService(cluster.getConfig(), source.name());
        } catch (IOException e) {
          String logFile =
              nodes.stream()
                  .filter(node -> node.name().equals(source.name()))
                  .findFirst()
                  .map(node -> cluster.getLogFile(node).toString())
                  .orElse("its log");
          throw new IOException(
              "%s accepts no requests (%s); see %s, and repeat this command"
                  .formatted(source.name(), e.getMessage(), logFile),
              e);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      copy.close();
    }
  }
}
