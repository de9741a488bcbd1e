package io.crosscut.bench.run;

import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.stall.AccessTimes;
import io.crosscut.bench.trace.NodeTrace;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.generator.LoadSummary;
import io.crosscut.bench.workload.generator.WriteCounts;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one host has measured of its own processes. Times are on the observer's clock.
 *
 * @param faults those that hit this host, or no host in particular
 * @param quorumOutages when this host had applied faults that disable two standbys of a group
 * @param nanosByOpenEpoch when each epoch was first seen in a control block
 * @param load null on a host without load
 */
record HostResult(
    long clockErrorNanos,
    List<AppliedFault.Timing> faults,
    List<Interval> quorumOutages,
    Map<Long, Long> nanosByOpenEpoch,
    ResourceSampler.Samples resources,
    AccessTimes accessTimes,
    List<String> crashes,
    List<ReplacedAgent> replacedAgents,
    List<SkippedItems.Item> skipped,
    List<NodeTrace> traces,
    @Nullable Load load) {
  /** An agent process that ended by SIGKILL, although the runner had not sent it. */
  record ReplacedAgent(String name, long nanos) {}

  /** The totals of one load generator. */
  record Load(
      LoadSummary summary, long endNanos, long unfinishedUploadBytes, WriteCounts writeCounts) {}
}
