package io.crosscut.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.DeltaReader;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.platform.ResourceStack;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordFrameReaderTest {
  private static final SequenceId SEQUENCE = new SequenceId("source", 1, 1, 0);
  private static final int FRAME_COUNT = 90;
  private static final long FRAME_BYTES = 4 << 20;

  /** Has one delta, whose manifest declares large frames. */
  private static final class LargeFrameSource implements DeltaReader {
    final AtomicLong requestedBytes = new AtomicLong();

    @Override
    public List<Delta> readDeltas(SequenceId sequence, long first, long last) {
      MarkerEntry entry = new MarkerEntry(1, LogPosition.START.toMarker(1, 1), null, 0);
      return List.of(
          new Delta(
              new DeltaManifest(
                  entry,
                  1,
                  FRAME_COUNT,
                  FRAME_COUNT,
                  List.of(),
                  0,
                  new long[1],
                  DeltaManifest.Context.NONE,
                  null),
              FRAME_COUNT * FRAME_BYTES));
    }

    @Override
    public List<Frame> readFrames(ReadFrames query) {
      requestedBytes.addAndGet(FRAME_BYTES);
      return List.of(Frames.encode(SEQUENCE, query.set(), query.firstIndex(), new byte[1], 1));
    }
  }

  @Test
  void stalledReadersShareOneLimitAndBlockNoOtherReader() throws IOException {
    LargeFrameSource stalledSource = new LargeFrameSource();
    List<Integer> indexes = new ArrayList<>();
    try (ResourceStack resources = new ResourceStack()) {
      for (int index = 0; index < 8; index++) {
        RecordFrameReader stalledReader = new RecordFrameReader(stalledSource, SEQUENCE, 1, 1);
        resources.add(stalledReader::close);
        assertThat(stalledReader.readGroup()).isNotNull();
      }
      RecordFrameReader reader = new RecordFrameReader(new LargeFrameSource(), SEQUENCE, 1, 1);
      resources.add(reader::close);
      for (var group = reader.readGroup(); group != null; group = reader.readGroup()) {
        group.frames().forEach(frame -> indexes.add(frame.index()));
      }
    }

    assertThat(indexes).isEqualTo(IntStream.range(0, FRAME_COUNT).boxed().toList());
    assertThat(stalledSource.requestedBytes.get()).isLessThan(512L << 20);
  }
}
