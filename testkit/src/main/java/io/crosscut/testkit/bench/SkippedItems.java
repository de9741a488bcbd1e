package io.crosscut.testkit.bench;

import io.crosscut.workload.Workload;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the settings, faults and checks that a run did not apply. Thread-safe. */
public final class SkippedItems {
  /** An entry of the report's {@code skipped}. */
  public record Item(String what, String reason) {}

  public static final String NO_PACKETS_REASON =
      "the link emulator relays TCP streams, so it has no packets";

  private final Set<Item> items = new LinkedHashSet<>();

  public synchronized void addItem(String what, String reason) {
    items.add(new Item(what, reason));
  }

  /** Adds an item if the workload sets {@code value}. */
  public void addIfSet(@Nullable Object value, String what, String reason) {
    if (value != null) {
      addItem(what, reason);
    }
  }

  /** Adds the settings of {@code workload} that no local run applies. */
  void addUnsupportedSettings(Workload workload, int streamCount) {
    addIfSet(workload.getLink().lossPercent(), "link.loss_percent", NO_PACKETS_REASON);
    addIfSet(workload.getLink().mtu(), "link.mtu", NO_PACKETS_REASON);
    if (streamCount < workload.getTopology().getMinSourceHosts()) {
      addItem("topology.min_source_hosts", "there are only " + streamCount + " streams");
    }
  }

  public synchronized List<Item> listItems() {
    return List.copyOf(items);
  }
}
