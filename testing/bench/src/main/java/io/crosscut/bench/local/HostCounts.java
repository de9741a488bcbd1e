package io.crosscut.bench.local;

import io.crosscut.bench.workload.FaultTarget;
import io.crosscut.bench.workload.FaultTarget.Kind;
import io.crosscut.bench.workload.Workload;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The number of source hosts of each service. A host is a stand-in and its agent. */
public record HostCounts(int database, int queue, int objects) {
  private static final float CORES_PER_HOST_OF_EACH_SERVICE = 10;

  /** The writes per second that leave a host of each service the capacity to catch up quickly. */
  private static final double[] WRITES_PER_HOST = {60_000, 100_000, 2_000};

  /**
   * Sizes each service for its peak write rate, within what {@code coreCount} can run, then adds
   * hosts until {@code min_source_hosts} is met, each replica group has a source and each host that
   * a fault names exists, or every stream has its own.
   */
  static HostCounts fromWorkload(Workload workload, int coreCount) {
    Workload.TopologySpec topology = workload.getTopology();
    int[] streamCounts = {
      topology.getDbShards(),
      topology.topics().values().stream().mapToInt(Integer::intValue).sum(),
      topology.getObjectPartitions()
    };
    List<ServiceLoad> loads = ServiceLoad.estimateLoads(workload);
    int maxHostCount = Math.max(1, Math.round(coreCount / CORES_PER_HOST_OF_EACH_SERVICE));
    int[] hostCounts = new int[streamCounts.length];
    Arrays.setAll(
        hostCounts,
        service ->
            Math.min(
                streamCounts[service],
                Math.clamp(
                    (long) Math.ceil(loads.get(service).writesPerS() / WRITES_PER_HOST[service]),
                    1,
                    maxHostCount)));
    int minTotal =
        Math.min(
            Math.max(
                Math.max(topology.getMinSourceHosts(), topology.getReplicaGroups()),
                findHighestHostIndex(workload) + 1),
            IntStream.of(streamCounts).sum());
    while (IntStream.of(hostCounts).sum() < minTotal) {
      int serviceWithMostStreamsPerHost =
          IntStream.range(0, hostCounts.length)
              .filter(service -> hostCounts[service] < streamCounts[service])
              .boxed()
              .max(
                  Comparator.comparingDouble(
                      service -> (double) streamCounts[service] / hostCounts[service]))
              .orElseThrow();
      hostCounts[serviceWithMostStreamsPerHost]++;
    }
    return new HostCounts(hostCounts[0], hostCounts[1], hostCounts[2]);
  }

  public int getTotal() {
    return database + queue + objects;
  }

  private static int findHighestHostIndex(Workload workload) {
    return workload.getSchedule().faults().stream()
        .flatMap(fault -> Stream.concat(Stream.ofNullable(fault.target()), fault.from().stream()))
        .map(FaultTarget::parse)
        .filter(target -> target.kind() == Kind.AGENT || target.kind() == Kind.SOURCE_HOST)
        .mapToInt(FaultTarget::index)
        .max()
        .orElse(0);
  }
}
