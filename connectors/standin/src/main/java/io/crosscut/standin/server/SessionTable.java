package io.crosscut.standin.server;

import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standin.server.SessionOutcomes.WriteOutcome;
import io.crosscut.standin.store.LogApplier;
import io.crosscut.standin.store.SessionStore;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StateWriter;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Operation;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The results of the writes that clients may still retry: a bounded write-back cache over the state
 * store. Together with the log after the checkpoint, the store has every such result of the
 * sessions that it has not deleted.
 */
final class SessionTable {
  private record RefusedWrite(long sessionId, long sequence) {}

  private static final int MAX_REFUSALS = 1 << 16;
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionTable.class);
  private static final int MAX_CACHED_SESSIONS = 1024;
  private static final int MAX_CACHED_OUTCOMES = 2 * Limits.MAX_PENDING_REQUESTS;

  private final StateWriter writer;
  private final SessionStore store;
  private final LogApplier applier;
  private final SequencedMap<Long, Session> sessionsByRecency =
      new LinkedHashMap<>(16, 0.75f, true);
  private final SequencedMap<RefusedWrite, StandinException.Code> recentRefusals =
      new LinkedHashMap<>();
  private long outcomeCount;

  SessionTable(StateStore state, LogApplier applier) throws IOException {
    this.applier = applier;
    writer = state.getWriter();
    store = new SessionStore(state);
  }

  /**
   * Returns the outcome of an earlier attempt of {@code request}, or null if it may be executed.
   *
   * <p>A refusal is not logged. A session's writes are executed in sequence order, so one without
   * an outcome was refused if a later one has an outcome. That evidence survives a crash, but the
   * code of the refusal does not.
   */
  @Nullable WriteOutcome findOutcome(
      RequestIdentity request, Operation operation, Handshake handshake) throws IOException {
    SessionOutcomes outcomes = getSession(request.sessionId()).outcomes;
    WriteOutcome outcome = outcomes.findOutcome(request);
    if (outcome == null
        && request.sequence() <= handshake.lastSentSequence()
        && request.sequence() < outcomes.getFirstRecordedSequence()
        && handshake.sentAfterPosition() < store.getExpiredPosition()) {
      throw new StandinException(
          StandinException.Code.SESSION_EXPIRED,
          "the connection broke before the reply, and the server no longer has this client's"
              + " results, because they were damaged, the source was rebuilt, or "
              + SessionStore.GENERATION_SIZE
              + " other sessions have written since; read whether the write was applied before"
              + " repeating it");
    }
    if (outcome == null
        && outcomes.hasOutcomeAfter(request.sequence())
        && operation.keepsCallOrder()) {
      throw new StandinException(
          recentRefusals.getOrDefault(
              new RefusedWrite(request.sessionId(), request.sequence()),
              StandinException.Code.CONFLICT),
          "the server refused this write, the reply was lost, and a later write of this client has"
              + " been applied since; repeat the write if it should follow that one");
    }
    return outcome;
  }

  void addRefusal(RequestIdentity request, StandinException.Code code) {
    recentRefusals.put(new RefusedWrite(request.sessionId(), request.sequence()), code);
    if (recentRefusals.size() > MAX_REFUSALS) {
      recentRefusals.pollFirstEntry();
    }
  }

  void addOutcome(RequestIdentity request, WriteOutcome outcome) throws IOException {
    Session session = getSession(request.sessionId());
    outcomeCount -= session.outcomes.getCount();
    session.isDirty = true;
    session.outcomes.addOutcome(outcome, request.firstPendingSequence());
    outcomeCount += session.outcomes.getCount();
  }

  /** Moves the least recently used sessions to the store. All added outcomes must be durable. */
  void evictSessions() throws IOException {
    while (sessionsByRecency.size() > MAX_CACHED_SESSIONS || outcomeCount > MAX_CACHED_OUTCOMES) {
      Map.Entry<Long, Session> eldest = sessionsByRecency.pollFirstEntry();
      outcomeCount -= eldest.getValue().outcomes.getCount();
      storeIfDirty(eldest.getKey(), eldest.getValue());
      writer.writeBatch();
    }
  }

  /**
   * Stores all changed sessions for the checkpoint at {@code position}, and deletes old ones. All
   * added outcomes must be durable.
   */
  void storeSessions(long position) throws IOException {
    for (Map.Entry<Long, Session> entry : sessionsByRecency.entrySet()) {
      storeIfDirty(entry.getKey(), entry.getValue());
    }
    store.rotateIfFull(position);
  }

  /** Deletes all results, for a checkpoint at {@code position} that skips part of the log. */
  void deleteSessions(long position) throws IOException {
    sessionsByRecency.clear();
    outcomeCount = 0;
    store.deleteSessions(position);
  }

  private void storeIfDirty(long sessionId, Session session) throws IOException {
    if (session.isDirty) {
      session.storedGeneration =
          store.putSession(sessionId, session.outcomes.encode(), session.storedGeneration);
      session.isDirty = false;
    }
  }

  private Session getSession(long sessionId) throws IOException {
    Session session = sessionsByRecency.get(sessionId);
    if (session == null) {
      session = new Session(readOutcomes(sessionId));
      sessionsByRecency.put(sessionId, session);
      outcomeCount += session.outcomes.getCount();
    }
    return session;
  }

  /** An unreadable record counts as deleted, so only its resent writes fail. */
  private SessionOutcomes readOutcomes(long sessionId) throws IOException {
    try {
      byte[] stored = store.findSession(sessionId);
      return stored == null ? new SessionOutcomes() : SessionOutcomes.decode(stored);
    } catch (IOException e) {
      LOGGER.warn("the results of session {} are lost: {}", sessionId, e.getMessage());
      store.raiseExpiredPosition(applier.getAppliedPosition());
      return new SessionOutcomes();
    }
  }

  private static final class Session {
    final SessionOutcomes outcomes;
    boolean isDirty;
    long storedGeneration;

    Session(SessionOutcomes outcomes) {
      this.outcomes = outcomes;
    }
  }
}
