package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.client.ServiceClient;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * One execution of a step that is ready to be sent.
 *
 * @param input the step's predecessors; its time is when the step was due
 * @param sizes the payload size for each of {@code keys}
 * @param referencedSteps the results that {@code refs} names
 * @param onFinished runs on the worker's thread
 */
record StepRequest(
    LoadWorker worker,
    StepPlan plan,
    Progress input,
    List<String> keys,
    long[] sizes,
    List<StepResult> referencedSteps,
    SplittableRandom random,
    Consumer<StepResult> onFinished) {
  ServiceClient getClient() {
    return input.client().library;
  }

  /** Returns the result of a step that its client did not finish. */
  StepResult createCancelledResult(long nanos) {
    return StepResult.createEmpty(new Progress(input.client(), input.dependencies(), nanos, true));
  }

  /** Returns the connection from the step's client to shard or partition {@code partition}. */
  LoadWorker.Channel createChannel(int partition, Runnable onKilled) {
    return new LoadWorker.Channel(
        input.client(), plan.streams().getStream(partition).name(), onKilled);
  }
}
