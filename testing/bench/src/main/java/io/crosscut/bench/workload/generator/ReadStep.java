package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.client.ServiceClient;
import io.crosscut.bench.workload.generator.StepResult.KeyedRecord;
import io.crosscut.bench.workload.history.PayloadDigest;
import io.crosscut.bench.workload.history.Payloads;
import io.crosscut.standinclient.wire.Limits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends the gets of one step, and records the write or the absence that each observed. */
final class ReadStep {
  /** A guess at the memory of a reply in transit. */
  private static final int REPLY_BYTES = 1000;

  private record Value(byte[] header, int checksum) {}

  private final StepRequest request;
  private final LoadWorker worker;
  private final Recorder recorder;
  private final KeyedRecord[] records;
  private final LongArrayList observed = new LongArrayList();
  private final long issuedNanos = System.nanoTime();
  private int unfinishedCount;
  private boolean isCancelled;

  ReadStep(StepRequest request) {
    this.request = request;
    worker = request.worker();
    recorder = worker.context.recorder;
    records = new KeyedRecord[request.keys().size()];
    unfinishedCount = records.length;
  }

  void sendReads() {
    for (int index = 0; index < records.length; index++) {
      int operationIndex = index;
      int partition = request.plan().streams().routeKey(request.keys().get(index));
      worker.sendWithRetries(
          request.createChannel(
              partition,
              () ->
                  worker.updateRecords(
                      _ -> {
                        isCancelled = true;
                        finishOperation();
                      })),
          REPLY_BYTES,
          () -> readValue(partition, request.keys().get(operationIndex)),
          value -> worker.updateRecords(_ -> recordReply(operationIndex, partition, value)));
    }
  }

  private CompletableFuture<Optional<Value>> readValue(int partition, String key) {
    ServiceClient client = request.getClient();
    boolean isObject = request.plan().getOperation().isOnObjects();
    if (isObject
        && worker.context.workload.data().values().stream()
            .anyMatch(data -> data.getMaxBytes() > Limits.MAX_VALUE_BYTES)) {
      PayloadDigest digest = new PayloadDigest();
      return client
          .downloadObject(partition, key, digest)
          .thenApply(
              size ->
                  size.isEmpty()
                      ? Optional.empty()
                      : Optional.of(new Value(digest.getHeader(), digest.getChecksum())));
    }
    return (isObject ? client.getObject(partition, key) : client.getRow(partition, key))
        .thenApply(
            found -> found.map(payload -> new Value(payload, Payloads.computeChecksum(payload))));
  }

  private void recordReply(int index, int partition, Optional<Value> value) {
    String key = request.keys().get(index);
    if (value.isPresent()) {
      records[index] =
          new KeyedRecord(
              key, true, value.get().checksum(), Payloads.readReferencedKey(value.get().header()));
      observed.addElements(observed.size(), recorder.findWriteDependency(value.get().header()));
    } else {
      records[index] = new KeyedRecord(key, false, 0, null);
      observed.addElements(
          observed.size(),
          recorder.addAbsence(
              request.plan().streams().getStream(partition).index(), key, issuedNanos));
    }
    finishOperation();
  }

  private void finishOperation() {
    if (--unfinishedCount == 0) {
      long nanos = System.nanoTime();
      worker.executeTask(() -> finishStep(nanos));
    }
  }

  private void finishStep(long nanos) {
    if (isCancelled) {
      request.onFinished().accept(request.createCancelledResult(nanos));
      return;
    }
    long[] referenceDependencies =
        records.length == 1 && records[0].exists()
            ? observed.toLongArray()
            : Recorder.NO_DEPENDENCIES;
    observed.addElements(0, request.input().dependencies());
    long[] dependencies =
        recorder.addStep(request.plan().label(), 0, observed.toLongArray()).dependencies();
    request
        .onFinished()
        .accept(
            new StepResult(
                new Progress(request.input().client(), dependencies, nanos, false),
                Arrays.asList(records),
                referenceDependencies));
  }
}
