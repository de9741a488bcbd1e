package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.history.History;
import io.crosscut.bench.workload.history.Payloads;
import java.util.Arrays;

/**
 * Derives from one stream's restored content which of its writes are present, and checks that they
 * form a prefix of the stream. It uses no marker position.
 */
final class StreamCheck {
  /** Each round can only settle more deletes; what is left afterwards stays unknown. */
  private static final int MAX_INFERENCE_ROUNDS = 8;

  private final History history;
  private final HistoryIndex index;
  private final int stream;
  private final HistoryIndex.StreamWrites writes;
  private final RestoredCut.StreamContent content;
  private final Presence presence;
  private final Violations violations;
  private final long epoch;

  /** The highest position that the cut is known to reach. */
  private long reachedPosition = Long.MIN_VALUE;

  StreamCheck(
      History history,
      HistoryIndex index,
      int stream,
      RestoredCut cut,
      Presence presence,
      Violations violations) {
    this.history = history;
    this.index = index;
    this.stream = stream;
    this.presence = presence;
    this.violations = violations;
    writes = index.getStreams().get(stream);
    content = cut.getStream(history.getStreamNames().get(stream));
    epoch = cut.getEpoch();
  }

  /**
   * Sets the presence of the stream's writes. If {@code messagesExpire}, a partition may lack its
   * start.
   */
  void checkStream(boolean messagesExpire) {
    markVisibleWrites();
    markCommittedOffsets();
    classifyMessages(messagesExpire);
    classifyKeys();
    for (int round = 0; round < MAX_INFERENCE_ROUNDS && inferFromPrefix(); round++) {
      classifyKeys();
    }
    for (int write : writes.byPosition()) {
      if (presence.isAbsent(write) && history.getMaxPosition(write) <= reachedPosition) {
        violations.addViolation(
            presence.getState(write) == Presence.ABSENT
                ? ViolationType.HOLE
                : ViolationType.STALE_VALUE,
            () ->
                "cut "
                    + epoch
                    + " reaches position "
                    + reachedPosition
                    + " without "
                    + history.formatWrite(write));
      }
    }
  }

  private void markVisibleWrites() {
    for (int rank = 0; rank < content.writes.size(); rank++) {
      int write = content.writes.getInt(rank);
      if (presence.getState(write) == Presence.VISIBLE) {
        violations.addViolation(
            ViolationType.DUPLICATED_RECORD,
            () -> "cut " + epoch + " repeats " + history.formatWrite(write));
      } else if (rank < content.offsets.size()
          && history.isAcknowledged(write)
          && content.offsets.getLong(rank) != history.getOffset(write)) {
        long offset = content.offsets.getLong(rank);
        violations.addViolation(
            ViolationType.WRONG_BYTES,
            () ->
                "cut "
                    + epoch
                    + " has "
                    + history.formatWrite(write)
                    + " at offset "
                    + offset
                    + " instead of "
                    + history.getOffset(write));
      }
      presence.setState(write, Presence.VISIBLE);
    }
  }

  /**
   * Maps each group's offset to its commit, which is unique because a group's offsets only rise.
   */
  private void markCommittedOffsets() {
    for (History.ConsumerStart start : history.getConsumerStarts()) {
      long groupHash = Payloads.hashKey(start.group());
      long offset = content.committedOffsetsByGroupHash.getOrDefault(groupHash, start.offset());
      if (start.stream() == stream) {
        Arrays.stream(writes.byKey())
            .filter(
                write ->
                    history.getKeyHash(write) == groupHash && history.getOffset(write) == offset)
            .findFirst()
            .ifPresentOrElse(
                write -> presence.setState(write, Presence.VISIBLE),
                () -> {
                  if (offset > start.offset()) {
                    violations.addViolation(
                        ViolationType.INVENTED_RECORD,
                        () ->
                            "cut "
                                + epoch
                                + " has offset "
                                + offset
                                + " for group "
                                + start.group()
                                + " in "
                                + history.getStreamNames().get(stream)
                                + ", which no client committed");
                  }
                });
      }
    }
  }

  private void classifyMessages(boolean messagesExpire) {
    long expiredBelowOffset = messagesExpire ? content.startOffset : 0;
    long unexplainedOffsetCount = content.endOffset - content.startOffset - content.recordCount;
    for (int write : writes.all()) {
      if (presence.getState(write) == Presence.VISIBLE
          || history.getOperation(write) != Operation.QUEUE_PUBLISH) {
        continue;
      }
      if (!history.isAcknowledged(write)) {
        presence.setState(write, expiredBelowOffset > 0 ? Presence.UNKNOWN : Presence.ABSENT);
        continue;
      }
      long offset = history.getOffset(write);
      presence.setState(write, offset < expiredBelowOffset ? Presence.IMPLIED : Presence.ABSENT);
      if (offset < content.endOffset) {
        reachedPosition = Math.max(reachedPosition, history.getPosition(write));
        unexplainedOffsetCount -= offset >= content.startOffset ? 1 : 0;
      }
    }
    if (unexplainedOffsetCount > 0) {
      long offsetCount = unexplainedOffsetCount;
      violations.addViolation(
          ViolationType.HOLE,
          () ->
              "cut "
                  + epoch
                  + " has no message at "
                  + offsetCount
                  + " offsets of "
                  + history.getStreamNames().get(stream));
    }
  }

  private void classifyKeys() {
    int[] byKey = writes.byKey();
    int start = 0;
    while (start < byKey.length) {
      long keyHash = history.getKeyHash(byKey[start]);
      int visibleWrite = -1;
      int end = start;
      for (; end < byKey.length && history.getKeyHash(byKey[end]) == keyHash; end++) {
        visibleWrite =
            presence.getState(byKey[end]) == Presence.VISIBLE ? byKey[end] : visibleWrite;
      }
      if (visibleWrite < 0) {
        classifyKeyWithoutValue(byKey, start, end);
      } else {
        for (int rank = start; rank < end; rank++) {
          classifyRelativeToValue(byKey[rank], visibleWrite);
        }
      }
      start = end;
    }
  }

  private void classifyRelativeToValue(int write, int visibleWrite) {
    if (write == visibleWrite) {
      return;
    }
    if (history.isAcknowledged(write) && history.isAcknowledged(visibleWrite)) {
      presence.setState(
          write,
          index.getKeyOrder(write) <= index.getKeyOrder(visibleWrite)
              ? Presence.IMPLIED
              : Presence.ABSENT_WITH_OLDER_VALUE);
    } else if (history.getAcknowledgedNanos(write) < history.getIssuedNanos(visibleWrite)) {
      presence.setState(write, Presence.IMPLIED);
    } else if (history.getAcknowledgedNanos(visibleWrite) < history.getIssuedNanos(write)) {
      presence.setState(write, Presence.ABSENT_WITH_OLDER_VALUE);
    }
  }

  /**
   * A put is absent unless a delete can have followed it; the delete that follows a present put is
   * present.
   */
  private void classifyKeyWithoutValue(int[] byKey, int start, int end) {
    boolean hasDelete = false;
    for (int rank = start; rank < end; rank++) {
      hasDelete |= history.getOperation(byKey[rank]).isDelete();
    }
    int nextDelete = -1;
    boolean hasUnacknowledgedDelete = false;
    for (int rank = end - 1; rank >= start; rank--) {
      int write = byKey[rank];
      if (history.getOperation(write).isDelete()) {
        hasUnacknowledgedDelete |= !history.isAcknowledged(write);
        nextDelete = presence.isAbsent(write) ? nextDelete : write;
      } else if (!hasDelete || (nextDelete < 0 && history.isAcknowledged(write))) {
        presence.setState(write, Presence.ABSENT);
      } else if (presence.isPresent(write) && !hasUnacknowledgedDelete) {
        presence.setState(nextDelete, Presence.IMPLIED);
      }
    }
  }

  /**
   * Settles unknown writes below a present one or above an absent one; returns whether there were
   * any.
   */
  private boolean inferFromPrefix() {
    for (int write : writes.byPosition()) {
      if (presence.isPresent(write)) {
        reachedPosition = Math.max(reachedPosition, history.getPosition(write));
      }
    }
    boolean isChanged = false;
    long unreachedPosition = Long.MAX_VALUE;
    for (int write : writes.byPosition()) {
      boolean isReached = history.getMaxPosition(write) <= reachedPosition;
      if (!isReached && presence.isAbsent(write)) {
        unreachedPosition = Math.min(unreachedPosition, history.getMaxPosition(write));
      }
      boolean isPastEnd = history.getPosition(write) >= unreachedPosition;
      if (presence.getState(write) == Presence.UNKNOWN && (isReached || isPastEnd)) {
        presence.setState(write, isReached ? Presence.IMPLIED : Presence.ABSENT);
        isChanged = true;
      }
    }
    return isChanged;
  }
}
