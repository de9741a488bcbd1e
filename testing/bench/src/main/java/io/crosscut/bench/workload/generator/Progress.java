package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.generator.ClientProcess.Incarnation;

/**
 * A point in the causal order of an instance.
 *
 * @param client a client whose causal token covers all of {@code dependencies}
 * @param nanos when the point was reached
 * @param isCancelled whether an abandoned upload or the kill of a client precedes it, so that no
 *     further step runs
 */
record Progress(Incarnation client, long[] dependencies, long nanos, boolean isCancelled) {
  /** Returns the point after both this one and {@code later}, in the client of {@code later}. */
  Progress joinWith(Progress later) {
    if (!client.equals(later.client)) {
      later.client.importToken(client);
    }
    return new Progress(
        later.client,
        Recorder.mergeDependencies(dependencies, later.dependencies),
        Math.max(nanos, later.nanos),
        isCancelled || later.isCancelled);
  }
}
