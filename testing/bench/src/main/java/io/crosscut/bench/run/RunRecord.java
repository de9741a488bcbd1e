package io.crosscut.bench.run;

import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.fault.FaultContext;
import io.crosscut.bench.workload.generator.LoadGenerator;
import java.util.List;

/**
 * What a finished run leaves for the checks. All times are on the observer's clock. On another
 * host, it covers only that host.
 */
record RunRecord(
    FaultContext context,
    HostResults hosts,
    LoadAnalysis load,
    long loadEndNanos,
    List<AppliedFault> faults,
    List<ScheduledRestores.CompletedRestore> completedRestores,
    LinkAnalysis link,
    ResourceUsage resources,
    Findings findings) {
  /** Without the emulator, {@code link} has the workload's settings, and counts no bytes. */
  boolean hasLinkEmulator() {
    return context.link() != null;
  }

  /** Returns the start of the measured time: 5 s, or 0 if the load was not longer than that. */
  long getMeasuredFromNanos() {
    long warmNanos = context.clock().startNanos() + LoadGenerator.DEFAULT_WARM_UP.toNanos();
    return warmNanos < loadEndNanos ? warmNanos : context.clock().startNanos();
  }

  /** Returns whether {@code applied} ended the load or followed it. */
  boolean isAfterLoad(AppliedFault applied) {
    return applied.getAppliedNanos() >= loadEndNanos
        || applied.getFault().atS() >= context.workload().getSchedule().findRegionLossS();
  }
}
