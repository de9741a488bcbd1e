package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The content of every saved cut, checked for closure and containment when it is added. */
final class SavedCuts {
  private record SavedCut(Map<String, Lineage.Prefix> content, long savedAtNanos) {}

  private final Simulation simulation;
  private final ExpectedBackup expected;
  private final NavigableMap<Long, SavedCut> cuts = new TreeMap<>();
  private long firstUnclosedEpoch = Long.MAX_VALUE;

  SavedCuts(Simulation simulation, ExpectedBackup expected) {
    this.simulation = simulation;
    this.expected = expected;
  }

  void addCut(long epoch) throws IOException {
    Map<String, Lineage.Prefix> content = expected.restoreCut(epoch);
    Map<String, Lineage.Prefix> previous =
        cuts.lowerKey(epoch) == null ? Map.of() : cuts.lowerEntry(epoch).getValue().content();
    cuts.put(epoch, new SavedCut(content, simulation.getNowNanos()));
    content.forEach(
        (source, prefix) -> {
          Lineage.Prefix before = previous.get(source);
          int checkedCount =
              before != null && before.lineage().equals(prefix.lineage()) ? before.count() : 0;
          requireTrue(
              checkedCount <= prefix.count(),
              "P3: cut %d lacks writes of %s that the cut before it has",
              epoch,
              source);
          prefix
              .getWrites()
              .subList(checkedCount, prefix.count())
              .forEach(write -> checkDependencies(epoch, content, write));
        });
  }

  Map<String, Lineage.Prefix> getContent(long epoch) {
    requireTrue(
        epoch == 0 || cuts.containsKey(epoch),
        "P1: cut %d was reported, but no disk has its watermark",
        epoch);
    try {
      return epoch == 0 ? expected.restoreCut(0) : cuts.get(epoch).content();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the time since the oldest acknowledged write that cut {@code epoch} lacks. */
  long computeLossWindowNanos(long epoch) {
    long oldestNanos =
        getContent(epoch).values().stream()
            .mapToLong(Lineage.Prefix::findOldestMissingAcknowledgementNanos)
            .min()
            .orElseThrow();
    return Math.max(0, simulation.getNowNanos() - oldestNanos);
  }

  /** Checks that the cuts below {@code floorEpoch} have been saved for {@code retention}. */
  void checkExpiry(long floorEpoch, Duration retention) {
    Map.Entry<Long, SavedCut> expired = cuts.lowerEntry(floorEpoch);
    requireTrue(
        floorEpoch == 0 || cuts.containsKey(floorEpoch),
        "rule 14: floor %d is not a saved cut",
        floorEpoch);
    requireTrue(
        expired == null
            || simulation.getNowNanos() - expired.getValue().savedAtNanos() >= retention.toNanos(),
        "P3: floor %d expires a cut within its retention",
        floorEpoch);
  }

  /** Checks that a break flags every cut that is not closed. */
  void checkBreakIsFlagged() {
    requireTrue(
        firstUnclosedEpoch == Long.MAX_VALUE
            || !expected.getTopology().listBreaksBefore(firstUnclosedEpoch).isEmpty(),
        "rule 12: cut %d is not closed, and %s does not flag it",
        firstUnclosedEpoch,
        expected.getTopology().listBreaksBefore(Long.MAX_VALUE));
  }

  private void checkDependencies(long epoch, Map<String, Lineage.Prefix> content, Write write) {
    for (Write dependency : write.dependencies) {
      Lineage.Prefix prefix = content.get(dependency.source);
      if (prefix == null || !prefix.contains(dependency)) {
        requireTrue(
            expected.getSources().stream()
                .anyMatch(source -> source.isBroken() && source.name.equals(dependency.source)),
            "P2: cut %d has %s, but lacks its dependency %s",
            epoch,
            write,
            dependency);
        firstUnclosedEpoch = Math.min(firstUnclosedEpoch, epoch);
      }
    }
  }
}
