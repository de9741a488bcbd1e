package io.crosscut.admin.wait;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Limits the proofs that the standbys check at once. Beyond their capacity every answer would
 * follow its timeout, and no wait would end. The newest wait is first, because the oldest are about
 * to time out. Thread-safe.
 */
final class EvaluationQueue<T extends EvaluationQueue.Entry> {
  interface Entry {
    int countProofs();

    boolean isDone();
  }

  /** The last wait that is taken may exceed it. */
  static final int MAX_RUNNING_PROOF_COUNT = 1024;

  private final Deque<T> queued = new ArrayDeque<>();
  private final Set<T> queuedOrRunning = Collections.newSetFromMap(new IdentityHashMap<>());
  private int runningProofCount;

  /** Queues those of {@code waits} that are neither queued nor running. */
  synchronized void addWaits(List<T> waits) {
    while (!queued.isEmpty() && queued.getFirst().isDone()) {
      queuedOrRunning.remove(queued.removeFirst());
    }
    for (T wait : waits) {
      if (queuedOrRunning.add(wait)) {
        queued.addLast(wait);
      }
    }
  }

  /** Returns the waits that may start. Each is running until {@link #finishEvaluation}. */
  synchronized List<T> takeWaits() {
    List<T> taken = new ArrayList<>();
    while (!queued.isEmpty() && runningProofCount < MAX_RUNNING_PROOF_COUNT) {
      T wait = queued.removeLast();
      if (wait.isDone()) {
        queuedOrRunning.remove(wait);
      } else {
        runningProofCount += wait.countProofs();
        taken.add(wait);
      }
    }
    return taken;
  }

  synchronized void finishEvaluation(T wait) {
    queuedOrRunning.remove(wait);
    runningProofCount -= wait.countProofs();
  }
}
