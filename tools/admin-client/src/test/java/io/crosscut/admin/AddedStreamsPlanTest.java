package io.crosscut.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Epoch 100 adds db/added/2 to source "old", and the source "new" with db/added/1. */
class AddedStreamsPlanTest {
  private static final long CHANGE_EPOCH = 100;
  private static final SequenceId SEQUENCE = new SequenceId("old", 1, 1, 0);
  private static final Topology TOPOLOGY =
      Topology.NONE
          .applyChange(new DefineSources(List.of(defineSource("old", "db/0"))), 1, 1)
          .applyChange(
              new DefineSources(
                  List.of(
                      defineSource("old", "db/0", "db/added/2"),
                      defineSource("new", "db/added/1"))),
              1,
              CHANGE_EPOCH);

  /** The manifests of source "old", of which a read returns at most 7. */
  private static final class FakeGroup implements DeltaReader {
    final Map<SequenceId, List<Delta>> deltasBySequence = new HashMap<>();

    /**
     * Stores deltas 1 to {@code last}. Their markers have the added stream from {@code firstMarker}
     * on, and delta {@code recordNumber} has its only record.
     */
    void storeDeltas(SequenceId sequence, long last, long firstMarker, long recordNumber) {
      StreamChains chains = new StreamChains(new long[0]);
      List<Delta> deltas = new ArrayList<>();
      for (long number = 1; number <= last; number++) {
        chains.addRecordHash(number == recordNumber ? 1 : 0, number);
        Marker marker = LogPosition.START.toMarker(number, number >= firstMarker ? 2 : 1);
        deltas.add(
            new Delta(
                new DeltaManifest(
                    new MarkerEntry(1, marker, null, 0),
                    1,
                    1,
                    1,
                    List.of(),
                    0,
                    chains.addMarker(marker),
                    DeltaManifest.Context.NONE,
                    null),
                0));
      }
      deltasBySequence.put(sequence, deltas);
    }

    @Override
    public List<Delta> readDeltas(SequenceId sequence, long first, long last) {
      return deltasBySequence
          .get(sequence)
          .subList((int) first - 1, (int) Math.min(last, first + 6));
    }

    @Override
    public List<Frame> readFrames(ReadFrames query) {
      throw new UnsupportedOperationException();
    }
  }

  private final FakeGroup group = new FakeGroup();

  @ParameterizedTest
  @CsvSource({"99, 0", "40, 0", "1, 0", "40, 50", "40, 99", "100, 50"})
  void cutBeforeTheChangeOmitsAStreamThatHasOnlyMarkers(long firstMarker, long baseEpoch)
      throws IOException {
    group.storeDeltas(SEQUENCE, CHANGE_EPOCH, firstMarker, 0);
    group.storeDeltas(SEQUENCE.getBaseAt(Math.max(1, baseEpoch)), 2, 1, 0);

    assertThat(planSources(CHANGE_EPOCH - 1, baseEpoch))
        .flatMap(plan -> plan.source().streams())
        .containsExactly("db/0");
  }

  @ParameterizedTest
  @CsvSource({"40, 99, 0", "40, 40, 0", "100, 70, 0", "40, 45, 50", "40, 45, 99"})
  void cutWithARecordOfALaterStreamHasAllStreamsOfThatChange(
      long firstMarker, long recordEpoch, long baseEpoch) throws IOException {
    group.storeDeltas(SEQUENCE, CHANGE_EPOCH, firstMarker, recordEpoch);
    group.storeDeltas(SEQUENCE.getBaseAt(Math.max(1, baseEpoch)), 2, Long.MAX_VALUE, 2);

    List<SourcePlan> plans = planSources(CHANGE_EPOCH - 1, baseEpoch);

    assertThat(plans)
        .flatMap(plan -> plan.source().streams())
        .containsExactly("db/0", "db/added/2", "db/added/1");
    assertThat(plans.getLast().ranges())
        .singleElement()
        .matches(range -> range.last() < range.first());
  }

  private List<SourcePlan> planSources(long epoch, long baseEpoch) throws IOException {
    return CutReader.planSources(
        TOPOLOGY,
        group,
        sequence ->
            new StoredStart(
                true,
                baseEpoch,
                baseEpoch == 0
                    ? List.of()
                    : List.of(new StoredLayer(sequence.getBaseAt(baseEpoch), 2))),
        epoch);
  }

  private static SourceDefinition defineSource(String name, String... streams) {
    return new SourceDefinition(
        new SourceTopology(name, "database", List.of(streams)), "agent-" + name, 1);
  }
}
