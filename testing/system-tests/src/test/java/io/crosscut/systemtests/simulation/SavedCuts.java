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
  private record SavedCut(Map<ExpectedSource, Lineage.Prefix> content, long savedAtNanos) {}

  final UntrackedCutChecker untrackedCuts = new UntrackedCutChecker();

  private final Simulation simulation;
  private final ExpectedBackup expected;
  private final FlagOracle flags;
  private final NavigableMap<Long, SavedCut> cuts = new TreeMap<>();

  SavedCuts(Simulation simulation, ExpectedBackup expected, FlagOracle flags) {
    this.flags = flags;
    this.simulation = simulation;
    this.expected = expected;
  }

  void addCut(long epoch, boolean followsGap) throws IOException {
    requireTrue(
        !followsGap || canFollowGap(epoch),
        "P3: a gap precedes cut %d, at which no timeline and no seeded generation starts",
        epoch);
    Map<ExpectedSource, Lineage.Prefix> content = expected.restoreCut(epoch);
    Map<ExpectedSource, Lineage.Prefix> previous =
        cuts.lowerKey(epoch) == null ? Map.of() : cuts.lowerEntry(epoch).getValue().content();
    cuts.put(epoch, new SavedCut(content, simulation.getNowNanos()));
    CutClosure closure = new CutClosure(expected, epoch, content);
    content.forEach(
        (source, prefix) -> {
          Lineage.Prefix before = previous.get(source);
          source.checkBreaksBefore(prefix.lineage(), epoch, expected.getTopology());
          if (prefix.lineage().breakCount > (before == null ? 0 : before.lineage().breakCount)) {
            closure.reseededSources.add(source);
          }
          int checkedCount =
              before != null && before.lineage().equals(prefix.lineage())
                  ? before.count()
                  : prefix.lineage().restoredCount;
          requireTrue(
              checkedCount <= prefix.count(),
              "P3: cut %d lacks writes of %s that the cut before it has",
              epoch,
              source.name);
          prefix
              .getWrites()
              .subList(checkedCount, prefix.count())
              .forEach(write -> closure.addWrite(source.timeline, write));
        });
    untrackedCuts.addCut(closure);
    flags.addCut(closure);
  }

  int getCutCount() {
    return cuts.size();
  }

  Map<ExpectedSource, Lineage.Prefix> getContent(long epoch) {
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

  /**
   * Checks that cut {@code epoch} has every acknowledged write, except those that an old disk took
   * after it.
   */
  void checkCutIsLossless(long epoch) {
    getContent(epoch)
        .forEach(
            (source, prefix) ->
                requireTrue(
                    source.rolledBack
                        ? prefix.findOldestMissingWrite(prefix.lineage()).isEmpty()
                        : prefix.findOldestMissingAcknowledgementNanos() == Write.NEVER,
                    "rule 16: cut %d ended a planned switchover, but lacks an acknowledged write of"
                        + " %s",
                    epoch,
                    source.name));
  }

  private boolean canFollowGap(long epoch) {
    return expected.getTopology().listSourcesAt(epoch).getFirst().getFirstEpoch() == epoch
        || expected.startsSeededGeneration(epoch);
  }
}
