package io.crosscut.systemtests.simulation;

import io.crosscut.agent.Agent;
import io.crosscut.agent.election.HostIdentity;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.Source;
import io.crosscut.coordinator.Coordinator;
import io.crosscut.platform.Address;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.simulation.SharedLink;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.Simulation;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinSource;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standin.store.BlobFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The coordinators, services, agents and clients of one timeline, on hosts of their own. */
final class PrimaryRegion {
  /** False models clients of an earlier release. */
  boolean sendsDependencies = true;

  private static final Duration LINK_LATENCY = Duration.ofMillis(40);
  private static final Duration JITTER = Duration.ofMillis(1);

  /**
   * With {@link SystemParameters#growsTopology}, it has a source and a stream still to be added.
   */
  ClusterConfig config;

  final List<ExpectedSource> sources = new ArrayList<>();
  final List<String> coordinatorHosts;
  final List<String> hosts;
  final List<SimulatedNode> nodes = new ArrayList<>();
  final Map<String, Coordinator> coordinators = new TreeMap<>();

  /** The epochs of forged tokens, and of replies by a service that lost its key with its disk. */
  final Set<Long> unprovenEpochs = new HashSet<>();

  private final Simulation simulation;
  private final SystemParameters parameters;
  private final Map<String, ModelService> services = new HashMap<>();
  private final Map<String, ModelService> clonedServices = new HashMap<>();
  private final Map<String, ControlBlockDirectory> controlBlocksBySource = new HashMap<>();
  private final Map<String, SourceFailures> failuresBySource = new HashMap<>();
  private final Map<String, Agent> agents = new HashMap<>();
  private final List<Runnable> agentStarters = new ArrayList<>();
  private final List<ModelClient> clients = new ArrayList<>();
  private final SharedLink link;
  private final ConfigDistribution distribution;
  private boolean backedUp;

  /** Starts the services and clients. {@code restoredCut} is empty on the first timeline. */
  PrimaryRegion(
      Simulation simulation,
      SystemParameters parameters,
      ClusterConfig config,
      ConfigDistribution distribution,
      Map<String, Lineage.Prefix> restoredCut) {
    this.distribution = distribution;
    this.simulation = simulation;
    this.parameters = parameters;
    this.config = config;
    coordinatorHosts =
        config.coordinators().stream().map(coordinator -> coordinator.address().host()).toList();
    hosts =
        Stream.concat(
                coordinatorHosts.stream(),
                config.listSources(StandinConfig.class).stream()
                    .map(standin -> standin.address().host()))
            .toList();
    link = simulation.getNetwork().createLink(parameters.linkBytesPerSecond());
    connectStandbys(config.standbys().stream().map(StandbyConfig::name).toList());
    for (StandinConfig standin : config.listSources(StandinConfig.class)) {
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
          new ModelClient(
              simulation,
              config,
              parameters,
              activeSources,
              this::selectService,
              () -> sendsDependencies);
      clients.add(client);
      client.start();
      if (index == 0 && parameters.hasBlobs() && simulation.getRandom().nextInt(6) == 0) {
        client.uploadLargeBlob();
      }
    }
  }

  /** Returns a client of the current release that sends only the requests that it is told to. */
  ModelClient createClient() {
    return new ModelClient(
        simulation, config, parameters, List.of(), this::selectService, () -> true);
  }

  void stopClients() {
    clients.forEach(ModelClient::stop);
  }

  void connectStandbys(List<String> standbys) {
    simulation.getNetwork().setLatency(hosts, standbys, LINK_LATENCY, JITTER);
    simulation.getNetwork().routeThroughLink(hosts, standbys, link);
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
            config.getSource(source.name, StandinConfig.class).dataDirectory());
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

  /** Returns the last process of the source's agent that has started. */
  Agent getAgent(ExpectedSource source) {
    return agents.get(source.name);
  }

  SourceFailures getFailures(ExpectedSource source) {
    return failuresBySource.get(source.name);
  }

  ControlBlockDirectory getControlBlocks(ExpectedSource source) {
    return controlBlocksBySource.get(source.name);
  }

  /** Sends half of the requests for {@code source} to {@code clone}, unless that is null. */
  void shareRequests(ExpectedSource source, ModelService clone) {
    clonedServices.put(source.name, clone);
  }

  long findOpenEpoch() {
    return coordinators.values().stream()
        .mapToLong(node -> node.createReport().openEpoch())
        .max()
        .orElse(0);
  }

  /** Returns an identity whose MAC address depends only on {@code hostName}. */
  static HostIdentity createHostIdentity(String hostName) {
    return new HostIdentity(hostName, List.of("mac-" + hostName));
  }

  /** Starts agent {@code name} for the service of {@code source} on the platform's host. */
  static Agent startAgent(
      Platform platform,
      ClusterConfig config,
      String name,
      HostIdentity host,
      ExpectedSource source,
      ControlBlockDirectory controlBlocks) {
    return Agent.start(
        platform, config, name, host, createSource(platform, config, source, controlBlocks));
  }

  private static Source createSource(
      Platform platform,
      ClusterConfig config,
      ExpectedSource source,
      ControlBlockDirectory controlBlocks) {
    return new StandinSource(
        () -> config,
        source.name,
        platform.clock(),
        platform.disk(),
        (directory, snapshotDirectory) ->
            FlushedState.openSnapshot(platform.disk(), directory, snapshotDirectory, source),
        _ -> controlBlocks);
  }

  private ModelService selectService(String source) {
    ModelService clone = clonedServices.get(source);
    return clone != null && simulation.getRandom().nextBoolean() ? clone : services.get(source);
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

  boolean hasBlobs() {
    return parameters.hasBlobs();
  }

  boolean refusesWrites() {
    return services.values().stream().allMatch(ModelService::refusesWrites);
  }

  boolean hasSealedService() {
    return services.values().stream().anyMatch(ModelService::isSealed);
  }

  SimulatedHost getHost(ExpectedSource source) {
    return simulation.getHost(config.getSource(source.name, StandinConfig.class).address().host());
  }

  private void addSource(StandinConfig standin, List<Write> restoredWrites) {
    ExpectedSource source =
        new ExpectedSource(standin.name(), config.getTimeline(), restoredWrites);
    boolean addedLater = sources.size() >= parameters.sourceCount();
    sources.add(source);

    if (parameters.hasExistingData() || source.timeline > 1) {
      source.allowCause(Generation.Cause.EXISTING_DATA);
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
    controlBlocksBySource.put(source.name, controlBlocks);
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
                    () -> backedUp || addedLater,
                    unprovenEpochs)));
    String agent = config.findAgentOf(source.name).orElseThrow().name();
    SourceFailures failures = new SourceFailures(simulation.getRandom());
    failuresBySource.put(source.name, failures);
    SimulatedHost.EntryPoint entryPoint =
        platform -> {
          Agent started =
              Agent.start(
                  platform,
                  config,
                  agent,
                  createHostIdentity(standin.address().host()),
                  failures.decorateSource(createSource(platform, config, source, controlBlocks)));
          agents.put(source.name, started);
          distribution.addReader(platform, () -> started.updateConfig(config));
        };
    for (String process :
        parameters.hasSpare() ? List.of(agent, agent + "-spare") : List.of(agent)) {
      agentStarters.add(() -> addNode(process, standin.address(), entryPoint));
    }
  }

  private void addNode(String name, Address address, SimulatedHost.EntryPoint entryPoint) {
    nodes.add(new SimulatedNode(name, simulation.getHost(address.host()), entryPoint));
  }
}
