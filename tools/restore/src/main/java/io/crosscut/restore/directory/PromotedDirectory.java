package io.crosscut.restore.directory;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The output of {@code promote}, locked against followers and other promotions until it is closed.
 */
final class PromotedDirectory implements Closeable {
  private record PromotionOwner(UUID ownerId) {}

  private static final FileFormat OWNER_FORMAT = new FileFormat("XPRO", 2, 1);
  private static final String OWNER_FILE = "promotion";
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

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

  /** Returns the durable id by which the catalog identifies this directory. */
  UUID getOrCreateOwnerId() throws IOException {
    Disk disk = new SystemDisk();
    Path file = directory.resolve(OWNER_FILE);
    UUID ownerId =
        AtomicFiles.readValue(disk, file, OWNER_FORMAT, PromotionOwner.class)
            .map(PromotionOwner::ownerId)
            .orElseGet(UUID::randomUUID);
    // Written even if it exists: a killed process may have left the rename unsynced.
    AtomicFiles.writeValue(disk, file, OWNER_FORMAT, new PromotionOwner(ownerId));
    return ownerId;
  }

  String describeLocation() throws IOException {
    return Files.readAllLines(HOST_NAME_FILE).getFirst() + ":" + directory.toRealPath();
  }

  /** See {@link FollowedDirectory#applyNewestCut}. */
  void applyNewestCut(CatalogClient catalog, DecisionClient decisions) throws IOException {
    try {
      copy.applyNewestCut(catalog, decisions);
    } catch (DataUnavailableException e) {
      throw new IOException(e.getMessage() + ". This command has fenced nothing", e);
    }
  }

  /** Applies the final cut, makes the services startable, and returns their configuration file. */
  Path finishPromotion(CatalogClient catalog, Promotion promotion) throws IOException {
    // The names stay, so that production's certificates and the standbys' configuration admit them.
    List<CoordinatorConfig> coordinators = new ArrayList<>();
    for (CoordinatorConfig coordinator : production.coordinators()) {
      coordinators.add(
          new CoordinatorConfig(
              coordinator.name(), ports.allocateAddress(), Path.of(coordinator.name())));
    }
    return copy.finishPromotion(
        catalog,
        promotion.finalWatermark().epoch(),
        promotion.timeline(),
        services -> addBackupNodes(services, coordinators));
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

  private ClusterConfig addBackupNodes(
      ClusterConfig services, List<CoordinatorConfig> coordinators) {
    List<StandbyConfig> standbys =
        production.standbys().stream()
            .map(
                standby ->
                    new StandbyConfig(
                        standby.name(),
                        standby.address(),
                        null,
                        standby.dataDirectory(),
                        standby.diskLimitBytes(),
                        standby.group(),
                        standby.httpAddress(),
                        standby.waitAddress()))
            .toList();
    List<AgentConfig> agents =
        services.sources().stream().map(source -> createAgent(source.name())).toList();
    return new ClusterConfig(
        services.clusterId(),
        services.timeline(),
        production.epochIntervalMs(),
        production.maxClockErrorMs(),
        production.retentionS(),
        null,
        coordinators,
        standbys,
        services.sources(),
        agents,
        null,
        production.tls());
  }

  private AgentConfig createAgent(String source) {
    Optional<AgentConfig> agent = production.findAgentOf(source);
    String name = agent.map(AgentConfig::name).orElse("agent-" + source);
    return new AgentConfig(
        name, source, Path.of(name), agent.map(AgentConfig::group).orElse(null), null);
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      copy.close();
    }
  }
}
