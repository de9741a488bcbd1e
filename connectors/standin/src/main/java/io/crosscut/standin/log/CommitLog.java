package io.crosscut.standin.log;

import static java.util.Objects.requireNonNull;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.Dependencies;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.ClosedLog;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.platform.storage.LogTruncation;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.ControlBlock.Field;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The service's side of rules 2 to 6: one log, one clock and one control block for all streams of a
 * server. One thread appends and commits, and must close the log after an exception. One other
 * thread may trim, and another may admit streams. Any thread may call the remaining methods.
 */
public final class CommitLog implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitLog.class);
  private static final long MAX_SEGMENT_BYTES = 64 << 20;
  private static final int MIN_SEGMENTS_PER_BACKLOG = 8;
  private static final int MIN_FREE_SEGMENTS = 3;

  /** A cursor reads whole blocks, so this bounds how far it exceeds its byte limit. */
  private static final int TARGET_BLOCK_BYTES = 128 << 10;

  /** No authentic token has a later physical time, and this leaves room for its successors. */
  private static final long MAX_TOKEN_MICROS = 1L << 61;

  private final String name;
  private final Clock clock;
  private final Disk disk;
  private final Path dataDirectory;
  private final long segmentBytes;
  private final RecordLog log;
  private final ControlBlock control;
  private final FingerprintArchive archive;
  private final Seal seal;
  private final EpochKeyStore epochKeys;
  private final EpochAuthenticator authenticator;
  private final ByteWriter openBlock = new ByteWriter();
  private final List<LogReader.Entry> unpublishedBlocks = new ArrayList<>();
  private final BlockDependencies blockDependencies = new BlockDependencies();

  /** See {@link Admission#countJournaledStreams}; 0 unless a log with records has no admission. */
  private final int journaledStreamCount;

  private HybridTimestamp lastTimestamp;
  private boolean isWriting;
  private boolean isTrimPositionImplicit;
  private long groupWallMicros;
  private volatile Checkpoint published;
  private volatile WriteProof publishedProof;
  private volatile LogHistory history;
  private volatile Admission admission;

  /**
   * Recovers the log of stand-in {@code name}, makes it durable and publishes it. The caller must
   * have locked the data directory.
   *
   * @param replayVisitor receives the records after {@code checkpoint}, once they are published
   */
  public CommitLog(
      ClusterConfig config,
      String name,
      Clock clock,
      Disk disk,
      ControlBlockDirectory controlBlocks,
      Checkpoint checkpoint,
      LogRecord.Visitor replayVisitor)
      throws IOException {
    this.name = name;
    this.clock = clock;
    this.disk = disk;
    StandinConfig standin = config.getSource(name, StandinConfig.class);
    dataDirectory = standin.dataDirectory();
    segmentBytes =
        Math.clamp(standin.getBacklogLimitBytes() / MIN_SEGMENTS_PER_BACKLOG, 1, MAX_SEGMENT_BYTES);
    admission = Admission.recover(disk, dataDirectory);
    lastTimestamp = checkpoint.timestamp();
    AtomicReference<HybridTimestamp> firstOfLastEpoch = new AtomicReference<>(lastTimestamp);
    log =
        recoverLog(
            disk,
            dataDirectory,
            segmentBytes,
            checkpoint,
            record -> {
              if (record.timestamp().epoch() != lastTimestamp.epoch()) {
                firstOfLastEpoch.set(record.timestamp());
              }
              lastTimestamp = record.timestamp();
            });
    try (LogReader reader = new LogReader(disk, getLogDirectory(dataDirectory))) {
      history = recoverHistory(checkpoint);
      archive = new FingerprintArchive(disk, dataDirectory, history.trimPosition());
      journaledStreamCount =
          admission.streamCount() == 0 && log.getEndPosition() > 0
              ? Admission.countJournaledStreams(disk, config, standin)
              : 0;
      log.reuseSegments();
      control =
          new ControlBlockRecovery(
                  name, disk, dataDirectory, reader, history.trimPosition(), log.getEndPosition())
              .openBlock(controlBlocks, ControlBlockDirectory.getBlockName(config, name, clock));
      seal = new Seal(disk, dataDirectory, control);
      epochKeys = new EpochKeyStore(disk, dataDirectory, control);
      authenticator = new EpochAuthenticator(config.clusterId(), config.getTimeline(), epochKeys);
      authenticator.copyMac(requireNonNull(firstOfLastEpoch.get()));
      skipDamagedFingerprint(checkpoint, reader);
      published = startRun(config);
      publishedProof = createProof();
      reader.scanEntries(checkpoint.position(), entry -> visitBlock(entry, replayVisitor));
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /**
   * Records that a restored directory already has state, on {@code streamCount} streams. Does
   * nothing once a service has started on it.
   */
  public static void adoptRestoredDirectory(Disk disk, Path dataDirectory, int streamCount)
      throws IOException {
    if (!LogHistory.getFile(disk, dataDirectory).exists()) {
      new Admission(streamCount, 0).write(disk, dataDirectory);
      LogHistory.getFile(disk, dataDirectory).writeValue(LogHistory.RESTORED);
    }
  }

  /**
   * Returns how many streams a stopped service has served; empty if it has data but has lost that
   * count.
   */
  public static OptionalInt readServedStreamCount(Disk disk, Path dataDirectory)
      throws IOException {
    int streamCount = Admission.recover(disk, dataDirectory).streamCount();
    return streamCount > 0 || !hasData(disk, dataDirectory)
        ? OptionalInt.of(streamCount)
        : OptionalInt.empty();
  }

  public static boolean hasData(Disk disk, Path dataDirectory) throws IOException {
    LogHistory history = LogHistory.readIfIntact(disk, dataDirectory).orElse(LogHistory.EMPTY);
    if (!history.startsWithEmptyState() || history.trimPosition() > 0) {
      return true;
    }
    try (LogReader reader = new LogReader(disk, getLogDirectory(dataDirectory))) {
      var _ = reader.readEntry(0);
      return true;
    } catch (CorruptDataException absent) {
      return false;
    }
  }

  /** Makes a stopped service's log durable, and replays it from {@code checkpoint}. */
  public static void replayLog(
      Disk disk, Path dataDirectory, Checkpoint checkpoint, LogRecord.Visitor visitor)
      throws IOException {
    recoverLog(disk, dataDirectory, MAX_SEGMENT_BYTES, checkpoint, visitor).close();
  }

  private static RecordLog recoverLog(
      Disk disk,
      Path dataDirectory,
      long segmentBytes,
      Checkpoint checkpoint,
      LogRecord.Visitor visitor)
      throws IOException {
    requireUntrimmed(disk, dataDirectory, checkpoint);
    return new RecordLog(
        disk,
        getLogDirectory(dataDirectory),
        segmentBytes,
        checkpoint.position(),
        entry -> visitBlock(entry, visitor));
  }

  /** Removes the blocks after {@code position} from a stopped service's log. */
  public static void discardLog(Disk disk, Path dataDirectory, long position) throws IOException {
    LogHistory history = LogHistory.readIfIntact(disk, dataDirectory).orElse(LogHistory.EMPTY);
    // First, because only a damaged log makes a start after a crash repeat this call.
    new FingerprintArchive(disk, dataDirectory, history.trimPosition())
        .discardFingerprints(position);
    LogTruncation.truncateLog(disk, getLogDirectory(dataDirectory), position);
  }

  /** Acts like {@link #replayLog}, and changes no file. */
  public static void scanLog(
      Disk disk, Path dataDirectory, Checkpoint checkpoint, LogRecord.Visitor visitor)
      throws IOException {
    requireUntrimmed(disk, dataDirectory, checkpoint);
    ClosedLog.scanEntries(
        disk,
        getLogDirectory(dataDirectory),
        checkpoint.position(),
        block -> visitBlock(block, visitor));
  }

  private static void requireUntrimmed(Disk disk, Path dataDirectory, Checkpoint checkpoint)
      throws IOException {
    long trimPosition =
        LogHistory.readIfIntact(disk, dataDirectory).orElse(LogHistory.EMPTY).trimPosition();
    if (checkpoint.position() < trimPosition) {
      throw new CorruptDataException(
          "the state store in "
              + dataDirectory
              + " ends at log position "
              + checkpoint.position()
              + ", but the log was trimmed to position "
              + trimPosition
              + "; restore the directory from a backup");
    }
  }

  private static void visitBlock(LogReader.Entry entry, LogRecord.Visitor visitor)
      throws IOException {
    LogBlock.visitRecords(entry.position(), entry.body(), visitor);
    visitor.finishBlock(entry.endPosition());
  }

  public static Path getLogDirectory(Path dataDirectory) {
    return dataDirectory.resolve("log");
  }

  /**
   * Returns false if the service is sealed. Otherwise records may be appended, and {@link
   * #commitRecords} must follow even if none is.
   */
  public boolean tryBeginWrites() {
    if (!isWriting) {
      isWriting = seal.tryBeginWrites();
      groupWallMicros = clock.getWallMicros();
    }
    return isWriting;
  }

  /**
   * Stores {@code dependencies} in the block of the next record. That record gets at least the
   * epoch of each proof, so every cut with the record must have the proven writes.
   */
  public void addDependencies(Dependencies dependencies) {
    blockDependencies.addDependencies(dependencies);
  }

  /**
   * Counts the next record as untracked (rule 22). If the write with the unknown dependency appends
   * no record, another one is counted, which therefore gets at least that write's {@code
   * tokenEpoch}.
   */
  public void markUntracked(long tokenEpoch) {
    blockDependencies.markUntracked(tokenEpoch);
  }

  /**
   * Adds a record whose timestamp exceeds {@code token} and the previous record, in an epoch that
   * is at least {@code open_epoch} (rule 2). No reply may reveal it before {@link #commitRecords}.
   *
   * @return the record's position
   */
  public long appendRecord(
      int streamIndex,
      HybridTimestamp token,
      RequestIdentity request,
      long result,
      ByteBuffer mutations)
      throws IOException {
    if (!tryBeginWrites()) {
      throw new IllegalStateException("the log is sealed; call tryBeginWrites before appendRecord");
    }
    token = token.raiseToEpoch(blockDependencies.getGreatestEpoch());
    HybridTimestamp timestamp =
        HybridTimestamp.max(lastTimestamp, limitPhysicalTime(token))
            .raiseToEpoch(control.load(Field.OPEN_EPOCH))
            .computeSuccessor(groupWallMicros);
    if (timestamp.epoch() != lastTimestamp.epoch() || openBlock.getSize() >= TARGET_BLOCK_BYTES) {
      closeBlock();
    }
    // Without the key, only the epoch's first record can give a restart that epoch's MAC.
    lastTimestamp =
        timestamp.epoch() == lastTimestamp.epoch()
            ? timestamp
            : authenticator.attachCopiedMac(timestamp);
    LogBlock.writeRecord(openBlock, streamIndex, lastTimestamp, request, result, mutations);
    blockDependencies.attachToRecord();
    return log.getEndPosition() + openBlock.getSize();
  }

  /** Returns the timestamp that a record follows if its request carries {@code token}. */
  public static HybridTimestamp limitPhysicalTime(HybridTimestamp token) {
    return token.physicalMicros() > MAX_TOKEN_MICROS
        ? new HybridTimestamp(token.epoch(), MAX_TOKEN_MICROS, 0)
        : token;
  }

  /** Makes the appended records durable without publishing them: the first step of a commit. */
  public void syncRecords() throws IOException {
    closeBlock();
    log.sync();
  }

  /**
   * Makes the appended records durable, publishes them, and only then passes them to {@code
   * publisher} (rule 3). Afterwards they may be acknowledged.
   */
  public void commitRecords(LogRecord.Visitor publisher) throws IOException {
    syncRecords();
    if (unpublishedBlocks.isEmpty()) {
      endWrites();
      return;
    }
    published = publishPosition();
    // Second, so that a clock that is read after the proof has the epoch of its records.
    publishedProof = createProof();
    for (LogReader.Entry block : unpublishedBlocks) {
      visitBlock(block, publisher);
    }
    unpublishedBlocks.clear();
  }

  /** Returns the timestamp for a reply (rule 4). Call it after reading the reply's data. */
  public HybridTimestamp readClock() {
    return authenticator.attachMac(
        published.timestamp().raiseToEpoch(control.load(Field.OPEN_EPOCH)));
  }

  /** Returns the key that the service uses, if it has one. */
  public @Nullable EpochKey findEpochKey() {
    return epochKeys.findKey();
  }

  /** Rebuilds the key files of a stopped service from {@code key}, if both are lost. */
  public static void restoreEpochKey(Disk disk, Path dataDirectory, EpochKey key) {
    EpochKeyStore.restoreFiles(disk, dataDirectory, key);
  }

  /** Returns false while {@link #verifyToken} accepts forged epochs. */
  public boolean isKeyEnforced() {
    return authenticator.isKeyEnforced();
  }

  /** Returns {@link #getCheckpoint} with the MAC that a service without the key must keep. */
  public Checkpoint createStoredCheckpoint() {
    Checkpoint end = published;
    return new Checkpoint(end.position(), authenticator.attachCopiedMac(end.timestamp()));
  }

  /** Returns false if the epoch of {@code token} is forged. No record may then be given it. */
  public boolean verifyToken(HybridTimestamp token) {
    return token.epoch() <= control.load(Field.OPEN_EPOCH)
        || token.epoch() <= published.timestamp().epoch()
        || authenticator.verifyEpoch(token);
  }

  /**
   * Returns a proof of the published records, with only its position and fingerprint. Call it after
   * reading a reply's data, and before {@link #readClock}.
   */
  public WriteProof readProof() {
    return publishedProof;
  }

  /**
   * Returns whether the published log has the writes of {@code proof}; empty if the fingerprint at
   * its position is no longer known. A proof names only synced records, which a crash keeps.
   */
  Optional<Boolean> findProof(WriteProof proof, LogReader reader) throws IOException {
    long position = proof.position();
    if (isOutsideOfRuns(proof)) {
      return Optional.of(false);
    }
    try {
      return Optional.of(
          history.computeMarkerFingerprint(position, reader.readFingerprint(position))
              == proof.fingerprint());
    } catch (CorruptDataException absent) {
      return position >= history.trimPosition() ? Optional.of(false) : findArchivedProof(proof);
    }
  }

  /**
   * Repeats a negative {@link #findProof} with the block's checksum, which can take a pass over one
   * segment. Returns false if the block is damaged.
   */
  boolean confirmAbsence(WriteProof proof, LogReader reader) throws IOException {
    long position = proof.position();
    if (isOutsideOfRuns(proof)) {
      return true;
    }
    try {
      OptionalLong fingerprint = reader.readVerifiedFingerprint(position);
      return fingerprint.isEmpty()
          || history.computeMarkerFingerprint(position, fingerprint.getAsLong())
              != proof.fingerprint();
    } catch (CorruptDataException _) {
      return !findArchivedProof(proof).orElse(true);
    }
  }

  private boolean isOutsideOfRuns(WriteProof proof) {
    return proof.position() > publishedProof.position()
        || !history.matchesRun(proof.position(), proof.fingerprint());
  }

  private Optional<Boolean> findArchivedProof(WriteProof proof) throws IOException {
    return archive
        .findIndex(proof.position())
        .map(
            index ->
                index
                    .findFingerprint(proof.position())
                    .equals(OptionalLong.of(proof.fingerprint())));
  }

  public void recordHeartbeat() {
    control.store(Field.HEARTBEAT_NANOS, clock.getMonotonicNanos());
  }

  public ControlBlock getControlBlock() {
    return control;
  }

  /** Returns the end of the published records. */
  public Checkpoint getCheckpoint() {
    return published;
  }

  /** Returns whether an agent of {@code timeline} has confirmed this log's history. */
  public boolean isConfirmedOn(int timeline) {
    return control.load(Field.CONFIRMED_TIMELINE) == timeline
        && HistoryConfirmation.isConfirmed(control);
  }

  public long getShippedSavedEpoch() {
    return control.load(Field.SHIPPED_SAVED_EPOCH);
  }

  public int getAdmittedStreamCount() {
    return (int) control.load(Field.ADMITTED_STREAM_COUNT);
  }

  /** See {@link Field#COMMITTED_STREAMS_HASH}. */
  public long getCommittedStreamsHash() {
    return control.load(Field.COMMITTED_STREAMS_HASH);
  }

  /** Returns how many of the first streams may serve requests. */
  public int getServedStreamCount() {
    return admission.streamCount();
  }

  /**
   * Durably starts to serve the first {@code streamCount} streams; with {@code hasAgent}, only
   * those of them that the agent has admitted (rule 1). A directory that has served none, and has
   * no record, may be the replacement of a lost disk, so it also waits for the agent's confirmation
   * (rule 19).
   */
  public void serveStreams(int streamCount, boolean hasAgent) throws IOException {
    long servedCount =
        hasAgent && streamCount > journaledStreamCount
            ? Math.min(streamCount, control.load(Field.ADMITTED_STREAM_COUNT))
            : streamCount;
    // The agent installs the key before it admits a stream.
    epochKeys.persistKey();
    boolean mayHaveLostData =
        hasAgent
            && admission.streamCount() == 0
            && published.position() == 0
            && !HistoryConfirmation.isConfirmed(control);
    if (servedCount > admission.streamCount() && !mayHaveLostData) {
      Admission extended = new Admission((int) servedCount, control.load(Field.OPEN_EPOCH));
      extended.write(disk, dataDirectory);
      control.store(Field.SERVED_STREAM_COUNT, servedCount);
      admission = extended;
    }
  }

  public long getSegmentBytes() {
    return segmentBytes;
  }

  /**
   * Returns the position from which the agent needs the log; 0 until the agent has set it in this
   * boot.
   */
  public long getRetainPosition() {
    return control.load(Field.RETAIN_FROM);
  }

  /** Returns the position of the newest announced cut, if the agent has stored it in this boot. */
  public OptionalLong findSavedPosition() {
    long value = control.load(Field.SAVED_POSITION);
    return value == 0 ? OptionalLong.empty() : OptionalLong.of(value - 1);
  }

  /** Returns the position before which records and obsolete blobs may be deleted. */
  public long getTrimPosition() {
    return history.trimPosition();
  }

  /** Durably raises the trim position to a block boundary that the durable state covers. */
  public void raiseTrimPosition(long position) throws IOException {
    if (position > history.trimPosition()) {
      LogHistory trimmed = new LogHistory(history.runs(), position);
      archive.storeFingerprints(trimmed, published.position());
      storeTrimPosition(trimmed);
      control.store(Field.TRIM_POSITION, position);
      history = trimmed;
    }
  }

  /** Keeps the block that ends at the trim position, which has that position's fingerprint. */
  public void deleteTrimmedSegments() throws IOException {
    archive.storeFingerprints(history, published.position());
    log.trimBefore(history.trimPosition() - 1);
    if (isDiskNearlyFull()) {
      log.deleteSpareSegments();
    }
    if (isTrimPositionImplicit) {
      storeTrimPosition(history);
    }
  }

  private void storeTrimPosition(LogHistory trimmed) throws IOException {
    try {
      LogHistory.getFile(disk, dataDirectory).writeOriginal(trimmed);
      isTrimPositionImplicit = false;
    } catch (IOException e) {
      if (!isDiskNearlyFull()) {
        throw e;
      }
      LogHistory.trimToLastFlush(disk, dataDirectory);
      isTrimPositionImplicit = true;
    }
  }

  private boolean isDiskNearlyFull() throws IOException {
    return disk.getFreeBytes(dataDirectory) < MIN_FREE_SEGMENTS * segmentBytes;
  }

  /**
   * Replaces a lost history with one new run that precedes position 0. No earlier marker matches
   * it, and the agent seeds from a snapshot instead of the log, which may have been trimmed.
   */
  private LogHistory recoverHistory(Checkpoint checkpoint) throws IOException {
    Optional<LogHistory> stored = LogHistory.readIfIntact(disk, dataDirectory);
    MirroredFile<LogHistory> file = LogHistory.getFile(disk, dataDirectory);
    if (stored.isPresent()) {
      // The log is never trimmed past checkpoint, which therefore bounds a lost trim position.
      return file.isOriginalIntact()
          ? stored.get()
          : new LogHistory(stored.get().runs(), checkpoint.position());
    }
    if (log.getEndPosition() == 0 && !file.exists()) {
      return LogHistory.EMPTY;
    }
    LOGGER.error(
        "'history' and its copy in {} are damaged or absent, so the backup cannot verify the log;"
            + " {} serves, and its backup resumes after 'crosscut reseed'",
        dataDirectory,
        name);
    return new LogHistory(
        List.of(new LogHistory.Run(-1, createRunId(0, 0))), checkpoint.position());
  }

  private long createRunId(long lastRunId, long blockRunId) {
    UUID bootId = clock.getBootId();
    return LongStream.of(
            bootId.getMostSignificantBits(),
            bootId.getLeastSignificantBits(),
            clock.getMonotonicNanos(),
            lastRunId)
        .reduce(blockRunId, Hashes::extendChain);
  }

  /**
   * Appends an empty block if the last one is damaged, which no replay has verified. The backup
   * would take a proof with its wrong fingerprint for that of a lost write.
   */
  private void skipDamagedFingerprint(Checkpoint checkpoint, LogReader reader) throws IOException {
    long position = log.getEndPosition();
    if (position == checkpoint.position()
        && position > history.trimPosition()
        && reader.isFingerprintDamaged(position)) {
      LOGGER.warn(
          "the log of {} is damaged before position {}, which its state has; check the disk",
          name,
          position);
      var _ = log.append(LogBlock.createEmptyBlock(lastTimestamp.epoch()));
      log.sync();
    }
  }

  /** Publishes the recovered log under a new run id. */
  private Checkpoint startRun(ClusterConfig config) throws IOException {
    long runId = createRunId(history.getLastRunId(), control.load(Field.RUN_ID));
    boolean continuesBlock =
        control.load(Field.READY) != 0 && LogHistory.isLastRunOf(disk, dataDirectory, control);
    if (continuesBlock) {
      control.store(Field.RUN_ID, history.getLastRunId());
    }
    control.store(Field.STARTING_RUN_ID, runId);
    LogHistory extended =
        history.addRun(
            new LogHistory.Run(log.getEndPosition(), runId, /* countsUntrackedWrites= */ true));
    LogHistory.getFile(disk, dataDirectory).writeValue(extended);
    history = extended;
    if (!continuesBlock) {
      // An agent with another block stores its epoch and then reads the history. So either it
      // finds this run and returns no marker, or the epoch that is read here covers that marker.
      control.raise(Field.OPEN_EPOCH, Math.max(admission.epoch(), readLastMarkerEpoch(config) + 1));
      seal.initializeField();
    }
    control.store(Field.RUN_ID, runId);
    control.store(Field.TRIM_POSITION, extended.trimPosition());
    control.store(Field.SERVED_STREAM_COUNT, admission.streamCount());
    Checkpoint end = publishPosition();
    long version = control.load(Field.HISTORY_VERSION);
    control.store(Field.HISTORY_VERSION, version + version % 2);
    control.store(Field.READY, 1);
    return end;
  }

  private WriteProof createProof() {
    long position = log.getEndPosition();
    return new WriteProof(
        name,
        position,
        history.computeMarkerFingerprint(position, log.getFingerprint()),
        0,
        0,
        0,
        0);
  }

  private void endWrites() {
    isWriting = false;
    seal.endWrites();
  }

  /**
   * Returns an epoch at or above that of every marker which the agent has journaled or still can.
   */
  private long readLastMarkerEpoch(ClusterConfig config) throws IOException {
    long placedEpoch = new PlacedEpochFile(disk, dataDirectory).readProgress().placedEpoch();
    Optional<AgentConfig> agent = config.findAgentOf(name);
    try {
      // The journal adds the markers of an agent of version 1.0.0, and of an old data directory.
      return agent.isEmpty()
          ? placedEpoch
          : Math.max(placedEpoch, MarkerJournal.readLastEpoch(disk, agent.get().dataDirectory()));
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("{} starts without its agent's marker journal: {}", name, e.getMessage());
      return placedEpoch;
    }
  }

  private void closeBlock() throws IOException {
    if (openBlock.getSize() > 0) {
      blockDependencies.writeDependencies(openBlock);
      byte[] body = Arrays.copyOf(openBlock.getArray(), openBlock.getSize());
      openBlock.clear();
      long position = log.append(body);
      unpublishedBlocks.add(
          new LogReader.Entry(position, log.getEndPosition(), body, log.getFingerprint()));
    }
  }

  private Checkpoint publishPosition() {
    // After a kill between these stores, one of the two fingerprints still matches the position.
    control.store(Field.PREVIOUS_FINGERPRINT, control.load(Field.FINGERPRINT));
    control.store(Field.FINGERPRINT, log.getFingerprint());
    control.raise(Field.COMMITTED_EPOCH, lastTimestamp.epoch());
    control.store(Field.COMMITTED_POSITION, log.getEndPosition());
    endWrites();
    return new Checkpoint(log.getEndPosition(), lastTimestamp);
  }

  /** Closes the log; records that were not synced may be lost. */
  @Override
  public void close() throws IOException {
    log.close();
  }
}
