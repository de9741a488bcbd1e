package io.crosscut.admin;

import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What every command that returns a cut must report with it.
 *
 * @param flagged whether the cut may not be causally closed, because of {@code breaks}
 * @param alerts the reported losses whose writes the cut may lack
 * @param newerCutsMayExist true unless two standbys answered
 * @param lastUntrackedEpoch the newest cut up to this one that can have added an untracked write
 *     (rule 22); 0 if the backup has checked every write
 */
public record CutCaveats(
    boolean flagged,
    List<HistoryBreak> breaks,
    List<LossAlert> alerts,
    boolean newerCutsMayExist,
    long lastUntrackedEpoch) {
  public static final String NEWER_CUTS_WARNING =
      "only one standby answered, or the others are recovering, so newer cuts may exist";

  /** Creates caveats without an untracked write. */
  public static CutCaveats create(
      List<HistoryBreak> breaks, List<LossAlert> alerts, boolean newerCutsMayExist) {
    return new CutCaveats(
        !breaks.isEmpty(), breaks, alerts, newerCutsMayExist, /* lastUntrackedEpoch= */ 0);
  }

  public CutCaveats withLastUntrackedEpoch(long epoch) {
    return new CutCaveats(flagged, breaks, alerts, newerCutsMayExist, epoch);
  }

  public static String describeAlert(LossAlert alert) {
    return "source '%s' may have lost acknowledged writes after cut %s (%s)"
        .formatted(alert.source(), alert.lastIntactEpoch(), alert.detail());
  }

  public static String describeBreak(HistoryBreak historyBreak) {
    return "source '%s' lost acknowledged writes after cut %s (%s)"
        .formatted(historyBreak.source(), historyBreak.lastClosedEpoch(), historyBreak.detail());
  }

  /**
   * Returns one line for each caveat of cut {@code epoch}. A source's break replaces its alerts.
   */
  public List<String> listWarnings(long epoch) {
    List<String> warnings = new ArrayList<>();
    for (HistoryBreak historyBreak : breaks) {
      warnings.add(
          "cut %s is flagged and may not be causally closed: %s"
              .formatted(epoch, describeBreak(historyBreak)));
    }
    for (LossAlert alert : alerts) {
      if (breaks.stream().noneMatch(known -> known.source().equals(alert.source()))) {
        warnings.add(
            "%s; no write in cut %s depends on them".formatted(describeAlert(alert), epoch));
      }
    }
    if (newerCutsMayExist) {
      warnings.add(NEWER_CUTS_WARNING);
    }
    return warnings;
  }

  /** Returns a line to append to a report, or an empty string if every write is tracked. */
  public String formatUntrackedNote() {
    return lastUntrackedEpoch == 0
        ? ""
        : "\nNote: the cut has untracked writes, whose dependencies the backup could not check; the"
            + " last are from cut "
            + lastUntrackedEpoch
            + ".";
  }

  /** Returns the warnings and the note on untracked writes as lines to append to a report. */
  public String formatWarnings(long epoch) {
    return listWarnings(epoch).stream()
            .map(warning -> "\nWarning: " + warning + ".")
            .collect(Collectors.joining())
        + formatUntrackedNote();
  }
}
