package io.crosscut.bench.run;

import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.Workload;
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

  /** Adds the settings of {@code workload} that no local run applies. */
  void addUnsupportedSettings(Workload workload, int streamCount) {
    addPacketSettings(
        workload.getLink().lossPercent(), workload.getLink().mtu(), null, key -> "link." + key);
    if (Objects.equals(workload.getTopology().sourceReplicas(), 3)) {
      addItem("topology.source_replicas", "each stand-in has one replica");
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
    if (streamCount < workload.getTopology().getMinSourceHosts()) {
      addItem("topology.min_source_hosts", "there are only " + streamCount + " streams");
    }
  }

  public synchronized List<Item> listItems() {
    return List.copyOf(items);
  }
}
