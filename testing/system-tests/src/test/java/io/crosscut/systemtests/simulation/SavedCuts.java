package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.protocol.frame.CommitIndex;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The content of every saved cut, checked for closure and containment when it is added. */
final class SavedCuts {
  private record SavedCut(Map<ExpectedSource, Lineage.Prefix> content, long savedAtNanos) {}

  private final Simulation simulation;
  private final ExpectedBackup expected;
  private final LongSupplier retentionEpochCount;
  private final NavigableMap<Long, SavedCut> cuts = new TreeMap<>();

  /** For each source, the first cut that a break of it must flag. */
  private final Map<ExpectedSource, Long> firstUnclosedEpochs = new LinkedHashMap<>();

  /** For each source, the first cut that depends on a write which only a clone of it has. */
  private final Map<ExpectedSource, Long> firstForkedEpochs = new LinkedHashMap<>();

  SavedCuts(Simulation simulation, ExpectedBackup expected, LongSupplier retentionEpochCount) {
    this.retentionEpochCount = retentionEpochCount;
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
    content.forEach(
        (source, prefix) -> {
          if (prefix.lineage().breakCount > 0) {
            source.checkBreaksBefore(prefix.lineage(), epoch, expected.getTopology());
            firstUnclosedEpochs.merge(source, epoch, Math::min);
          }
          Lineage.Prefix before = previous.get(source);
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
              .forEach(write -> checkDependencies(epoch, content, write));
        });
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
   * Checks that a source's own break flags every cut that it has left unclosed. If a fence precedes
   * the report of a break, {@link #areUnclosedCutsFlagged} applies instead.
   */
  void checkBreaksAreFlagged() {
    firstUnclosedEpochs.forEach((source, epoch) -> checkCutIsFlagged(source, epoch, false));
    firstForkedEpochs.forEach((source, epoch) -> checkCutIsFlagged(source, epoch, true));
  }

  /** Returns whether a reader's {@code flags} cover each source's first unclosed cut. */
  boolean areUnclosedCutsFlagged(CutFlags flags) {
    return Stream.concat(
            firstUnclosedEpochs.entrySet().stream(), firstForkedEpochs.entrySet().stream())
        .allMatch(
            first ->
                flags.flags().stream()
                    .map(CutFlags.Flag::historyBreak)
                    .anyMatch(
                        loss ->
                            loss.source().equals(first.getKey().name)
                                && loss.lastClosedEpoch() < first.getValue()));
  }

  private void checkCutIsFlagged(ExpectedSource source, long epoch, boolean byCopy) {
    Topology topology = expected.getTopology();
    List<HistoryBreak> breaks =
        source.listBreaks(topology).stream().filter(loss -> loss.isFromCopy() == byCopy).toList();
    requireTrue(
        topology.listBreaksBefore(epoch).stream().anyMatch(breaks::contains)
            || (breaks.isEmpty() && source.timeline < topology.timeline()),
        "rule 12: a break of %s must flag cut %d, but its breaks are %s",
        source.name,
        epoch,
        breaks);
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
    List<SourceHistory> sources = expected.getTopology().listSourcesAt(epoch);
    return sources.getFirst().getFirstEpoch() == epoch
        || sources.stream()
            .map(source -> source.getGenerationAt(epoch))
            .anyMatch(generation -> generation.firstEpoch() == epoch && !generation.startsEmpty());
  }

  private void checkDependencies(
      long epoch, Map<ExpectedSource, Lineage.Prefix> content, Write write) {
    int timeline = content.keySet().iterator().next().timeline;
    for (Write dependency : write.dependencies) {
      ExpectedSource source = expected.getSource(timeline, dependency.source);
      Lineage.Prefix prefix = content.get(source);
      if (source.isWrittenByClone(dependency)) {
        firstForkedEpochs.merge(source, epoch, Math::min);
        if (dependency.replyProof != null
            && dependency.replyProof.mac() != 0
            && write.proofs.contains(dependency.replyProof)) {
          checkFlagPrecedesCut(epoch, write, dependency);
        }
      } else if (dependency.isRolledBack) {
        checkFlagPrecedesCut(epoch, write, dependency);
      } else if (!prefix.contains(dependency)) {
        // Only a write on the other side of a break may be absent.
        requireTrue(
            source.isBroken() && !prefix.lineage().getContent().contains(dependency),
            "P2: cut %d has %s, but lacks its dependency %s",
            epoch,
            write,
            dependency);
        firstUnclosedEpochs.merge(source, epoch, Math::min);
      }
    }
  }

  private void checkFlagPrecedesCut(long epoch, Write write, Write lost) {
    requireTrue(
        areRunsCompacted(epoch, lost)
            || CutFlags.create(expected.getTopology(), expected.getRetention()).flags().stream()
                .anyMatch(flag -> coversLoss(flag, epoch, lost)),
        "rule 20: cut %d is saved without a flag, although %s has the proof of %s",
        epoch,
        write,
        lost);
  }

  /** An acknowledged break excuses a later cut only if the acknowledged cut follows the loss. */
  private boolean coversLoss(CutFlags.Flag flag, long epoch, Write lost) {
    if (!flag.historyBreak().source().equals(lost.source)
        || flag.historyBreak().lastClosedEpoch() >= epoch) {
      return false;
    }
    Long lastFlaggedEpoch = flag.lastFlaggedEpoch();
    long lostAtNanos = lost.isRolledBack ? lost.rolledBackAtNanos : lost.acknowledgedAtNanos;
    return lastFlaggedEpoch == null
        || lastFlaggedEpoch >= epoch
        || cuts.get(lastFlaggedEpoch).savedAtNanos() >= lostAtNanos;
  }

  /** With a very short retention, no stored delta may have the runs of the compacted base. */
  private boolean areRunsCompacted(long epoch, Write lost) {
    long floorEpoch = expected.getRetention().floorEpoch();
    return retentionEpochCount.getAsLong() < CommitIndex.RUN_LIST_INTERVAL
        && floorEpoch > 0
        && floorEpoch >= epoch - epoch % CommitIndex.RUN_LIST_INTERVAL
        && expected.isPositionInCut(lost.source, lost.position, floorEpoch);
  }
}
