package io.crosscut.bench.workload;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.workload.Workload.ClockSpec;
import io.crosscut.bench.workload.Workload.DataSpec;
import io.crosscut.bench.workload.Workload.Distribution;
import io.crosscut.bench.workload.Workload.InitialData;
import io.crosscut.bench.workload.Workload.KeySpaceSpec;
import io.crosscut.bench.workload.Workload.LinkSpec;
import io.crosscut.bench.workload.Workload.TopologySpec;
import io.crosscut.standinclient.wire.Limits;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Checks the ranges and names of a workload's top-level tables. */
final class WorkloadValidator {
  static final double MAX_TIME_S = 1e7;
  static final double MAX_TIME_MS = MAX_TIME_S * 1000;
  static final int MAX_GROUP_COUNT = 100;
  static final int MAX_PARTITION_COUNT = 10_000;
  private static final double MAX_OBJECT_BYTES = Limits.MAX_OBJECT_BYTES;
  private static final long MAX_INLINE_BYTES = Limits.MAX_VALUE_BYTES;

  private WorkloadValidator() {}

  static void validateWorkload(Workload workload, KeyPath root) {
    root.requireRange("duration_s", workload.durationS(), 0.001, MAX_TIME_S);
    validateTopology(workload.getTopology(), root.resolveKey("topology"));
    validateLink(workload.getLink(), root.resolveKey("link"));
    root.require(
        !Objects.equals(workload.getLink().mbitS(), 0.0)
            && !Objects.equals(workload.getLink().lossPercent(), 100.0),
        "link",
        "lets nothing cross, so the backup cannot start; take the link down with a set_link fault"
            + " instead");
    ClockSpec clocks = workload.clocks();
    if (clocks != null) {
      root.requireInterval("clocks.offset_ms", clocks.offsetMs(), -1e13, 1e13);
      root.requireInterval("clocks.drift_ppm", clocks.driftPpm(), -500_000, 500_000);
    }
    workload.data().forEach((name, data) -> validateData(data, root.resolveKey("data." + name)));
    root.require(workload.keys().size() <= 200, "keys", "has more than 200 key spaces; use fewer");
    workload
        .keys()
        .forEach(
            (name, space) -> {
              root.require(
                  !name.equals("new") && !name.equals("each_shard") && name.matches("[^:]{1,100}"),
                  "keys." + name,
                  "is not a valid name; use at most 100 characters without ':', and neither new nor"
                      + " each_shard");
              validateKeySpace(space, root.resolveKey("keys." + name));
            });
    validateInitialData(workload, workload.getInitial().rows(), "initial.rows", root);
    validateInitialData(workload, workload.getInitial().objects(), "initial.objects", root);
    root.require(workload.chains().size() <= 100, "chain", "has more than 100 tables; use fewer");
    Set<String> chainNames = new HashSet<>();
    Set<ChainSpec.Consume> consumers = new HashSet<>();
    for (int index = 0; index < workload.chains().size(); index++) {
      ChainSpec chain = workload.chains().get(index);
      KeyPath path = root.resolveElement("chain", index);
      path.require(
          chainNames.add(chain.name()),
          "name",
          "repeats '" + chain.name() + "'; use a unique name");
      path.require(
          chain.consume() == null || consumers.add(chain.consume()),
          "consume",
          "repeats the topic and group of an earlier chain; use another group");
      ChainValidator.validateChain(workload, chain, path);
    }
    ScheduleValidator.validateSchedule(workload, root.resolveKey("schedule"));
  }

  static void validateLink(LinkSpec link, KeyPath path) {
    path.requireRange("rtt_ms", link.rttMs(), 0, 60_000);
    path.requireRange("jitter_ms", link.jitterMs(), 0, 60_000);
    path.requireRange("mbit_s", link.mbitS(), 0, 1e8);
    path.requireRange("loss_percent", link.lossPercent(), 0, 100);
    path.requireRange("mtu", link.mtu(), 68, 65_536);
  }

  /**
   * Checks that the payload {@code name} exists and, unless {@code isObject}, fits a row or
   * message.
   */
  static void validateDataName(Workload workload, String name, boolean isObject, KeyPath path) {
    path.requireName("data", name, workload.data().keySet(), "[data]");
    long maxBytes = requireNonNull(workload.data().get(name)).getMaxBytes();
    path.require(
        isObject || maxBytes <= MAX_INLINE_BYTES,
        "data",
        "refers to '"
            + name
            + "' with up to "
            + maxBytes
            + " bytes; limit rows and messages to "
            + MAX_INLINE_BYTES
            + " bytes, or use an object");
  }

  private static void validateTopology(TopologySpec topology, KeyPath path) {
    path.requireRange("db_shards", topology.dbShards(), 0, MAX_PARTITION_COUNT);
    path.requireRange("object_partitions", topology.objectPartitions(), 0, MAX_PARTITION_COUNT);
    topology
        .topics()
        .forEach(
            (name, partitionCount) -> {
              path.require(
                  name.matches("[A-Za-z0-9_.-]{1,100}"),
                  "topics." + name,
                  "is not a valid topic name; use at most 100 letters, digits, '_', '.' and '-'");
              path.requireRange("topics." + name, partitionCount, 1, MAX_PARTITION_COUNT);
            });
    long streamCount =
        topology.getDbShards()
            + topology.getObjectPartitions()
            + topology.topics().values().stream().mapToLong(count -> count).sum();
    path.require(
        streamCount <= 30_000,
        "topics",
        "brings the stream count to " + streamCount + "; use at most 30000 streams");
    path.requireRange("client_processes", topology.clientProcesses(), 1, 1000);
    path.requireRange("min_source_hosts", topology.minSourceHosts(), 1, 10_000);
    path.requireRange("replica_groups", topology.replicaGroups(), 1, MAX_GROUP_COUNT);
    path.require(
        topology.sourceReplicas() == null || Set.of(1, 3).contains(topology.sourceReplicas()),
        "source_replicas",
        "is " + topology.sourceReplicas() + "; use 1 or 3");
    path.requireRange("backlog_limit_bytes", topology.backlogLimitBytes(), 1, 1e18);
    path.requireRange("retention_s", topology.retentionS(), 0.001, 1e10);
    path.requireRange("queue_retention_s", topology.queueRetentionS(), 0.001, 1e10);
    path.requireRange("standby_disk_bytes", topology.standbyDiskBytes(), 1, 1e18);
    path.requireRange("backup_starts_at_s", topology.backupStartsAtS(), 0, MAX_TIME_S);
  }

  private static void validateData(DataSpec data, KeyPath path) {
    String context = "dist = \"" + data.dist() + "\"";
    switch (data.dist()) {
      case FIXED -> path.requirePresent("bytes", data.bytes(), context);
      case LOGNORMAL -> {
        path.requirePresent("mean", data.mean(), context);
        path.requirePresent("sigma", data.sigma(), context);
      }
      case DECK ->
          path.requirePresent("cards", data.cards().isEmpty() ? null : data.cards(), context);
    }
    boolean isLognormal = data.dist() == Distribution.LOGNORMAL;
    path.requireAbsent("bytes", data.bytes() != null && data.dist() != Distribution.FIXED, context);
    path.requireAbsent("mean", data.mean() != null && !isLognormal, context);
    path.requireAbsent("sigma", data.sigma() != null && !isLognormal, context);
    path.requireAbsent(
        "cards", !data.cards().isEmpty() && data.dist() != Distribution.DECK, context);
    path.requireRange("bytes", data.bytes(), 0, MAX_OBJECT_BYTES);
    path.requireRange("mean", data.mean(), 1, MAX_OBJECT_BYTES / 100);
    path.requireRange("sigma", data.sigma(), 0, 10);
    path.requireRange("max", data.max(), 1, MAX_OBJECT_BYTES);
    path.requireRange("random_fraction", data.randomFraction(), 0, 1);
    for (int index = 0; index < data.cards().size(); index++) {
      List<Double> card = data.cards().get(index);
      String key = "cards[" + index + "]";
      path.require(
          card.size() == 2 && card.get(1) % 1 == 0,
          key,
          "is " + card + "; write [bytes, count] with an integer count");
      path.requireRange(key + "[0]", card.get(0), 0, MAX_OBJECT_BYTES);
      path.requireRange(key + "[1]", card.get(1), 1, 1e9);
    }
  }

  private static void validateKeySpace(KeySpaceSpec space, KeyPath path) {
    path.requireRange("count", space.count(), 1, 2e9);
    path.requireRange("zipf", space.zipf(), 0, 20);
    space.hot().forEach(share -> path.requireRange("hot", share, 0, 1));
    path.require(
        space.hot().stream().mapToDouble(share -> share).sum() <= 1 + 1e-9,
        "hot",
        "sums to more than 1; lower the shares");
    path.require(
        space.hot().size() <= space.count(),
        "hot",
        "has more shares than the space has keys; raise count");
    space
        .reshuffleAtS()
        .forEach(timeS -> path.requireRange("reshuffle_at_s", timeS, 0, MAX_TIME_S));
  }

  private static void validateInitialData(
      Workload workload, List<InitialData> entries, String key, KeyPath root) {
    boolean isObject = key.equals("initial.objects");
    int streamCount =
        isObject
            ? workload.getTopology().getObjectPartitions()
            : workload.getTopology().getDbShards();
    root.require(
        entries.isEmpty() || streamCount > 0,
        key,
        "needs a service that has no streams; add them in [topology]");
    for (int index = 0; index < entries.size(); index++) {
      KeyPath path = root.resolveElement(key, index);
      path.requireName("key", entries.get(index).key(), workload.keys().keySet(), "[keys]");
      validateDataName(workload, entries.get(index).data(), isObject, path);
    }
  }
}
