package io.crosscut.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import org.junit.jupiter.api.Test;

final class SourceDamageReportTest {
  @Test
  @KnownBug(ids = "KB184", failure = "causes of the requested generations.*BACKLOG_DROPPED")
  void damagedLogIsNotTakenForADroppedBacklog() {
    FakeCluster cluster = new FakeCluster();
    cluster.startAgent();
    cluster.openEpochs(4);
    assertThat(cluster.getReport().state()).isEqualTo(AgentState.SHIPPING);

    cluster.source.placementFailure = new SourceDamagedException("the log fails its checksum");
    cluster.openEpochs(6);

    assertThat(
            cluster.changes.stream()
                .filter(StartGeneration.class::isInstance)
                .map(change -> ((StartGeneration) change).cause().name()))
        .as("causes of the requested generations")
        .doesNotContain("BACKLOG_DROPPED");
  }
}
