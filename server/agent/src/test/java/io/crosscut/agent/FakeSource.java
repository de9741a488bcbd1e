package io.crosscut.agent;

import io.crosscut.connector.source.Admission;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.EpochStamping;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MarkerProgressStore;
import io.crosscut.connector.source.MarkerProgressStore.MarkerProgress;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.Sealing;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A source of one stream whose log stays empty. It records what the agent does to it. */
public final class FakeSource
    implements Source, EpochStamping, Admission, MarkerProgressStore, Sealing {
  /** The calls that change the service, in order. */
  public final List<String> calls = new ArrayList<>();

  Runnable snapshotMarkerAction = () -> {};

  /** The {@code previous} argument of each {@link #placeMarkers} that placed a marker. */
  public final List<@Nullable Marker> previousMarkers = new ArrayList<>();

  /** The records that a cursor finds before its next marker. */
  final Queue<byte[]> unreadRecords = new ArrayDeque<>();

  /** The end of the log for {@link #readTail} and {@link #verifyMarker}. */
  public LogPosition tail = LogPosition.START;

  public long highestEpoch;
  int admittedCount;
  public boolean needsSnapshot;
  boolean hasSnapshotRecord;
  public int openSnapshotCount;
  public MarkerProgress markerProgress = MarkerProgress.NONE;

  /** If set, {@link #placeMarkers} throws it once. */
  public @Nullable IOException placementFailure;

  /** If set, {@link SourceSnapshot#readRecords} throws it. */
  @Nullable IOException snapshotFailure;

  /** If set, {@link #readTail} throws it once. */
  @Nullable IOException tailFailure;

  /** Makes {@link #placeMarkers} break its contract, by omitting the last marker. */
  public boolean omitsLastMarker;

  /** The number of positions in each placed marker. */
  int streamCount = 1;

  /** Makes {@link #admitStreams} raise {@link #streamCount}. */
  boolean hasPositionsOfAdmittedStreams;

  /** If set, each delta has an empty record of this stream. */
  @Nullable Integer recordStreamIndex;

  static Marker createMarker(long epoch) {
    return LogPosition.START.toMarker(epoch, 1);
  }

  @Override
  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException {
    IOException failure = placementFailure;
    if (failure != null) {
      placementFailure = null;
      throw failure;
    }
    if (firstEpoch <= lastEpoch) {
      previousMarkers.add(previous);
    }
    highestEpoch = Math.max(highestEpoch, lastEpoch + 1);
    markerProgress = new MarkerProgress(previous == null ? 0 : previous.epoch(), lastEpoch);
    return LongStream.rangeClosed(firstEpoch, omitsLastMarker ? lastEpoch - 1 : lastEpoch)
        .mapToObj(epoch -> LogPosition.START.toMarker(epoch, streamCount))
        .toList();
  }

  @Override
  public SourceSnapshot openSnapshot() {
    calls.add("openSnapshot");
    openSnapshotCount++;
    return new SourceSnapshot() {
      @Override
      public Marker getMarker(long epoch) {
        snapshotMarkerAction.run();
        return createMarker(epoch);
      }

      @Override
      public long getEstimatedBytes() {
        return 0;
      }

      @Override
      public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
        if (snapshotFailure != null) {
          throw snapshotFailure;
        }
        if (hasSnapshotRecord) {
          sink.acceptRecord(0, new byte[0], 0, 0);
        }
        return true;
      }

      @Override
      public void close() {
        openSnapshotCount--;
      }
    };
  }

  @Override
  public SourceCursor openCursor(@Nullable Marker marker) {
    return new SourceCursor() {
      @Override
      public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) {}

      @Override
      public boolean readToMarker(Marker end, int maxBytes, RecordSink sink) throws IOException {
        if (recordStreamIndex != null) {
          sink.acceptRecord(recordStreamIndex, new byte[0], 0, 0);
        }
        for (int byteCount = 0; byteCount < maxBytes && !unreadRecords.isEmpty(); ) {
          byte[] record = unreadRecords.remove();
          sink.acceptRecord(0, record, 0, record.length);
          byteCount += record.length;
        }
        return unreadRecords.isEmpty();
      }
    };
  }

  @Override
  public void admitStreams(int streamCount, long firstEpoch) {
    calls.add("admitStreams");
    admittedCount = streamCount;
    if (hasPositionsOfAdmittedStreams) {
      this.streamCount = Math.max(this.streamCount, streamCount);
    }
  }

  @Override
  public void setSealed(boolean sealed) {
    calls.add(sealed ? "seal" : "unseal");
  }

  @Override
  public void retainFrom(Marker marker) {
    calls.add("retainFrom " + marker.epoch());
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public MarkerProgress readMarkerProgress() {
    return markerProgress;
  }

  @Override
  public boolean installEpochKey(EpochKey key) {
    return true;
  }

  @Override
  public Optional<EpochKey> findEpochKey() {
    return Optional.empty();
  }

  @Override
  public void confirmHistory() {}

  @Override
  public boolean needsSnapshot() {
    return needsSnapshot;
  }

  @Override
  public Marker readTail() throws IOException {
    IOException failure = tailFailure;
    if (failure != null) {
      tailFailure = null;
      throw failure;
    }
    return tail.toMarker(0, 1);
  }

  @Override
  public long getHighestEpoch() {
    return highestEpoch;
  }

  @Override
  public void verifyMarker(Marker marker) throws IOException {
    if (LogPosition.fromMarker(marker).offset() > tail.offset()) {
      throw new SourceDivergedException("the log is shorter");
    }
  }

  @Override
  public boolean isSealedAt(Marker marker) {
    return false;
  }

  @Override
  public int comparePositions(Position left, Position right) {
    return 0;
  }

  @Override
  public void close() {}
}
