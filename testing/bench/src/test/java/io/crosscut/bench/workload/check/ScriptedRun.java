package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.history.Dependency;
import io.crosscut.bench.workload.history.History;
import io.crosscut.bench.workload.history.Payloads;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds a history by hand, with a clock that advances 1 ms for each event, and restores parts of
 * it.
 */
final class ScriptedRun {
  static final int RUN_ID = 7;
  static final String SHARD = "db/0";
  static final String OTHER_SHARD = "db/1";
  static final String OBJECTS = "objects/0";
  static final String PARTITION = "queue/events/0";
  static final long MS = 1_000_000;

  final History history;
  final List<DataLoss> dataLosses = new ArrayList<>();
  long nowNanos = System.nanoTime();
  private final List<String> keys = new ArrayList<>();
  private final Map<String, Long> positions = new HashMap<>();
  private long nextOffset;
  private @Nullable Double queueRetentionS;

  ScriptedRun() {
    this(false);
  }

  ScriptedRun(boolean isExternal) {
    history = new History(RUN_ID, isExternal);
    List.of(SHARD, OTHER_SHARD, OBJECTS, PARTITION).forEach(history::addStream);
  }

  void enableQueueRetention() {
    queueRetentionS = 1.0;
  }

  Checker createChecker() {
    return new Checker(
        new Workload(
            "test",
            1L,
            10,
            new Workload.TopologySpec(
                2,
                Map.of("events", 1),
                1,
                1,
                null,
                null,
                queueRetentionS,
                null,
                null,
                null,
                null,
                null,
                null),
            new Workload.LinkSpec(80.0, null, null, null, null),
            null,
            Map.of(),
            Map.of(),
            null,
            List.of(),
            null),
        history,
        dataLosses);
  }

  /** Returns {@link #OBJECTS} with an empty disk, and its positions start again. */
  void wipeObjects(@Nullable Long lastEpochBefore, Observations.CutMarkers savedCut) {
    positions.put(OBJECTS, 0L);
    dataLosses.add(
        new DataLoss(
            Set.of(OBJECTS),
            new Interval(Long.MIN_VALUE, advanceClock()),
            lastEpochBefore,
            savedCut));
  }

  long afterStep(int write) {
    return Dependency.encode(Dependency.Type.STEP, history.getStep(write));
  }

  long referTo(int write) {
    return Dependency.markAsReference(afterStep(write));
  }

  long readWrite(int write) {
    return Dependency.encode(Dependency.Type.WRITE, write);
  }

  long readAbsence(String stream, String key) {
    return history.addAbsence(
        new History.Absence(history.findStream(stream), Payloads.hashKey(key), advanceClock()));
  }

  int putRow(String key, long... predecessors) {
    return acknowledgeWrite(issueWrite(Operation.DB_PUT, SHARD, key, predecessors));
  }

  int deleteRow(String key, long... predecessors) {
    return acknowledgeWrite(issueWrite(Operation.DB_DELETE, SHARD, key, predecessors));
  }

  int putObject(String key, long... predecessors) {
    return acknowledgeWrite(issueWrite(Operation.OBJECT_PUT, OBJECTS, key, predecessors));
  }

  int publishMessage(long... predecessors) {
    int write = issueWrite(Operation.QUEUE_PUBLISH, PARTITION, "key", predecessors);
    history.setOffset(write, nextOffset++);
    return acknowledgeWrite(write);
  }

  int commitOffset(long offset, long... predecessors) {
    if (history.getConsumerStarts().isEmpty()) {
      history.addConsumerStart(
          new History.ConsumerStart("events", "group", 0, history.findStream(PARTITION), 0));
    }
    int write = issueWrite(Operation.QUEUE_COMMIT_OFFSET, PARTITION, "group", predecessors);
    history.setOffset(write, offset);
    return acknowledgeWrite(write);
  }

  /** Returns the first of two rows, one on each shard. */
  int transferRows() {
    int first = addStep(Operation.DB_TRANSFER, 2);
    describeWrite(first, SHARD, "debit");
    describeWrite(first + 1, OTHER_SHARD, "credit");
    long position = positions.merge(SHARD, 1L, Long::sum);
    history.acknowledgeWrite(first, position, advanceClock());
    history.acknowledgeWrite(first + 1, position, nowNanos);
    return first;
  }

  int issueWrite(Operation operation, String stream, String key, long... predecessors) {
    int write = addStep(operation, 1, predecessors);
    describeWrite(write, stream, key);
    return write;
  }

  int addStep(Operation operation, int writeCount, long... predecessors) {
    keys.addAll(Collections.nCopies(writeCount, ""));
    return history.getFirstWrite(
        history.addStep(
            history.addLabel(new History.StepLabel("test", operation)),
            writeCount,
            advanceClock(),
            predecessors));
  }

  int acknowledgeWrite(int write) {
    history.acknowledgeWrite(
        write, positions.merge(getStreamName(write), 1L, Long::sum), advanceClock());
    return write;
  }

  /** Returns markers after everything that was acknowledged so far. */
  Observations.CutMarkers placeMarkers(long epoch) {
    return new Observations.CutMarkers(epoch, Map.copyOf(positions));
  }

  /** Returns a cut in which the services return exactly the values of {@code writes}. */
  RestoredCut restoreWrites(long epoch, int... writes) {
    RestoredCut cut = new RestoredCut(history, epoch);
    for (int write : writes) {
      String stream = getStreamName(write);
      RestoredCut.StreamContent content = cut.getStream(stream);
      switch (history.getOperation(write)) {
        case QUEUE_PUBLISH -> {
          addRecord(
              cut, stream, keys.get(write), createPayload(RUN_ID, write), history.getOffset(write));
          content.endOffset = history.getOffset(write) + 1;
        }
        case QUEUE_COMMIT_OFFSET ->
            content.committedOffsetsByGroupHash.put(
                history.getKeyHash(write), history.getOffset(write));
        default -> addRecord(cut, stream, keys.get(write), createPayload(RUN_ID, write), -1);
      }
    }
    return cut;
  }

  /** Adds one record to {@code cut}, and keeps the offsets that the test has set. */
  static void addRecord(RestoredCut cut, String stream, String key, byte[] payload, long offset) {
    RecordBatcher batcher =
        new RecordBatcher(
            stream,
            List.of(RUN_ID),
            (batch, _) -> cut.addBatch(new RecordBatch(stream, batch.records(), null)));
    batcher.addRecord(key, payload, offset);
    batcher.finishStream();
    cut.getStream(stream).recordCount++;
    cut.getStream(stream).payloadBytes += payload.length;
  }

  Map<ViolationType, Long> checkCut(RestoredCut cut) {
    return createChecker().checkRestoredCut(cut, null, nowNanos).violations().getCounts();
  }

  Map<ViolationType, Long> checkWrites(int... writes) {
    return checkCut(restoreWrites(1, writes));
  }

  static byte[] createPayload(int runId, int write) {
    byte[] payload = new byte[40];
    Payloads.writeHeader(ByteBuffer.wrap(payload), runId, write, List.of());
    return payload;
  }

  private void describeWrite(int write, String stream, String key) {
    keys.set(write, key);
    history.describeWrite(
        write,
        history.findStream(stream),
        Payloads.hashKey(key),
        Payloads.computeChecksum(createPayload(RUN_ID, write)),
        0);
  }

  private String getStreamName(int write) {
    return history.getStreamNames().get(history.getStream(write));
  }

  private long advanceClock() {
    nowNanos += MS;
    return nowNanos;
  }
}
