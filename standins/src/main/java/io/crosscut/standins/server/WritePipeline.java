package io.crosscut.standins.server;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.core.codec.ByteWriter;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Disk;
import io.crosscut.core.source.MutationWriter;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Reply;
import io.crosscut.standinclient.wire.Request;
import io.crosscut.standins.log.Checkpoint;
import io.crosscut.standins.log.CommitLog;
import io.crosscut.standins.log.ControlBlockDirectory;
import io.crosscut.standins.log.LogRecord;
import io.crosscut.standins.log.RequestIdentity;
import io.crosscut.standins.server.SessionTable.WriteOutcome;
import io.crosscut.standins.service.Service;
import io.crosscut.standins.store.StateStore;
import io.crosscut.standins.store.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Takes writes through deduplication, the commit log and the state store. One thread uses it. */
public final class WritePipeline implements Closeable {
  /** With the unflushed memtables, this bounds how much of the log a restart replays. */
  private static final long CHECKPOINT_INTERVAL_BYTES = 8 << 20;

  private final StateWriter stateWriter;
  private final SessionTable sessions;
  private final CommitLog log;
  private final ByteWriter record = new ByteWriter();
  private final MutationWriter mutations = new MutationWriter(record);
  private long checkpointPosition;

  /** Brings {@code store} and the sessions up to date with the log, and publishes the log. */
  public WritePipeline(
      ClusterConfig config,
      String name,
      Clock clock,
      Disk disk,
      ControlBlockDirectory controlBlocks,
      StateStore store)
      throws IOException {
    stateWriter = store.getWriter();
    sessions = new SessionTable(store);
    Checkpoint checkpoint = store.readCheckpoint();
    checkpointPosition = checkpoint.position();
    log = new CommitLog(config, name, clock, disk, controlBlocks, checkpoint, this::replayRecord);
    stateWriter.writeBatch();
  }

  /** See {@link CommitLog#readClock}. Any thread may call it. */
  public HybridTimestamp readClock() {
    return log.readClock();
  }

  /** Executes a write unless it is a retry. The reply may be sent after {@link #commitWrites}. */
  FrameWriter executeWrite(Service service, long sessionId, int streamIndex, Request request)
      throws IOException {
    RequestIdentity identity =
        new RequestIdentity(sessionId, request.sequence(), request.firstPendingSequence());
    WriteOutcome outcome;
    long result = 0;
    record.clear();
    try {
      outcome = sessions.findOutcome(identity);
      if (outcome == null) {
        result = service.executeWrite(streamIndex, request, mutations);
      }
    } catch (StandinException | IllegalArgumentException refusal) {
      return ClientConnection.startFailure(request.sequence(), refusal);
    }
    if (record.getSize() > 0) {
      outcome =
          new WriteOutcome(
              log.appendRecord(
                  streamIndex, request.token(), identity, result, record.asByteBuffer()),
              result);
      sessions.addOutcome(identity, outcome);
    } else if (outcome == null) {
      outcome = new WriteOutcome(0, result);
    }
    return Reply.startSuccess(request.sequence())
        .writeLong(outcome.position())
        .writeLong(outcome.result());
  }

  void appendServerRecord(int streamIndex, ByteBuffer recordMutations) throws IOException {
    log.appendRecord(streamIndex, HybridTimestamp.ZERO, RequestIdentity.NONE, 0, recordMutations);
  }

  /** Makes the executed writes durable, publishes them, and then shows them to readers. */
  void commitWrites() throws IOException {
    log.commitRecords(this::applyRecord);
    if (log.getCheckpoint().position() - checkpointPosition >= CHECKPOINT_INTERVAL_BYTES) {
      storeCheckpoint();
    }
    stateWriter.writeBatch();
    sessions.evictSessions();
  }

  /** Lets the next start skip the replay. No write may be uncommitted. */
  void flushState() throws IOException {
    storeCheckpoint();
    stateWriter.flushStore();
  }

  private void storeCheckpoint() throws IOException {
    sessions.storeSessions();
    stateWriter.putCheckpoint(log.getCheckpoint());
    checkpointPosition = log.getCheckpoint().position();
  }

  private void replayRecord(LogRecord logRecord) throws IOException {
    applyRecord(logRecord);
    if (!logRecord.request().equals(RequestIdentity.NONE)) {
      sessions.addOutcome(
          logRecord.request(), new WriteOutcome(logRecord.position(), logRecord.result()));
      sessions.evictSessions();
    }
  }

  private void applyRecord(LogRecord logRecord) throws IOException {
    stateWriter.applyRecord(
        logRecord.streamIndex(), logRecord.bytes(), logRecord.offset(), logRecord.length());
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}
