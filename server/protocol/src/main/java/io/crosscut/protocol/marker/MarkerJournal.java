package io.crosscut.protocol.marker;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.storage.DamagedLogException;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.platform.storage.RecordLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable markers of a source's newest generation, in epoch order without gaps. One thread uses
 * it.
 */
public final class MarkerJournal implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerJournal.class);
  private static final String DIRECTORY_NAME = "markers";

  /** Small, because a spare replays the retained segments when it takes over. */
  private static final long SEGMENT_BYTES = 128 << 10;

  /** Every epoch that is a multiple of this has its position in memory. */
  private static final int INDEX_INTERVAL = 64;

  private final Disk disk;
  private final Path directory;
  private RecordLog log;
  private LogReader reader;
  private final TreeMap<Long, Long> positionsByEpoch = new TreeMap<>();
  private @Nullable MarkerEntry lastEntry;
  private long generation;
  private boolean isDamaged;
  private long lastReadEpoch = -1;
  private long lastReadEndPosition;

  /**
   * Opens the journal in an agent's data directory. After damage it has only the later markers, and
   * none if the last one is damaged, because that epoch must not get a second marker.
   */
  public MarkerJournal(Disk disk, Path agentDirectory) throws IOException {
    this.disk = disk;
    directory = agentDirectory.resolve(DIRECTORY_NAME);
    log = openLog();
    reader = new LogReader(disk, directory);
  }

  private RecordLog openLog() throws IOException {
    return RecordLog.openSkippingDamage(
        disk,
        directory,
        SEGMENT_BYTES,
        0,
        entry -> indexEntry(decodeEntry(entry), entry.position()),
        this::discardEntries);
  }

  /** Replaces all markers with {@code entries}, which start at any epoch. This is not atomic. */
  public void replaceEntries(List<MarkerEntry> entries) throws IOException {
    close();
    disk.deleteRecursively(directory);
    disk.syncDirectory(requireNonNull(directory.getParent()));
    positionsByEpoch.clear();
    lastEntry = null;
    generation = 0;
    isDamaged = false;
    log = openLog();
    reader = new LogReader(disk, directory);
    MarkerEntry first = entries.getFirst();
    indexEntry(first, log.append(BinaryCodec.encode(first, MarkerEntry.class)));
    append(entries.subList(1, entries.size()));
  }

  /**
   * Returns the epoch of the last marker before any damage in an agent's data directory, or 0, and
   * changes nothing.
   */
  public static long readLastEpoch(Disk disk, Path agentDirectory) throws IOException {
    AtomicLong lastEpoch = new AtomicLong();
    scanEntries(disk, agentDirectory, entry -> lastEpoch.set(entry.getEpoch()));
    return lastEpoch.get();
  }

  /**
   * Visits the retained markers of all generations in order, and changes nothing.
   *
   * @return false if damage has ended the scan
   */
  public static boolean scanEntries(Disk disk, Path agentDirectory, Consumer<MarkerEntry> visitor)
      throws IOException {
    try {
      RecordLog.scanEntries(
          disk,
          agentDirectory.resolve(DIRECTORY_NAME),
          entry -> visitor.accept(decodeEntry(entry)));
      return true;
    } catch (DamagedLogException _) {
      return false;
    }
  }

  public @Nullable MarkerEntry getLastEntry() {
    return lastEntry;
  }

  /** Returns whether the journal is empty because its last marker is damaged. */
  public boolean hasLostLastEntry() {
    return isDamaged && lastEntry == null;
  }

  /** Returns the first epoch of the markers' generation, or 0. */
  public long getGeneration() {
    return generation;
  }

  /** Makes an empty journal expect marker {@code firstEpoch}. */
  public void startEmptyGeneration(long firstEpoch) {
    generation = firstEpoch;
  }

  /** Returns the epoch before that of the next marker. */
  public long getLastEpoch() {
    return lastEntry == null ? Math.max(0, generation - 1) : lastEntry.getEpoch();
  }

  /** Returns the epoch of the oldest retained marker, or of the next one if there is none yet. */
  public long getFirstEpoch() {
    return positionsByEpoch.isEmpty() ? getLastEpoch() + 1 : positionsByEpoch.firstKey();
  }

  /** Appends markers and makes them durable with one fsync. Only a new generation skips epochs. */
  public void append(List<MarkerEntry> entries) throws IOException {
    bufferEntries(entries);
    log.sync();
  }

  /** Appends markers that are durable elsewhere. A power loss can discard the last segment's. */
  public void appendWithoutSync(List<MarkerEntry> entries) throws IOException {
    bufferEntries(entries);
    log.flush();
  }

  private void bufferEntries(List<MarkerEntry> entries) throws IOException {
    for (MarkerEntry entry : entries) {
      if (entry.generation() == generation
          ? entry.getEpoch() != getLastEpoch() + 1
          : entry.getEpoch() <= getLastEpoch() || entry.getEpoch() > entry.generation()) {
        throw new IllegalArgumentException(
            "marker " + entry.getEpoch() + " does not follow marker " + getLastEpoch());
      }
      indexEntry(entry, log.append(BinaryCodec.encode(entry, MarkerEntry.class)));
    }
  }

  /** See {@link RecordLog#prepareAppends}. */
  public void prepareAppends() throws IOException {
    log.prepareAppends();
  }

  /** Returns the marker of {@code epoch}, which must be between the first and the last epoch. */
  public MarkerEntry readEntry(long epoch) throws IOException {
    if (epoch < getFirstEpoch() || epoch > getLastEpoch()) {
      throw new IllegalArgumentException("the journal has no marker " + epoch);
    }
    long position = epoch == lastReadEpoch + 1 ? lastReadEndPosition : findPosition(epoch);
    LogReader.Entry entry = reader.readEntry(position);
    lastReadEpoch = epoch;
    lastReadEndPosition = entry.endPosition();
    return decodeEntry(entry);
  }

  /** Frees disk space used by markers before {@code epoch}. */
  public void trimBefore(long epoch) throws IOException {
    Map.Entry<Long, Long> first = positionsByEpoch.floorEntry(epoch);
    if (first != null) {
      log.trimBefore(first.getValue());
      long startPosition = log.getStartPosition();
      positionsByEpoch
          .headMap(first.getKey())
          .values()
          .removeIf(position -> position < startPosition);
    }
  }

  private long findPosition(long epoch) throws IOException {
    Map.Entry<Long, Long> indexed = requireNonNull(positionsByEpoch.floorEntry(epoch));
    long position = indexed.getValue();
    for (long skipped = indexed.getKey(); skipped < epoch; skipped++) {
      position = reader.readEntry(position).endPosition();
    }
    return position;
  }

  private void discardEntries(DamagedLogException damage) {
    LOGGER.error(
        "{}; discarding the markers up to there, and reseeding if a standby still needs them",
        damage.getMessage());
    positionsByEpoch.clear();
    lastEntry = null;
    generation = 0;
    isDamaged = true;
  }

  private void indexEntry(MarkerEntry entry, long position) {
    if (entry.generation() != generation) {
      generation = entry.generation();
      positionsByEpoch.clear();
      lastReadEpoch = -1;
    }
    // Without the entry before it, a seeded generation would appear to start at an empty log.
    boolean mayMissSnapshotEntry = entry.getEpoch() == generation && position > 0;
    if (positionsByEpoch.isEmpty()
        ? !mayMissSnapshotEntry
        : entry.getEpoch() % INDEX_INTERVAL == 0) {
      positionsByEpoch.put(entry.getEpoch(), position);
    }
    lastEntry = entry;
  }

  private static MarkerEntry decodeEntry(LogReader.Entry entry) throws IOException {
    return BinaryCodec.decode(entry.body(), MarkerEntry.class);
  }

  @Override
  public void close() throws IOException {
    reader.close();
    log.close();
  }
}
