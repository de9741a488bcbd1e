package io.crosscut.simulation;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The content of a file. */
final class FileNode implements DiskNode {
  private static final int SECTOR_BYTES = 512;
  private static final int BLOCK_BYTES = 4096;

  /**
   * A write of {@code bytes} at {@code offset}, or a truncation to {@code offset} if they are null.
   */
  private record Change(int offset, byte @Nullable [] bytes) {}

  /** A growing array whose bytes from {@code size} on are zero. */
  private static final class Content {
    byte[] bytes = new byte[0];
    int size;

    /** The whole blocks below {@code size} that no write has reached. */
    BitSet holeBlocks = new BitSet();

    /** Returns the holes that a write from {@code startOffset} to {@code endOffset} would leave. */
    BitSet computeHoles(int startOffset, int endOffset) {
      BitSet holes = (BitSet) holeBlocks.clone();
      int firstBlock = startOffset / BLOCK_BYTES;
      holes.set(Math.min(Math.ceilDiv(size, BLOCK_BYTES), firstBlock), firstBlock);
      holes.clear(firstBlock, Math.ceilDiv(endOffset, BLOCK_BYTES));
      return holes;
    }

    void write(int offset, byte[] source, int start, int end) {
      int endOffset = offset + end;
      if (endOffset > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(endOffset, 2 * bytes.length));
      }
      System.arraycopy(source, start, bytes, offset + start, end - start);
      holeBlocks = computeHoles(offset + start, endOffset);
      size = Math.max(size, endOffset);
    }

    void apply(Change change) {
      if (change.bytes != null) {
        write(change.offset, change.bytes, 0, change.bytes.length);
      } else if (change.offset < size) {
        Arrays.fill(bytes, change.offset, size, (byte) 0);
        holeBlocks.clear(change.offset / BLOCK_BYTES, Math.ceilDiv(size, BLOCK_BYTES));
        size = change.offset;
      }
    }

    Content copy() {
      Content copy = new Content();
      copy.write(0, bytes, 0, size);
      copy.holeBlocks.or(holeBlocks);
      return copy;
    }
  }

  private final List<Change> unsyncedChanges = new ArrayList<>();
  private Content visible = new Content();
  private Content durable = new Content();

  /** Whether {@code visible} has bytes that no sync will write, because one has failed. */
  private boolean hasUnwrittenCleanBytes;

  private boolean mergesAppends;
  private final BitSet faultOffsets = new BitSet();

  /** Returns whether a byte of the range was ever flipped, or was part of a torn write. */
  boolean mayHaveInvalidBytes(long startOffset, long endOffset) {
    int offset = faultOffsets.nextSetBit(Math.toIntExact(startOffset));
    return offset >= 0 && offset < endOffset;
  }

  /** Makes consecutive unsynced writes tear like one, as the buffer of direct I/O does. */
  void mergeAppends() {
    mergesAppends = true;
  }

  void read(ByteBuffer destination, long offset) throws EOFException {
    readContent(visible, destination, offset);
  }

  void readDurable(ByteBuffer destination, long offset) throws EOFException {
    readContent(durable, destination, offset);
  }

  long getDurableSize() {
    return durable.size;
  }

  private static void readContent(Content content, ByteBuffer destination, long offset)
      throws EOFException {
    if (!destination.hasRemaining()) {
      return;
    }
    if (offset + destination.remaining() > content.size) {
      throw new EOFException("the file ends at offset " + content.size);
    }
    destination.put(content.bytes, (int) offset, destination.remaining());
  }

  void write(ByteBuffer source, long offset) {
    if (source.hasRemaining()) {
      byte[] bytes = new byte[source.remaining()];
      source.get(bytes);
      addChange(new Change(Math.toIntExact(offset), bytes));
    }
  }

  void truncate(long size) {
    if (size < visible.size) {
      addChange(new Change((int) size, null));
    }
  }

  void flipBit(long offset) {
    faultOffsets.set((int) offset);
    visible.bytes[(int) offset] ^= 1;
    if (offset < durable.size) {
      durable.bytes[(int) offset] ^= 1;
    }
  }

  void sync() {
    unsyncedChanges.forEach(durable::apply);
    unsyncedChanges.clear();
  }

  /**
   * Acts like Linux after a failed writeback: a part of the changes is on the device, and all of
   * their pages are marked clean. Reads return the changes until the pages are evicted.
   */
  void failSync(RandomGenerator random) {
    for (Change change : listDeviceChanges()) {
      if (change.bytes == null) {
        durable.apply(change);
      } else {
        applyPartly(change, random);
      }
    }
    unsyncedChanges.clear();
    durable.write(visible.size, new byte[0], 0, 0);
    hasUnwrittenCleanBytes = random.nextInt(4) != 0;
    if (!hasUnwrittenCleanBytes) {
      visible = durable.copy();
    }
  }

  long getSize() {
    return visible.size;
  }

  @Override
  public long getAllocatedBytes() {
    return visible.size - (long) BLOCK_BYTES * visible.holeBlocks.cardinality();
  }

  /** Returns by how much a write of {@code length} bytes would raise {@link #getAllocatedBytes}. */
  long countAddedBytes(long offset, int length) {
    int endOffset = Math.toIntExact(offset + length);
    return Math.max(visible.size, endOffset)
        - (long) BLOCK_BYTES * visible.computeHoles((int) offset, endOffset).cardinality()
        - getAllocatedBytes();
  }

  @Override
  public FileNode copyDurableState() {
    FileNode copy = new FileNode();
    copy.faultOffsets.or(faultOffsets);
    copy.durable = durable.copy();
    copy.visible = durable.copy();
    return copy;
  }

  @Override
  public void losePower(RandomGenerator random) {
    if (unsyncedChanges.isEmpty() && !hasUnwrittenCleanBytes) {
      return;
    }
    hasUnwrittenCleanBytes = false;
    if (random.nextBoolean()) {
      listDeviceChanges().forEach(change -> applyPartly(change, random));
    }
    unsyncedChanges.clear();
    visible = durable.copy();
  }

  private List<Change> listDeviceChanges() {
    List<Change> changes = new ArrayList<>();
    for (Change change : unsyncedChanges) {
      Change last = changes.isEmpty() ? null : changes.getLast();
      if (mergesAppends
          && last != null
          && last.bytes != null
          && change.bytes != null
          && change.offset == last.offset + last.bytes.length) {
        byte[] bytes = Arrays.copyOf(last.bytes, last.bytes.length + change.bytes.length);
        System.arraycopy(change.bytes, 0, bytes, last.bytes.length, change.bytes.length);
        changes.set(changes.size() - 1, new Change(last.offset, bytes));
      } else {
        changes.add(change);
      }
    }
    return changes;
  }

  /** Keeps all of {@code change}, a prefix, some sectors, or nothing. */
  private void applyPartly(Change change, RandomGenerator random) {
    byte[] bytes = change.bytes;
    int outcome = random.nextInt(5);
    if (outcome >= 2) {
      faultOffsets.set(
          change.offset,
          bytes == null ? Math.max(change.offset, durable.size) : change.offset + bytes.length);
    }
    if (outcome < 2) {
      durable.apply(change);
    } else if (outcome == 2 && bytes != null) {
      durable.write(change.offset, bytes, 0, random.nextInt(bytes.length));
    } else if (outcome == 3 && bytes != null) {
      for (int start = -(change.offset % SECTOR_BYTES);
          start < bytes.length;
          start += SECTOR_BYTES) {
        if (random.nextBoolean()) {
          durable.write(
              change.offset,
              bytes,
              Math.max(0, start),
              Math.min(bytes.length, start + SECTOR_BYTES));
        }
      }
    }
  }

  private void addChange(Change change) {
    visible.apply(change);
    unsyncedChanges.add(change);
  }
}
