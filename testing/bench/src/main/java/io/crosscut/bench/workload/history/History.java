package io.crosscut.bench.workload.history;

import io.crosscut.bench.workload.Operation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;

/**
 * The clients' own record of one run, at 40 bytes for each write. A <em>step</em> is one execution
 * of a workload step: its writes have consecutive ids and share an issue time and predecessors. A
 * step's predecessors have lower ids. Times are {@link System#nanoTime} values.
 *
 * <p>Recording is thread-safe. What {@link #describeWrite} recorded may be read once the write was
 * seen in a service; everything else may be read once the generator has stopped.
 */
public final class History {
  /** The acknowledgement time of a write that has none. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final int WRITE_STEP_AND_CHECKSUM = 0;
  private static final int WRITE_KEY = 1;
  private static final int WRITE_OFFSET_AND_STREAM = 2;
  private static final int WRITE_POSITION = 3;
  private static final int WRITE_ACKNOWLEDGED = 4;

  /** Only an external history has this column. */
  private static final int WRITE_MAX_POSITION = 5;

  private static final int STEP_WRITES = 0;
  private static final int STEP_ISSUED = 1;
  private static final int STEP_LABEL_AND_DEPENDENCY_END = 2;
  private static final int STREAM_BITS = 16;

  /** Identifies a step of the workload file. */
  public record StepLabel(String name, Operation operation) {}

  /**
   * A read of {@code keyHash} in {@code stream}, issued at {@code issuedNanos}, that found no
   * value.
   */
  public record Absence(int stream, long keyHash, long issuedNanos) {}

  /** The offset from which a consumer group started to read {@code stream} in this run. */
  public record ConsumerStart(String topic, String group, int partition, int stream, long offset) {}

  private final int runId;
  private final boolean isExternal;
  private long originNanos;
  private final LongTable writes;
  private final LongTable steps;
  private final LongTable dependencies;
  private final LongTable absences;
  private final List<StepLabel> labels = new CopyOnWriteArrayList<>();
  private final List<String> streamNames = new CopyOnWriteArrayList<>();
  private final Map<String, Integer> streamIndexes = new ConcurrentHashMap<>();
  private final List<ConsumerStart> consumerStarts = new CopyOnWriteArrayList<>();
  private final IntPredicate isAcknowledgementHidden;
  private final IntToLongFunction positionOffsets;

  /** Creates an empty history of the run whose payloads carry {@code runId}. */
  public History(int runId) {
    this(runId, false);
  }

  /** See {@link #isExternal}. */
  public History(int runId, boolean isExternal) {
    this.runId = runId;
    this.isExternal = isExternal;
    originNanos = System.nanoTime() - 1;
    writes = new LongTable(isExternal ? 6 : 5);
    steps = new LongTable(3);
    dependencies = new LongTable(1);
    absences = new LongTable(3);
    isAcknowledgementHidden = _ -> false;
    positionOffsets = _ -> 0;
  }

  /**
   * Creates a view of the finished {@code history} that hides acknowledgements and adds to
   * positions.
   */
  public History(
      History history, IntPredicate isAcknowledgementHidden, IntToLongFunction positionOffsets) {
    runId = history.runId;
    isExternal = history.isExternal;
    originNanos = history.originNanos;
    writes = history.writes;
    steps = history.steps;
    dependencies = history.dependencies;
    absences = history.absences;
    labels.addAll(history.labels);
    streamNames.addAll(history.streamNames);
    streamIndexes.putAll(history.streamIndexes);
    consumerStarts.addAll(history.consumerStarts);
    this.isAcknowledgementHidden = isAcknowledgementHidden;
    this.positionOffsets = positionOffsets;
  }

  /**
   * Returns whether the services are unmodified servers. A position is then known only to be at
   * most {@link #getMaxPosition}, and the writes of different objects have no order in time.
   */
  public boolean isExternal() {
    return isExternal;
  }

  public int getRunId() {
    return runId;
  }

  /** Returns the index by which {@link #addStep} refers to {@code label}. */
  public synchronized int addLabel(StepLabel label) {
    labels.add(label);
    return labels.size() - 1;
  }

  /** Returns the index of the stream {@code name}, which is assigned on the first call. */
  public synchronized int addStream(String name) {
    return streamIndexes.computeIfAbsent(
        name,
        _ -> {
          streamNames.add(name);
          return streamNames.size() - 1;
        });
  }

  public void addConsumerStart(ConsumerStart start) {
    consumerStarts.add(start);
  }

  /** Adds a step with {@code writeCount} writes, before any is sent, and returns its id. */
  public synchronized int addStep(
      int label, int writeCount, long issuedNanos, long[] predecessors) {
    int firstDependency = dependencies.appendRows(predecessors.length);
    for (int index = 0; index < predecessors.length; index++) {
      dependencies.setCell(firstDependency + index, 0, predecessors[index]);
    }
    int firstWrite = writes.appendRows(writeCount);
    int step = steps.appendRows(1);
    steps.setCell(step, STEP_WRITES, (long) firstWrite << 32 | writeCount);
    steps.setCell(step, STEP_ISSUED, issuedNanos);
    steps.setCell(
        step, STEP_LABEL_AND_DEPENDENCY_END, (long) label << 32 | dependencies.getRowCount());
    for (int write = firstWrite; write < firstWrite + writeCount; write++) {
      writes.setCell(write, WRITE_STEP_AND_CHECKSUM, (long) step << 32);
    }
    return step;
  }

  /** Records {@code absence} and returns the dependency on it. */
  public synchronized long addAbsence(Absence absence) {
    int index = absences.appendRows(1);
    absences.setCell(index, 0, absence.stream());
    absences.setCell(index, 1, absence.keyHash());
    absences.setCell(index, 2, absence.issuedNanos());
    return Dependency.encode(Dependency.Type.ABSENCE, index);
  }

  /**
   * Records a write's destination and content before the service can make it visible.
   *
   * @param offset the committed offset of an offset commit, otherwise 0
   */
  public void describeWrite(int write, int stream, long keyHash, int checksum, long offset) {
    writes.setCell(
        write,
        WRITE_STEP_AND_CHECKSUM,
        (long) getStep(write) << 32 | Integer.toUnsignedLong(checksum));
    writes.setCell(write, WRITE_KEY, keyHash);
    writes.setCell(write, WRITE_OFFSET_AND_STREAM, offset << STREAM_BITS | (stream + 1));
  }

  /** Records the offset that a message received, or the stream of a transfer's decision. */
  public void setOffset(int write, long offset) {
    writes.setCell(write, WRITE_OFFSET_AND_STREAM, offset << STREAM_BITS | (getStream(write) + 1));
  }

  /** Records an acknowledgement that named {@code position} and arrived at {@code nanos}. */
  public void acknowledgeWrite(int write, long position, long nanos) {
    setPositions(write, position, position);
    writes.setCell(write, WRITE_ACKNOWLEDGED, nanos - originNanos);
  }

  /** Replaces the bounds of a write's position, which differ only in an external history. */
  public void setPositions(int write, long position, long maxPosition) {
    writes.setCell(write, WRITE_POSITION, position);
    if (isExternal) {
      writes.setCell(write, WRITE_MAX_POSITION, maxPosition);
    }
  }

  /** Moves all times of the finished history to another clock. {@code mapping} is increasing. */
  public void convertTimes(LongUnaryOperator mapping) {
    long newOriginNanos = mapping.applyAsLong(originNanos) - 1;
    for (int write = 0; write < getWriteCount(); write++) {
      if (isAcknowledged(write)) {
        writes.setCell(
            write,
            WRITE_ACKNOWLEDGED,
            mapping.applyAsLong(getAcknowledgedNanos(write)) - newOriginNanos);
      }
    }
    originNanos = newOriginNanos;
    for (int step = 0; step < getStepCount(); step++) {
      steps.setCell(step, STEP_ISSUED, mapping.applyAsLong(steps.getCell(step, STEP_ISSUED)));
    }
    for (int index = 0; index < absences.getRowCount(); index++) {
      absences.setCell(index, 2, mapping.applyAsLong(absences.getCell(index, 2)));
    }
  }

  public int getWriteCount() {
    return writes.getRowCount();
  }

  public int getStepCount() {
    return steps.getRowCount();
  }

  public List<String> getStreamNames() {
    return List.copyOf(streamNames);
  }

  /** Returns the index of the stream {@code name}, or -1. */
  public int findStream(String name) {
    return streamIndexes.getOrDefault(name, -1);
  }

  public List<ConsumerStart> getConsumerStarts() {
    return List.copyOf(consumerStarts);
  }

  public int getStep(int write) {
    return (int) (writes.getCell(write, WRITE_STEP_AND_CHECKSUM) >>> 32);
  }

  public int getChecksum(int write) {
    return (int) writes.getCell(write, WRITE_STEP_AND_CHECKSUM);
  }

  public long getKeyHash(int write) {
    return writes.getCell(write, WRITE_KEY);
  }

  /**
   * Returns the write's stream, or -1 if it was never completely sent, such as an abandoned upload.
   */
  public int getStream(int write) {
    return (int) (writes.getCell(write, WRITE_OFFSET_AND_STREAM) & ((1 << STREAM_BITS) - 1)) - 1;
  }

  public long getOffset(int write) {
    return writes.getCell(write, WRITE_OFFSET_AND_STREAM) >>> STREAM_BITS;
  }

  /** Returns the position of an acknowledged write in {@link #getPositionStream}. */
  public long getPosition(int write) {
    return writes.getCell(write, WRITE_POSITION) + positionOffsets.applyAsLong(write);
  }

  /** Returns the lowest marker position that is certain to include an acknowledged write. */
  public long getMaxPosition(int write) {
    return writes.getCell(write, isExternal ? WRITE_MAX_POSITION : WRITE_POSITION)
        + positionOffsets.applyAsLong(write);
  }

  /**
   * Returns the stream whose marker decides an acknowledged write: for a transfer, that of its
   * decision.
   */
  public int getPositionStream(int write) {
    return getOperation(write) == Operation.DB_TRANSFER ? (int) getOffset(write) : getStream(write);
  }

  public boolean isAcknowledged(int write) {
    return writes.getCell(write, WRITE_ACKNOWLEDGED) != 0 && !isAcknowledgementHidden.test(write);
  }

  /** Returns when the client saw the acknowledgement, or {@link #NEVER}. */
  public long getAcknowledgedNanos(int write) {
    return isAcknowledged(write) ? originNanos + writes.getCell(write, WRITE_ACKNOWLEDGED) : NEVER;
  }

  public long getIssuedNanos(int write) {
    return steps.getCell(getStep(write), STEP_ISSUED);
  }

  /** Returns the time from the issue of an acknowledged write to its acknowledgement. */
  public long getLatencyNanos(int write) {
    return Math.max(0, getAcknowledgedNanos(write) - getIssuedNanos(write));
  }

  public Operation getOperation(int write) {
    return getLabel(getStep(write)).operation();
  }

  public StepLabel getLabel(int step) {
    return labels.get((int) (steps.getCell(step, STEP_LABEL_AND_DEPENDENCY_END) >>> 32));
  }

  public int getFirstWrite(int step) {
    return (int) (steps.getCell(step, STEP_WRITES) >>> 32);
  }

  public int getStepWriteCount(int step) {
    return (int) steps.getCell(step, STEP_WRITES);
  }

  /** Returns the predecessors of {@code step} in the encoding of {@link Dependency}. */
  public long[] getPredecessors(int step) {
    int start = step == 0 ? 0 : (int) steps.getCell(step - 1, STEP_LABEL_AND_DEPENDENCY_END);
    long[] predecessors =
        new long[(int) steps.getCell(step, STEP_LABEL_AND_DEPENDENCY_END) - start];
    Arrays.setAll(predecessors, index -> dependencies.getCell(start + index, 0));
    return predecessors;
  }

  public Absence getAbsence(int index) {
    return new Absence(
        (int) absences.getCell(index, 0), absences.getCell(index, 1), absences.getCell(index, 2));
  }

  /** Returns a description of {@code write} for messages. */
  public String formatWrite(int write) {
    StepLabel label = getLabel(getStep(write));
    int stream = getStream(write);
    return "write "
        + write
        + " ("
        + label.operation()
        + " of "
        + label.name()
        + (stream < 0 ? ", never completed" : " on " + streamNames.get(stream))
        + (isAcknowledged(write) ? " at position " + getPosition(write) : ", unacknowledged")
        + ")";
  }
}
