package io.crosscut.bench.run;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.fault.FaultContext;
import io.crosscut.bench.hosts.HostExchange;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.stall.AccessTimes;
import io.crosscut.bench.trace.CutTimeline;
import io.crosscut.bench.trace.CutTimelineBuilder;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.generator.LoadReport;
import io.crosscut.bench.workload.generator.LoadSummary;
import io.crosscut.bench.workload.generator.WriteCounts;
import io.crosscut.platform.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Merges the {@link HostResult} of each host that was not lost. */
final class HostResults {
  private final FaultContext context;
  private final Placement placement;
  private final Map<String, HostResult> resultsByHost;

  HostResults(FaultContext context, Map<String, HostResult> resultsByHost) {
    this.context = context;
    this.resultsByHost = resultsByHost;
    placement = context.exchange().getPlacement();
  }

  /** Adds the crashes, the lost hosts and the skipped items of all hosts. */
  void addFindings(Findings findings) {
    for (HostResult result : resultsByHost.values()) {
      result.crashes().forEach(findings::addError);
      result.skipped().forEach(item -> context.skipped().addItem(item.what(), item.reason()));
    }
    for (String host : placement.listHosts()) {
      HostExchange.Loss loss = findLoss(host).orElse(null);
      if (loss != null) {
        context.skipped().addItem("measurements of host " + host, loss.reason());
        if (loss.isFailure() || !placement.hasExternalFaults(host)) {
          findings.addError(loss.formatMessage());
        }
      }
    }
  }

  /**
   * Gives {@code faults} the times at which their hosts applied them, and leaves out those that no
   * host applied.
   */
  List<AppliedFault> mergeFaults(List<AppliedFault> faults) {
    List<AppliedFault> merged = new ArrayList<>();
    for (AppliedFault applied : faults) {
      List<AppliedFault.Timing> timings =
          streamResults()
              .flatMap(result -> result.faults().stream())
              .filter(timing -> timing.faultIndex() == applied.getIndex())
              .toList();
      List<HostExchange.Loss> losses =
          applied.listNodes().stream()
              .flatMap(node -> findLoss(placement.getHost(node.name())).stream())
              .toList();
      if (!timings.isEmpty()) {
        merged.add(applied.withTimings(timings));
      } else if (losses.stream()
          .anyMatch(loss -> loss.lastFrameNanos() > applied.getAppliedNanos())) {
        merged.add(applied);
      } else if (!losses.isEmpty()) {
        context.skipped().addItem(applied.getFault().formatLabel(), "its host was lost");
      }
    }
    return merged;
  }

  /** Returns the times in which the hosts of all standbys certainly had an outage applied. */
  List<Interval> mergeQuorumOutages() {
    List<Interval> outages = context.nodeFaults().listQuorumOutages();
    for (LocalNode standby : context.cluster().listNodes(Role.STANDBY)) {
      HostResult result = resultsByHost.get(placement.getHost(standby.name()));
      if (result != null) {
        outages =
            outages.stream()
                .flatMap(outage -> result.quorumOutages().stream().map(outage::intersect))
                .filter(outage -> outage.fromNanos() < outage.toNanos())
                .toList();
      }
    }
    // The outage is compared with the issue times of a load host, so two clocks add their errors.
    long marginNanos = 2 * getClockErrorNanos();
    return outages.stream()
        .map(
            outage ->
                new Interval(outage.fromNanos() + marginNanos, outage.toNanos() - marginNanos))
        .toList();
  }

  /** Returns when any host first saw each epoch as the open one. */
  NavigableMap<Long, Long> mergeOpenEpochs() {
    NavigableMap<Long, Long> merged = new TreeMap<>();
    for (HostResult result : resultsByHost.values()) {
      result.nanosByOpenEpoch().forEach((epoch, nanos) -> merged.merge(epoch, nanos, Math::min));
    }
    return merged;
  }

  ResourceUsage mergeResources() {
    return new ResourceUsage(streamResults().map(HostResult::resources).toList());
  }

  Optional<CutTimeline> buildCutTimeline(long fromNanos, long toNanos) {
    return CutTimelineBuilder.buildTimeline(
        streamResults().flatMap(result -> result.traces().stream()).toList(), fromNanos, toNanos);
  }

  AccessTimes mergeAccessTimes() {
    return streamResults().map(HostResult::accessTimes).reduce(AccessTimes::addTimes).orElseThrow();
  }

  LoadReport mergeLoadReports() {
    return LoadSummary.mergeReports(streamLoads().map(HostResult.Load::summary).toList());
  }

  WriteCounts mergeWriteCounts() {
    return streamLoads()
        .map(HostResult.Load::writeCounts)
        .reduce(WriteCounts.NONE, WriteCounts::merge);
  }

  List<HostResult.ReplacedAgent> listReplacedAgents() {
    return streamResults().flatMap(result -> result.replacedAgents().stream()).toList();
  }

  long getLoadEndNanos() {
    return streamLoads()
        .mapToLong(HostResult.Load::endNanos)
        .min()
        .orElse(context.clock().toNanos(context.getLoadEndS()));
  }

  long getUnfinishedUploadBytes() {
    return streamLoads().mapToLong(HostResult.Load::unfinishedUploadBytes).sum();
  }

  /** Returns the bound on the error of any host's times. */
  long getClockErrorNanos() {
    return streamResults().mapToLong(HostResult::clockErrorNanos).max().orElseThrow();
  }

  /** Returns the bound on the error of the acknowledgement times, and so of the loss window. */
  long getLoadClockErrorNanos() {
    return streamResults()
        .filter(result -> result.load() != null)
        .mapToLong(HostResult::clockErrorNanos)
        .max()
        .orElse(0);
  }

  List<BenchReport.Host> describeHosts(long fromNanos, long toNanos) {
    return placement.listHosts().stream()
        .map(
            host -> {
              Optional<HostResult> result = Optional.ofNullable(resultsByHost.get(host));
              Optional<ResourceSampler.Samples> samples = result.map(HostResult::resources);
              return new BenchReport.Host(
                  host,
                  context.cluster().listNodes().stream()
                      .map(LocalNode::name)
                      .distinct()
                      .filter(node -> placement.getHost(node).equals(host))
                      .toList(),
                  samples.map(ResourceSampler.Samples::coreCount).orElse(null),
                  samples.map(own -> own.computeTotalCores(fromNanos, toNanos)).orElse(null),
                  samples.map(own -> own.cpuShares().get("steal")).orElse(null),
                  samples.map(ResourceSampler.Samples::cpuShares).orElse(null),
                  result.map(own -> own.clockErrorNanos() / 1e6).orElse(null),
                  findLoss(host)
                      .map(
                          loss ->
                              context
                                  .clock()
                                  .toSeconds(
                                      context
                                          .exchange()
                                          .fitClockMapping()
                                          .toObserverNanos(loss.lastFrameNanos())))
                      .orElse(null));
            })
        .toList();
  }

  /** Returns the loss of {@code host} if that has kept its result from arriving. */
  private Optional<HostExchange.Loss> findLoss(String host) {
    return context.exchange().findLoss(host).filter(_ -> !resultsByHost.containsKey(host));
  }

  private Stream<HostResult> streamResults() {
    return resultsByHost.values().stream();
  }

  private Stream<HostResult.Load> streamLoads() {
    return streamResults().flatMap(result -> Stream.ofNullable(result.load()));
  }
}
