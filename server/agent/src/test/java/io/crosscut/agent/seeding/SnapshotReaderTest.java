package io.crosscut.agent.seeding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Worker;
import io.crosscut.platform.Worker.Task;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.Generation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SnapshotReaderTest {
  private static final int RECORD_COUNT = 100;

  private final Deque<Worker.Task<Runnable>> tasks = new ArrayDeque<>();
  private final Worker worker =
      new Worker() {
        @Override
        public <T> void submit(Task<T> task, Consumer<T> callback) {
          tasks.add(
              () -> {
                T result = task.run();
                return () -> callback.accept(result);
              });
        }
      };
  private final SnapshotReader reader =
      new SnapshotReader(
          new SnapshotReader.Threads(worker, worker),
          new SequenceId("db", 1, 2, 1),
          new OpenSnapshot(new FakeSnapshot(), 1, 1, Generation.Cause.EXISTING_DATA, 1, 1, 0),
          () -> {});
  private int readCount;
  private int failingReadIndex = -1;
  private int minRecordBytes;

  @Test
  void readsFewerLargeRecordsAheadAndLosesNone() throws IOException {
    minRecordBytes = 7_500_000;
    readAhead();
    assertThat(readCount).isEqualTo(3);

    minRecordBytes = 0;
    long recordCount = 0;
    for (int round = 0; round < RECORD_COUNT; round++) {
      for (Transfer transfer : reader.takeBatch().transfers()) {
        Frame frame = ((FrameTransfer) transfer).frame();
        if (frame.set().kind() == FrameSetId.Kind.MANIFEST) {
          recordCount += DeltaManifest.decode(frame).recordCount();
        }
      }
      readAhead();
    }
    assertThat(recordCount).isEqualTo(RECORD_COUNT);
  }

  @Test
  void readsABoundedAmountAheadAndEndsTheBaseOnce() throws IOException {
    readAhead();
    assertThat(readCount).isBetween(2, RECORD_COUNT / 4);

    List<DeltaManifest> manifests = new ArrayList<>();
    for (int round = 0; round < RECORD_COUNT; round++) {
      for (Transfer transfer : reader.takeBatch().transfers()) {
        Frame frame = ((FrameTransfer) transfer).frame();
        if (frame.set().kind() == FrameSetId.Kind.MANIFEST) {
          manifests.add(DeltaManifest.decode(frame));
        }
      }
      readAhead();
    }

    assertThat(readCount).isEqualTo(RECORD_COUNT);
    assertThat(manifests.stream().mapToLong(DeltaManifest::recordCount).sum())
        .isEqualTo(RECORD_COUNT);
    assertThat(manifests).map(manifest -> manifest.baseEnd() != null).containsExactly(false, true);
    assertThat(reader.getPartCount()).isEqualTo(2);
    assertThat(reader.takeBatch().epoch()).isEqualTo(3);
  }

  @Test
  void passesAFailureToTheSourceThreadAndNeverEndsTheBase() throws IOException {
    failingReadIndex = 3;

    readAhead();

    assertThatThrownBy(reader::takeBatch).isInstanceOf(SourceTrimmedException.class);
    assertThat(readCount).isEqualTo(failingReadIndex + 1);
    assertThat(reader.getPartCount()).isEqualTo(Long.MAX_VALUE);
  }

  private void readAhead() throws IOException {
    reader.readAhead();
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run().run();
    }
  }

  private final class FakeSnapshot implements SourceSnapshot {
    @Override
    public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
      if (readCount++ == failingReadIndex) {
        throw new SourceTrimmedException("the snapshot is unreadable");
      }
      ByteWriter record = new ByteWriter();
      new MutationWriter(record)
          .append(
              readCount,
              ByteBuffer.allocate(1),
              ByteBuffer.allocate(Math.max(maxBytes, minRecordBytes)));
      sink.acceptRecord(0, record.getArray(), 0, record.getSize());
      return readCount == RECORD_COUNT;
    }

    @Override
    public Marker getMarker(long epoch) {
      return LogPosition.START.toMarker(epoch, 1);
    }

    @Override
    public long getEstimatedBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
