package io.crosscut.restore.directory;

import static java.util.Objects.requireNonNull;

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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@code --output} of {@code promote}: one directory that serves all sources. */
public final class PromotedDirectory implements PromotionTarget {
  private final Path directory;
  private final ClusterConfig production;
  private final int timeline;
  private final boolean startsServices;
  private final PortReservation ports = new PortReservation();
  private @Nullable FollowedDirectory copy;

  public PromotedDirectory(
      Path directory, ClusterConfig production, int timeline, boolean startsServices) {
    this.directory = directory;
    this.production = production;
    this.timeline = timeline;
    this.startsServices = startsServices;
  }

  @Override
  public List<String> describeActivation(
      CatalogClient catalog, RestorePlan plan, @Nullable Promotion committed) throws IOException {
    requireOwnTimeline();
    try (RestoreDirectory output = new RestoreDirectory(directory, production.clusterId(), true)) {
      if (committed != null && !committed.location().equals(describeLocation())) {
        return List.of("Timeline %d belongs to %s.".formatted(timeline, committed.location()));
      }
      // A warm copy needs them too if it is incomplete or damaged, which only reading it shows.
      if (output.readAppliedCut().isEmpty()) {
        plan.requireEvictedLayers(catalog.getDeltaReader());
      }
      return List.of(
          "%s %s, and %s %s."
              .formatted(
                  describeLocation(),
                  output.hasState() ? "continues from its copy" : "restores the whole cut",
                  startsServices ? "starts" : "configures",
                  plan.sources().stream()
                      .map(source -> source.source().name())
                      .collect(Collectors.joining(", "))));
    }
  }

  /** Stops the follower. */
  @Override
  public void acquireTarget() throws IOException {
    requireOwnTimeline();
    copy = FollowedDirectory.takeOver(directory, production);
  }

  private void requireOwnTimeline() {
    Path configFile = directory.resolve(ConfigFiles.FILE_NAME);
    if (Files.exists(configFile) && ConfigFiles.read(configFile).getTimeline() != timeline) {
      throw new UsageException(
          "--output "
              + directory
              + " contains services that do not belong to timeline "
              + timeline
              + "; choose an empty directory or the output of 'crosscut follow'");
    }
  }

  private FollowedDirectory getCopy() {
    return requireNonNull(copy, "acquireTarget was not called");
  }

  @Override
  public void requireNoOtherServices(@Nullable Promotion committed) throws IOException {
    getCopy().requireNoOtherPromotion(timeline, committed == null ? null : committed.getEpoch());
    if (isFinished() && !getCopy().hasFinalCut()) {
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

  @Override
  public Owner getOwner() throws IOException {
    return new Owner(
        new OwnerFile(new SystemDisk(), directory).getOrCreateId(), describeLocation(), null);
  }

  /** A snapshot of the disk has the same id, so only a finished directory may have moved. */
  @Override
  public boolean isOwnerOf(Promotion promotion) throws IOException {
    Owner owner = getOwner();
    return promotion.ownerId().equals(owner.id())
        && (isFinished() || promotion.location().equals(owner.location()));
  }

  /** Returns whether the services are startable. */
  private boolean isFinished() {
    return Files.exists(directory.resolve(ConfigFiles.FILE_NAME));
  }

  private String describeLocation() throws IOException {
    return OutputPaths.describeLocation(directory);
  }

  @Override
  public long preparePromotion(
      CatalogClient catalog, DecisionClient decisions, @Nullable Long earlierEpoch)
      throws IOException {
    RestorePlan plan =
        earlierEpoch == null
            ? getCopy().applyNewestCut(catalog, decisions)
            : getCopy().applyEarlierCut(catalog, decisions, earlierEpoch);
    ClusterConfig services =
        getCopy()
            .validateServices(
                plan, timeline, createConfigEditor(/* ownerId= */ new UUID(0, 0), plan.breaks()));
    if (startsServices) {
      requireStartable(services);
    }
    return plan.epoch();
  }

  @Override
  public String activateServices(
      CatalogClient catalog,
      DecisionClient decisions,
      Promotion promotion,
      List<HistoryBreak> breaks)
      throws IOException, InterruptedException {
    Path configFile =
        getCopy()
            .finishPromotion(
                catalog,
                promotion.getEpoch(),
                promotion.timeline(),
                createConfigEditor(promotion.ownerId(), breaks));
    PromotedConfig.addLateBreaks(configFile, breaks);
    if (startsServices) {
      startServices();
    }
    return configFile.toString();
  }

  private UnaryOperator<ClusterConfig> createConfigEditor(UUID ownerId, List<HistoryBreak> breaks)
      throws IOException {
    PromotedConfig config = new PromotedConfig(production, ports);
    return services -> config.addBackupNodes(services, breaks).withPromotionId(ownerId);
  }

  /** Starts the services that do not run, and waits until all accept requests. */
  private void startServices() throws IOException, InterruptedException {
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
      if (copy != null) {
        copy.close();
      }
    }
  }
}
