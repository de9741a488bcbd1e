package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.metrics.AgeHistory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The history of the age after a pause of one standby, during which its peers saved every cut. */
final class AgeHistoryScenarioTest extends PaymentScenario {
  private static final Duration PAUSE = Duration.ofSeconds(6);

  @BeforeEach
  void pauseOneStandby() {
    startWithoutClients();
    system.getNode("standby-0").getProcess().pause();
    simulation.runFor(PAUSE);
    system.getNode("standby-0").getProcess().resume();
    simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void pauseIsNoOutage() {
    assertThat(readHistory().countStaleSeconds()).as("stale seconds").isZero();
  }

  @Test
  @KnownBug(ids = "KB1901", failure = "stale seconds")
  void pauseIsNoOutageAfterThePeersHaveRestarted() {
    for (String peer : STANDBYS.subList(1, 3)) {
      system.getNode(peer).getProcess().kill();
      system.getNode(peer).startIfStopped();
      simulation.runFor(Duration.ofSeconds(2));
    }

    assertThat(readHistory().countStaleSeconds()).as("stale seconds").isZero();
  }

  private AgeHistory readHistory() {
    Platform platform = simulation.getHost("operator").startProcess("read", _ -> {}).getPlatform();
    ReadReport query = new ReadReport(Watermark.NONE, 0, 0, false, 60);
    List<CompletableFuture<NodeReport>> reports =
        new WatermarkReader(platform, system.getPrimary().config)
            .getNodes().stream()
                .map(node -> node.sendQuery(query, NodeReport.class, TIMEOUT))
                .toList();
    system.runUntil(
        "all standbys have answered",
        () -> reports.stream().allMatch(CompletableFuture::isDone),
        TIMEOUT);
    return AgeHistory.combineHistories(
        reports.stream().map(report -> report.join().ageHistory()).toList());
  }
}
