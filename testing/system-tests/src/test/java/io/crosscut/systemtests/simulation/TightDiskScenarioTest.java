package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standbys with little more space than the live data and the retention need. */
final class TightDiskScenarioTest extends Scenario {
  private static final long DISK_BYTES = 4_000_000;
  private static final int KEY_COUNT = 48;
  private static final int VALUE_BYTES = 30_000;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(400);

  @Test
  void expiresCutsOnAFileSystemThatIsSmallerThanTheLimit() {
    startSystem(1000, 28, null);
    editDisks(disk -> disk.setCapacityBytes(DISK_BYTES));

    simulation.runFor(Duration.ofSeconds(90));

    assertThat(getMaxLossWindow()).isLessThan(Duration.ofSeconds(1));
  }

  /** The only segment is then as large as the file system, as in a store of version 1.0.0. */
  @Test
  void recoversWhenOtherFilesTakeTheFreeSpace() {
    startSystem(1000, 28, null);
    simulation.runFor(Duration.ofSeconds(30));

    editDisks(disk -> disk.setCapacityBytes(disk.getUsedBytes() * 11 / 10));
    simulation.runFor(TIMEOUT);

    awaitFreshCut();
    assertThat(hasFullStandby()).isFalse();
  }

  @Test
  void storesNewDataWhileCompactionUsesItsReserve() {
    List<Duration> lossWindows = new ArrayList<>(sampleLossWindowsWithSlowSyncs());
    long maxStaleCount = lossWindows.size() / 10;
    // KB282 can make any sample stale. A delay at the end must end too, and counts in full.
    while (lossWindows.getLast().toSeconds() >= 1
        && lossWindows.size() - countFreshSamples(lossWindows) <= maxStaleCount) {
      lossWindows.addAll(sampleLossWindowsWhileNotFull(Duration.ofMillis(10)));
    }

    assertThat(lossWindows.size() - countFreshSamples(lossWindows))
        .as("stale samples that KB282 causes")
        .isLessThanOrEqualTo(maxStaleCount);
  }

  /** The first seed with a stale sample ends the test, so one fresh schedule cannot pass it. */
  @Test
  @KnownBug(ids = "KB282", failure = "samples with a loss window under 1 s")
  void savesFreshCutsWithSlowSyncsForEverySeed() {
    for (int seed = 1; seed <= 10; seed++) {
      simulation = new Simulation(seed);

      List<Duration> lossWindows = sampleLossWindowsWithSlowSyncs();

      assertThat(countFreshSamples(lossWindows))
          .as("samples with a loss window under 1 s, with seed %d", seed)
          .isEqualTo(lossWindows.size());
    }
  }

  /** The limit is the documented minimum for 1.6 MB of live data, and bases are written slowly. */
  private List<Duration> sampleLossWindowsWithSlowSyncs() {
    startSystem(30_000, 1200, 5_000_000L);
    simulation.runFor(Duration.ofSeconds(20));
    editDisks(disk -> disk.setSyncLatency(Duration.ofMillis(100)));
    return sampleLossWindowsWhileNotFull(Duration.ofSeconds(30));
  }

  private static long countFreshSamples(List<Duration> lossWindows) {
    return lossWindows.stream().filter(window -> window.toSeconds() < 1).count();
  }

  /** The live data of 1.6 MB takes almost half of the limit. */
  @Test
  @KnownBug(ids = "KB105", failure = "loss window with a limit of 3,400,000 bytes")
  void savesFreshCutsWhenTheLiveDataTakesAlmostHalfOfTheLimit() {
    startSystem(30_000, 1200, 3_400_000L);
    simulation.runFor(Duration.ofSeconds(20));
    editDisks(disk -> disk.setSyncLatency(Duration.ofMillis(100)));

    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getLossWindow())
        .as("loss window with a limit of 3,400,000 bytes")
        .isLessThan(Duration.ofSeconds(1));
  }

  /** A standby is full at 2.6 MB, and the same 1.5 MB are briefly in deltas and in a base. */
  @Test
  void storesNewDataUntilItHasDeletedTheDeltasOfALargerBase() {
    runUntilALargerBaseIsBuilt();
    assertNeverFull(FAULT_DURATION);
  }

  @Test
  void storesNewDataAfterARestartBesideTheDeltasOfALargerBase() {
    runUntilALargerBaseIsBuilt();
    for (int durationMs = 100; durationMs < 3000; durationMs += 50) {
      system.listNodes().stream()
          .filter(node -> STANDBYS.contains(node.name))
          .forEach(node -> node.getProcess().kill());
      system.listNodes().forEach(SimulatedNode::startIfStopped);
      var _ = sampleLossWindowsWhileNotFull(Duration.ofMillis(durationMs));
    }
  }

  private void runUntilALargerBaseIsBuilt() {
    startSystem(0, 0, 1, 3_500_000L, 2.0);
    simulation.runFor(Duration.ofSeconds(1));
    IntStream.range(0, KEY_COUNT).forEach(this::submitWrite);
    simulation.runFor(Duration.ofSeconds(1));
    editDisks(disk -> disk.setSyncLatency(Duration.ofMillis(50)));

    system.runUntil(
        "a standby has the deltas and both bases",
        () ->
            system.getLatestReading().reports().stream()
                .anyMatch(report -> report.storage().usedBytes() > 2_700_000),
        TIMEOUT);
  }

  /**
   * A standby is full at 4.5 MB. The backlog of 2 MB fits beside the 1.5 MB of live data, but not
   * beside the further 1.2 MB of the 150 cuts that are stored when the outage starts.
   */
  @Test
  void expiresCutsDuringAnOutageToMakeRoomForTheBacklog() {
    startSystem(0, 0, 1, 6_000_000L, 2.0);
    writeAtFixedRate(0);
    simulation.runFor(WRITE_INTERVAL.multipliedBy(KEY_COUNT));
    for (int round = 0; round < 2; round++) {
      Duration timeout = Duration.ofSeconds(60);
      system.runUntil("under 100 cuts are stored", () -> countStoredCuts() < 100, timeout);
      system.runUntil("150 cuts are stored", () -> countStoredCuts() >= 150, timeout);
      List<String> primaryHosts = system.getPrimary().hosts;
      simulation.getNetwork().partition(primaryHosts, STANDBYS);
      simulation.runFor(Duration.ofSeconds(26));
      assertThat(countStoredCuts()).as("stored cuts at the end of the outage").isLessThan(50);
      simulation.getNetwork().healAll();

      assertNeverFull(TIMEOUT);
    }
  }

  /** The limit is below the documented size for this backlog, so the standbys can become full. */
  @Test
  void savesTheBacklogOfALongerOutageWithoutAGap() {
    startSystem(0, 0, 1, 6_000_000L, 2.0);
    writeAtFixedRate(0);
    for (int round = 0; round < 2; round++) {
      simulation.runFor(Duration.ofSeconds(17));
      simulation.getNetwork().partition(system.getPrimary().hosts, STANDBYS);
      simulation.runFor(Duration.ofSeconds(35));
      simulation.getNetwork().healAll();
      simulation.runFor(TIMEOUT);

      assertThat(getLossWindow())
          .as("loss window after the outage")
          .isLessThan(Duration.ofSeconds(1));
    }
    assertThat(system.checker.getAnnouncedWatermark().savedEpochs().listRanges()).hasSize(1);
  }

  /**
   * In one case the catalog's leader has the large disk, and would wait for twice the retention.
   * The live data and 30 s of writes take about 4.1 MB, and a small disk is full at 4.5 MB.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void expiresCutsWhenOnlyTwoStandbysAreFull(int largeStandbyIndex) {
    startSystem(0, 0, 1, null, 30.0);
    writeAtFixedRate(0);
    STANDBYS.stream()
        .filter(name -> !name.equals(STANDBYS.get(largeStandbyIndex)))
        .forEach(name -> system.setDiskLimit(name, 6_000_000));

    simulation.runFor(Duration.ofSeconds(80));

    assertThat(getMaxLossWindow()).isLessThan(Duration.ofSeconds(2));
  }

  private void startSystem(int valueBytes, int maxThinkTimeMs, Long diskLimitBytes) {
    startSystem(2, valueBytes, maxThinkTimeMs, diskLimitBytes, 2.0);
  }

  private void startSystem(
      int clientCount, int valueBytes, int maxThinkTimeMs, Long diskLimitBytes, double retentionS) {
    startSystem(
        SystemParameters.createBuilder()
            .withClientCount(clientCount)
            .withMaxThinkTimeMs(maxThinkTimeMs)
            .withValueBytes(valueBytes)
            .withRetentionS(retentionS)
            .withDiskLimitBytes(diskLimitBytes)
            .build(),
        ClusterLayout.ONE_GROUP,
        2);
  }

  /** Overwrites the keys in turn, so that no size depends on the simulation's seed. */
  private void writeAtFixedRate(int writeIndex) {
    submitWrite(writeIndex);
    simulation.schedule(WRITE_INTERVAL.toNanos(), () -> writeAtFixedRate(writeIndex + 1));
  }

  private void submitWrite(int writeIndex) {
    ExpectedSource source = getSource(writeIndex % 2);
    ByteBuffer key = ByteBuffer.allocate(Integer.BYTES).putInt(0, writeIndex % KEY_COUNT);
    byte[] value = new byte[VALUE_BYTES];
    new Random(writeIndex).nextBytes(value);
    Write write =
        BlobDamageFaults.createWrite(source, writer -> writer.put(key, ByteBuffer.wrap(value)));
    system.getPrimary().getService(source.name).submitWrite(write, HybridTimestamp.ZERO, _ -> {});
  }

  private long countStoredCuts() {
    return system.checker.getSavedEpoch() - system.checker.expected.getRetention().floorEpoch();
  }

  private void editDisks(Consumer<SimulatedDisk> editor) {
    STANDBYS.forEach(name -> editor.accept(simulation.getHost(name).getDisk()));
  }

  private void assertNeverFull(Duration duration) {
    assertThat(sampleLossWindowsWhileNotFull(duration).getLast()).isLessThan(Duration.ofSeconds(1));
  }

  /** Asserts every 10 ms that no standby is full. */
  private List<Duration> sampleLossWindowsWhileNotFull(Duration duration) {
    List<Duration> lossWindows = new ArrayList<>();
    long endNanos = simulation.getNowNanos() + duration.toNanos();
    while (simulation.getNowNanos() < endNanos) {
      simulation.runFor(Duration.ofMillis(10));
      assertThat(hasFullStandby()).as("full at %d ns", simulation.getNowNanos()).isFalse();
      lossWindows.add(getLossWindow());
    }
    return lossWindows;
  }

  private boolean hasFullStandby() {
    return system.getLatestReading().reports().stream().anyMatch(report -> report.storage().full());
  }
}
