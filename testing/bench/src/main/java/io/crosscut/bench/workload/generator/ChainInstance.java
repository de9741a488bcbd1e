package io.crosscut.bench.workload.generator;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.StepSpec;
import io.crosscut.bench.workload.StepSpec.KeyForm;
import io.crosscut.bench.workload.generator.ClientProcess.Incarnation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one instance of a chain. After {@link #start}, only its worker's thread uses
 * it.
 */
final class ChainInstance {
  /**
   * What an iteration drew for one step.
   *
   * @param sizes empty if the step is skipped
   * @param expectedNanos when the step would end if the services took no time
   */
  private record StepDraw(
      long[] sizes, long waitNanos, long expectedNanos, SplittableRandom random) {}

  private final LoadWorker worker;
  private final LoadContext context;
  private final ChainPlan chain;
  private final long sequence;
  private final SplittableRandom random;
  private final StepResult origin;
  private final PartitionConsumer.@Nullable Delivery delivery;
  private final List<String> instanceKeys = new ArrayList<>();
  private final StepDraw[] draws;
  private final StepResult[] results;
  private boolean wasClientKilled;
  private long iteration;
  private long startedSlots;
  private long finishedSlots;

  /**
   * Draws the first iteration and counts it as offered.
   *
   * @param sequence the offset of the trigger, or else the number of earlier instances
   * @param origin the trigger, or an empty result at the scheduled start
   */
  ChainInstance(
      LoadWorker worker,
      ChainPlan chain,
      long sequence,
      SplittableRandom random,
      StepResult origin,
      PartitionConsumer.@Nullable Delivery delivery) {
    this.worker = worker;
    this.chain = chain;
    this.sequence = sequence;
    this.random = random;
    this.origin = origin;
    this.delivery = delivery;
    context = worker.context;
    draws = new StepDraw[chain.steps().size()];
    results = new StepResult[draws.length + 1];
    for (String space : chain.instanceKeySpaces()) {
      instanceKeys.add(
          requireNonNull(context.keySpaces.get(space))
              .drawKey(random, context.convertToLoadTimeS(origin.progress().nanos())));
    }
    // A consumer whose steps use no drawn key of the exclusive space locks its message's key.
    if (delivery != null
        && chain.spec().exclusive() != null
        && !chain.hasStepWithSameKey(chain.spec().exclusive())) {
      instanceKeys.set(0, origin.selectRecord(0).key());
    }
    drawIteration(origin);
  }

  void start() {
    context.addInstanceBytes(chain.instanceBytes());
    worker.updateRecords(statistics -> statistics.addInstance(chain.index(), false));
    if (chain.spec().exclusive() == null) {
      worker.executeTask(this::advanceSteps);
    } else {
      context.keyLocks.acquireKey(
          instanceKeys.getFirst(), () -> worker.executeTask(this::advanceSteps));
    }
  }

  private void drawIteration(StepResult start) {
    results[0] = start;
    startedSlots = 1;
    finishedSlots = 1;
    for (int index = 0; index < draws.length; index++) {
      StepPlan step = chain.steps().get(index);
      StepSpec spec = step.spec();
      SplittableRandom stepRandom = random.split();
      long expectedNanos = start.progress().nanos();
      for (int earlier = 0; earlier < index; earlier++) {
        if ((step.predecessorSlots() & 2L << earlier) != 0) {
          expectedNanos = Math.max(expectedNanos, draws[earlier].expectedNanos());
        }
      }
      boolean isRun =
          stepRandom.nextDouble() < spec.getProbability()
              && (sequence + iteration + 1) % spec.getEvery() == 0;
      long[] sizes = new long[isRun ? step.getOperationCount() : 0];
      Arrays.setAll(sizes, _ -> step.payloads().drawSize(stepRandom));
      List<Double> waitMs = spec.waitMs();
      long waitNanos =
          !isRun || waitMs.isEmpty()
              ? 0
              : Math.round(
                  1e6
                      * (waitMs.getFirst()
                          + stepRandom.nextDouble() * (waitMs.getLast() - waitMs.getFirst())));
      long pacingNanos = isRun ? UploadStream.computePacingNanos(spec, sizes[0]) : 0;
      draws[index] =
          new StepDraw(sizes, waitNanos, expectedNanos + waitNanos + pacingNanos, stepRandom);
      countOffered(index, 0, 1);
    }
  }

  /**
   * Adds or, with a negative {@code sign}, withdraws the step's operations from {@code
   * firstOperation} on.
   */
  private void countOffered(int index, int firstOperation, int sign) {
    StepDraw draw = draws[index];
    StepSpec spec = chain.steps().get(index).spec();
    long writeCount = (long) draw.sizes().length - firstOperation;
    if (writeCount > 0 && spec.abandonAfterFraction() == null) {
      long byteCount = Arrays.stream(draw.sizes(), firstOperation, draw.sizes().length).sum();
      worker.updateRecords(
          statistics ->
              statistics.addOffered(
                  spec.op(), sign * writeCount, sign * byteCount, draw.expectedNanos()));
    }
  }

  /** Starts every step whose predecessors have finished, and ends the iteration after the last. */
  private void advanceSteps() {
    for (int index = 0; index < draws.length; index++) {
      reportFinishedEffects();
      if ((startedSlots & 2L << index) == 0
          && (chain.steps().get(index).predecessorSlots() & ~finishedSlots) == 0) {
        startedSlots |= 2L << index;
        startStep(index);
      }
    }
    reportFinishedEffects();
    if (finishedSlots == chain.getAllSlots()) {
      finishIteration();
    }
  }

  private void reportFinishedEffects() {
    if (delivery != null
        && !delivery.isFinished()
        && !wasClientKilled
        && iteration + 1 == chain.spec().getIterationCount()
        && (chain.effectSlots() & ~finishedSlots) == 0) {
      delivery.finishMessage(joinSlots(chain.effectSlots()));
    }
  }

  private void startStep(int index) {
    StepPlan step = chain.steps().get(index);
    StepDraw draw = draws[index];
    Progress joined = joinSlots(step.predecessorSlots());
    List<String> keys = joined.isCancelled() ? List.of() : selectKeys(step, draw, joined.nanos());
    countOffered(index, keys.size(), -1);
    if (keys.isEmpty()) {
      storeResult(index, StepResult.createEmpty(joined));
      return;
    }
    Incarnation client =
        step.spec().isHandoff()
            ? context.clients.handOff(joined.client(), draw.random())
            : joined.client();
    List<StepResult> referencedSteps = new ArrayList<>(step.referenceSlots().length);
    for (int slot : step.referenceSlots()) {
      referencedSteps.add(results[slot]);
    }
    Progress input =
        new Progress(client, joined.dependencies(), joined.nanos() + draw.waitNanos(), false);
    StepRequest request =
        new StepRequest(
            worker,
            step,
            input,
            keys,
            draw.sizes(),
            referencedSteps,
            draw.random(),
            result -> {
              wasClientKilled |= result.progress().isCancelled() && client.isKilled();
              if (step.spec().abandonAfterFraction() == null) {
                worker.updateRecords(
                    statistics ->
                        statistics.addFinishedStep(
                            step.getOperation(),
                            keys.size(),
                            draw.expectedNanos(),
                            result.progress()));
              }
              storeResult(index, result);
              advanceSteps();
            });
    if (draw.waitNanos() == 0) {
      sendStep(request);
    } else {
      worker.scheduleTask(() -> sendStep(request), input.nanos() - System.nanoTime());
    }
  }

  private void sendStep(StepRequest request) {
    Operation operation = request.plan().getOperation();
    if (operation == Operation.QUEUE_COMMIT_OFFSET) {
      requireNonNull(delivery).requestCommit(request);
    } else if (operation.isRead()) {
      worker.runWhenMemoryIsFree(() -> new ReadStep(request).sendReads());
    } else {
      worker.runWhenMemoryIsFree(() -> new WriteStep(request).sendWrites());
    }
  }

  private List<String> selectKeys(StepPlan step, StepDraw draw, long nanos) {
    KeyForm form = step.key().form();
    if (step.keySlot() >= 0 && results[step.keySlot()].records().isEmpty()) {
      return List.of();
    }
    List<String> keys = new ArrayList<>(draw.sizes().length);
    KeySpace space = context.keySpaces.get(step.key().name());
    double timeS = context.convertToLoadTimeS(nanos);
    for (int index = 0; index < draw.sizes().length; index++) {
      String key =
          switch (form) {
            case NEW -> context.createKey();
            case KEY_SPACE -> requireNonNull(space).drawKey(draw.random(), timeS);
            case SAME ->
                instanceKeys.get(chain.instanceKeySpaces().indexOf(step.key().name()))
                    + (index == 0 || step.getOperation().isOnQueue() ? "" : ":" + index);
            case OF -> results[step.keySlot()].selectRecord(index).key();
            case REF_OF -> results[step.keySlot()].selectRecord(index).referencedKey();
            case EACH_SHARD -> index + ":each_shard" + context.share.getKeySuffix();
          };
      if (key != null) {
        // A transfer inserts new rows on the shards of its keys.
        boolean isLedgerRow = step.getOperation() == Operation.DB_TRANSFER && form != KeyForm.NEW;
        keys.add(isLedgerRow ? key.split(":", 2)[0] + ":" + context.createKey() : key);
      }
    }
    return keys;
  }

  private void storeResult(int index, StepResult result) {
    results[index + 1] = result;
    finishedSlots |= 2L << index;
  }

  /** Returns the point after the finished {@code slots}, in the client of the last. */
  private Progress joinSlots(long slots) {
    // A slot that another one waited for adds nothing.
    long finalSlots = slots;
    for (int index = 0; index < draws.length; index++) {
      finalSlots &= (slots & 2L << index) == 0 ? -1 : ~chain.steps().get(index).predecessorSlots();
    }
    Progress joined = results[Long.numberOfTrailingZeros(finalSlots)].progress();
    for (long rest = finalSlots & (finalSlots - 1); rest != 0; rest &= rest - 1) {
      joined = joined.joinWith(results[Long.numberOfTrailingZeros(rest)].progress());
    }
    return joined;
  }

  private void finishIteration() {
    Progress end = joinSlots(chain.getAllSlots());
    iteration++;
    boolean needsRedelivery = delivery != null && wasClientKilled && !delivery.isFinished();
    if (needsRedelivery) {
      requireNonNull(delivery).repeatDelivery();
    } else if (iteration < chain.spec().getIterationCount() && !context.isLoadOver()) {
      // The token of a killed client is lost, so nothing precedes the next iteration.
      Progress start =
          end.client().isKilled() && delivery == null
              ? new Progress(
                  context.clients.selectClient(sequence),
                  Recorder.NO_DEPENDENCIES,
                  end.nanos(),
                  false)
              : new Progress(end.client(), end.dependencies(), end.nanos(), false);
      drawIteration(new StepResult(start, origin.records(), origin.referenceDependencies()));
      worker.executeTask(this::advanceSteps);
      return;
    }
    if (chain.spec().exclusive() != null) {
      context.keyLocks.releaseKey(instanceKeys.getFirst());
    }
    worker.updateRecords(
        statistics ->
            statistics.addFinishedInstance(chain.index(), end.nanos() - origin.progress().nanos()));
    context.addInstanceBytes(-chain.instanceBytes());
  }
}
