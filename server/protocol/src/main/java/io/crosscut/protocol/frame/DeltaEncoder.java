package io.crosscut.protocol.frame;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.Dependencies;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.EarlierHistory;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.frame.Transfer.BlobTransfer;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns records into the frames and manifests of consecutive deltas. */
public final class DeltaEncoder implements RecordSink {
  private final SequenceId sequence;
  private final long session;
  private final StreamChains chains;
  private final ByteWriter frameContent = new ByteWriter();
  private final List<Transfer> transfers = new ArrayList<>();
  private final List<BlobExtent> blobs = new ArrayList<>();
  private final Consumer<BlobObject> blobConsumer = this::addBlob;
  private final CommitIndex.Builder commits = new CommitIndex.Builder();
  private final List<Long> commitFrameEnds = new ArrayList<>();
  private final DeltaDependencies dependencies = new DeltaDependencies();
  private long epoch;
  private long previousChain;
  private int recordFrameCount;
  private int usedStreamCount;
  private long recordCount;
  private long recordBytes;
  private long blobBytes;
  private long untrackedCount;

  /** The untracked writes of the generation's finished deltas. */
  private long finishedUntrackedCount;

  /** The last delta with the run table; 0 if there is none, or a release up to 2.0.0 wrote it. */
  private long runTableEpoch;

  /** The fingerprint of the last marker. */
  private long lastFingerprint;

  /** The number of leading {@link #transfers} that precede the last commit. */
  private int committedTransferCount;

  /** Starts with the delta after {@code previous}, or with the sequence's first if it is null. */
  public DeltaEncoder(SequenceId sequence, long session, @Nullable DeltaManifest previous) {
    this.sequence = sequence;
    this.session = session;
    long[] previousChains = previous == null ? new long[0] : previous.chains();
    chains = new StreamChains(previousChains);
    previousChain = StreamChains.combineChains(previousChains);
    epoch = previous == null ? sequence.getFirstNumber() : previous.getEpoch() + 1;
    if (previous != null) {
      finishedUntrackedCount = previous.countUntrackedWrites().generationCount();
      runTableEpoch = previous.runTableEpoch();
      lastFingerprint = LogPosition.fromMarker(previous.markerEntry().marker()).fingerprint();
    }
  }

  /** Returns the epoch of the delta that records are added to. */
  public long getEpoch() {
    return epoch;
  }

  /** Returns the framed size of all records so far. */
  public long getRecordBytes() {
    return recordBytes;
  }

  /** Returns the size of all blobs so far. */
  public long getBlobBytes() {
    return blobBytes;
  }

  /** Returns 1 more than the highest stream index of all records so far, or 0. */
  public int getUsedStreamCount() {
    return usedStreamCount;
  }

  /** Returns the number of blobs in the current delta. */
  public int getBlobCount() {
    return blobs.size();
  }

  /** Returns the number of untracked writes in the generation's finished deltas. */
  public long getUntrackedWriteCount() {
    return finishedUntrackedCount;
  }

  public int getTransferCount() {
    return transfers.size();
  }

  @Override
  public void acceptRecord(int streamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    usedStreamCount = Math.max(usedStreamCount, streamIndex + 1);
    chains.addRecord(streamIndex, bytes, offset, length);
    BlobExtent.findObjects(streamIndex, bytes, offset, length, blobConsumer);
    int previousSize = frameContent.getSize();
    RecordBatch.appendRecord(frameContent, streamIndex, bytes, offset, length);
    recordBytes += frameContent.getSize() - previousSize;
    recordCount++;
    if (frameContent.getSize() >= Frames.TARGET_BYTES) {
      finishFrame();
    }
  }

  @Override
  public void acceptCommit(long position, long fingerprint) {
    addCommit(position, fingerprint);
    for (; committedTransferCount < transfers.size(); committedTransferCount++) {
      if (transfers.get(committedTransferCount) instanceof BlobTransfer blob) {
        transfers.set(
            committedTransferCount,
            new BlobTransfer(blob.epoch(), blob.object().withCommitPosition(position), 0));
      }
    }
  }

  @Override
  public void acceptDependency(Dependency dependency) {
    dependencies.addDependency(dependency);
  }

  @Override
  public void acceptUntrackedWrite() {
    untrackedCount++;
  }

  /** Starts the first delta after a snapshot at {@code start}. */
  public void acceptEarlierHistory(EarlierHistory history, LogPosition start) {
    untrackedCount += history.hasUntrackedWrites() ? 1 : 0;
    for (LogPosition commit : history.commits()) {
      if (commit.offset() < start.offset()) {
        addCommit(commit.offset(), commit.fingerprint());
      }
    }
    addCommit(start.offset(), start.fingerprint());
    history.dependencies().forEach(dependencies::addDependency);
  }

  /**
   * Returns whether the current delta, which ends at {@code marker}, must receive {@link
   * #acceptRunEnds}: no earlier delta has the run table, or the service has started another run.
   */
  public boolean needsRunEnds(Marker marker) {
    return runTableEpoch == 0
        || !CommitIndex.isSameRun(lastFingerprint, LogPosition.fromMarker(marker).fingerprint());
  }

  /** Adds the result of {@link SourceCursor#listRunEnds} to the current delta. */
  public void acceptRunEnds(List<LogPosition> runEnds) {
    commits.setRunEnds(runEnds);
    runTableEpoch = epoch;
  }

  /** Ends the current frame early, unless it is empty. */
  public void finishFrame() {
    if (frameContent.getSize() > 0) {
      Frame frame =
          Frames.encode(
              sequence,
              FrameSetId.forRecords(epoch, session),
              recordFrameCount++,
              frameContent.getArray(),
              frameContent.getSize());
      transfers.add(new FrameTransfer(epoch, frame));
      frameContent.clear();
    }
  }

  /** Ends the current delta with its manifest. */
  public void finishDelta(
      MarkerEntry entry, DeltaManifest.Context context, DeltaManifest.@Nullable BaseEnd baseEnd) {
    finishFrame();
    Dependencies deltaDependencies = dependencies.takeDependencies();
    long deltaCount = Math.max(untrackedCount, deltaDependencies.isComplete() ? 0 : 1);
    finishedUntrackedCount += deltaCount;
    DeltaManifest manifest =
        new DeltaManifest(
            entry,
            session,
            recordFrameCount,
            recordCount,
            List.copyOf(blobs),
            previousChain,
            chains.addMarker(entry.marker()),
            context,
            baseEnd,
            sequence.isBase()
                ? null
                : new DeltaManifest.UntrackedWrites(deltaCount, finishedUntrackedCount),
            runTableEpoch,
            commitFrameEnds.stream().mapToLong(Long::longValue).toArray());
    transfers.add(
        new FrameTransfer(
            epoch,
            sequence.isBase()
                ? manifest.toFrame(sequence)
                : manifest.toIndexedFrame(
                    sequence, commits.finishIndex(), deltaDependencies.listed())));
    previousChain = manifest.getChain();
    epoch++;
    recordFrameCount = 0;
    recordCount = 0;
    untrackedCount = 0;
    lastFingerprint = LogPosition.fromMarker(entry.marker()).fingerprint();
    blobs.clear();
    commitFrameEnds.clear();
  }

  /** Removes and returns the output so far. */
  public List<Transfer> takeTransfers() {
    List<Transfer> taken = List.copyOf(transfers);
    transfers.clear();
    committedTransferCount = 0;
    return taken;
  }

  /** An epoch lasts as long as an outage of the agent, so its commits can exceed one frame. */
  private void addCommit(long position, long fingerprint) {
    if (commits.isFull()) {
      CommitIndex index = commits.finishIndex();
      byte[] content = BinaryCodec.encode(index, CommitIndex.class);
      FrameSetId set = FrameSetId.forCommits(epoch, session);
      transfers.add(
          new FrameTransfer(
              epoch,
              Frames.encode(sequence, set, commitFrameEnds.size(), content, content.length)));
      commitFrameEnds.add(index.positions()[index.positions().length - 1]);
    }
    commits.addCommit(position, fingerprint);
  }

  private void addBlob(BlobObject object) {
    BlobExtent blob = BlobExtent.of(object.blob());
    blobs.add(blob);
    blobBytes += blob.size();
    transfers.add(new BlobTransfer(epoch, object, 0));
  }
}
