package io.crosscut.standby.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.Refused;
import io.crosscut.protocol.message.DecisionProtocol.SetArchiveRetention;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The layers of a source up to epoch 20 are evicted, and its next generation starts at 51. */
class ArchiveDetachmentTest {
  private final FakeStandby host = new FakeStandby(_ -> {});
  private SequenceId stub;

  @BeforeEach
  void reseedSource() {
    Topology initial =
        Topology.NONE.applyChange(
            new DefineSources(
                List.of(
                    new SourceDefinition(
                        new SourceTopology("ledger", "database", List.of("db/0")), "agent", 1))),
            1,
            0);
    stub = initial.listSequencesThrough(20).getFirst().getStubAt(20);
    host.topology =
        initial.applyChange(new StartGeneration("ledger", 1, Generation.Cause.ADDED, 0, 0), 1, 51);
    host.announceWatermark(new Watermark(1, IntervalSet.ofRange(1, 100), null));
  }

  @Test
  void refusesWhileAHeldCutNeedsEvictedLayers() {
    assertThat(describeRefusal(80, List.of(30L, 60L), false))
        .startsWith("cuts 30 are retained or held");
  }

  @Test
  void refusesWhileARetainedCutNeedsEvictedLayers() {
    assertThat(describeRefusal(40, List.of(), false)).startsWith("cuts 40 to 50 are retained");
  }

  @Test
  void acceptsOnceThoseCutsHaveExpiredOrAreAbandoned() {
    assertThat(describeRefusal(80, List.of(60L), false)).isEmpty();
    assertThat(describeRefusal(40, List.of(30L), true)).isEmpty();
  }

  @Test
  void neverAbandonsTheNewestCut() {
    stub = host.topology.listSequencesThrough(100).getLast().getStubAt(70);

    assertThat(describeRefusal(80, List.of(), true)).contains("run 'crosscut reseed'");
  }

  /** Returns "" if the detachment is accepted. */
  private String describeRefusal(
      long floorEpoch, List<Long> heldEpochs, boolean abandonsEvictedCuts) {
    ArchiveContent content =
        new ArchiveContent(1, 1, 1, IntervalSet.ofRange(1, 100), List.of(), List.of(stub));
    Retention retention =
        new Retention(
            1,
            floorEpoch,
            heldEpochs,
            List.of(),
            Retention.Policy.NONE.withArchive(
                new ArchiveState(1, 0, content, "", List.of(), List.of())));
    return OperationValidator.findRejection(
            new SetArchiveRetention(0, abandonsEvictedCuts),
            new CatalogView(retention, List.of(), List.of()),
            host,
            1)
        .map(outcome -> ((Refused) outcome).reason())
        .orElse("");
  }
}
