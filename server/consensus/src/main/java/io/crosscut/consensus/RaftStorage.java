package io.crosscut.consensus;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.RecordLog;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's durable state: a checkpoint file, replaced at each snapshot, and a {@link RecordLog}
 * with one atomic update for each flush since then.
 */
final class RaftStorage implements RaftStore, Closeable {
  /**
   * Everything but the log entries.
   *
   * @param groupId see {@link GroupSelector}; 0 on an empty disk
   * @param writeCount the high-water mark: it grows with each flush of a term, vote or entry
   * @param stale whether the disk is empty, old or not proven current, and has not yet caught up
   * @param peerWriteCounts the greatest high-water mark that each peer has shown
   */
  record Header(
      long groupId,
      int term,
      @Nullable String votedFor,
      long writeCount,
      boolean stale,
      Map<String, Long> peerWriteCounts) {}

  /** Each of {@code entries} replaces the stored entries from its index on. */
  record Update(Header header, List<Entry> entries) {}

  /** The state that the updates from {@code replayPosition} modify. */
  record Checkpoint(Entry snapshot, Update update, long replayPosition) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(RaftStorage.class);
  private static final FileFormat CHECKPOINT_FORMAT = new FileFormat("XRFT", 4, 3);
  private static final long SEGMENT_BYTES = 1 << 20;

  /** Keeps an update far below {@link RecordLog#MAX_ENTRY_BYTES}. */
  private static final long MAX_UNFLUSHED_BYTES = 4 << 20;

  private static final Entry NO_SNAPSHOT = new Entry(0, 0, new byte[0]);

  private final Disk disk;
  private final Path checkpointPath;
  private final RecordLog log;
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();
  private final List<Entry> unflushedEntries = new ArrayList<>();
  private final Map<String, Long> peerWriteCounts = new TreeMap<>();
  private Entry snapshot = NO_SNAPSHOT;
  private volatile long groupId;
  private int term;
  private @Nullable String votedFor;
  private long writeCount;
  private boolean stale = true;
  private long unflushedBytes;
  private @Nullable Throwable failure;
  private boolean damaged;
  private boolean termChanged;
  private boolean peerWriteCountsChanged;

  RaftStorage(Disk disk, Path directory) throws IOException {
    this.disk = disk;
    checkpointPath = directory.resolve("checkpoint");
    long replayPosition = 0;
    try {
      Optional<Checkpoint> checkpoint =
          AtomicFiles.readUndamagedValue(disk, checkpointPath, CHECKPOINT_FORMAT, Checkpoint.class);
      if (checkpoint.isPresent()) {
        // A killed process can leave the rename unsynced.
        disk.syncDirectory(directory);
        snapshot = checkpoint.get().snapshot;
        replayPosition = checkpoint.get().replayPosition;
        replayUpdate(checkpoint.get().update);
      }
    } catch (CorruptDataException e) {
      recordDamage(String.valueOf(e.getMessage()));
    }
    log =
        RecordLog.openSkippingDamage(
            disk,
            directory.resolve("log"),
            SEGMENT_BYTES,
            replayPosition,
            record -> replayUpdate(BinaryCodec.decode(record.body(), Update.class)),
            e -> recordDamage(String.valueOf(e.getMessage())));
    log.preallocate();
    log.disablePositionSync();
    if (log.getEndPosition() > 0 && !disk.exists(checkpointPath)) {
      // A member writes a checkpoint when it joins a group, before its first update.
      recordDamage(checkpointPath + " is missing");
    }
    if (damaged) {
      // What precedes the damage is a state that this disk once had, so it is an old disk.
      stale = true;
      writeCheckpoint();
    }
  }

  long getGroupId() {
    return groupId;
  }

  /** Atomically replaces everything with an empty, stale log of the group {@code newGroupId}. */
  void discardLog(long newGroupId) throws IOException {
    groupId = newGroupId;
    snapshot = NO_SNAPSHOT;
    entries.clear();
    unflushedEntries.clear();
    peerWriteCounts.clear();
    term = 0;
    votedFor = null;
    stale = true;
    writeCheckpoint();
  }

  int getTerm() {
    return term;
  }

  @Nullable String getVotedFor() {
    return votedFor;
  }

  Entry getSnapshot() {
    return snapshot;
  }

  List<Entry> listEntries() {
    return List.copyOf(entries.values());
  }

  LogPosition getLastPosition() {
    return (entries.isEmpty() ? snapshot : entries.lastEntry().getValue()).getPosition();
  }

  /** Returns the position of the entry or snapshot at {@code index}. */
  LogPosition getPosition(long index) {
    return requireNonNull(index == snapshot.index() ? snapshot : entries.get(index)).getPosition();
  }

  long getWriteCount() {
    return writeCount;
  }

  boolean isStale() {
    return stale;
  }

  /** Sets the stale flag without a write. The next update stores it. */
  void markStale() {
    stale = true;
  }

  /** Durably sets the stale flag, and raises the high-water mark above {@code minWriteCount}. */
  void writeStale(boolean stale, long minWriteCount) throws IOException {
    this.stale = stale;
    writeCount = Math.max(writeCount, minWriteCount) + 1;
    writeUpdate();
  }

  /** Sets the term and vote, which the next {@link #flush} makes durable. */
  void setTerm(int term, @Nullable String votedFor) {
    this.term = term;
    this.votedFor = votedFor;
    termChanged = true;
  }

  long getPeerWriteCount(String peer) {
    return peerWriteCounts.getOrDefault(peer, 0L);
  }

  /** Records a peer's high-water mark, which the next update makes durable. */
  void raisePeerWriteCount(String peer, long peerWriteCount) {
    if (peerWriteCount > getPeerWriteCount(peer)) {
      peerWriteCounts.put(peer, peerWriteCount);
      peerWriteCountsChanged = true;
    }
  }

  void flushPeerWriteCounts() throws IOException {
    flush();
    if (peerWriteCountsChanged) {
      writeUpdate();
    }
  }

  /**
   * Defers the flush to the end of the batch, before which no message leaves: one fsync per vote,
   * not two.
   */
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint candidate = state.getVotedFor();
    setTerm(state.getTerm(), candidate == null ? null : RaftModels.getName(candidate));
  }

  @Override
  public void persistLogEntries(List<LogEntry> logEntries) throws IOException {
    runWrite(
        () -> {
          for (LogEntry logEntry : logEntries) {
            Entry entry = RaftModels.toEntry(logEntry);
            entries.put(entry.index(), entry);
            unflushedEntries.add(entry);
            unflushedBytes += entry.content().length;
            if (unflushedBytes >= MAX_UNFLUSHED_BYTES) {
              flush();
            }
          }
        });
  }

  /** The truncation becomes durable with the entry or snapshot that always follows it. */
  @Override
  public void truncateLogEntriesFrom(long index) {
    entries.tailMap(index).clear();
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) throws IOException {
    writeSnapshot(RaftModels.toEntry(chunk));
  }

  /** Durably replaces the entries that {@code newSnapshot} covers or contradicts. */
  void writeSnapshot(Entry newSnapshot) throws IOException {
    runWrite(
        () -> {
          flush();
          snapshot = newSnapshot;
          Entry lastCovered = entries.get(snapshot.index());
          boolean matchesLog = lastCovered != null && lastCovered.term() == snapshot.term();
          (matchesLog ? entries.headMap(snapshot.index(), true) : entries).clear();
          writeCheckpoint();
        });
  }

  @Override
  public void flush() throws IOException {
    if (termChanged || !unflushedEntries.isEmpty()) {
      writeCount++;
      writeUpdate();
    }
  }

  /** Does nothing: {@link #persistSnapshotChunk} has removed the entries. */
  @Override
  public void truncateLogEntriesUntil(long index) {}

  /** Does nothing: a snapshot of one chunk is never incomplete. */
  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  /** Does nothing: the configuration defines the members. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  /** Does nothing: the configuration defines the members. */
  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void close() throws IOException {
    log.close();
  }

  /** Rethrows the first failed write, which MicroRaft wraps or only logs. */
  void checkWrites() throws IOException {
    if (failure instanceof IOException diskFailure) {
      throw diskFailure;
    } else if (failure != null) {
      throw new IOException(
          "writing " + checkpointPath + " or its log failed: " + failure, failure);
    }
  }

  /** After any failure, memory can be ahead of the disk, so a retry could persist a wrong state. */
  private void runWrite(ConsensusThread.Task write) throws IOException {
    checkWrites();
    try {
      write.run();
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
      throw e;
    }
  }

  private void writeCheckpoint() throws IOException {
    writeCount++;
    runWrite(
        () -> {
          AtomicFiles.writeValue(
              disk,
              checkpointPath,
              CHECKPOINT_FORMAT,
              new Checkpoint(
                  snapshot, new Update(createHeader(), listEntries()), log.getEndPosition()));
          // Keeps the last update, whose fingerprint the log reads when it opens.
          log.trimBefore(log.getEndPosition() - 1);
        });
  }

  private Header createHeader() {
    return new Header(groupId, term, votedFor, writeCount, stale, peerWriteCounts);
  }

  private void writeUpdate() throws IOException {
    runWrite(
        () -> {
          log.append(
              BinaryCodec.encode(new Update(createHeader(), unflushedEntries), Update.class));
          log.sync();
        });
    unflushedEntries.clear();
    unflushedBytes = 0;
    termChanged = false;
    peerWriteCountsChanged = false;
  }

  private void recordDamage(String cause) {
    if (!damaged) {
      LOGGER.error("{}; this member must catch up with both peers", cause);
    }
    damaged = true;
  }

  /** Ignores the updates after damage. */
  private void replayUpdate(Update update) {
    if (damaged) {
      return;
    }
    groupId = update.header.groupId;
    term = update.header.term;
    votedFor = update.header.votedFor;
    writeCount = update.header.writeCount;
    stale = update.header.stale;
    peerWriteCounts.putAll(update.header.peerWriteCounts);
    for (Entry entry : update.entries) {
      truncateLogEntriesFrom(entry.index());
      if (entry.index() != getLastPosition().index() + 1) {
        recordDamage(
            "%s is missing or old: the log lacks the entries before index %d"
                .formatted(checkpointPath, entry.index()));
        return;
      }
      entries.put(entry.index(), entry);
    }
  }
}
