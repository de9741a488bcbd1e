package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standbys with little more space than the live data and the retention need. */
final class TightDiskScenarioTest extends Scenario {
  private static final long DISK_BYTES = 4_000_000;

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

  /** The limit is the documented minimum for 1.6 MB of live data, and bases are written slowly. */
  @Test
  void storesNewDataWhileCompactionUsesItsReserve() {
    startSystem(30_000, 1200, 5_000_000L);
    simulation.runFor(Duration.ofSeconds(20));
    editDisks(disk -> disk.setSyncLatency(Duration.ofMillis(100)));

    assertNeverFull(Duration.ofSeconds(30));
  }

  /** The backlog fits only if the cuts from before the outage have made room for it. */
  @Test
  void expiresCutsDuringAnOutageToMakeRoomForTheBacklog() {
    startSystem(30_000, 1200, 6_000_000L);
    for (int round = 0; round < 2; round++) {
      simulation.runFor(Duration.ofSeconds(17));
      List<String> primaryHosts = system.getPrimary().hosts;
      simulation.getNetwork().partition(primaryHosts, STANDBYS);
      simulation.runFor(Duration.ofSeconds(35));
      simulation.getNetwork().healAll();

      assertNeverFull(TIMEOUT);
    }
  }

  /**
   * In one case the catalog's leader has the large disk, and would wait for twice the retention.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void expiresCutsWhenOnlyTwoStandbysAreFull(int largeStandbyIndex) {
    startSystem(30_000, 1200, null, 30.0);
    STANDBYS.stream()
        .filter(name -> !name.equals(STANDBYS.get(largeStandbyIndex)))
        .forEach(name -> system.setDiskLimit(name, 5_500_000));

    simulation.runFor(Duration.ofSeconds(80));

    assertThat(getMaxLossWindow()).isLessThan(Duration.ofSeconds(2));
  }

  private void startSystem(int valueBytes, int maxThinkTimeMs, Long diskLimitBytes) {
    startSystem(valueBytes, maxThinkTimeMs, diskLimitBytes, 2.0);
  }

  private void startSystem(
      int valueBytes, int maxThinkTimeMs, Long diskLimitBytes, double retentionS) {
    startSystem(
        new SystemParameters(
            100,
            2,
            2,
            false,
            false,
            2,
            maxThinkTimeMs,
            valueBytes,
            1,
            100_000_000,
            retentionS,
            diskLimitBytes,
            null,
            false,
            false),
        ClusterLayout.ONE_GROUP,
        2);
  }

  private void editDisks(Consumer<SimulatedDisk> editor) {
    STANDBYS.forEach(name -> editor.accept(simulation.getHost(name).getDisk()));
  }

  private void assertNeverFull(Duration duration) {
    long endNanos = simulation.getNowNanos() + duration.toNanos();
    while (simulation.getNowNanos() < endNanos) {
      simulation.runFor(Duration.ofMillis(10));
      assertThat(hasFullStandby()).as("full at %d ns", simulation.getNowNanos()).isFalse();
    }
    assertThat(getLossWindow()).isLessThan(Duration.ofSeconds(1));
  }

  private boolean hasFullStandby() {
    return system.getLatestReading().reports().stream().anyMatch(report -> report.storage().full());
  }
}
