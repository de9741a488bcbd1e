package io.crosscut.coordinator;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.protocol.topology.SourceHistory;
import org.junit.jupiter.api.Test;

class EpochKeyTest {
  private final CoordinatorCluster cluster = new CoordinatorCluster(1, 10);
  private final FakeAgent firstAgent = cluster.agents.get("agent-0");
  private final FakeAgent secondAgent = cluster.agents.get("agent-1");

  @Test
  void keyIsEnforcedOnlyInEpochsThatOpenAfterEveryServiceUsesIt() {
    secondAgent.isServiceUpgraded = false;
    cluster.runUntilEpochsOpen(50);
    EpochKey distributed = firstAgent.epochKey;
    assertThat(distributed.isEnforced()).isFalse();

    secondAgent.isServiceUpgraded = true;
    cluster.runUntilEpochsOpen(10);

    assertThat(firstAgent.epochKey.hasSecretOf(distributed)).isTrue();
    assertThat(firstAgent.epochKey.firstEnforcedEpoch()).isBetween(51L, 60L);
    assertThat(secondAgent.epochKey).isEqualTo(firstAgent.epochKey);
  }

  @Test
  void coordinatorsWithoutDisksTakeTheKeyFromOneAgent() {
    cluster.runUntilEpochsOpen(50);
    EpochKey original = firstAgent.epochKey;
    cluster.gapsAllowed = true;
    COORDINATORS.forEach(name -> cluster.simulation.getHost(name).wipeDisk());
    cluster.simulation.getHost(cluster.config.getAgent("agent-0").source()).wipeDisk();
    firstAgent.epochKey = null;
    cluster.startStoppedNodes();
    cluster.runUntilConverged();

    assertThat(firstAgent.epochKey).isEqualTo(original);
    assertThat(secondAgent.epochKey).isEqualTo(original);
  }

  @Test
  void epochAtTheLimitOfAnOldServiceIsSkippedOnlyAfterItsUpgrade() {
    long poisonedEpoch = Long.MAX_VALUE / 2;
    secondAgent.isServiceUpgraded = false;
    cluster.gapsAllowed = true;
    cluster.runUntilConverged();
    firstAgent.feed.checkSourceEpoch(poisonedEpoch);
    cluster.runUntilEpochsOpen(10);
    assertThat(cluster.getLastEpoch()).isLessThan(1000);

    secondAgent.isServiceUpgraded = true;
    cluster.runUntilEpochsOpen(10);
    cluster.runUntilConverged();

    assertThat(firstAgent.epochKey.firstEnforcedEpoch()).isEqualTo(poisonedEpoch + 1);
    assertThat(firstAgent.topology.listCurrentSources())
        .allMatch(source -> source.state() == SourceHistory.State.EPOCHS_SKIPPED);
  }
}
