package io.crosscut.restore.listing;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.DeltaReader;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StoredDeltasTest {
  private static final SourceTopology TOPOLOGY =
      new SourceTopology("db", "database", List.of("db/0"));
  private static final SourceHistory SOURCE =
      new SourceHistory(
          1,
          TOPOLOGY,
          "agent",
          List.of(1L),
          List.of(
              new Generation(1, Generation.Cause.ADDED, 0),
              new Generation(101, Generation.Cause.OPERATOR_REQUEST, 1)),
          List.of(),
          SourceHistory.State.ACTIVE,
          SourceHistory.create(new SourceDefinition(TOPOLOGY, "agent", 1), 1, 1).placement());

  /** Fails for every delta outside {@code readableEpochs}. */
  private record PartialReader(IntervalSet readableEpochs) implements DeltaReader {
    @Override
    public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
      if (!readableEpochs.contains(first)) {
        throw new DataUnavailableException("cannot read epoch " + first, null);
      }
      return List.of();
    }

    @Override
    public List<Frame> readFrames(ReadFrames query) {
      throw new UnsupportedOperationException();
    }
  }

  /** The cuts up to 80 are saved, so only a later delta can be absent. */
  @ParameterizedTest
  @CsvSource({"0, 80", "40, 80", "80, 80", "90, 90", "100, 100"})
  void unreadableDeltaOfASavedCutDoesNotEndItsGeneration(long readableEpoch, long expectedEpoch)
      throws IOException {
    List<StoredDeltas> ranges =
        StoredDeltas.listDeltas(
            new PartialReader(IntervalSet.ofRange(1, readableEpoch)),
            SOURCE,
            IntervalSet.ofRange(1, 80),
            /* firstEpoch= */ 11,
            /* lastEpoch= */ 120);

    assertThat(ranges)
        .extracting(StoredDeltas::epochs)
        .containsExactly(new IntervalSet.Range(11, expectedEpoch), new IntervalSet.Range(101, 120));
  }
}
