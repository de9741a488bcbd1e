package io.crosscut.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutReaderTest {
  private static final SequenceId SEQUENCE = new SequenceId("db", 1, 1, 0);

  /** Standbys whose only base is at {@code baseEpoch}. */
  private static final class FakeGroup implements DeltaReader {
    long baseEpoch = 10;
    int remainingCompactionCount;
    boolean damaged;

    /** A compaction replaces the base right after the answer. */
    StoredStart readStart() {
      StoredStart start =
          new StoredStart(
              true, baseEpoch, List.of(new StoredLayer(SEQUENCE.getBaseAt(baseEpoch), 1)));
      baseEpoch += remainingCompactionCount-- > 0 ? 10 : 0;
      return start;
    }

    @Override
    public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
      if (first < baseEpoch || damaged) {
        throw new DataUnavailableException("no intact copy", null);
      }
      MarkerEntry entry = new MarkerEntry(1, LogPosition.START.toMarker(first, 1), null, 0);
      return List.of(
          new Delta(
              new DeltaManifest(
                  entry,
                  1,
                  0,
                  0,
                  List.of(),
                  0,
                  new long[] {first},
                  DeltaManifest.Context.NONE,
                  null),
              0));
    }

    @Override
    public List<Frame> readFrames(ReadFrames query) {
      throw new UnsupportedOperationException();
    }
  }

  private final FakeGroup group = new FakeGroup();

  @Test
  void plansFromTheBaseThatReplacedTheReportedOne() throws IOException {
    group.remainingCompactionCount = 3;

    List<DeltaRange> ranges = CutReader.listRanges(group, group::readStart, SEQUENCE, 100);

    assertThat(ranges.getFirst().sequence()).isEqualTo(SEQUENCE.getBaseAt(40));
    assertThat(ranges.getLast().first()).isEqualTo(41);
    assertThat(ranges.getLast().initialChains()).containsExactly(40);
  }

  @Test
  void reportsABaseThatStaysUnreadable() {
    group.damaged = true;

    assertThatThrownBy(() -> CutReader.listRanges(group, group::readStart, SEQUENCE, 100))
        .hasMessage("no intact copy");
  }
}
