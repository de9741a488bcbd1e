package io.crosscut.standin.server;

import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The results of one session's writes that its client may still retry, in sequence order. */
final class SessionOutcomes {
  /** The fields of a write's reply. The position is 0 if the write had no effect. */
  record WriteOutcome(long sequence, long position, long result) {}

  /** {@link SessionTable} bounds only the number of outcomes. */
  private static final int MAX_UNUSED_CAPACITY = 1024;

  private static final Comparator<WriteOutcome> BY_SEQUENCE =
      Comparator.comparingLong(WriteOutcome::sequence);

  private final ArrayList<WriteOutcome> outcomes = new ArrayList<>();

  /** The outcomes before this index are obsolete, and are removed in bulk. */
  private int firstIndex;

  private long firstPendingSequence;

  /** The write that created this record. A deleted record may have had earlier ones. */
  private long firstRecordedSequence = Long.MAX_VALUE;

  static SessionOutcomes decode(byte[] stored) throws CorruptDataException {
    SessionOutcomes session = new SessionOutcomes();
    ByteReader input = new ByteReader(stored, 0, stored.length);
    session.firstPendingSequence = input.readVarLong();
    session.firstRecordedSequence = input.readVarLong();
    while (input.hasRemaining()) {
      session.outcomes.add(
          new WriteOutcome(input.readVarLong(), input.readVarLong(), input.readVarLong()));
    }
    return session;
  }

  byte[] encode() {
    ByteWriter output =
        new ByteWriter().writeVarLong(firstPendingSequence).writeVarLong(firstRecordedSequence);
    for (WriteOutcome outcome : outcomes.subList(firstIndex, outcomes.size())) {
      output
          .writeVarLong(outcome.sequence())
          .writeVarLong(outcome.position())
          .writeVarLong(outcome.result());
    }
    return Arrays.copyOf(output.getArray(), output.getSize());
  }

  long getFirstRecordedSequence() {
    return firstRecordedSequence;
  }

  int getCount() {
    return outcomes.size() - firstIndex;
  }

  boolean hasOutcomeAfter(long sequence) {
    return !outcomes.isEmpty() && outcomes.getLast().sequence() > sequence;
  }

  /** Returns the outcome of an earlier attempt of {@code request}, or null if there was none. */
  @Nullable WriteOutcome findOutcome(RequestIdentity request) {
    Limits.checkRange(
        "firstPendingSequence", request.firstPendingSequence(), 0, request.sequence());
    Limits.checkRange("sequence", request.sequence(), firstPendingSequence, Long.MAX_VALUE);
    int index = searchSequence(request.sequence());
    if (index >= 0) {
      return outcomes.get(index);
    }
    if (getCount() >= Limits.MAX_PENDING_REQUESTS
        && outcomes.get(firstIndex).sequence() >= request.firstPendingSequence()) {
      throw new StandinException(
          StandinException.Code.OVERLOADED,
          "the session has " + getCount() + " unacknowledged writes");
    }
    return null;
  }

  /** Adds or replaces an outcome, and removes those below {@code clientPendingSequence}. */
  void addOutcome(WriteOutcome outcome, long clientPendingSequence) {
    if (firstRecordedSequence == Long.MAX_VALUE) {
      firstRecordedSequence = outcome.sequence();
    }
    firstPendingSequence = Math.max(firstPendingSequence, clientPendingSequence);
    if (outcome.sequence() >= firstPendingSequence) {
      int index = searchSequence(outcome.sequence());
      if (index >= 0) {
        outcomes.set(index, outcome);
      } else {
        outcomes.add(-index - 1, outcome);
      }
    }
    while (getCount() > 0 && outcomes.get(firstIndex).sequence() < firstPendingSequence) {
      firstIndex++;
    }
    if (firstIndex > getCount()) {
      outcomes.subList(0, firstIndex).clear();
      if (firstIndex > MAX_UNUSED_CAPACITY) {
        outcomes.trimToSize();
      }
      firstIndex = 0;
    }
  }

  /** Returns what {@link Collections#binarySearch} does. Only a retry needs the search. */
  private int searchSequence(long sequence) {
    return outcomes.isEmpty() || outcomes.getLast().sequence() < sequence
        ? -outcomes.size() - 1
        : Collections.binarySearch(outcomes, new WriteOutcome(sequence, 0, 0), BY_SEQUENCE);
  }
}
