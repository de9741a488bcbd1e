package io.crosscut.standin.log;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.protocol.frame.CommitIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the fingerprints of a log's newest blocks after their segments are deleted, so that the
 * service can still check a client's proof. Each file is a {@link CommitIndex} without a gap, named
 * after its first position. The trimming thread calls {@link #storeFingerprints}, and any thread
 * {@link #findIndex}. A failed write is repeated. An unreadable log leaves a gap, in which proofs
 * cannot be checked.
 */
final class FingerprintArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(FingerprintArchive.class);
  private static final FileFormat FORMAT = new FileFormat("XFPR", 1);
  private static final int BLOCKS_PER_FILE = 4096;

  /** At most 75 MB, which is over an hour at 1,000 commits a second. */
  private static final int MAX_FILE_COUNT = 1024;

  /** As many commits as a seeding ships stay in memory, while the disk is full or fails. */
  private static final int MAX_UNWRITTEN_FILE_COUNT =
      CommitIndex.MAX_COMMIT_COUNT / BLOCKS_PER_FILE + 1;

  /** Bounds how long a backlog from release 1.0.0 delays a trim. */
  private static final int MAX_BLOCKS_PER_CALL = 4 * BLOCKS_PER_FILE;

  /** The log is read in such steps, while it is still in the page cache. */
  private static final long MIN_UNREAD_BYTES = 1 << 20;

  private final Disk disk;
  private final Path logDirectory;
  private final Path directory;

  // The content of the newest file. The first entry repeats the last one of its predecessor.
  private final long[] positions = new long[BLOCKS_PER_FILE + 1];
  private final long[] fingerprints = new long[BLOCKS_PER_FILE + 1];
  private final RunDependencies dependencies;
  private final NavigableMap<Long, CommitIndex> unwrittenFiles = new TreeMap<>();
  private int entryCount;

  /** The end of what the files and {@link #unwrittenFiles} have. */
  private long storedPosition;

  private boolean isWriteFailing;

  /** Continues at {@code trimPosition}, which a block ends at. */
  FingerprintArchive(Disk disk, Path dataDirectory, long trimPosition) {
    this.disk = disk;
    storedPosition = trimPosition;
    logDirectory = CommitLog.getLogDirectory(dataDirectory);
    directory = dataDirectory.resolve("fingerprints");
    dependencies = new RunDependencies(disk, dataDirectory);
  }

  /**
   * Reads the log up to {@code endPosition}, and stores at least what {@code history} has trimmed.
   */
  void storeFingerprints(LogHistory history, long endPosition) {
    readFingerprints(history, endPosition);
    try {
      writeFiles();
      isWriteFailing = false;
    } catch (IOException e) {
      // The trim must go on, because it may be what frees the space.
      if (!isWriteFailing) {
        LOGGER.warn("cannot write to {}, and will keep trying: {}", directory, e.getMessage());
      }
      isWriteFailing = true;
    }
  }

  private void readFingerprints(LogHistory history, long endPosition) {
    long position = entryCount == 0 ? storedPosition : positions[entryCount - 1];
    if (storedPosition >= history.trimPosition() && endPosition - position < MIN_UNREAD_BYTES) {
      return;
    }
    try (LogReader reader = new LogReader(disk, logDirectory)) {
      if (entryCount == 0) {
        addEntry(
            history,
            position,
            reader
                .readVerifiedFingerprint(position)
                .orElseThrow(
                    () -> new CorruptDataException("no block ends at position " + storedPosition)));
      }
      for (int count = 0; position < endPosition && count < MAX_BLOCKS_PER_CALL; count++) {
        LogReader.Entry block = reader.readEntry(position);
        dependencies.addBlock(block, Long.MAX_VALUE);
        position = block.endPosition();
        addEntry(history, position, block.fingerprint());
      }
      if (storedPosition < history.trimPosition()) {
        queueFile();
      }
    } catch (IOException e) {
      LOGGER.warn("skipping the fingerprints before position {}: {}", endPosition, e.getMessage());
      skipTo(endPosition);
    }
    if (storedPosition < history.trimPosition()) {
      skipTo(history.trimPosition());
    }
  }

  /**
   * Removes the fingerprints after {@code endPosition}, before any call of {@link
   * #storeFingerprints}. A file that starts after the trim position is deleted, because it would
   * hide the file that the next run starts there.
   */
  void discardFingerprints(long endPosition) throws IOException {
    for (long firstPosition : listFirstPositions().reversed()) {
      CommitIndex index = readIndex(firstPosition).orElse(CommitIndex.NONE);
      long[] keptPositions =
          Arrays.stream(index.positions()).filter(position -> position <= endPosition).toArray();
      if (firstPosition > storedPosition) {
        disk.delete(getPath(firstPosition));
        disk.syncDirectory(directory);
      } else if (keptPositions.length < index.positions().length) {
        AtomicFiles.writeValue(
            disk,
            getPath(firstPosition),
            FORMAT,
            new CommitIndex(
                keptPositions, Arrays.copyOf(index.fingerprints(), keptPositions.length)));
      }
    }
  }

  /** Returns the stored fingerprints around {@code position}, if there are any. */
  Optional<CommitIndex> findIndex(long position) throws IOException {
    return readIndex(listFirstPositions().floor(position)).filter(index -> index.covers(position));
  }

  /** Returns the newest file that starts before {@code position}, unless it is damaged. */
  Optional<CommitIndex> readIndexBefore(long position) throws IOException {
    return readIndex(listFirstPositions().lower(position));
  }

  private Optional<CommitIndex> readIndex(@Nullable Long firstPosition) throws IOException {
    try {
      return firstPosition == null
          ? Optional.empty()
          : AtomicFiles.readValue(disk, getPath(firstPosition), FORMAT, CommitIndex.class);
    } catch (CorruptDataException _) {
      return Optional.empty();
    }
  }

  private void addEntry(LogHistory history, long position, long logFingerprint) throws IOException {
    if (entryCount == positions.length) {
      queueFile();
      positions[0] = positions[BLOCKS_PER_FILE];
      fingerprints[0] = fingerprints[BLOCKS_PER_FILE];
      entryCount = 1;
    }
    positions[entryCount] = position;
    fingerprints[entryCount++] = history.computeMarkerFingerprint(position, logFingerprint);
  }

  private void queueFile() {
    unwrittenFiles.put(
        positions[0],
        new CommitIndex(
            Arrays.copyOf(positions, entryCount), Arrays.copyOf(fingerprints, entryCount)));
    if (unwrittenFiles.size() > MAX_UNWRITTEN_FILE_COUNT) {
      unwrittenFiles.pollFirstEntry();
    }
    storedPosition = positions[entryCount - 1];
  }

  private void writeFiles() throws IOException {
    if (unwrittenFiles.isEmpty()) {
      return;
    }
    dependencies.writeFile();
    disk.createDirectories(directory);
    for (CommitIndex file : List.copyOf(unwrittenFiles.values())) {
      AtomicFiles.writeValue(disk, getPath(file.positions()[0]), FORMAT, file);
      unwrittenFiles.pollFirstEntry();
    }
    NavigableSet<Long> firstPositions = listFirstPositions();
    while (firstPositions.size() > MAX_FILE_COUNT) {
      disk.delete(getPath(firstPositions.removeFirst()));
    }
  }

  private void skipTo(long position) {
    if (entryCount > 1) {
      queueFile();
    }
    entryCount = 0;
    storedPosition = position;
  }

  private NavigableSet<Long> listFirstPositions() throws IOException {
    NavigableSet<Long> firstPositions = new TreeSet<>();
    for (String name : disk.exists(directory) ? disk.listNames(directory) : List.<String>of()) {
      if (name.length() <= 18 && name.chars().allMatch(Character::isDigit)) {
        firstPositions.add(Long.parseLong(name));
      }
    }
    return firstPositions;
  }

  private Path getPath(long firstPosition) {
    return directory.resolve(Long.toString(firstPosition));
  }
}
