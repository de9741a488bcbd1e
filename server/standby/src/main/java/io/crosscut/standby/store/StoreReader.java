package io.crosscut.standby.store;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.source.Dependencies;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.UnsupportedFormatException;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.protocol.frame.CommitIndex;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.standby.store.StoreEntry.DeltaEntry;
import io.crosscut.standby.store.StoreEntry.FrameEntry;
import io.crosscut.standby.store.StoreEntry.SetPositions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Reads a standby's stores on one thread, concurrently with their writers. Callers ask only for
 * deltas that a snapshot lists as stored. A read fails if the data is damaged or has since expired.
 */
public final class StoreReader implements Closeable {
  /** Receives frames in order. */
  @FunctionalInterface
  public interface FrameVisitor {
    /** Returns whether to continue. */
    boolean visitFrame(Frame frame) throws IOException;
  }

  private record StoreFiles(LogReader log, DeltaIndex index) {}

  /** Each layer is a store, and a restore can read thousands. */
  private static final int MAX_OPEN_STORE_COUNT = 64;

  private static final long MAX_SCAN_BYTES = 1L << 30;

  /** An upper bound of what a log entry adds to the payload of its frame. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  private static final int BASE_READ_AHEAD_BYTES = 768 << 10;

  private final Disk disk;
  private final Function<SequenceId, Path> storeLocator;
  private final Map<Path, StoreFiles> stores = new LinkedHashMap<>();

  /** A large delta is read in many requests. */
  private final Map<SequenceId, DeltaEntry> lastEntries = new HashMap<>();

  private final DeltaSummaries summaries = new DeltaSummaries();

  private RecentEntries recentEntries = new RecentEntries();
  private boolean bypassesCache;
  private final AtomicLong checkedBytes = new AtomicLong();

  public StoreReader(Disk disk, StoreLayout layout) {
    this(disk, layout::getStoreDirectory);
  }

  /** {@code storeLocator} returns the directory of the store that has a sequence. */
  StoreReader(Disk disk, Function<SequenceId, Path> storeLocator) {
    this.disk = disk;
    this.storeLocator = storeLocator;
  }

  /** See {@link LogReader#bypassCache}. Call it before the first read. */
  public void bypassCache() {
    bypassesCache = true;
  }

  /** Takes what it can of deltas from {@code entries}, and so does not notice damage to those. */
  public void useRecentEntries(RecentEntries entries) {
    recentEntries = entries;
  }

  public Delta readDelta(SequenceId sequence, long epoch) throws IOException {
    return readDeltaEntry(sequence, epoch).delta();
  }

  public CommitIndex readCommitIndex(SequenceId sequence, long epoch) throws IOException {
    return readSummary(sequence, epoch).index();
  }

  /** Returns the index of delta {@code epoch} that has {@code position}, if any of them does. */
  public CommitIndex readCommitIndex(SequenceId sequence, long epoch, long position)
      throws IOException {
    CommitIndex lastIndex = readCommitIndex(sequence, epoch);
    if (lastIndex.covers(position)) {
      return lastIndex;
    }
    DeltaManifest manifest = readDelta(sequence, epoch).manifest();
    int found = Arrays.binarySearch(manifest.commitFrameEnds(), position);
    int frameIndex = found < 0 ? -found - 1 : found;
    return frameIndex == manifest.commitFrameEnds().length
        ? lastIndex
        : BinaryCodec.decode(
            Frames.decode(readFrame(sequence, epoch, manifest.getCommitSet(), frameIndex)),
            CommitIndex.class);
  }

  public Marker readMarker(SequenceId sequence, long epoch) throws IOException {
    return readSummary(sequence, epoch).marker();
  }

  private DeltaSummaries.Summary readSummary(SequenceId sequence, long epoch) throws IOException {
    long position = readPosition(sequence, epoch);
    DeltaSummaries.Summary summary = summaries.findSummary(sequence, position);
    if (summary == null || summary.marker().epoch() != epoch) {
      DeltaManifest manifest = readDeltaEntryAt(sequence, epoch, position).delta().manifest();
      summary =
          new DeltaSummaries.Summary(
              manifest.markerEntry().marker(),
              DeltaManifest.decodeIndex(readManifestFrame(sequence, epoch)));
      summaries.addSummary(sequence, position, summary);
    }
    return summary;
  }

  /** Returns the dependencies of a delta, which are incomplete if it has an untracked write. */
  public Dependencies readDependencies(SequenceId sequence, long epoch) throws IOException {
    return new Dependencies(
        DeltaManifest.decodeDependencies(readManifestFrame(sequence, epoch)),
        readDelta(sequence, epoch).manifest().countUntrackedWrites().deltaCount() == 0);
  }

  /** Returns the run table of a complete base that has {@code partCount} parts. */
  public CommitIndex readRunTable(SequenceId base, long partCount) throws IOException {
    DeltaManifest.BaseEnd end = readDelta(base, partCount).manifest().baseEnd();
    return end == null || end.runTable() == null ? CommitIndex.NONE : end.runTable();
  }

  private Frame readManifestFrame(SequenceId sequence, long epoch) throws IOException {
    return readFrame(sequence, epoch, readDelta(sequence, epoch).manifest().getManifestSet(), 0);
  }

  /** Passes the frames that {@code query} names to {@code visitor}. */
  public void readFrames(ReadFrames query, FrameVisitor visitor) throws IOException {
    for (SetPositions set : readDeltaEntry(query.sequence(), query.epoch()).sets()) {
      if (set.set().equals(query.set()) && query.firstIndex() >= 0) {
        long endIndex = Math.min(set.positions().length, (long) query.firstIndex() + query.count());
        for (int index = query.firstIndex(); index < endIndex; index++) {
          if (!visitor.visitFrame(readFrame(query.sequence(), set, index))) {
            return;
          }
        }
      }
    }
  }

  /** Passes the frames of delta {@code epoch} that the requester lacks to {@code visitor}. */
  public void readRepairFrames(RepairPlan plan, long epoch, FrameVisitor visitor)
      throws IOException {
    SequenceId sequence = plan.request().sequence();
    for (long position : plan.partialPositions().getOrDefault(epoch, List.of())) {
      if (!visitor.visitFrame(readFrame(sequence, position))) {
        return;
      }
    }
    if (plan.storedEpochs().contains(epoch)) {
      Map<FrameSetId, IntervalSet> requesterSets = plan.request().inventory().indexPartialSets();
      for (SetPositions set : readDeltaEntry(sequence, epoch).sets()) {
        IntervalSet present = requesterSets.getOrDefault(set.set(), IntervalSet.EMPTY);
        for (long index = present.findFirstAbsent(0);
            index < set.positions().length;
            index = present.findFirstAbsent(index + 1)) {
          if (!visitor.visitFrame(readFrame(sequence, set.positions()[(int) index]))) {
            return;
          }
        }
      }
    }
  }

  /** Reads all of a delta. A deleted file is noticed only after {@link #close}. */
  public DeltaCheck checkDelta(SequenceId sequence, long epoch) throws IOException {
    DeltaEntry entry;
    try {
      entry = readDeltaEntry(sequence, epoch);
    } catch (IOException e) {
      return new DeltaCheck(
          sequence, epoch, describeDamage(e), null, null, findUnlistedFrames(sequence, epoch));
    }
    String damage = null;
    Map<FrameSetId, List<FrameLocation>> intactFrames = new LinkedHashMap<>();
    DeltaManifest manifest = entry.delta().manifest();
    BlobHashCheck blobCheck = new BlobHashCheck(manifest);
    for (SetPositions set : entry.sets()) {
      for (long position : set.positions()) {
        try {
          Frame frame = readFrame(sequence, position);
          checkedBytes.addAndGet(frame.payload().length);
          blobCheck.addFrame(frame);
          addLocation(intactFrames, frame, position);
        } catch (IOException e) {
          damage = requireNonNullElse(damage, describeDamage(e));
        }
      }
    }
    return new DeltaCheck(
        sequence,
        epoch,
        damage,
        damage == null ? blobCheck.getCorruptObject() : null,
        intactFrames.containsKey(manifest.getManifestSet()) ? manifest : null,
        intactFrames);
  }

  /** Returns the payload bytes that {@link #checkDelta} has read. Any thread may call it. */
  public long getCheckedBytes() {
    return checkedBytes.get();
  }

  boolean isDeltaEntryReadable(SequenceId sequence, long epoch) throws IOException {
    try {
      var _ = readDeltaEntry(sequence, epoch);
      return true;
    } catch (IOException e) {
      var _ = describeDamage(e);
      return false;
    }
  }

  boolean isFrameReadable(SequenceId sequence, long position) throws IOException {
    try {
      var _ = readFrame(sequence, position);
      return true;
    } catch (IOException e) {
      var _ = describeDamage(e);
      return false;
    }
  }

  /** Scans the log after the preceding delta, because a peer may lack one of these frames. */
  private Map<FrameSetId, List<FrameLocation>> findUnlistedFrames(SequenceId sequence, long epoch)
      throws IOException {
    Map<FrameSetId, List<FrameLocation>> frames = new LinkedHashMap<>();
    try {
      long position = 0;
      if (epoch > sequence.getFirstNumber()) {
        var _ = readDeltaEntry(sequence, epoch - 1);
        position = readPosition(sequence, epoch - 1);
      }
      for (long endPosition = position + MAX_SCAN_BYTES; position < endPosition; ) {
        LogReader.Entry stored = getFiles(sequence).log().readEntry(position);
        StoreEntry entry = StoreEntry.decode(stored.body());
        if (entry instanceof DeltaEntry later
            && later.sequence().equals(sequence)
            && later.delta().manifest().getEpoch() > epoch) {
          break;
        }
        if (entry instanceof FrameEntry(Frame frame)
            && frame.sequence().equals(sequence)
            && (frame.set().kind() == FrameSetId.Kind.BLOB
                || (frame.set().kind() != FrameSetId.Kind.MANIFEST
                    && frame.set().getEpoch() == epoch))) {
          addLocation(frames, frame, position);
        }
        position = stored.endPosition();
      }
    } catch (IOException e) {
      var _ = describeDamage(e);
    }
    return frames;
  }

  private static void addLocation(
      Map<FrameSetId, List<FrameLocation>> frames, Frame frame, long position) {
    frames
        .computeIfAbsent(frame.set(), _ -> new ArrayList<>())
        .add(new FrameLocation(frame.index(), position, frame.payload().length));
  }

  /** Rethrows a failure that does not indicate damage, such as a lack of file descriptors. */
  private static String describeDamage(IOException failure) throws IOException {
    if (failure instanceof UnsupportedFormatException
        || (failure instanceof FileSystemException && !(failure instanceof NoSuchFileException))) {
      throw failure;
    }
    return failure.toString();
  }

  private DeltaEntry readDeltaEntry(SequenceId sequence, long epoch) throws IOException {
    DeltaEntry last = lastEntries.get(sequence);
    if (last != null && last.delta().manifest().getEpoch() == epoch) {
      return last;
    }
    return readDeltaEntryAt(sequence, epoch, readPosition(sequence, epoch));
  }

  private DeltaEntry readDeltaEntryAt(SequenceId sequence, long epoch, long position)
      throws IOException {
    if (readEntry(sequence, position) instanceof DeltaEntry entry
        && entry.sequence().equals(sequence)
        && entry.delta().manifest().getEpoch() == epoch) {
      lastEntries.put(sequence, entry);
      return entry;
    }
    throw new CorruptDataException(
        "the index of " + sequence + " has a wrong position for epoch " + epoch);
  }

  private Frame readFrame(SequenceId sequence, long epoch, FrameSetId id, int index)
      throws IOException {
    for (SetPositions set : readDeltaEntry(sequence, epoch).sets()) {
      if (set.set().equals(id)) {
        return readFrame(sequence, set, index);
      }
    }
    throw new CorruptDataException(sequence.describeDelta(epoch) + " has no frame of " + id);
  }

  private Frame readFrame(SequenceId sequence, SetPositions set, int index) throws IOException {
    long position = set.positions()[index];
    if (!bypassesCache || sequence.isBase()) {
      return readFrame(sequence, position);
    }
    // One more copy saves a round trip to the device.
    int expectedBytes =
        Math.clamp(set.payloadSizes()[index], 0, 2 * Frames.TARGET_BYTES) + FRAME_OVERHEAD_BYTES;
    return requireFrame(
        sequence,
        position,
        StoreEntry.decode(getFiles(sequence).log().readEntry(position, expectedBytes).body()));
  }

  private Frame readFrame(SequenceId sequence, long position) throws IOException {
    return requireFrame(sequence, position, readEntry(sequence, position));
  }

  private static Frame requireFrame(SequenceId sequence, long position, StoreEntry entry)
      throws IOException {
    if (entry instanceof FrameEntry(Frame frame)) {
      return frame;
    }
    throw new CorruptDataException(
        "the log of " + sequence + " has no frame at position " + position);
  }

  private long readPosition(SequenceId sequence, long epoch) throws IOException {
    return getFiles(sequence).index().readPosition(sequence, epoch);
  }

  private StoreEntry readEntry(SequenceId sequence, long position) throws IOException {
    StoreEntry recent = sequence.isBase() ? null : recentEntries.findEntry(position);
    return recent != null
        ? recent
        : StoreEntry.decode(getFiles(sequence).log().readEntry(position).body());
  }

  private StoreFiles getFiles(SequenceId sequence) throws IOException {
    Path storeDirectory = storeLocator.apply(sequence);
    if (stores.size() >= MAX_OPEN_STORE_COUNT && !stores.containsKey(storeDirectory)) {
      close();
    }
    return stores.computeIfAbsent(
        storeDirectory, directory -> createFiles(directory, sequence.isBase()));
  }

  private StoreFiles createFiles(Path storeDirectory, boolean isBase) {
    LogReader log = new LogReader(disk, StoreLayout.getLogDirectory(storeDirectory));
    DeltaIndex index = new DeltaIndex(disk, storeDirectory);
    if (bypassesCache) {
      index.bypassReadCache();
      // The frames of a base are adjacent, and those of a delta are not.
      log.bypassCache(isBase ? BASE_READ_AHEAD_BYTES : 0);
    }
    return new StoreFiles(log, index);
  }

  /** Releases files, which may have been deleted, and cached positions. Reading can continue. */
  @Override
  public void close() throws IOException {
    for (StoreFiles files : stores.values()) {
      files.log().close();
      files.index().close();
    }
    stores.clear();
    lastEntries.clear();
    summaries.clear();
  }
}
