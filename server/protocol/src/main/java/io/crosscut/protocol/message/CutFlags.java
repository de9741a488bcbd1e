package io.crosscut.protocol.message;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which cuts may not be causally closed (rule 21). A break flags the cuts after its last closed
 * one, through the first acknowledged cut that follows it. An alert acts as a break from the first
 * untracked write that may depend on its loss.
 */
public record CutFlags(List<Flag> flags, List<Alert> alerts) {
  public static final CutFlags NONE = new CutFlags(List.of());

  private static final String UNTRACKED_WRITES = "; an untracked write may depend on them";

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
    public boolean coversCut(long epoch) {
      return epoch > historyBreak.lastClosedEpoch()
          && (lastFlaggedEpoch == null || epoch <= lastFlaggedEpoch);
    }

    private Flag selectSavedClosedCut(IntervalSet savedEpochs) {
      long epoch =
          savedEpochs.intersect(IntervalSet.ofRange(1, historyBreak.lastClosedEpoch())).getLast();
      return epoch == 0
          ? this
          : new Flag(historyBreak.withLastClosedEpoch(epoch), lastBrokenEpoch, lastFlaggedEpoch);
    }

    private boolean includesFlag(Flag other) {
      return historyBreak.source().equals(other.historyBreak.source())
          && historyBreak.lastClosedEpoch() <= other.historyBreak.lastClosedEpoch()
          && (lastFlaggedEpoch == null
              || (other.lastFlaggedEpoch != null && other.lastFlaggedEpoch <= lastFlaggedEpoch));
    }
  }

  /**
   * An alert and its end.
   *
   * @param acknowledgedEpoch the first acknowledged cut after the report; null without one
   */
  public record Alert(LossAlert loss, @Nullable Long acknowledgedEpoch) {}

  public CutFlags(List<Flag> flags) {
    this(flags, List.of());
  }

  /** Returns the flags of the breaks. A reader must also call {@link #addAlerts}. */
  public static CutFlags create(Topology topology, Retention retention) {
    List<Long> acknowledgedEpochs = retention.listAcknowledgedEpochs(topology);
    List<Flag> flags = new ArrayList<>();
    for (SourceHistory source : topology.sources()) {
      for (HistoryBreak historyBreak : source.breaks()) {
        flags.add(
            createFlag(
                historyBreak,
                findLastBrokenEpoch(topology, source, historyBreak),
                acknowledgedEpochs));
      }
    }
    Stream.concat(
            retention.getPolicy().unreportedBreaks().stream(),
            topology.decisions().breaks().stream())
        .distinct()
        .forEach(added -> flags.add(createFlag(added, added.getReportEpoch(), acknowledgedEpochs)));
    return new CutFlags(flags);
  }

  /** Removes the breaks of each ended timeline that saved no cut after their last closed one. */
  public CutFlags removeDroppedBreaks(Topology topology, Watermark watermark) {
    List<Flag> remaining = new ArrayList<>(flags);
    for (SourceHistory source : topology.sources()) {
      remaining.removeIf(
          flag ->
              source.breaks().contains(flag.historyBreak())
                  && hasEndedBy(
                      topology, watermark, source, flag.historyBreak().lastClosedEpoch()));
    }
    return new CutFlags(remaining, alerts);
  }

  /** Adds {@code losses}, and the flags that they cause. */
  public CutFlags addAlerts(
      Topology topology, Retention retention, Watermark watermark, List<LossAlert> losses) {
    List<Long> acknowledgedEpochs = retention.listAcknowledgedEpochs(topology);
    List<Flag> allFlags = new ArrayList<>(flags);
    List<Alert> allAlerts = new ArrayList<>(alerts);
    for (LossAlert loss :
        losses.stream().sorted(Comparator.comparingLong(LossAlert::lastIntactEpoch)).toList()) {
      SourceHistory source = topology.findSource(loss.timeline(), loss.source()).orElse(null);
      if (source == null || hasEndedBy(topology, watermark, source, loss.lastIntactEpoch())) {
        continue;
      }
      Alert alert = new Alert(loss, findAcknowledgement(acknowledgedEpochs, loss.reportEpoch()));
      if (allAlerts.stream().noneMatch(known -> isSameReport(known, alert))) {
        allAlerts.add(alert);
      }
      IntervalSet untrackedCuts = watermark.untrackedCuts().intersect(topology.getEpochsOf(source));
      long firstEpoch = untrackedCuts.findFirstPresent(loss.lastIntactEpoch() + 1);
      Flag flag =
          new Flag(
              HistoryBreak.createFromCopy(
                  loss.source(),
                  loss.reportEpoch(),
                  firstEpoch - 1,
                  loss.detail() + UNTRACKED_WRITES),
              loss.reportEpoch(),
              alert.acknowledgedEpoch());
      if (firstEpoch <= watermark.epoch()
          && flag.coversCut(firstEpoch)
          && allFlags.stream().noneMatch(known -> known.includesFlag(flag))) {
        allFlags.add(flag);
      }
    }
    return new CutFlags(allFlags, allAlerts);
  }

  /**
   * Lowers each last closed cut to the newest of {@code savedEpochs}. That flags no further one.
   */
  public CutFlags selectSavedClosedCuts(IntervalSet savedEpochs) {
    return new CutFlags(
        flags.stream().map(flag -> flag.selectSavedClosedCut(savedEpochs)).toList(), alerts);
  }

  /** Returns the breaks because of which cut {@code epoch} may not be closed. */
  public List<HistoryBreak> listBreaks(long epoch) {
    return flags.stream().filter(flag -> flag.coversCut(epoch)).map(Flag::historyBreak).toList();
  }

  /** Returns the alerts whose lost writes cut {@code epoch} may lack, unless it is acknowledged. */
  public List<LossAlert> listAlerts(long epoch) {
    return alerts.stream()
        .filter(alert -> alert.loss().lastIntactEpoch() < epoch)
        .filter(alert -> alert.acknowledgedEpoch() == null || epoch <= alert.acknowledgedEpoch())
        .map(Alert::loss)
        .toList();
  }

  /** Returns the flags that extend to every new cut. */
  public List<Flag> listUnacknowledged() {
    return flags.stream().filter(flag -> flag.lastFlaggedEpoch() == null).toList();
  }

  public List<LossAlert> listUnacknowledgedAlerts() {
    return listAlerts(Long.MAX_VALUE);
  }

  /** Several standbys raise an alert for one report, each with its own epochs. */
  private static boolean isSameReport(Alert first, Alert second) {
    return first.loss().source().equals(second.loss().source())
        && first.loss().detail().equals(second.loss().detail())
        && Objects.equals(first.acknowledgedEpoch(), second.acknowledgedEpoch());
  }

  private static Flag createFlag(
      HistoryBreak historyBreak, long lastBrokenEpoch, List<Long> acknowledgedEpochs) {
    return new Flag(
        historyBreak, lastBrokenEpoch, findAcknowledgement(acknowledgedEpochs, lastBrokenEpoch));
  }

  /** Returns the first acknowledged cut after {@code epoch}. */
  private static @Nullable Long findAcknowledgement(List<Long> acknowledgedEpochs, long epoch) {
    return acknowledgedEpochs.stream()
        .filter(acknowledged -> acknowledged > epoch)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether a promotion has ended the timeline of {@code source} up to cut {@code epoch}.
   */
  private static boolean hasEndedBy(
      Topology topology, Watermark watermark, SourceHistory source, long epoch) {
    if (source.timeline() >= watermark.timeline()) {
      return false;
    }
    // Standbys that have replaced all others did not save the timeline's cuts.
    long finalEpoch =
        watermark
            .savedEpochs()
            .add(topology.decisions().findFinalEpoch(source.timeline()).orElse(0L))
            .intersect(topology.getEpochsOf(source))
            .getLast();
    return finalEpoch > 0 && finalEpoch <= epoch;
  }

  /**
   * Returns the last cut whose acknowledgement does not end {@code historyBreak}. A divergence
   * lasts until the next reseed or promotion, so this is {@link Topology#MAX_EPOCH} without one.
   */
  private static long findLastBrokenEpoch(
      Topology topology, SourceHistory source, HistoryBreak historyBreak) {
    SequenceId ended =
        new SequenceId(source.getName(), source.timeline(), historyBreak.generation(), 0);
    return Math.max(historyBreak.getReportEpoch(), topology.getEpochsOf(ended).getLast());
  }
}
