package io.crosscut.protocol.frame;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.source.Dependency;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Describes a delta: everything that one source committed between two consecutive markers. A part
 * of a base has the same form, with its number as the epoch.
 *
 * @param previousChain {@link #getChain} of the preceding delta
 * @param chains each stream's hash chain after the marker
 * @param untrackedWrites null in a part of a base, and in a delta of a release up to 2.0.0
 * @param runTableEpoch the delta of this generation whose {@link CommitIndex} has all runs up to
 *     this delta's marker; 0 where {@code untrackedWrites} is null
 * @param commitFrameEnds the last position in each frame of {@link #getCommitSet}
 */
public record DeltaManifest(
    MarkerEntry markerEntry,
    long session,
    int recordFrameCount,
    long recordCount,
    List<BlobExtent> blobs,
    long previousChain,
    long[] chains,
    Context context,
    @Nullable BaseEnd baseEnd,
    @Nullable UntrackedWrites untrackedWrites,
    long runTableEpoch,
    long[] commitFrameEnds) {
  public DeltaManifest {
    if (recordFrameCount < 0) {
      throw new IllegalArgumentException("recordFrameCount " + recordFrameCount + " is negative");
    }
  }

  /** Creates a manifest without the components that only deltas of this release have. */
  public DeltaManifest(
      MarkerEntry markerEntry,
      long session,
      int recordFrameCount,
      long recordCount,
      List<BlobExtent> blobs,
      long previousChain,
      long[] chains,
      Context context,
      @Nullable BaseEnd baseEnd) {
    this(
        markerEntry,
        session,
        recordFrameCount,
        recordCount,
        blobs,
        previousChain,
        chains,
        context,
        baseEnd,
        null,
        0,
        new long[0]);
  }

  /**
   * Counts the writes that may have a dependency which no manifest lists (rule 22). A seeded base
   * counts as one write of its first delta.
   *
   * @param generationCount the sum of {@code deltaCount} over the generation's deltas up to this
   *     one. Of consecutive deltas of a release up to 2.0.0, it includes only the last
   */
  public record UntrackedWrites(long deltaCount, long generationCount) {}

  /**
   * What the agent knew when it created the manifest.
   *
   * @param topologyEpoch the version of a topology that has every change up to the delta's epoch
   * @param savedEpoch a cut that was saved while the source's history was still intact
   * @param sealed no write after the marker is acknowledged, because of a planned switchover
   */
  public record Context(long topologyEpoch, long savedEpoch, boolean sealed) {
    public static final Context NONE = new Context(0, 0, false);
  }

  /**
   * Marks the last part of a layer.
   *
   * @param delta the last delta that compaction folded into the base; null for a seeded base
   * @param runTable the runs up to {@code delta} (rule 23); null for a seeded base, whose first
   *     delta has them, and for a base of a release up to 2.0.0
   * @param samples of an incremental layer and the layers below it, oldest first
   */
  public record BaseEnd(
      @Nullable Delta delta, @Nullable CommitIndex runTable, List<LayerSample> samples) {
    public BaseEnd(@Nullable Delta delta) {
      this(delta, null, List.of());
    }
  }

  /** The content of a manifest frame. A part of a base and a delta of 1.0.0 have no index. */
  record ManifestContent(
      DeltaManifest manifest, @Nullable CommitIndex index, List<Dependency> dependencies) {}

  public static DeltaManifest decode(Frame frame) throws IOException {
    return decodeContent(frame).manifest();
  }

  /**
   * Checks that a received {@code frame} can be stored and replayed.
   *
   * @throws IOException if it is a manifest that does not decode or contradicts its header
   */
  public static void checkFrame(Frame frame) throws IOException {
    if (frame.set().kind() == FrameSetId.Kind.MANIFEST) {
      DeltaManifest manifest = decode(frame);
      if (frame.index() != 0 || !manifest.getManifestSet().equals(frame.set())) {
        throw new CorruptDataException(
            "frame %d of %s has the manifest of %s"
                .formatted(frame.index(), frame.set(), manifest.getManifestSet()));
      }
    }
  }

  public static CommitIndex decodeIndex(Frame frame) throws IOException {
    return requireNonNullElse(decodeContent(frame).index(), CommitIndex.NONE);
  }

  public static List<Dependency> decodeDependencies(Frame frame) throws IOException {
    return decodeContent(frame).dependencies();
  }

  private static ManifestContent decodeContent(Frame frame) throws IOException {
    return BinaryCodec.decode(Frames.decode(frame), ManifestContent.class);
  }

  /** Returns a frame without an index, as a part of a base has. */
  public Frame toFrame(SequenceId sequence) {
    return toIndexedFrame(sequence, null, List.of());
  }

  Frame toIndexedFrame(
      SequenceId sequence, @Nullable CommitIndex index, List<Dependency> dependencies) {
    byte[] content =
        BinaryCodec.encode(new ManifestContent(this, index, dependencies), ManifestContent.class);
    return Frames.encode(sequence, getManifestSet(), 0, content, content.length);
  }

  public long getEpoch() {
    return markerEntry.getEpoch();
  }

  /** Counts every record of a release up to 2.0.0, which dropped dependencies without a count. */
  public UntrackedWrites countUntrackedWrites() {
    return requireNonNullElse(untrackedWrites, new UntrackedWrites(recordCount, recordCount));
  }

  /** Returns the last delta up to this one that lists the source's runs. */
  public long findRunTableEpoch() {
    return runTableEpoch > 0
        ? runTableEpoch
        : getEpoch() - getEpoch() % CommitIndex.RUN_LIST_INTERVAL;
  }

  /** Returns a hash of the source's whole history up to this delta's marker. */
  public long getChain() {
    return StreamChains.combineChains(chains);
  }

  public FrameSetId getManifestSet() {
    return FrameSetId.forManifest(getEpoch(), session);
  }

  public FrameSetId getRecordSet() {
    return FrameSetId.forRecords(getEpoch(), session);
  }

  public FrameSetId getCommitSet() {
    return FrameSetId.forCommits(getEpoch(), session);
  }

  /**
   * Returns the frame count of each non-empty set of the delta: blobs, records, commits, then the
   * manifest.
   */
  public Map<FrameSetId, Integer> listFrameCounts() {
    Map<FrameSetId, Integer> counts = new LinkedHashMap<>();
    blobs.forEach(blob -> counts.put(blob.getFrameSet(), blob.getChunkCount()));
    counts.put(getRecordSet(), recordFrameCount);
    counts.put(getCommitSet(), commitFrameEnds.length);
    counts.put(getManifestSet(), 1);
    counts.values().removeIf(count -> count == 0);
    return counts;
  }
}
