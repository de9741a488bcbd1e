package io.crosscut.bench.run;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.workload.generator.LoadCounters;
import org.jspecify.annotations.Nullable;

/** Follows a run as it happens. Calls can come from any thread. */
public interface BenchListener {
  /** The run begins the step that {@code description} names. */
  void onStage(String description);

  /** Called about once a second during load. {@code status} is null if there is none. */
  void onProgress(double elapsedS, LoadCounters counters, @Nullable ClusterStatus status);

  void onFault(AppliedFault fault);
}
