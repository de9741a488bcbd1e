package io.crosscut.bench.workload.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.client.Acknowledgement;
import io.crosscut.bench.workload.client.ServiceClient;
import io.crosscut.bench.workload.generator.ClientProcess.Direction;
import io.crosscut.bench.workload.generator.StepResult.KeyedRecord;
import io.crosscut.bench.workload.history.Dependency;
import io.crosscut.bench.workload.history.Payloads;
import io.crosscut.standinclient.ContentSource;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.wire.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends the puts, deletes, publishes or transfer of one step, and records them. */
final class WriteStep {
  private static final int MAX_TRANSFER_AMOUNT = 1_000_000;

  private final StepRequest request;
  private final LoadWorker worker;
  private final Recorder recorder;
  private final StepPlan plan;
  private final Recorder.RecordedStep step;
  private final KeyedRecord[] records;

  // Guarded by the worker's monitor.
  private int unfinishedCount;
  private boolean isCancelled;

  WriteStep(StepRequest request) {
    this.request = request;
    worker = request.worker();
    recorder = worker.context.recorder;
    plan = request.plan();
    records = new KeyedRecord[request.keys().size()];
    unfinishedCount = records.length;
    long[] predecessors = request.input().dependencies();
    for (StepResult referenced : request.referencedSteps()) {
      predecessors =
          Recorder.mergeDependencies(
              predecessors,
              Arrays.stream(referenced.referenceDependencies())
                  .map(Dependency::markAsReference)
                  .toArray());
    }
    step = recorder.addStep(plan.label(), records.length, predecessors);
  }

  void sendWrites() {
    if (plan.getOperation() == Operation.DB_TRANSFER) {
      sendTransfer();
      return;
    }
    boolean isPacedOrAbandoned =
        plan.spec().uploadBytesS() != null || plan.spec().abandonAfterFraction() != null;
    for (int index = 0; index < records.length; index++) {
      int partition = plan.streams().routeKey(request.keys().get(index));
      if (plan.getOperation().isDelete()) {
        sendDelete(index, partition);
      } else if (isPacedOrAbandoned || request.sizes()[index] > Limits.MAX_VALUE_BYTES) {
        sendUpload(index, partition);
      } else {
        sendPayload(index, partition);
      }
    }
  }

  private void sendDelete(int index, int partition) {
    String key = request.keys().get(index);
    describeWrite(index, partition, 0);
    ServiceClient client = request.getClient();
    worker.sendWithRetries(
        request.createChannel(partition, this::cancelOperation),
        0,
        () ->
            plan.getOperation().isOnObjects()
                ? client.deleteObject(partition, key)
                : client.deleteRow(partition, key),
        reply -> acknowledgeWrite(index, partition, reply));
  }

  private void sendPayload(int index, int partition) {
    String key = request.keys().get(index);
    byte[] payload = createPayload(index, partition, null);
    ServiceClient client = request.getClient();
    if (plan.getOperation() == Operation.QUEUE_PUBLISH) {
      worker.sendWithRetries(
          request.createChannel(partition, this::cancelOperation),
          payload.length,
          () -> client.publishMessage(plan.topic(), partition, key, payload),
          reply -> acknowledgeWrite(index, partition, reply));
    } else {
      worker.sendWithRetries(
          request.createChannel(partition, this::cancelOperation),
          payload.length,
          () ->
              plan.getOperation().isOnObjects()
                  ? client.putObject(partition, key, payload)
                  : client.putRow(partition, key, payload),
          reply -> acknowledgeWrite(index, partition, reply));
    }
  }

  private void sendTransfer() {
    List<Row> rows = new ArrayList<>(records.length);
    long balance = 0;
    long payloadBytes = 0;
    for (int index = 0; index < records.length; index++) {
      long amount =
          index == records.length - 1
              ? -balance
              : request.random().nextInt(-MAX_TRANSFER_AMOUNT, MAX_TRANSFER_AMOUNT);
      balance += amount;
      String key = request.keys().get(index);
      int shard = plan.streams().routeKey(key);
      rows.add(new Row(shard, key, createPayload(index, shard, amount)));
      payloadBytes += request.sizes()[index];
    }
    worker.sendWithRetries(
        request.createChannel(rows.getFirst().shard(), () -> rows.forEach(_ -> cancelOperation())),
        payloadBytes,
        () -> request.getClient().insertRows(rows),
        decision -> {
          int decisionStream = plan.streams().getStream(rows.getFirst().shard()).index();
          // One critical section, so that a stop leaves all rows acknowledged or none.
          worker.updateRecords(
              _ ->
                  IntStream.range(0, rows.size())
                      .forEach(
                          index ->
                              acknowledgeWrite(
                                  index,
                                  rows.get(index).shard(),
                                  new Acknowledgement(
                                      decision.position(),
                                      decision.maxPosition(),
                                      decisionStream))));
        });
  }

  private void sendUpload(int index, int partition) {
    byte[] header = createHeader(index, null);
    long seed = request.random().nextLong();
    long size = plan.payloads().computeSize(request.sizes()[index], header);
    LoadWorker.Channel channel = request.createChannel(partition, this::cancelOperation);
    ContentSource content =
        () ->
            new UploadStream(
                plan,
                header,
                size,
                createFiller(size - header.length, new SplittableRandom(seed)),
                worker.context.termination,
                byteCount -> {
                  CompletableFuture<Void> unblocked = new CompletableFuture<>();
                  channel.runWhenUnblocked(Direction.REQUESTS, () -> unblocked.complete(null));
                  unblocked.join();
                  worker.context.unfinishedUploadBytes.addAndGet(byteCount);
                },
                checksum -> {
                  worker.context.unfinishedUploadBytes.addAndGet(-size);
                  worker.updateRecords(_ -> describeWrite(index, partition, checksum));
                });
    worker.sendWithRetries(
        channel,
        UploadStream.estimateBufferedBytes(plan.spec(), size),
        () ->
            request
                .getClient()
                .uploadObject(partition, request.keys().get(index), content)
                .thenApply(Optional::of)
                .exceptionallyCompose(
                    failure ->
                        failure.getCause() instanceof UploadStream.AbandonedException
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : CompletableFuture.failedFuture(failure)),
        reply ->
            reply.ifPresentOrElse(
                result -> acknowledgeWrite(index, partition, result), this::cancelOperation));
  }

  /** Returns a payload, with the {@code amount} of a transfer's row, and records it. */
  private byte[] createPayload(int index, int partition, @Nullable Long amount) {
    byte[] header = createHeader(index, amount);
    byte[] payload = new byte[(int) plan.payloads().computeSize(request.sizes()[index], header)];
    createFiller(payload.length - header.length, request.random())
        .accept(ByteBuffer.wrap(payload).put(header));
    describeWrite(index, partition, Payloads.computeChecksum(payload));
    return payload;
  }

  private byte[] createHeader(int index, @Nullable Long amount) {
    return plan.payloads()
        .createHeader(
            recorder.getRunId(), step.firstWrite() + index, listReferences(index), amount);
  }

  private Consumer<ByteBuffer> createFiller(long byteCount, SplittableRandom random) {
    return plan.payloads()
        .createFiller(
            byteCount, worker.context.convertToLoadTimeS(request.input().nanos()), random);
  }

  private List<Payloads.Reference> listReferences(int index) {
    List<Payloads.Reference> references = new ArrayList<>(request.referencedSteps().size());
    for (StepResult referenced : request.referencedSteps()) {
      if (hasReferableRecord(referenced, index)) {
        KeyedRecord target = referenced.selectRecord(index);
        references.add(new Payloads.Reference(target.key().getBytes(UTF_8), target.checksum()));
      }
    }
    return references;
  }

  private @Nullable String findFirstReferencedKey(int index) {
    for (StepResult referenced : request.referencedSteps()) {
      if (hasReferableRecord(referenced, index)) {
        return referenced.selectRecord(index).key();
      }
    }
    return null;
  }

  private static boolean hasReferableRecord(StepResult result, int index) {
    return !result.records().isEmpty() && result.selectRecord(index).exists();
  }

  private void describeWrite(int index, int partition, int checksum) {
    String key = request.keys().get(index);
    records[index] =
        new KeyedRecord(
            key, !plan.getOperation().isDelete(), checksum, findFirstReferencedKey(index));
    recorder.describeWrite(
        step.firstWrite() + index, plan.streams().getStream(partition).index(), key, checksum, 0);
  }

  private void acknowledgeWrite(int index, int partition, Acknowledgement reply) {
    long nanos = System.nanoTime();
    long size = request.sizes()[index];
    long dueNanos = request.input().nanos() + UploadStream.computePacingNanos(plan.spec(), size);
    worker.updateRecords(
        statistics -> {
          recorder.acknowledgeWrite(step.firstWrite() + index, reply, nanos);
          statistics.addAcknowledged(
              plan.getOperation(),
              plan.streams().getStream(partition).index(),
              size,
              dueNanos,
              nanos);
          finishOperation(nanos);
        });
  }

  private void cancelOperation() {
    worker.updateRecords(
        _ -> {
          isCancelled = true;
          finishOperation(System.nanoTime());
        });
  }

  private void finishOperation(long nanos) {
    if (--unfinishedCount > 0) {
      return;
    }
    Progress input = request.input();
    StepResult result =
        isCancelled
            ? request.createCancelledResult(nanos)
            : new StepResult(
                new Progress(input.client(), step.dependencies(), nanos, false),
                Arrays.asList(records),
                plan.getOperation().isDelete() ? Recorder.NO_DEPENDENCIES : step.dependencies());
    worker.executeTask(() -> request.onFinished().accept(result));
  }
}
