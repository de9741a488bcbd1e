package io.crosscut.bench.run;

import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.services.ServerType;
import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.generator.LoadShare;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects the settings, faults and checks that a run did not apply. Thread-safe. */
public final class SkippedItems {
  /** An entry of the report's {@code skipped}. */
  public record Item(String what, String reason) {}

  public static final String NO_EMULATOR_REASON =
      "the hosts use their own network; shape it there, or set emulate_link in the hosts file";

  private static final String NO_PACKETS_REASON =
      "the link emulator relays TCP streams, so it has no packets";

  private final Set<Item> items = new LinkedHashSet<>();

  public synchronized void addItem(String what, String reason) {
    items.add(new Item(what, reason));
  }

  /** Adds the link settings that need packets. No loss and total loss need none. */
  public void addPacketSettings(
      @Nullable Double lossPercent,
      @Nullable Integer mtu,
      @Nullable Double reorderPercent,
      UnaryOperator<String> keyFormatter) {
    if (lossPercent != null && lossPercent > 0 && lossPercent < 100) {
      addItem(keyFormatter.apply("loss_percent"), NO_PACKETS_REASON);
    }
    if (mtu != null) {
      addItem(keyFormatter.apply("mtu"), NO_PACKETS_REASON);
    }
    if (reorderPercent != null && reorderPercent > 0) {
      addItem(keyFormatter.apply("reorder_percent"), NO_PACKETS_REASON);
    }
  }

  /** Adds the settings of {@code workload} that a run of {@code plan} does not apply. */
  void addUnsupportedSettings(
      Workload workload, ClusterPlan plan, Placement placement, ServerType servers) {
    addServiceLimits(workload, servers);
    if (placement.emulatesLink()) {
      addPacketSettings(
          workload.getLink().lossPercent(), workload.getLink().mtu(), null, key -> "link." + key);
    } else {
      addItem("link", NO_EMULATOR_REASON);
    }

    workload
        .data()
        .forEach(
            (name, data) -> {
              if (data.format() != null && data.randomFraction() != null) {
                addItem("data." + name + ".random_fraction", "format decides the bytes");
              }
            });
    for (Schedule.Fault fault : workload.getSchedule().faults()) {
      fault
          .listUnusedKeys()
          .forEach(
              key -> addItem(key + " of " + fault.formatLabel(), "this fault has no such setting"));
    }
    for (Schedule.Freshness window : workload.getSchedule().freshness()) {
      if (window.p99Ms() == null && window.maxMs() == null && window.maxGapBetweenCutsS() == null) {
        addItem(
            "freshness check from " + window.fromS() + " to " + window.toS() + " s",
            "it has no limit");
      }
    }
    if (plan.hosts().getTotal() < workload.getTopology().getMinSourceHosts()) {
      addItem(
          "topology.min_source_hosts",
          placement.file() == null
              ? "there are only " + plan.listStreams().size() + " streams"
              : "the hosts file lists only " + plan.hosts().getTotal() + " sources");
    }
    for (ChainSpec chain : workload.chains()) {
      if (placement.listLoadHosts().size() > 1 && LoadShare.usesConsumedTopic(workload, chain)) {
        addItem(
            "division of chain " + chain.name() + " among the load hosts",
            "the chains of a consumed topic run on the first load host");
      }
    }
  }

  /** Adds the settings of {@code workload} that services of {@code type} do not apply. */
  private void addServiceLimits(Workload workload, ServerType type) {
    Workload.TopologySpec topology = workload.getTopology();
    if (type == ServerType.STANDIN && Objects.equals(topology.sourceReplicas(), 3)) {
      addItem("topology.source_replicas", "the stand-ins have no replicas; use --services real");
    }
    if (type == ServerType.STANDIN) {
      return;
    }
    if (topology.getMinSourceHosts() > 3) {
      addItem("topology.min_source_hosts", "--services real has one source for each service");
    }
    addItem(
        "age_understated check of objects",
        "the age covers an object from its journal entry; the loss window counts it from its"
            + " write");
    if (topology.queueRetentionS() != null) {
      addItem("topology.queue_retention_s", "the Kafka topics keep their default retention");
    }
    if (topology.backlogLimitBytes() != null) {
      addItem("topology.backlog_limit_bytes", "the servers' own retention limits the backlog");
    }
  }

  public synchronized List<Item> listItems() {
    return List.copyOf(items);
  }
}
