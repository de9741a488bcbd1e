package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.standby.store.StoreEntry;
import io.crosscut.standby.store.StoreEntry.FrameEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The deltas in the synced part of one log, assembled from its frames without the standby's code.
 */
final class LogImage {
  /** Receives what a scan finds. */
  interface Listener {
    void acceptEntry(StoreEntry entry) throws IOException;

    void acceptDelta(SequenceId sequence, StoredDelta delta) throws IOException;
  }

  private record CheckpointPosition(long logPosition) {}

  record FrameKey(SequenceId sequence, FrameSetId set, int index) {}

  private record StoredFrame(Frame frame, long position, long endPosition) {
    boolean containsPosition(long bytePosition) {
      return position <= bytePosition && bytePosition < endPosition;
    }
  }

  private record StoredManifest(SequenceId sequence, DeltaManifest manifest) {}

  static final int SEGMENT_HEADER_BYTES = 16;
  private static final int OFFSET_INSIDE_FRAME = 60;

  private final Path directory;
  private final Disk disk;
  private final LogReader reader;
  private final Listener listener;
  private final Map<FrameKey, StoredFrame> frames = new LinkedHashMap<>();
  private final List<StoredManifest> manifests = new ArrayList<>();
  private final List<StoredManifest> incompleteManifests = new ArrayList<>();
  private final Map<SequenceId, IntervalSet> completeEpochs = new LinkedHashMap<>();
  private final Map<SequenceId, IntervalSet> indexedEpochs = new LinkedHashMap<>();
  private long startPosition;
  private long scannedPosition;
  private long validEndPosition;
  private long lastEntryPosition;
  private long damagedPosition = -1;

  LogImage(Disk disk, Path directory, Listener listener) {
    this.disk = disk;
    this.directory = directory;
    this.listener = listener;
    reader = new LogReader(disk, directory);
  }

  IntervalSet getCompleteEpochs(SequenceId sequence) {
    return completeEpochs.getOrDefault(sequence, IntervalSet.EMPTY);
  }

  /**
   * Returns whether there was such a frame. It still counts as a copy, because it is the one fault
   * that is tolerated, and the node does not know of it.
   */
  boolean damageCheckpointedFrame(SimulatedDisk target, RandomGenerator random) throws IOException {
    List<FrameKey> keys = listCheckpointedFrames();
    if (!keys.isEmpty()) {
      damageFrame(target, keys.get(random.nextInt(keys.size())));
    }
    return !keys.isEmpty();
  }

  private long readCheckpointPosition() throws IOException {
    return AtomicFiles.readValue(
            disk,
            directory.resolveSibling("checkpoint"),
            new FileFormat("XCKP", 2),
            CheckpointPosition.class)
        .map(CheckpointPosition::logPosition)
        .orElse(0L);
  }

  List<FrameKey> listCheckpointedFrames() throws IOException {
    long endPosition = readCheckpointPosition();
    return frames.keySet().stream()
        .filter(key -> frames.get(key).position() < endPosition)
        .toList();
  }

  /** Returns the complete deltas that precede the checkpoint, and that no recovery reads again. */
  Map<SequenceId, IntervalSet> listCheckpointedEpochs() throws IOException {
    Map<SequenceId, IntervalSet> epochs = new LinkedHashMap<>(completeEpochs);
    long endPosition = readCheckpointPosition();
    frames.forEach(
        (key, frame) -> {
          if (frame.position() >= endPosition && key.set().kind() == FrameSetId.Kind.MANIFEST) {
            epochs.computeIfPresent(
                key.sequence(),
                (_, complete) -> complete.subtract(IntervalSet.EMPTY.add(key.set().getEpoch())));
          }
        });
    return epochs;
  }

  /** Does nothing if the log lacks the frame. */
  void damageFrame(SimulatedDisk target, FrameKey key) throws IOException {
    if (!frames.containsKey(key)) {
      return;
    }
    long position = frames.get(key).position();
    Path segment = findSegment(position);
    target.flipDurableBit(
        segment,
        position - parseSegmentStart(segment.getFileName().toString()) + OFFSET_INSIDE_FRAME);
    damagedPosition = position;
  }

  private List<Path> listSegments() throws IOException {
    return disk.listNames(directory).stream()
        .map(directory::resolve)
        .filter(LogReader::isSegment)
        .toList();
  }

  private Path findSegment(long position) throws IOException {
    return listSegments().stream()
        .filter(segment -> parseSegmentStart(segment.getFileName().toString()) <= position)
        .toList()
        .getLast();
  }

  /** Records a flipped bit at {@code offset} of {@code file}, if that is a segment of this log. */
  void recordDamage(Path file, long offset) {
    if (directory.equals(file.getParent())
        && LogReader.isSegment(file)
        && offset >= SEGMENT_HEADER_BYTES) {
      damagedPosition =
          parseSegmentStart(file.getFileName().toString()) + offset - SEGMENT_HEADER_BYTES;
    }
  }

  static long parseSegmentStart(String segmentName) {
    return Long.parseLong(segmentName.substring(0, 19));
  }

  /** Returns whether the log still has a manifest of an epoch below {@code epoch}. */
  boolean hasManifestBefore(long epoch) {
    return manifests.stream().anyMatch(stored -> stored.manifest().getEpoch() < epoch);
  }

  /**
   * Returns the complete deltas that the node still repairs, because it has forgotten the chunks of
   * an upload.
   */
  IntervalSet findUnindexedEpochs(List<ExpectedBackup.Share> shares) {
    return shares.stream()
        .map(
            share ->
                getCompleteEpochs(share.sequence())
                    .intersect(share.epochs())
                    .subtract(indexedEpochs.getOrDefault(share.sequence(), IntervalSet.EMPTY)))
        .reduce(IntervalSet.EMPTY, IntervalSet::unite);
  }

  boolean isDamaged() {
    return damagedPosition >= 0
        && frames.values().stream().anyMatch(frame -> frame.containsPosition(damagedPosition));
  }

  /** Reads what was synced or deleted since the last call, and returns whether deltas were lost. */
  boolean scanLog(SimulatedDisk device) throws IOException {
    // After damage, a node replaces its last segment if that is empty.
    reader.close();
    long previousStart = startPosition;
    startPosition = RecordLog.findStartPosition(disk, directory);
    long previousEnd = scannedPosition;
    // A node appends after erased bytes that precede its checkpoint, because it does not read them.
    long minEndPosition =
        previousEnd == 0
                && listSegments().stream()
                    .anyMatch(segment -> device.mayHaveInvalidBytes(segment, 0, Long.MAX_VALUE))
            ? readCheckpointPosition()
            : 0;
    scannedPosition = Math.max(scannedPosition, startPosition);
    validEndPosition = Math.max(validEndPosition, startPosition);
    for (; ; scannedPosition++) {
      long entryPosition = scannedPosition;
      long previousEntryPosition = lastEntryPosition;
      scannedPosition = reader.scanEntries(entryPosition, this::addEntry);
      boolean hasEntries = scannedPosition > entryPosition;
      boolean isLogEnd =
          scannedPosition >= minEndPosition && reader.findNextSegment(scannedPosition).isEmpty();
      if ((hasEntries || isLogEnd) && entryPosition > validEndPosition) {
        // The last entry can have been damaged since its scan, which recovery sees as one hole.
        checkHole(device, Math.max(previousEntryPosition, findSegmentStart()), entryPosition);
      }
      if (hasEntries) {
        validEndPosition = scannedPosition;
      }
      if (isLogEnd) {
        break;
      }
    }
    if (scannedPosition > previousEnd) {
      assembleDeltas(true);
    }
    if (startPosition > previousStart) {
      removeFrames(
          frame -> frame.position() < startPosition && !frame.containsPosition(damagedPosition));
    }
    return startPosition > previousStart;
  }

  private long findSegmentStart() throws IOException {
    return parseSegmentStart(findSegment(validEndPosition).getFileName().toString());
  }

  /**
   * Checks that a fault has hit the range between two valid entries. A torn write counts, because
   * recovery cannot always distinguish it from damage, and then keeps it.
   */
  private void checkHole(SimulatedDisk device, long position, long endPosition) throws IOException {
    Path segment = findSegment(position);
    long offset =
        position - parseSegmentStart(segment.getFileName().toString()) + SEGMENT_HEADER_BYTES;
    // The first byte that a truncation removes follows the hole.
    requireTrue(
        device.mayHaveInvalidBytes(segment, offset, offset + endPosition - position + 1),
        "P1: %s has a hole from position %d to %d without any damage",
        directory,
        position,
        endPosition);
  }

  /** Returns whether the log was trimmed past the damaged frame, which {@link #scanLog} keeps. */
  boolean hasTrimmedDamagedFrame() {
    return damagedPosition < startPosition && isDamaged();
  }

  void removeDamagedFrame() throws IOException {
    removeFrames(frame -> frame.containsPosition(damagedPosition));
  }

  private void removeFrames(Predicate<StoredFrame> filter) throws IOException {
    frames.values().removeIf(filter);
    manifests.removeIf(
        stored ->
            !frames.containsKey(
                new FrameKey(stored.sequence(), stored.manifest().getManifestSet(), 0)));
    completeEpochs.clear();
    incompleteManifests.clear();
    incompleteManifests.addAll(manifests);
    assembleDeltas(false);
  }

  /** A {@code DeltaEntry} is the node's own claim, so it makes no delta complete. */
  private void addEntry(LogReader.Entry logEntry) throws IOException {
    lastEntryPosition = logEntry.position();
    StoreEntry entry = StoreEntry.decode(logEntry.body());
    if (entry instanceof FrameEntry(Frame frame)) {
      frames.put(
          new FrameKey(frame.sequence(), frame.set(), frame.index()),
          new StoredFrame(frame, logEntry.position(), logEntry.endPosition()));
      if (frame.set().kind() == FrameSetId.Kind.MANIFEST) {
        manifests.add(new StoredManifest(frame.sequence(), DeltaManifest.decode(frame)));
        incompleteManifests.add(manifests.getLast());
      }
    }
    if (entry instanceof StoreEntry.DeltaEntry indexed) {
      indexedEpochs.merge(
          indexed.sequence(),
          IntervalSet.EMPTY.add(indexed.delta().manifest().getEpoch()),
          IntervalSet::unite);
    }
    listener.acceptEntry(entry);
  }

  private void assembleDeltas(boolean notifying) throws IOException {
    for (StoredManifest stored : incompleteManifests) {
      long epoch = stored.manifest().getEpoch();
      Optional<List<Frame>> content =
          getCompleteEpochs(stored.sequence()).contains(epoch)
              ? Optional.empty()
              : findFrames(stored);
      if (content.isPresent()) {
        completeEpochs.put(stored.sequence(), getCompleteEpochs(stored.sequence()).add(epoch));
        if (notifying) {
          listener.acceptDelta(
              stored.sequence(), new StoredDelta(stored.manifest(), content.get()));
        }
      }
    }
    incompleteManifests.removeIf(
        stored -> getCompleteEpochs(stored.sequence()).contains(stored.manifest().getEpoch()));
  }

  private Optional<List<Frame>> findFrames(StoredManifest stored) {
    List<Frame> found = new ArrayList<>();
    for (Map.Entry<FrameSetId, Integer> set : stored.manifest().listFrameCounts().entrySet()) {
      for (int index = 0;
          index < set.getValue() && set.getKey().kind() != FrameSetId.Kind.MANIFEST;
          index++) {
        StoredFrame frame = frames.get(new FrameKey(stored.sequence(), set.getKey(), index));
        if (frame == null) {
          return Optional.empty();
        }
        found.add(frame.frame());
      }
    }
    return Optional.of(found);
  }

  @Override
  public String toString() {
    return completeEpochs.toString();
  }
}
