package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;

import io.crosscut.catalog.WatermarkReader;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.SourceTopology;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.Standby;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The production nodes of both regions, with model services, clients and readers, under a {@link
 * PromiseChecker}.
 */
final class SimulatedSystem {

  static final List<String> READERS = List.of("reader-0", "reader-1");
  static final boolean VERBOSE = Boolean.getBoolean("simulation.verbose");

  private static final Duration TIME_WITHOUT_BACKUP = Duration.ofSeconds(2);

  static {
    if (!VERBOSE) {
      Stream.of(
              "io.microraft",
              "io.crosscut.agent",
              "io.crosscut.consensus",
              "io.crosscut.coordinator",
              "io.crosscut.core.epoch",
              "io.crosscut.standby",
              "io.crosscut.standins.log")
          .forEach(name -> System.setProperty("org.slf4j.simpleLogger.log." + name, "off"));
    }
  }

  final Simulation simulation;
  final PromiseChecker checker;

  /** Whether an operator has started a promotion. */
  boolean promoting;

  private final SystemParameters parameters;
  private final List<SimulatedNode> standbys;
  private PrimaryRegion primary;
  private WatermarkReader.Reading latestReading;

  SimulatedSystem(Simulation simulation, SystemParameters parameters) {
    this.simulation = simulation;
    this.parameters = parameters;
    ClusterConfig config =
        PrimaryRegion.createConfig(parameters, PrimaryRegion.defineSources(parameters, false), 1);
    checker = new PromiseChecker(simulation, config);
    startPrimary(PrimaryRegion.defineSources(parameters, parameters.growsTopology()), 1, Map.of());
    if (parameters.hasExistingData()) {
      simulation.runFor(TIME_WITHOUT_BACKUP);
    }
    primary.startBackup(config);
    standbys =
        STANDBYS.stream()
            .map(
                name ->
                    new SimulatedNode(
                        name,
                        simulation.getHost(name),
                        platform -> Standby.start(platform, config, name)))
            .toList();
    for (String name : READERS) {
      simulation
          .getHost(name)
          .startProcess(
              name,
              platform ->
                  new WatermarkPoller(platform, config, checker, reading -> latestReading = reading)
                      .readWatermark());
    }
  }

  /** Returns the primary region of the newest timeline. Earlier ones keep running. */
  PrimaryRegion getPrimary() {
    return primary;
  }

  /** Starts services with the state of cut {@code finalEpoch} on new hosts, and backs them up. */
  void startPromotedPrimary(long finalEpoch) throws IOException {
    PrimaryRegion previous = primary;
    startPrimary(
        checker.expected.getTopology().listSourcesAt(finalEpoch).stream()
            .map(source -> source.getDefinitionAt(finalEpoch))
            .toList(),
        2,
        checker.savedCuts.getContent(finalEpoch));
    primary.copyBlobsFrom(previous);
    primary.startBackup(primary.config);
  }

  List<SimulatedNode> listNodes() {
    return Stream.concat(primary.nodes.stream(), standbys.stream()).toList();
  }

  SimulatedNode getNode(String name) {
    return listNodes().stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
  }

  Optional<ExpectedSource> findBrokenSource() {
    return primary.sources.stream().filter(ExpectedSource::isBroken).findFirst();
  }

  boolean isInTopology(ExpectedSource source) {
    return checker.expected.getTopology().findSource(source.timeline, source.name).isPresent();
  }

  WatermarkReader.Reading getLatestReading() {
    return latestReading;
  }

  /** Runs until all three standbys hold cut {@code epoch} and a reader has returned it. */
  void runUntilReplicated(long epoch, Duration timeout) {
    runUntil(
        "cut " + epoch + " is announced and on all three standbys",
        () ->
            checker.getAnnouncedEpoch() >= epoch
                && checker.isFullyReplicated(
                    Math.max(epoch, checker.getRestorableCuts().findFirstPresent(epoch))),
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
            PrimaryRegion.createConfig(parameters, sources, timeline),
            restoredCut);
    primary.sources.forEach(checker.expected::addSource);
  }
}
