package io.crosscut.standin.server;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.DamagedLogException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.Checkpoint;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standin.log.LogRecord;
import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standin.server.SessionOutcomes.WriteOutcome;
import io.crosscut.standin.service.Service;
import io.crosscut.standin.store.LogApplier;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StateWriter;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.Request;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes writes through deduplication, the commit log and the state store. One thread uses it. */
public final class WritePipeline implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WritePipeline.class);

  private final StateWriter stateWriter;
  private final LogApplier applier;
  private final SessionTable sessions;
  private final CommitLog log;
  private final ByteWriter record = new ByteWriter();
  private final MutationWriter mutations = new MutationWriter(record);
  private long checkpointPosition;
  private long uncommittedBytes;

  /** Brings {@code store} and the sessions up to date with the log, and publishes the log. */
  public WritePipeline(
      ClusterConfig config,
      String name,
      Clock clock,
      Disk disk,
      ControlBlockDirectory controlBlocks,
      StateStore store,
      LogApplier applier)
      throws IOException {
    stateWriter = store.getWriter();
    this.applier = applier;
    sessions = new SessionTable(store, applier);
    CommitLog recovered;
    try {
      recovered =
          new CommitLog(
              config, name, clock, disk, controlBlocks, store.readCheckpoint(), new Replayer());
    } catch (DamagedLogException damage) {
      skipAppliedDamage(
          damage, disk, config.getSource(name, StandinConfig.class).dataDirectory(), store);
      recovered =
          new CommitLog(
              config, name, clock, disk, controlBlocks, store.readCheckpoint(), new Replayer());
    }
    log = recovered;
    log.recordHeartbeat();
    checkpointPosition = store.readCheckpoint().position();
    if (applier.getAppliedPosition() > log.getCheckpoint().position()) {
      log.close();
      throw new CorruptDataException(
          "the state store of '"
              + name
              + "' is at position "
              + applier.getAppliedPosition()
              + ", after the end of its log; restore the data_directory from a backup");
    }
  }

  /**
   * Moves the checkpoint past {@code damage} if {@code store} has applied the damaged entries.
   *
   * @throws DamagedLogException without any change, if the log is damaged after the applied entries
   */
  private void skipAppliedDamage(
      DamagedLogException damage, Disk disk, Path dataDirectory, StateStore store)
      throws IOException {
    Checkpoint applied = store.readAppliedCheckpoint();
    if (damage.getPosition() >= applied.position()) {
      throw damage;
    }
    CommitLog.scanLog(disk, dataDirectory, applied, _ -> {});
    LOGGER.error(
        "{}. The state store has every write up to position {}, so none is lost; run 'crosscut"
            + " reseed' if the source is diverged",
        damage.getMessage(),
        applied.position());
    sessions.deleteSessions(applied.position());
    stateWriter.putCheckpoint(applied);
    stateWriter.flushStore();
  }

  /** Returns the log, for the methods that other threads may call. */
  public CommitLog getLog() {
    return log;
  }

  /** Executes a write unless it is a retry. The reply may be sent after {@link #commitWrites}. */
  FrameWriter executeWrite(
      Service service,
      Handshake handshake,
      BooleanSupplier isClientActive,
      int streamIndex,
      Request request)
      throws IOException {
    RequestIdentity identity =
        new RequestIdentity(
            handshake.sessionId(), request.sequence(), request.firstPendingSequence());
    WriteOutcome outcome;
    long result = 0;
    record.clear();
    try {
      outcome = sessions.findOutcome(identity, request.operation(), handshake);
      if (outcome == null) {
        if (!log.tryBeginWrites()) {
          throw new StandinException(
              StandinException.Code.SEALED,
              "stream "
                  + request.stream()
                  + " is sealed for a switchover; write to the promoted services");
        }
        result = service.executeWrite(streamIndex, request, isClientActive, mutations);
      }
    } catch (StandinException | IllegalArgumentException | IOException refusal) {
      // Nothing above writes a file, so an IOException is a failed read.
      StandinException failure = ClientConnection.toFailure(refusal);
      sessions.addRefusal(identity, failure.getCode());
      return Reply.startFailure(request.sequence(), failure);
    }
    if (record.getSize() > 0) {
      uncommittedBytes += record.getSize();
      outcome =
          new WriteOutcome(
              request.sequence(),
              log.appendRecord(
                  streamIndex, request.token(), identity, result, record.asByteBuffer()),
              result);
      sessions.addOutcome(identity, outcome);
    } else if (outcome == null) {
      outcome = new WriteOutcome(request.sequence(), 0, result);
    }
    return Reply.startSuccess(request.sequence())
        .writeLong(outcome.position())
        .writeLong(outcome.result());
  }

  long getUncommittedBytes() {
    return uncommittedBytes;
  }

  /** Lets the service append its own records unless it is sealed. No write may be uncommitted. */
  void runMaintenance(Service service) throws IOException {
    log.recordHeartbeat();
    storeCheckpoint();
    if (log.tryBeginWrites()) {
      service.runMaintenance(this::appendServerRecord);
    }
  }

  private void appendServerRecord(int streamIndex, ByteBuffer recordMutations) throws IOException {
    log.appendRecord(streamIndex, HybridTimestamp.ZERO, RequestIdentity.NONE, 0, recordMutations);
  }

  /** Makes the executed writes durable, publishes them, and then shows them to readers. */
  void commitWrites() throws IOException {
    log.commitRecords(applier);
    uncommittedBytes = 0;
    sessions.evictSessions();
  }

  /** Lets the next start skip the replay. No write may be uncommitted. */
  void flushState() throws IOException {
    storeCheckpoint();
    stateWriter.flushStore();
  }

  private void storeCheckpoint() throws IOException {
    if (log.getCheckpoint().position() > checkpointPosition) {
      sessions.storeSessions(log.getCheckpoint().position());
      stateWriter.putCheckpoint(log.createStoredCheckpoint());
      stateWriter.writeBatch();
      checkpointPosition = log.getCheckpoint().position();
    }
  }

  private final class Replayer implements LogRecord.Visitor {
    @Override
    public void visitRecord(LogRecord logRecord) throws IOException {
      applier.visitRecord(logRecord);
      if (!logRecord.request().equals(RequestIdentity.NONE)) {
        sessions.addOutcome(
            logRecord.request(),
            new WriteOutcome(
                logRecord.request().sequence(), logRecord.position(), logRecord.result()));
      }
    }

    @Override
    public void finishBlock(long endPosition) throws IOException {
      applier.finishBlock(endPosition);
      sessions.evictSessions();
    }
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}
