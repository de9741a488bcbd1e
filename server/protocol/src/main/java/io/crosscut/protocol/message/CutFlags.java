package io.crosscut.protocol.message;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which cuts may not be causally closed. A break flags the cuts after its last closed one, through
 * the first acknowledged cut that follows its generation.
 *
 * @param pendingBreaks those of {@code flags} that come from a recent claim, which the source's
 *     writer may still refute. A reader that can wait does so until they are resolved
 */
public record CutFlags(List<Flag> flags, List<HistoryBreak> pendingBreaks) {
  public static final CutFlags NONE = new CutFlags(List.of());

  /** The report epoch of a break that comes from a claim, and that no acknowledgement ends. */
  public static final long CLAIM_REPORT_EPOCH = 1;

  /**
   * The cuts that one break flags.
   *
   * @param lastBrokenEpoch see {@link #findLastBrokenEpoch}
   * @param lastFlaggedEpoch null until an operator has acknowledged the break
   */
  public record Flag(
      @JsonUnwrapped HistoryBreak historyBreak,
      @JsonIgnore long lastBrokenEpoch,
      @Nullable Long lastFlaggedEpoch) {
    boolean coversCut(long epoch) {
      return epoch > historyBreak.lastClosedEpoch()
          && (lastFlaggedEpoch == null || epoch <= lastFlaggedEpoch);
    }
  }

  public CutFlags(List<Flag> flags) {
    this(flags, List.of());
  }

  /** Returns only the committed flags. A reader must add those of the standbys' claims. */
  public static CutFlags create(Topology topology, Retention retention) {
    List<Flag> flags = new ArrayList<>();
    for (SourceHistory source : topology.sources()) {
      for (HistoryBreak historyBreak : source.breaks()) {
        flags.add(
            createFlag(
                historyBreak, findLastBrokenEpoch(topology, source, historyBreak), retention));
      }
    }
    for (HistoryBreak historyBreak : retention.getPolicy().unreportedBreaks()) {
      flags.add(createFlag(historyBreak, historyBreak.getReportEpoch(), retention));
    }
    return new CutFlags(flags);
  }

  private static Flag createFlag(
      HistoryBreak historyBreak, long lastBrokenEpoch, Retention retention) {
    return new Flag(
        historyBreak,
        lastBrokenEpoch,
        retention.getPolicy().acknowledgedEpochs().stream()
            .filter(epoch -> epoch > lastBrokenEpoch)
            .findFirst()
            .orElse(null));
  }

  /** Removes the breaks of each ended timeline that saved no cut after their last closed one. */
  public CutFlags removeDroppedBreaks(Topology topology, Watermark watermark) {
    List<Flag> remaining = new ArrayList<>(flags);
    for (SourceHistory source : topology.sources()) {
      if (source.timeline() < watermark.timeline() && !source.breaks().isEmpty()) {
        long finalEpoch = watermark.savedEpochs().intersect(topology.getEpochsOf(source)).getLast();
        // Standbys that saved no cut of the timeline do not know where it ended.
        remaining.removeIf(
            flag ->
                finalEpoch > 0
                    && finalEpoch <= flag.historyBreak().lastClosedEpoch()
                    && source.breaks().contains(flag.historyBreak()));
      }
    }
    return new CutFlags(remaining, pendingBreaks);
  }

  /** Adds each source's earliest of {@code breaks}, unless an open flag covers its cuts. */
  public CutFlags addOverdueBreaks(List<HistoryBreak> breaks) {
    return addOverdueBreaks(breaks, Retention.NONE);
  }

  /**
   * Also applies the acknowledgements of {@code retention} to the losses that standbys have proven.
   */
  public CutFlags addOverdueBreaks(List<HistoryBreak> breaks, Retention retention) {
    List<Flag> extended = new ArrayList<>(flags);
    breaks.stream()
        .distinct()
        .sorted(Comparator.comparingLong(HistoryBreak::lastClosedEpoch))
        .forEach(
            added -> {
              if (new CutFlags(extended)
                  .listUnacknowledged().stream()
                      .map(Flag::historyBreak)
                      .noneMatch(
                          known ->
                              known.source().equals(added.source())
                                  && known.lastClosedEpoch() <= added.lastClosedEpoch())) {
                extended.add(
                    added.isFromCopy() && added.getReportEpoch() > CLAIM_REPORT_EPOCH
                        ? createFlag(added, added.getReportEpoch(), retention)
                        : new Flag(added, Topology.MAX_EPOCH, null));
              }
            });
    return new CutFlags(extended, pendingBreaks);
  }

  /** Acts like {@link #addOverdueBreaks}, and makes the added breaks the pending ones. */
  public CutFlags addPendingBreaks(List<HistoryBreak> breaks) {
    List<Flag> extended = addOverdueBreaks(breaks).flags();
    return new CutFlags(
        extended, extended.stream().skip(flags.size()).map(Flag::historyBreak).toList());
  }

  /** Returns whether cut {@code epoch} is flagged, but only by {@code pendingBreaks}. */
  public boolean isFlagPending(long epoch) {
    List<HistoryBreak> breaks = listBreaks(epoch);
    return !breaks.isEmpty() && pendingBreaks.containsAll(breaks);
  }

  /** Returns the breaks because of which cut {@code epoch} may not be closed. */
  public List<HistoryBreak> listBreaks(long epoch) {
    return flags.stream().filter(flag -> flag.coversCut(epoch)).map(Flag::historyBreak).toList();
  }

  /** Returns the flags that extend to every new cut. */
  public List<Flag> listUnacknowledged() {
    return flags.stream().filter(flag -> flag.lastFlaggedEpoch() == null).toList();
  }

  /**
   * Returns the last epoch before the reseed or promotion that follows {@code historyBreak}, or
   * {@link Topology#MAX_EPOCH} without one. A copy's break lasts until its latest report.
   */
  private static long findLastBrokenEpoch(
      Topology topology, SourceHistory source, HistoryBreak historyBreak) {
    return historyBreak.isFromCopy()
        ? historyBreak.getReportEpoch()
        : topology
            .getEpochsOf(
                new SequenceId(source.getName(), source.timeline(), historyBreak.generation(), 0))
            .getLast();
  }
}
