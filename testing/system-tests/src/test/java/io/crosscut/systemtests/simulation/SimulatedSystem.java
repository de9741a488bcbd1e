package io.crosscut.systemtests.simulation;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.Standby;
import io.crosscut.standby.store.ReserveDisk;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * The production nodes of both regions, with model services, clients and readers, under a {@link
 * PromiseChecker}.
 */
final class SimulatedSystem {

  static final List<String> READERS = List.of("reader-0", "reader-1");

  static final boolean VERBOSE = Boolean.getBoolean("simulation.verbose");

  private static final Duration TIME_WITHOUT_BACKUP = Duration.ofSeconds(2);

  /** A simulated thread cannot block, so a standby exits once its reserve file is empty. */
  static final ReserveDisk.Options RESERVE_OPTIONS =
      new ReserveDisk.Options(
          128 << 10,
          failure -> {
            throw failure;
          });

  static {
    if (!VERBOSE) {
      Stream.of(
              "io.microraft",
              "io.crosscut.agent",
              "io.crosscut.archive",
              "io.crosscut.consensus",
              "io.crosscut.coordinator",
              "io.crosscut.protocol.epoch",
              "io.crosscut.protocol.session",
              "io.crosscut.protocol.marker",
              "io.crosscut.platform.storage",
              "io.crosscut.protocol.writer",
              "io.crosscut.standby",
              "io.crosscut.standin.backlog",
              "io.crosscut.standin.log")
          .forEach(name -> System.setProperty("org.slf4j.simpleLogger.log." + name, "off"));
    }
  }

  final Simulation simulation;
  final PromiseChecker checker;
  final ConfigDistribution distribution = new ConfigDistribution();

  final LostCopyFaults lostCopies = new LostCopyFaults(this);
  private final SystemParameters parameters;
  private final DivergenceObserver divergences;
  private final List<SimulatedNode> standbys = new ArrayList<>();

  private final Map<String, Standby> runningStandbys = new HashMap<>();

  /** The newest timeline comes first. */
  private final List<PrimaryRegion> regions = new ArrayList<>();

  private PrimaryRegion primary;
  private ClusterLayout layout;
  private ClusterConfig standbyConfig;
  private Duration editedRetention;
  private ArchiveConfig archive;
  private BiConsumer<Platform, Standby> standbyListener = (_, _) -> {};
  private WatermarkReader.Reading latestReading;
  private long confirmedReadStartNanos;

  SimulatedSystem(Simulation simulation, SystemParameters parameters) {
    this(simulation, parameters, ClusterLayout.ONE_GROUP);
  }

  SimulatedSystem(Simulation simulation, SystemParameters parameters, ClusterLayout layout) {
    this.simulation = simulation;
    this.parameters = parameters;
    this.layout = layout;
    ClusterConfig config = createInitialConfig();
    standbyConfig = config;
    checker = new PromiseChecker(simulation, config);
    startPrimary(layout.defineSources(parameters, parameters.growsTopology()), 1, Map.of());
    if (parameters.hasExistingData()) {
      simulation.runFor(TIME_WITHOUT_BACKUP);
    }
    primary.startBackup(config);
    layout.listStandbys().forEach(this::startStandby);
    divergences = new DivergenceObserver(this, simulation.getHost(READERS.getFirst()));
    for (String name : READERS) {
      simulation
          .getHost(name)
          .startProcess(
              name,
              platform ->
                  new WatermarkPoller(platform, config, checker, this::createReadListener)
                      .readWatermark());
    }
  }

  /** Returns the primary region of the newest timeline. Earlier ones keep running. */
  PrimaryRegion getPrimary() {
    return primary;
  }

  ClusterLayout getLayout() {
    return layout;
  }

  /** Edits every host's configuration, and starts a group that {@code edited} adds. */
  void editLayout(ClusterLayout edited) {
    boolean addsGroup = edited.groupCount() > layout.groupCount();
    layout = edited;
    standbyConfig = createInitialConfig();
    primary.config =
        layout.createConfig(
            parameters,
            primary.config.listSources(StandinConfig.class).stream()
                .map(StandinConfig::toSourceTopology)
                .toList(),
            primary.config.getTimeline());
    distribution.announceEdit();
    if (addsGroup) {
      List<String> names = ClusterLayout.listStandbys(layout.groupCount());
      checker.addGroup(standbyConfig.listStandbys(layout.groupCount()));
      regions.forEach(region -> region.connectStandbys(names));
      names.forEach(this::startStandby);
    }
  }

  /** Edits the retention in the standbys' files; null restores the initial value. */
  void editRetention(Duration retention) {
    editedRetention = retention;
    editLayout(layout);
  }

  /**
   * Adds {@code [archive]} before the standbys' first event. {@code listener} sees each of their
   * starts.
   */
  void attachArchive(ArchiveConfig config, BiConsumer<Platform, Standby> listener) {
    archive = config;
    standbyListener = listener;
    standbyConfig = createInitialConfig();
  }

  /** Returns the hosts from which a standby can learn of a promotion. */
  List<String> listPromotionHosts() {
    return Stream.of(layout.listStandbys(), READERS, ClusterLayout.PROMOTED_COORDINATOR_HOSTS)
        .flatMap(List::stream)
        .toList();
  }

  /** Starts services with the state of cut {@code finalEpoch} on new hosts, and backs them up. */
  void startPromotedPrimary(long finalEpoch) throws IOException {

    startPrimary(
        checker.expected.getTopology().listSourcesAt(finalEpoch).stream()
            .map(source -> source.getDefinitionAt(finalEpoch))
            .toList(),
        2,
        checker.savedCuts.getContent(finalEpoch).entrySet().stream()
            .collect(Collectors.toMap(entry -> entry.getKey().name, Map.Entry::getValue)));
    for (ExpectedSource source : primary.sources) {
      primary.restoreBlobs(source);
    }
    primary.startBackup(primary.config);
  }

  List<SimulatedNode> listNodes() {
    return Stream.concat(
            regions.stream().flatMap(region -> region.nodes.stream()), standbys.stream())
        .toList();
  }

  List<String> listHosts() {
    return Stream.concat(
            regions.stream().map(region -> region.hosts), Stream.of(layout.listStandbys(), READERS))
        .flatMap(List::stream)
        .toList();
  }

  SimulatedNode getNode(String name) {
    return listNodes().stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
  }

  /** Returns the sources that both the topology and their agent's report show as diverged. */
  List<ExpectedSource> listDivergedSources() {
    return divergences.listDivergedSources();
  }

  /** Edits {@code disk_limit_bytes} of a running standby. */
  void setDiskLimit(String name, long limitBytes) {
    StandbyConfig standby = primary.config.getStandby(name);
    runningStandbys
        .get(name)
        .updateConfig(
            primary.config,
            new StandbyConfig(name, standby.address(), null, standby.dataDirectory(), limitBytes));
  }

  boolean isInTopology(ExpectedSource source) {
    return checker.expected.getTopology().findSource(source.timeline, source.name).isPresent();
  }

  private Consumer<WatermarkReader.Reading> createReadListener() {
    long startNanos = simulation.getNowNanos();
    return reading -> {
      latestReading = reading;
      if (reading.confirmed()) {
        confirmedReadStartNanos = Math.max(confirmedReadStartNanos, startNanos);
      }
    };
  }

  /** Returns the simulated time at which the latest confirmed read began. */
  long getConfirmedReadStartNanos() {
    return confirmedReadStartNanos;
  }

  WatermarkReader.Reading getLatestReading() {
    return latestReading;
  }

  /** Runs until all standbys store cut {@code epoch} and a reader has returned it. */
  void runUntilReplicated(long epoch, Duration timeout) {
    runUntil(
        "cut " + epoch + " is announced and on all standbys",
        () ->
            checker.getAnnouncedEpoch() >= epoch
                && checker.isFullyReplicated(
                    Math.max(epoch, checker.getRestorableCuts().findFirstPresent(epoch))),
        timeout);
  }

  /**
   * Runs until no standby has data from before cut {@code epoch}, or an orphaned lease stops the
   * floor.
   */
  void runUntilFreed(long epoch, Duration timeout) {
    runUntil(
        "the standbys have deleted the data before cut " + epoch,
        () ->
            !checker.expected.getRetention().leasedEpochs().isEmpty()
                || layout.listStandbys().stream()
                    .noneMatch(name -> checker.getImage(name).hasDataBefore(epoch)),
        timeout);
  }

  /** Evaluates {@code condition} every 10 ms, which costs less than after every event. */
  void runUntil(String description, BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = simulation.getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean() && simulation.getNowNanos() < deadlineNanos) {
      simulation.runFor(Duration.ofMillis(10));
    }
    if (!condition.getAsBoolean()) {
      throw new AssertionError(
          "convergence: timeout of "
              + timeout
              + " elapsed before: "
              + description
              + "; "
              + checker.expected.getTopology()
              + "; disks: "
              + layout.listStandbys().stream().map(checker::getImage).toList()
              + "; latest reading: "
              + latestReading);
    }
  }

  private void startPrimary(
      List<SourceTopology> sources, int timeline, Map<String, Lineage.Prefix> restoredCut) {
    primary =
        new PrimaryRegion(
            simulation,
            parameters,
            layout.createConfig(parameters, sources, timeline),
            distribution,
            restoredCut);
    regions.addFirst(primary);
    primary.sources.forEach(checker.expected::addSource);
  }

  private ClusterConfig createInitialConfig() {
    ObjectNode tree =
        ConfigTrees.toTree(
            layout.createConfig(parameters, layout.defineSources(parameters, false), 1));
    if (editedRetention != null) {
      tree.put("retention_s", editedRetention.toMillis() / 1e3);
    }
    return ConfigTrees.fromTree(tree).withHistory(null, archive);
  }

  private void startStandby(String name) {
    standbys.add(
        new SimulatedNode(
            name,
            simulation.getHost(name),
            platform -> {
              Standby standby = Standby.start(platform, standbyConfig, name, RESERVE_OPTIONS);
              runningStandbys.put(name, standby);
              standbyListener.accept(platform, standby);
              distribution.addReader(
                  platform,
                  () -> standby.updateConfig(standbyConfig, standbyConfig.getStandby(name)));
            }));
  }
}
