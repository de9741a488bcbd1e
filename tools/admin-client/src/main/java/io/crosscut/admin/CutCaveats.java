package io.crosscut.admin;

import io.crosscut.protocol.topology.HistoryBreak;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What every command that returns a cut must report with it.
 *
 * @param flagged whether the cut may not be causally closed, because of {@code breaks}
 * @param newerCutsMayExist true unless two standbys answered
 */
public record CutCaveats(boolean flagged, List<HistoryBreak> breaks, boolean newerCutsMayExist) {
  public static final String NEWER_CUTS_WARNING =
      "only one standby answered, or the others are recovering, so newer cuts may exist";

  public static CutCaveats create(List<HistoryBreak> breaks, boolean newerCutsMayExist) {
    return new CutCaveats(!breaks.isEmpty(), breaks, newerCutsMayExist);
  }

  public static String describeBreak(HistoryBreak historyBreak) {
    return "source '%s' lost acknowledged writes after cut %s (%s)"
        .formatted(historyBreak.source(), historyBreak.lastClosedEpoch(), historyBreak.detail());
  }

  /** Returns one line for each caveat of cut {@code epoch}. */
  public List<String> listWarnings(long epoch) {
    return Stream.concat(
            breaks.stream()
                .map(
                    historyBreak ->
                        "cut "
                            + epoch
                            + " is flagged and may not be causally closed: "
                            + describeBreak(historyBreak)),
            Stream.of(NEWER_CUTS_WARNING).filter(_ -> newerCutsMayExist))
        .toList();
  }

  /** Returns the warnings as lines to append to a report. */
  public String formatWarnings(long epoch) {
    return listWarnings(epoch).stream()
        .map(warning -> "\nWarning: " + warning + ".")
        .collect(Collectors.joining());
  }
}
