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
    @Nullable BaseEnd baseEnd) {
  public DeltaManifest {
    if (recordFrameCount < 0) {
      throw new IllegalArgumentException("recordFrameCount " + recordFrameCount + " is negative");
    }
  }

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
   * Marks the last part of a base.
   *
   * @param delta the last delta that compaction folded into the base; null for a seeded base
   */
  public record BaseEnd(@Nullable Delta delta) {}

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

  /**
   * Returns the frame count of each non-empty set of the delta: blobs, records, then the manifest.
   */
  public Map<FrameSetId, Integer> listFrameCounts() {
    Map<FrameSetId, Integer> counts = new LinkedHashMap<>();
    blobs.forEach(blob -> counts.put(blob.getFrameSet(), blob.getChunkCount()));
    counts.put(getRecordSet(), recordFrameCount);
    counts.put(getManifestSet(), 1);
    counts.values().removeIf(count -> count == 0);
    return counts;
  }
}
