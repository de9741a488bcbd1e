package io.crosscut.platform.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves to a restarted process that a directory has everything that its predecessor synced.
 *
 * <p>No file on a disk can prove that, because a rollback restores that file too. So shared memory
 * keeps a counter that grows with each sync, the boot id, and a random token that the directory
 * also stores. After a reboot there is no proof. A record that is deleted while its process runs,
 * as by the {@code RemoveIPC} of systemd-logind, is written again. Thread-safe.
 */
public final class ContinuityRecord implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContinuityRecord.class);
  private static final FileFormat FORMAT = new FileFormat("XCNT", 1);
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");
  private static final int RECORD_BYTES = FileFormat.HEADER_BYTES + 4 * Long.BYTES;
  private static final int TOKEN_FILE_BYTES = FileFormat.HEADER_BYTES + Long.BYTES;
  private static final long REPAIR_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Disk disk;
  private final UUID bootId;
  private final Path tokenPath;
  private final Path recordPath;
  private final List<Path> companionPaths;
  private final boolean diskCurrent;
  private final long token;
  private boolean started;
  private @Nullable DiskFile recordFile;
  private long recordedCounter = -1;

  /** Creates a record that proves only {@code directory}. */
  public ContinuityRecord(Platform platform, String key, Path directory, long storedCounter)
      throws IOException {
    this(platform, key, directory, storedCounter, List.of());
  }

  /**
   * Compares {@code storedCounter}, the value in the locked {@code directory}, with the record.
   *
   * @param key names the record. It must not depend on {@code directory}, so that a node's new
   *     directory ends the proof of its previous one
   * @param companionPaths files in shared memory that a proven node must have too. A deleted record
   *     is written again only after them
   */
  public ContinuityRecord(
      Platform platform, String key, Path directory, long storedCounter, List<Path> companionPaths)
      throws IOException {
    this.companionPaths = companionPaths;
    disk = platform.disk();
    bootId = platform.clock().getBootId();
    tokenPath = directory.resolve("continuity");
    recordPath =
        SHARED_MEMORY_DIRECTORY.resolve(
            "crosscut.continuity." + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
    // A record that this process cannot update would go on proving copies of the present state.
    Long provenToken =
        disk.exists(recordPath) && tryOpenRecord() && companionPaths.stream().allMatch(disk::exists)
            ? findProvenToken(storedCounter)
            : null;
    if (provenToken == null && recordFile != null) {
      // The counter of an old directory can grow past the recorded one before the next start.
      recordFile.truncate(0);
    }
    diskCurrent = provenToken != null;
    // A new token keeps an earlier copy with a higher counter from matching later records.
    token = provenToken == null ? platform.random().nextLong() : provenToken;
    scheduleRepair(platform.loop(), platform.loop().createWorker("continuity"));
  }

  /** An idle node records no counter, so this needs a timer. */
  private void scheduleRepair(EventLoop loop, Worker worker) {
    loop.schedule(
        REPAIR_INTERVAL_NANOS,
        () -> worker.submit(this::repairDeletedRecord, _ -> scheduleRepair(loop, worker)));
  }

  /** Returns whether it has written the record. After a failure the next call tries again. */
  private synchronized boolean repairDeletedRecord() throws IOException {
    if (recordFile == null
        || recordedCounter < 0
        || disk.exists(recordPath)
        || !companionPaths.stream().allMatch(disk::exists)) {
      return false;
    }
    try {
      // A record that appears empty, as on a full file system, would make recordCounter fail.
      AtomicFiles.replace(disk, recordPath, encodeRecord(token, recordedCounter));
    } catch (IOException e) {
      LOGGER.debug("cannot write {} again: {}", recordPath, e.toString());
      if (!disk.exists(recordPath)) {
        return false;
      }
    }
    // The new record must not stay behind the counter, so a failure here discards the proof.
    close();
    LOGGER.warn("{} was deleted, and has been written again", recordPath);
    return tryOpenRecord();
  }

  /** Returns whether the directory was proven current when this record was opened. */
  public boolean isDiskCurrent() {
    return diskCurrent;
  }

  /**
   * Records that the directory is current if it has {@code counter}. Call it from one thread, after
   * the sync and before any message that depends on it.
   */
  public synchronized void recordCounter(long counter) throws IOException {
    if (!started && !diskCurrent) {
      started = true;
      startRecording(counter);
    } else if (recordFile != null && counter != recordedCounter) {
      recordFile.write(encodeRecord(token, counter), 0);
    }
    recordedCounter = counter;
  }

  /** A failure costs only the proof, so that a full disk or shared memory stops no node. */
  private void startRecording(long counter) throws IOException {
    if (recordFile == null && !tryOpenRecord()) {
      return;
    }
    try {
      AtomicFiles.replace(
          disk,
          tokenPath,
          ByteBuffer.allocate(TOKEN_FILE_BYTES).put(FORMAT.encodeHeader()).putLong(token).flip());
      requireNonNull(recordFile).write(encodeRecord(token, counter), 0);
    } catch (IOException e) {
      discardProof(e);
    }
  }

  private boolean tryOpenRecord() throws IOException {
    try {
      disk.createDirectories(SHARED_MEMORY_DIRECTORY);
      recordFile = disk.openForWriting(recordPath);
      return true;
    } catch (IOException e) {
      discardProof(e);
      return false;
    }
  }

  private void discardProof(IOException cause) throws IOException {
    LOGGER.warn(
        "cannot write {} or {} ({}); this node will need both peers at its next start",
        recordPath,
        tokenPath,
        cause.toString());
    close();
    disk.delete(tokenPath);
  }

  private @Nullable Long findProvenToken(long storedCounter) {
    try {
      long storedToken = readFile(tokenPath, TOKEN_FILE_BYTES).getLong(FileFormat.HEADER_BYTES);
      ByteBuffer content = readFile(recordPath, RECORD_BYTES);
      long counter = content.getLong(RECORD_BYTES - Long.BYTES);
      return storedCounter >= counter && content.equals(encodeRecord(storedToken, counter))
          ? storedToken
          : null;
    } catch (IOException absentOrDamaged) {
      return null;
    }
  }

  private ByteBuffer readFile(Path path, int byteCount) throws IOException {
    try (DiskFile file = FORMAT.openForReading(disk, path)) {
      ByteBuffer content = ByteBuffer.allocate(byteCount);
      file.read(content, 0);
      return content.flip();
    }
  }

  private ByteBuffer encodeRecord(long recordToken, long counter) {
    return ByteBuffer.allocate(RECORD_BYTES)
        .put(FORMAT.encodeHeader())
        .putLong(bootId.getMostSignificantBits())
        .putLong(bootId.getLeastSignificantBits())
        .putLong(recordToken)
        .putLong(counter)
        .flip();
  }

  @Override
  public synchronized void close() throws IOException {
    if (recordFile != null) {
      recordFile.close();
      recordFile = null;
    }
  }
}
