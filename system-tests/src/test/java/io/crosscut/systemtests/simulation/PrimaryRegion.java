package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;

import io.crosscut.agent.Agent;
import io.crosscut.coordinator.Coordinator;
import io.crosscut.core.codec.Json;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig.CoordinatorConfig;
import io.crosscut.core.config.NodeConfig.StandinConfig;
import io.crosscut.core.config.SourceTopology;
import io.crosscut.core.platform.Address;
import io.crosscut.core.source.BlobReference;
import io.crosscut.core.source.MarkerJournal;
import io.crosscut.core.topology.Generation;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.Simulation;
import io.crosscut.standins.StandinSource;
import io.crosscut.standins.log.ControlBlockDirectory;
import io.crosscut.standins.store.BlobFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** The coordinators, services, agents and clients of one timeline, on hosts of their own. */
final class PrimaryRegion {
  static final int INITIAL_STREAM_COUNT = 2;
  static final int MAX_STREAM_COUNT = 3;
  private static final String PROMOTED_PREFIX = "promoted-";
  static final List<String> PROMOTED_COORDINATOR_HOSTS =
      SimulatedClusters.COORDINATORS.stream().map(name -> PROMOTED_PREFIX + name).toList();

  private static final Duration LINK_LATENCY = Duration.ofMillis(40);
  private static final Duration JITTER = Duration.ofMillis(1);

  /**
   * With {@link SystemParameters#growsTopology}, it has a source and a stream still to be added.
   */
  final ClusterConfig config;

  final List<ExpectedSource> sources = new ArrayList<>();
  final List<String> coordinatorHosts;
  final List<String> hosts;
  final List<SimulatedNode> nodes = new ArrayList<>();
  final Map<String, Coordinator> coordinators = new TreeMap<>();
  private final Simulation simulation;
  private final SystemParameters parameters;
  private final Map<String, ModelService> services = new HashMap<>();
  private final List<Runnable> agentStarters = new ArrayList<>();
  private boolean backedUp;

  /** Starts the services and clients. {@code restoredCut} is empty on the first timeline. */
  PrimaryRegion(
      Simulation simulation,
      SystemParameters parameters,
      ClusterConfig config,
      Map<String, Lineage.Prefix> restoredCut) {
    this.simulation = simulation;
    this.parameters = parameters;
    this.config = config;
    coordinatorHosts =
        config.coordinators().stream().map(coordinator -> coordinator.address().host()).toList();
    hosts =
        Stream.concat(
                coordinatorHosts.stream(),
                config.standins().stream().map(standin -> standin.address().host()))
            .toList();
    simulation.getNetwork().setLatency(hosts, STANDBYS, LINK_LATENCY, JITTER);
    simulation.getNetwork().limitBandwidth(hosts, STANDBYS, parameters.linkBytesPerSecond());
    for (StandinConfig standin : config.standins()) {
      addSource(
          standin, restoredCut.isEmpty() ? List.of() : restoredCut.get(standin.name()).getWrites());
    }
    List<String> activeSources =
        sources.stream()
            .skip(parameters.sourceCount() - parameters.activeSourceCount())
            .map(source -> source.name)
            .toList();
    for (int index = 0; index < parameters.clientCount(); index++) {
      ModelClient client =
          new ModelClient(simulation, config, parameters, activeSources, services::get);
      client.start();
      if (index == 0 && parameters.hasBlobs() && simulation.getRandom().nextInt(6) == 0) {
        client.uploadLargeBlob();
      }
    }
  }

  /** Returns the sources at the start, or with {@code grown} those after the topology change. */
  static List<SourceTopology> defineSources(SystemParameters parameters, boolean grown) {
    return IntStream.range(0, parameters.sourceCount() + (grown ? 1 : 0))
        .mapToObj(
            index ->
                new SourceTopology(
                    "source-" + index,
                    "database",
                    IntStream.range(
                            0, grown && index == 1 ? MAX_STREAM_COUNT : INITIAL_STREAM_COUNT)
                        .mapToObj(stream -> "db/" + (index * MAX_STREAM_COUNT + stream))
                        .toList()))
        .toList();
  }

  static ClusterConfig createConfig(
      SystemParameters parameters, List<SourceTopology> sources, int timeline) {
    ObjectNode tree =
        Json.MAPPER.valueToTree(
            SimulatedClusters.createConfig(sources, parameters.epochIntervalMs()));
    tree.put("timeline", timeline).put("retention_s", parameters.retentionS());
    tree.get("standin")
        .forEach(
            standin ->
                ((ObjectNode) standin).put("backlog_limit_bytes", parameters.backlogLimitBytes()));
    tree.get("standby")
        .forEach(
            standby -> ((ObjectNode) standby).put("disk_limit_bytes", parameters.diskLimitBytes()));
    for (String table : timeline == 1 ? List.<String>of() : List.of("coordinator", "standin")) {
      tree.get(table)
          .forEach(
              node ->
                  ((ObjectNode) node)
                      .put("address", PROMOTED_PREFIX + node.get("address").asString()));
    }
    return Json.MAPPER.treeToValue(tree, ClusterConfig.class);
  }

  /** Starts the agents, and coordinators whose first topology is that of {@code initialConfig}. */
  void startBackup(ClusterConfig initialConfig) {
    backedUp = true;
    for (CoordinatorConfig node : initialConfig.coordinators()) {
      addNode(
          node.name(),
          node.address(),
          platform ->
              coordinators.put(
                  node.name(), Coordinator.start(platform, initialConfig, node.name())));
    }
    agentStarters.forEach(Runnable::run);
  }

  /** Writes the blob files of the cut that {@code source} was restored from. */
  void restoreBlobs(ExpectedSource source) throws IOException {
    BlobFiles files =
        new BlobFiles(
            getHost(source).getDisk().openDirectly(),
            config.getStandin(source.name).dataDirectory());
    for (BlobReference blob :
        new Lineage.Prefix(source.firstLineage, source.firstLineage.restoredCount).listBlobs()) {
      files.createDirectories();
      try (BlobFiles.Writer writer = files.openWriter(blob.id())) {
        writer.writeChunk(
            0, ByteBuffer.wrap(BlobUpload.createContent(blob.id(), (int) blob.size())));
        writer.syncBlob();
      }
    }
  }

  ModelService getService(String source) {
    return services.get(source);
  }

  /** Call this just before the disk of {@code source} is replaced. */
  void recordBreak(ExpectedSource source) throws IOException {
    source.recordBreak(readLastMarkerEpoch(source));
  }

  long readLastMarkerEpoch(ExpectedSource source) throws IOException {
    return MarkerJournal.readLastEpoch(
        getHost(source).getDisk().openDirectly(),
        config.findAgentOf(source.name).orElseThrow().dataDirectory());
  }

  boolean hasSealedService() {
    return services.values().stream().anyMatch(ModelService::isSealed);
  }

  SimulatedHost getHost(ExpectedSource source) {
    return simulation.getHost(config.getStandin(source.name).address().host());
  }

  private void addSource(StandinConfig standin, List<Write> restoredWrites) {
    ExpectedSource source =
        new ExpectedSource(standin.name(), config.getTimeline(), restoredWrites);
    boolean addedLater = sources.size() >= parameters.sourceCount();
    sources.add(source);

    if (parameters.hasExistingData() || source.timeline > 1) {
      source.justifyCause(Generation.Cause.EXISTING_DATA);
    }
    simulation
        .getNetwork()
        .setLatency(
            List.of(standin.address().host()),
            coordinatorHosts,
            Duration.ofMillis(simulation.getRandom().nextInt(parameters.maxAnnouncementDelayMs())),
            JITTER);
    ControlBlockDirectory controlBlocks =
        new SimulatedControlBlocks(simulation, getHost(source).getClock());
    addNode(
        source.name,
        standin.address(),
        platform ->
            services.put(
                source.name,
                new ModelService(
                    simulation,
                    platform,
                    config,
                    source,
                    controlBlocks,
                    () -> backedUp || addedLater)));
    String agent = config.findAgentOf(source.name).orElseThrow().name();
    SimulatedHost.EntryPoint entryPoint =
        platform ->
            Agent.start(
                platform,
                config,
                agent,
                new StandinSource(
                    config,
                    source.name,
                    platform.clock(),
                    platform.disk(),
                    controlBlocks,
                    (directory, _) ->
                        FlushedState.read(platform.disk(), directory, source).openReader(source)));
    for (String process :
        parameters.hasSpare() ? List.of(agent, agent + "-spare") : List.of(agent)) {
      agentStarters.add(() -> addNode(process, standin.address(), entryPoint));
    }
  }

  private void addNode(String name, Address address, SimulatedHost.EntryPoint entryPoint) {
    nodes.add(new SimulatedNode(name, simulation.getHost(address.host()), entryPoint));
  }
}
