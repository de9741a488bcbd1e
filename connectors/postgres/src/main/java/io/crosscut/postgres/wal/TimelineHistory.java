package io.crosscut.postgres.wal;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/** A PostgreSQL timeline and its ancestors, oldest first. */
public record TimelineHistory(long timeline, List<Fork> forks) {
  /** The next timeline has the WAL of {@code parentTimeline} before {@code lsn}. */
  public record Fork(long parentTimeline, long lsn) {}

  /** Names the fork of a restored copy, which its WAL does not distinguish from a promotion. */
  public static final String RESTORE_SETTING = "crosscut.restored_at";

  public static String formatRestoreSetting(long timeline, long cutLsn) {
    return timeline + " " + Lsn.formatLsn(cutLsn);
  }

  /** Reads the content of a {@code .history} file, which timeline 1 lacks. */
  public static TimelineHistory parseFile(long timeline, String content) {
    List<Fork> forks = new ArrayList<>();
    for (String line : content.lines().map(String::strip).toList()) {
      if (!line.isEmpty() && !line.startsWith("#")) {
        String[] fields = line.split("\\s+", -1);
        forks.add(new Fork(Long.parseLong(fields[0]), Lsn.parseLsn(fields[1])));
      }
    }
    return new TimelineHistory(timeline, List.copyOf(forks));
  }

  /** Reads the result of {@link #encodeText}. */
  public static TimelineHistory decodeText(String text) {
    int separator = text.indexOf('\n');
    return parseFile(Long.parseLong(text.substring(0, separator)), text.substring(separator + 1));
  }

  public String formatFile() {
    return forks.stream()
        .map(fork -> fork.parentTimeline + "\t" + Lsn.formatLsn(fork.lsn) + "\n")
        .collect(Collectors.joining());
  }

  public String encodeText() {
    return timeline + "\n" + formatFile();
  }

  /** Returns the timeline that wrote the byte at {@code lsn}. */
  public long findTimelineAt(long lsn) {
    return forks.stream()
        .filter(fork -> lsn < fork.lsn)
        .mapToLong(Fork::parentTimeline)
        .findFirst()
        .orElse(timeline);
  }

  /** Returns where this history leaves {@code member}; empty if that is no part of it. */
  public OptionalLong findEndLsn(long member) {
    return member == timeline
        ? OptionalLong.of(Long.MAX_VALUE)
        : forks.stream()
            .filter(fork -> fork.parentTimeline == member)
            .mapToLong(Fork::lsn)
            .findFirst();
  }

  /** Returns the history of {@code member}, which is this timeline or an ancestor. */
  public TimelineHistory truncateAt(long member) {
    return new TimelineHistory(
        member, forks.stream().filter(fork -> fork.parentTimeline < member).toList());
  }
}
