package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A reader does not count the report of a standby that has since lost the reported watermark. */
final class StaleReportScenarioTest extends Scenario {
  private static final List<String> PEERS = List.of("standby-1", "standby-2");

  @Test
  void readerDiscardsAReportThatPrecedesTheRecoveryOfItsSender() {
    verifyReadAcrossADiskLoss(/* suspendsReader= */ false);
  }

  @Test
  void readerWhoseClockWasPausedDiscardsThatReportToo() {
    verifyReadAcrossADiskLoss(/* suspendsReader= */ true);
  }

  private void verifyReadAcrossADiskLoss(boolean suspendsReader) {
    startSystem(
        SystemParameters.createBuilder().withMaxAnnouncementDelayMs(5).build(),
        ClusterLayout.ONE_GROUP,
        5);
    SimulatedNetwork network = simulation.getNetwork();
    simulation.runUntil(
        "only standby-0 has the newest watermark",
        () -> PEERS.stream().allMatch(peer -> getEpoch(peer) < getEpoch("standby-0")),
        TIMEOUT);
    List<String> otherHosts =
        system.listHosts().stream().filter(host -> !STANDBYS.contains(host)).toList();
    network.partition(otherHosts, STANDBYS);
    network.partition(List.of("standby-0"), PEERS);
    network.partition(List.of("standby-1"), List.of("standby-2"));
    PEERS.forEach(peer -> system.getNode(peer).getProcess().kill());
    PEERS.forEach(peer -> system.getNode(peer).startIfStopped());
    simulation.runFor(Duration.ofMillis(500));
    Watermark reported = system.checker.getImage("standby-0").getState().watermark();

    // Standby 0 answers at once, and its peers wait for the epoch.
    Platform platform = simulation.getHost("operator").startProcess("read", _ -> {}).getPlatform();
    WatermarkReader reader = new WatermarkReader(platform, system.getPrimary().config);
    CompletableFuture<WatermarkReader.Reading> reading =
        reader.awaitWatermark(reported.epoch(), FAULT_DURATION);
    simulation.runFor(Duration.ofMillis(100));
    if (suspendsReader) {
      simulation.getHost("operator").suspend();
    }

    system.getNode("standby-0").host.wipeDisk();
    system.checker.recordDiskLoss("standby-0");
    network.resetConnections(List.of("standby-0"), PEERS);
    network.heal(List.of("standby-0"), PEERS);
    system.getNode("standby-0").startIfStopped();
    system.runUntil(
        "standby-0 has recovered from both peers",
        () ->
            getEpoch("standby-0") > 0
                && !system.checker.getImage("standby-0").getState().needsBothPeers(),
        TIMEOUT);
    network.partition(List.of("standby-0"), PEERS);
    // A restarted node that has heard only one peer answers after 300 ms.
    simulation.runFor(Duration.ofMillis(400));
    assertThat(countCopies(reported)).isZero();
    assertThat(reading).isNotDone();
    if (suspendsReader) {
      simulation.getHost("operator").resume();
    }

    // The delayed write-back of another read.
    var _ =
        reader
            .getNodes()
            .get(1)
            .sendQuery(new ReadReport(reported, 0, 0, false, 0), NodeReport.class, TIMEOUT);
    system.runUntil("the read has finished", reading::isDone, TIMEOUT);

    assertThat(reading.join().confirmed()).isTrue();
    assertThat(countCopies(reading.join().watermark()))
        .as("disks with the confirmed watermark")
        .isGreaterThanOrEqualTo(2);
  }

  private long getEpoch(String standby) {
    return system.checker.getImage(standby).getState().watermark().epoch();
  }

  private long countCopies(Watermark watermark) {
    return STANDBYS.stream()
        .filter(name -> system.checker.getImage(name).getState().watermark().includes(watermark))
        .count();
  }
}
