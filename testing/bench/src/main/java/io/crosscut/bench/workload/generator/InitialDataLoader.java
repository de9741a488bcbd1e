package io.crosscut.bench.workload.generator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.StepSpec;
import io.crosscut.bench.workload.Workload;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** Writes the records of {@code [initial]} as steps without predecessors. */
final class InitialDataLoader {
  private static final int BATCH_RECORDS = 128;
  private static final int MAX_UNFINISHED_BATCHES = 64;

  private final LoadContext context;
  private final List<LoadWorker> workers;
  private final SplittableRandom random;
  private final Semaphore batchPermits = new Semaphore(MAX_UNFINISHED_BATCHES);

  InitialDataLoader(LoadContext context, List<LoadWorker> workers, SplittableRandom random) {
    this.context = context;
    this.workers = workers;
    this.random = random;
  }

  /** Returns when every record is acknowledged, or the generator has terminated. */
  void loadRecords() throws InterruptedException {
    for (Workload.InitialData rows : context.workload.getInitial().rows()) {
      loadKeySpace(rows, Operation.DB_PUT);
    }
    for (Workload.InitialData objects : context.workload.getInitial().objects()) {
      loadKeySpace(objects, Operation.OBJECT_PUT);
    }
    acquirePermits(MAX_UNFINISHED_BATCHES);
  }

  private void loadKeySpace(Workload.InitialData entry, Operation operation)
      throws InterruptedException {
    StepSpec spec =
        new StepSpec(
            entry.key(),
            operation,
            null,
            entry.key(),
            entry.data(),
            null,
            List.of(),
            null,
            null,
            null,
            List.of(),
            null,
            null,
            null);
    StepPlan plan =
        StepPlan.resolveStep(
            context,
            new ChainSpec(
                "initial", List.of(), null, null, List.of(), null, null, null, List.of(spec)),
            0);
    KeySpace space = requireNonNull(context.keySpaces.get(entry.key()));
    for (int firstKey = 0;
        firstKey < space.getKeyCount() && acquirePermits(1);
        firstKey += BATCH_RECORDS) {
      List<String> keys =
          IntStream.range(firstKey, Math.min(firstKey + BATCH_RECORDS, space.getKeyCount()))
              .mapToObj(space::getKey)
              .toList();
      long[] sizes = keys.stream().mapToLong(_ -> plan.payloads().drawSize(random)).toArray();
      int batch = firstKey / BATCH_RECORDS;
      LoadWorker worker = workers.get(batch % workers.size());
      Progress input =
          new Progress(
              context.clients.selectClient(batch),
              Recorder.NO_DEPENDENCIES,
              System.nanoTime(),
              false);
      StepRequest request =
          new StepRequest(
              worker,
              plan,
              input,
              keys,
              sizes,
              List.of(),
              random.split(),
              _ -> batchPermits.release());
      worker.executeTask(
          () -> worker.runWhenMemoryIsFree(() -> new WriteStep(request).sendWrites()));
    }
  }

  /** Returns false if the generator terminates first. */
  private boolean acquirePermits(int count) throws InterruptedException {
    while (!context.termination.isDone()) {
      if (batchPermits.tryAcquire(count, 100, MILLISECONDS)) {
        return true;
      }
    }
    return false;
  }
}
