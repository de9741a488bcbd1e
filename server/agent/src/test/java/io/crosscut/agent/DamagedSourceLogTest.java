package io.crosscut.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import org.junit.jupiter.api.Test;

class DamagedSourceLogTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void singleDivergenceOfReadTailIsReported() {
    cluster.openEpochs(3);
    cluster.startAgent();

    cluster.source.tailFailure = new SourceDivergedException("the log was truncated");
    cluster.openEpochs(30);

    assertThat(cluster.source.tailFailure).as("pending failure").isNull();
    assertThat(cluster.getReport().state()).isEqualTo(AgentState.DIVERGED);
    assertThat(cluster.getReport().detail()).contains("the log was truncated");
  }

  @Test
  void damageOutsideASnapshotIsNotReportedAsADroppedBacklog() {
    cluster.openEpochs(3);
    cluster.startAgent();
    assertThat(cluster.getReport().state()).as("initial state").isEqualTo(AgentState.SHIPPING);

    cluster.source.placementFailure = new SourceDamagedException("a record fails its checksum");
    cluster.openEpochs(30);

    assertThat(cluster.source.placementFailure).as("pending failure").isNull();
    assertThat(cluster.changes)
        .filteredOn(StartGeneration.class::isInstance)
        .map(change -> ((StartGeneration) change).cause())
        .as("causes of the requested generations")
        .doesNotContain(Generation.Cause.BACKLOG_DROPPED);
    assertThat(cluster.getReport().state()).isEqualTo(AgentState.DIVERGED);
    assertThat(cluster.getReport().detail())
        .contains("the log is damaged: a record fails its checksum");
  }
}
