package io.crosscut.standby.compaction;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.frame.LayerSample;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Draws the {@link LayerSample} of each layer from its records, and marks the mutations in earlier
 * samples that those records make obsolete. The result depends on the records alone (rule 32).
 */
final class GarbageSampler implements RecordSink, MutationVisitor {
  /** A garbage share of one half has a standard error of 4.4 percentage points. */
  private static final int SLOT_COUNT = 128;

  /** The size of a mutation without its key and value. */
  private static final int MUTATION_OVERHEAD_BYTES = 8;

  private final List<LayerSample> samples = new ArrayList<>();

  /** Includes the target of every drawn put and delete that is not obsolete. */
  private final Set<Long> drawnKeyHashes = new HashSet<>();

  private final Map<Integer, Long> startOffsets = new HashMap<>();
  private final ByteWriter sortKey = new ByteWriter();
  private final long[] kinds = new long[SLOT_COUNT];
  private final long[] targets = new long[SLOT_COUNT];

  /** Each slot is a reservoir, which draws again when {@link #byteCount} exceeds its element. */
  private final double[] nextDrawBytes = new double[SLOT_COUNT];

  private double minNextDrawBytes;
  private long byteCount;
  private int streamIndex;

  /** Starts a layer above those that {@code lowerSamples} describe. */
  GarbageSampler(List<LayerSample> lowerSamples) {
    for (LayerSample sample : lowerSamples) {
      samples.add(
          new LayerSample(
              sample.lastEpoch(), sample.byteCount(), sample.kinds().clone(), sample.targets()));
      Arrays.stream(sample.targets()).forEach(drawnKeyHashes::add);
    }
  }

  /**
   * Estimates what a merge retains of the layers of {@code sample}. Only a full layer, which has
   * none below it, drops the deletes.
   */
  static long estimateLiveBytes(LayerSample sample, boolean keepsDeletes) {
    long liveCount =
        Arrays.stream(sample.kinds())
            .filter(kind -> kind != LayerSample.OBSOLETE)
            .filter(kind -> keepsDeletes || kind != LayerSample.DELETE)
            .count();
    return (long) ((double) sample.byteCount() * liveCount / Math.max(1, sample.kinds().length));
  }

  /** Ends the current layer at {@code lastEpoch}, and starts the next. */
  void finishLayer(long lastEpoch) {
    samples.add(new LayerSample(lastEpoch, byteCount, kinds.clone(), targets.clone()));
    for (LayerSample sample : samples) {
      for (int slot = 0; slot < sample.kinds().length; slot++) {
        int appendStreamIndex = (int) (sample.kinds()[slot] - LayerSample.FIRST_APPEND);
        if (sample.targets()[slot] < startOffsets.getOrDefault(appendStreamIndex, Long.MIN_VALUE)) {
          sample.kinds()[slot] = LayerSample.OBSOLETE;
        }
      }
    }
    Arrays.fill(kinds, LayerSample.OBSOLETE);
    Arrays.fill(nextDrawBytes, 0);
    minNextDrawBytes = 0;
    byteCount = 0;
  }

  /** Returns the samples of the finished layers, oldest first. */
  List<LayerSample> listSamples() {
    return List.copyOf(samples);
  }

  /**
   * Like {@link #listSamples}, but combines neighbours that are no larger than all later layers,
   * which any merge of them rewrites too. The count thus grows with the logarithm of the size.
   */
  List<LayerSample> listBoundedSamples() {
    List<LayerSample> newestFirst = new ArrayList<>();
    long laterBytes = 0;
    for (LayerSample sample : samples.reversed()) {
      if (newestFirst.isEmpty()) {
        newestFirst.add(sample);
      } else if (sample.byteCount() + newestFirst.getLast().byteCount() <= laterBytes) {
        newestFirst.add(combineSamples(sample, newestFirst.removeLast()));
      } else {
        laterBytes += newestFirst.getLast().byteCount();
        newestFirst.add(sample);
      }
    }
    return newestFirst.reversed();
  }

  private static LayerSample combineSamples(LayerSample older, LayerSample newer) {
    long totalBytes = older.byteCount() + newer.byteCount();
    long[] kinds = newer.kinds().clone();
    long[] targets = newer.targets().clone();
    for (int slot = 0; slot < Math.min(kinds.length, older.kinds().length); slot++) {
      if (drawFraction(slot, newer.lastEpoch() + totalBytes) * totalBytes <= older.byteCount()) {
        kinds[slot] = older.kinds()[slot];
        targets[slot] = older.targets()[slot];
      }
    }
    return new LayerSample(newer.lastEpoch(), totalBytes, kinds, targets);
  }

  /** Returns a pseudorandom number above 0 and up to 1. */
  private static double drawFraction(int slot, long seed) {
    return ((Hashes.extendChain(slot, seed) >>> 11) + 1) * 0x1p-53;
  }

  @Override
  public void acceptRecord(int recordStreamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    streamIndex = recordStreamIndex;
    MutationReader.visitMutations(bytes, offset, length, this);
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) {
    addKeyMutation(LayerSample.PUT, key, value.remaining());
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) {
    addKeyMutation(LayerSample.PUT, key, blob.size());
  }

  @Override
  public void delete(ByteBuffer key) {
    addKeyMutation(LayerSample.DELETE, key, 0);
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {
    addMutation(
        LayerSample.FIRST_APPEND + streamIndex, offset, key.remaining() + (long) value.remaining());
  }

  @Override
  public void trim(long startOffset) {
    startOffsets.merge(streamIndex, startOffset, Math::max);
    addMutation(LayerSample.OBSOLETE, 0, 0);
  }

  private void addKeyMutation(long kind, ByteBuffer key, long valueBytes) {
    long mutationBytes = key.remaining() + valueBytes;
    sortKey.clear();
    SortEntry.writeSortKey(sortKey, streamIndex, SortEntry.KEY, key);
    long keyHash = Hashes.computeHash(sortKey.getArray(), 0, sortKey.getSize());
    if (drawnKeyHashes.remove(keyHash)) {
      markObsolete(kinds, targets, keyHash);
      samples.forEach(sample -> markObsolete(sample.kinds(), sample.targets(), keyHash));
    }
    if (addMutation(kind, keyHash, mutationBytes)) {
      drawnKeyHashes.add(keyHash);
    }
  }

  private static void markObsolete(long[] kinds, long[] targets, long keyHash) {
    for (int slot = 0; slot < kinds.length; slot++) {
      if (targets[slot] == keyHash && kinds[slot] < LayerSample.FIRST_APPEND) {
        kinds[slot] = LayerSample.OBSOLETE;
      }
    }
  }

  /** Returns whether a slot has drawn the mutation. */
  private boolean addMutation(long kind, long target, long mutationBytes) {
    byteCount += mutationBytes + MUTATION_OVERHEAD_BYTES;
    if (byteCount <= minNextDrawBytes) {
      return false;
    }
    minNextDrawBytes = Double.MAX_VALUE;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      if (byteCount > nextDrawBytes[slot]) {
        kinds[slot] = kind;
        targets[slot] = target;
        nextDrawBytes[slot] = byteCount / drawFraction(slot, byteCount);
      }
      minNextDrawBytes = Math.min(minNextDrawBytes, nextDrawBytes[slot]);
    }
    return true;
  }
}
