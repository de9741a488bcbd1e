package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.client.Acknowledgement;
import io.crosscut.bench.workload.history.Dependency;
import io.crosscut.bench.workload.history.History;
import io.crosscut.bench.workload.history.Payloads;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Writes to the history, or only assigns write ids if the run has none. Thread-safe. */
final class Recorder {
  static final long[] NO_DEPENDENCIES = {};

  /**
   * A recorded step.
   *
   * @param dependencies what a successor of the step depends on
   */
  record RecordedStep(long firstWrite, long[] dependencies) {}

  private final int runId;
  private final @Nullable History history;
  private final AtomicLong nextWrite = new AtomicLong();

  Recorder(int runId, @Nullable History history) {
    this.runId = runId;
    this.history = history;
  }

  int getRunId() {
    return runId;
  }

  boolean hasHistory() {
    return history != null;
  }

  int addLabel(String name, Operation operation) {
    return history == null ? 0 : history.addLabel(new History.StepLabel(name, operation));
  }

  void addStream(String name) {
    if (history != null) {
      history.addStream(name);
    }
  }

  void addConsumerStart(History.ConsumerStart start) {
    if (history != null) {
      history.addConsumerStart(start);
    }
  }

  RecordedStep addStep(int label, int writeCount, long[] predecessors) {
    if (history == null) {
      return new RecordedStep(nextWrite.getAndAdd(writeCount), NO_DEPENDENCIES);
    }
    int step = history.addStep(label, writeCount, System.nanoTime(), predecessors);
    return new RecordedStep(
        history.getFirstWrite(step), new long[] {Dependency.encode(Dependency.Type.STEP, step)});
  }

  void describeWrite(long write, int stream, String key, int checksum, long offset) {
    if (history != null) {
      history.describeWrite((int) write, stream, Payloads.hashKey(key), checksum, offset);
    }
  }

  /** Records an acknowledgement; its offset is as in {@link History#setOffset}. */
  void acknowledgeWrite(long write, Acknowledgement reply, long nanos) {
    if (history != null) {
      history.setOffset((int) write, reply.offset());
      history.acknowledgeWrite((int) write, reply.position(), nanos);
      history.setPositions((int) write, reply.position(), reply.maxPosition());
    }
  }

  /**
   * Returns the dependency on the write that produced {@code header}; none if it is of another run.
   */
  long[] findWriteDependency(byte[] header) {
    Payloads.Identity identity = history == null ? null : Payloads.readIdentity(header);
    return identity == null || identity.runId() != runId
        ? NO_DEPENDENCIES
        : new long[] {Dependency.encode(Dependency.Type.WRITE, (int) identity.writeId())};
  }

  long[] addAbsence(int stream, String key, long issuedNanos) {
    return history == null
        ? NO_DEPENDENCIES
        : new long[] {
          history.addAbsence(new History.Absence(stream, Payloads.hashKey(key), issuedNanos))
        };
  }

  /** Returns the union of two small sets of dependencies. */
  static long[] mergeDependencies(long[] first, long[] second) {
    if (first.length == 0 || second.length == 0) {
      return first.length == 0 ? second : first;
    }
    LongArrayList merged = new LongArrayList(first);
    for (long dependency : second) {
      if (!merged.contains(dependency)) {
        merged.add(dependency);
      }
    }
    return merged.toLongArray();
  }
}
