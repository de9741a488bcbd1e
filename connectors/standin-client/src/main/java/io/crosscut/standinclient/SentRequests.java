package io.crosscut.standinclient;

import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.ProofFrame;
import io.crosscut.standinclient.wire.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered requests of a {@link ServerSession} that have a sequence number. Not thread-safe.
 */
final class SentRequests {
  record SentRequest(long sequence, int byteCount, PendingRequest<?> request) {
    boolean isWriteAtOrBefore(long maxSequence) {
      return request.operation().getKind() == Operation.Kind.WRITE && sequence <= maxSequence;
    }
  }

  // Writes are kept apart, so that a long poll does not extend the server's deduplication window.
  private final Deque<SentRequest> pendingWrites = new ArrayDeque<>();
  private final Map<Long, SentRequest> otherRequests = new LinkedHashMap<>();
  private long pendingBytes;
  private long nextSequence = 1;

  /** The sequence of the last check of proofs, of which at most one is pending. */
  private long checkSequence;

  /** Writes the next sequence number into the frame of {@code request}. */
  void add(PendingRequest<?> request) {
    long sequence = nextSequence++;
    if (request.stream().equals(ProofFrame.CHECK_STREAM)) {
      checkSequence = sequence;
    }
    Request.setSequences(
        request.frame(),
        sequence,
        pendingWrites.isEmpty() ? sequence : pendingWrites.getFirst().sequence());
    SentRequest sent = new SentRequest(sequence, request.frame().limit(), request);
    if (request.operation().getKind() == Operation.Kind.WRITE) {
      pendingWrites.add(sent);
    } else {
      otherRequests.put(sequence, sent);
    }
    pendingBytes += sent.byteCount();
  }

  @Nullable SentRequest remove(long sequence) {
    SentRequest sent =
        !pendingWrites.isEmpty() && pendingWrites.getFirst().sequence() == sequence
            ? pendingWrites.removeFirst()
            : otherRequests.remove(sequence);
    // Writes are answered in order, unless one is refused before it is queued.
    for (Iterator<SentRequest> writes = pendingWrites.iterator();
        sent == null && writes.hasNext(); ) {
      SentRequest write = writes.next();
      if (write.sequence() == sequence) {
        writes.remove();
        sent = write;
      }
    }
    if (sent == null) {
      return null;
    }
    pendingBytes -= sent.byteCount();
    return sent;
  }

  @Nullable SentRequest removeCheck() {
    return otherRequests.containsKey(checkSequence) ? remove(checkSequence) : null;
  }

  List<SentRequest> removeWrites(Predicate<SentRequest> filter) {
    List<SentRequest> writes = pendingWrites.stream().filter(filter).toList();
    pendingWrites.removeIf(filter);
    writes.forEach(write -> pendingBytes -= write.byteCount());
    return writes;
  }

  void clear() {
    pendingWrites.clear();
    otherRequests.clear();
    pendingBytes = 0;
  }

  /** Returns the writes in their original order, and then the other requests. */
  List<SentRequest> listRequests() {
    return Stream.concat(pendingWrites.stream(), otherRequests.values().stream()).toList();
  }

  /** Omits a check of proofs, which must not use up the application's limit or timeout. */
  int countRequests() {
    return pendingWrites.size()
        + otherRequests.size()
        - (otherRequests.containsKey(checkSequence) ? 1 : 0);
  }

  boolean isEmpty() {
    return pendingWrites.isEmpty() && otherRequests.isEmpty();
  }

  boolean hasWriteAtOrBefore(long sequence) {
    return !pendingWrites.isEmpty() && pendingWrites.getFirst().sequence() <= sequence;
  }

  long getByteCount() {
    return pendingBytes;
  }

  long getLastSequence() {
    return nextSequence - 1;
  }
}
