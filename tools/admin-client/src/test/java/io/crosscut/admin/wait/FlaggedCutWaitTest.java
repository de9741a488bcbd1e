package io.crosscut.admin.wait;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.SavedHistory;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class FlaggedCutWaitTest {
  /** The token's message can depend on a row that only the database's clone has. */
  @Test
  void cutThatMayLackADependencyConfirmsNoWait() {
    Topology topology =
        Topology.NONE
            .applyChange(
                new DefineSources(
                    List.of(
                        new SourceDefinition(
                            new SourceTopology("db", "database", List.of("db/0")), "agent-db", 1),
                        new SourceDefinition(
                            new SourceTopology("queue", "queue", List.of("queue/payments/0")),
                            "agent-queue",
                            1))),
                1,
                1)
            .applyChange(new FlagCuts("db", 1, 5, "a clone has accepted writes"), 1, 10);
    SavedHistory history =
        new SavedHistory(
            new Watermark(1, IntervalSet.ofRange(1, 20), null),
            topology,
            Retention.NONE,
            LostCuts.NONE,
            CutFlags.create(topology, Retention.NONE));
    assertThat(history.flags().listBreaks(20)).hasSize(1);
    TokenRules rules =
        new TokenRules(
            new CausalToken(
                new UUID(0, 0),
                1,
                new HybridTimestamp(8, 0, 0),
                /* isComplete= */ true,
                List.of(new WriteProof("queue", 100, 1, 8, 0, 0, 1))),
            history);

    WaitResult result =
        rules
            .findResultWithoutProofs()
            .orElseGet(() -> rules.evaluateVerdicts(List.of(Verdict.MATCHES)));

    assertThat(result.state())
        .as("state of a wait for a flagged cut")
        .isEqualTo(WaitResult.State.PENDING);
    assertThat(result.detail()).contains("crosscut acknowledge");
  }
}
