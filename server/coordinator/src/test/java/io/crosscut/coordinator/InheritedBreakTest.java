package io.crosscut.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.simulation.SimulatedClusters;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The flags that empty standbys derive from the topology of a continued backup. */
final class InheritedBreakTest {
  private static final long FIRST_EPOCH = 100;

  private final ClusterConfig config = SimulatedClusters.createConfig(1, 1, 100);
  private final Topology previous = Topology.fromConfig(config);

  @Test
  void uncommittedBreakFlagsOnlyTheNewTimeline() {
    CutFlags flags = startSecondTimeline(previous);

    assertThat(flags.listBreaks(FIRST_EPOCH)).hasSize(1);
    assertThat(flags.listBreaks(FIRST_EPOCH - 1)).isEmpty();
  }

  @Test
  void committedBreakIsNotDuplicated() {
    Topology broken = previous.applyChange(new FlagCuts("source-0", 1, 10, "a loss"), 1, 20);

    assertThat(startSecondTimeline(broken).listBreaks(FIRST_EPOCH))
        .hasSize(1)
        .isEqualTo(broken.sources().getFirst().breaks());
  }

  private CutFlags startSecondTimeline(Topology topology) {
    AgentConfig agent = config.agents().getFirst();
    ClusterConfig promoted =
        new ClusterConfig(
            config.clusterId(),
            2,
            null,
            null,
            null,
            null,
            config.coordinators(),
            config.standbys(),
            config.sources(),
            List.of(
                new AgentConfig(
                    agent.name(),
                    agent.source(),
                    agent.dataDirectory(),
                    null,
                    null,
                    "source-0, before timeline 2: a loss",
                    /* promotedEmpty= */ null)),
            null,
            /* tls= */ null);
    return CutFlags.create(
        new ChangeQueue(promoted, null).applyChanges(topology, FIRST_EPOCH), Retention.NONE);
  }
}
