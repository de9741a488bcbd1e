package io.crosscut.monitor;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.LinkUse;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.ClusterStatus.RestorableRange;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.platform.Role;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.metrics.AgeHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a status for a terminal. Its length grows with the groups, not with the streams. */
public final class StatusText {
  /** The seconds of age history that fit on one line. */
  public static final int HISTORY_SECONDS = 60;

  private static final int MAX_LISTED_SOURCES = 8;
  private static final long ELEVATED_LAG_MS = 500;

  private static final int MAX_NAMED_NODE_COUNT = 3;

  private StatusText() {}

  /** Formats {@code reading}, with a row for every source and node if {@code listsAll}. */
  public static String formatStatus(StatusReading reading, boolean listsAll) {
    ClusterStatus status = reading.status();
    StringBuilder text = new StringBuilder();
    text.append(formatField("State", status.state().toString()));
    text.append(formatField("Newest cut", formatNewestCut(status)));
    Notice.listNotices(status)
        .forEach(notice -> text.append(formatField(notice.label(), notice.text())));
    text.append(formatHistory(reading.ageHistory()));
    if (status.savedEpoch() > 0) {
      text.append(formatField("Restorable", formatRestorable(status.restorable())));
    }
    text.append(formatField("Retention", RetentionText.formatRetention(status.retention())));
    text.append(formatField("Link", formatLink(status.link())));
    text.append(formatField("Working", formatNodeCounts(status.nodes())));
    if (!status.followers().isEmpty()) {
      text.append(
          formatField(
              "Followers",
              Units.formatList(
                  status.followers().stream()
                      .map(follower -> follower.location() + " at cut " + follower.epoch())
                      .toList())));
    }
    text.append(formatVersions(status.nodes()));
    text.append('\n').append(formatGroups(status));
    if (status.promotion() == null) {
      text.append('\n').append(formatSources(status.sources(), listsAll));
    }
    if (listsAll) {
      text.append('\n')
          .append(
              formatTable(
                  List.of("NODE", "ROLE", "STATE", "VERSION"),
                  status.nodes().stream()
                      .map(
                          node ->
                              List.of(
                                  node.name(),
                                  node.role().toString(),
                                  node.state(),
                                  Objects.toString(node.version(), "unknown")))
                      .toList()));
    }
    return text.append("\nAge and lag:  . under 0.5 s   o under 1 s   # 1 s or more   ? unknown\n")
        .toString();
  }

  /** Formats the state, the newest cut and the notices as one line. */
  static String formatSummary(ClusterStatus status) {
    return "the backup is "
        + status.state()
        + ". Newest cut: "
        + formatNewestCut(status)
        + Notice.listNotices(status).stream()
            .map(notice -> ". " + notice.label() + ": " + notice.text())
            .collect(Collectors.joining());
  }

  /**
   * Formats a failed read. {@code lastKnown} was read {@code elapsed} ago, if any read has
   * succeeded.
   */
  public static String formatFailure(
      String cause, @Nullable ClusterStatus lastKnown, Duration elapsed) {
    return formatField("State", "unknown")
        + formatField("Cause", cause)
        + (lastKnown == null
            ? ""
            : formatField(
                "Last read",
                Units.formatDuration(elapsed.toMillis())
                    + " ago, when the newest cut was "
                    + lastKnown.savedEpoch()));
  }

  /** Aligns {@code rows} under {@code headings}. */
  public static String formatTable(List<String> headings, List<List<String>> rows) {
    List<List<String>> lines = Stream.concat(Stream.of(headings), rows.stream()).toList();
    String rowFormat =
        IntStream.range(0, headings.size())
            .map(
                column ->
                    lines.stream().mapToInt(line -> line.get(column).length()).max().orElseThrow())
            .mapToObj(width -> "%-" + width + "s")
            .collect(Collectors.joining("  "));
    return lines.stream()
        .map(line -> rowFormat.formatted(line.toArray()).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }

  public static String formatField(String label, String value) {
    return "%-12s%s\n".formatted(label + ":", value);
  }

  private static String formatNewestCut(ClusterStatus status) {
    if (status.savedEpoch() == 0) {
      return "none; nothing is restorable yet";
    }
    return status.savedEpoch()
        + switch (status.ageEvidence()) {
          case MONOTONIC -> ", at most " + formatAge(status.ageMs()) + " old";
          case WALL_CLOCK ->
              ", about "
                  + formatAge(status.estimatedAgeMs())
                  + " old by wall clocks, which is an estimate";
          case NONE -> ", of unknown age";
        };
  }

  private static String formatAge(@Nullable Double ageMs) {
    return Units.formatDuration((long) Math.ceil(requireNonNull(ageMs)));
  }

  private static String formatHistory(AgeHistory history) {
    OptionalLong peakAgeMs = history.findPeakAgeMs();
    if (peakAgeMs.isEmpty()) {
      return "";
    }
    String symbols =
        Arrays.stream(history.peakAgesMs())
            .mapToObj(StatusText::getLagSymbol)
            .collect(Collectors.joining());
    return formatField(
        "Last " + symbols.length() + " s",
        symbols + " peak " + Units.formatDuration(peakAgeMs.getAsLong()));
  }

  private static String getLagSymbol(long lagMs) {
    if (lagMs == AgeHistory.UNKNOWN) {
      return "?";
    }
    return lagMs < ELEVATED_LAG_MS ? "." : lagMs < AgeHistory.STALE_AGE_MS ? "o" : "#";
  }

  private static String formatRestorable(RestorableRange range) {
    if (range.lastEpoch() == 0) {
      return "no cut";
    }
    return "cuts "
        + range.firstEpoch()
        + " to "
        + range.lastEpoch()
        + ", about "
        + Units.formatDuration(range.spanMs())
        + (range.gaps().isEmpty()
            ? "; no gap"
            : "; gaps "
                + Units.formatList(
                    range.gaps().reversed().stream()
                        .map(gap -> IntervalSet.ofRange(gap.first(), gap.last()))
                        .toList()))
        + (range.lost().isEmpty() ? "" : "; without the lost cuts")
        + (range.heldEpochs().isEmpty() ? "" : "; held " + Units.formatList(range.heldEpochs()));
  }

  private static String formatLink(LinkUse link) {
    Long capacity = link.capacityBytesPerS();
    return Units.formatRate(link.sentBytesPerS())
        + (capacity == null
            ? ""
            : ", "
                + Units.formatPercentage(link.sentBytesPerS(), capacity)
                + " of "
                + Units.formatRate(capacity))
        + "; backlog "
        + formatOptionalDuration(link.backlogMs());
  }

  private static String formatNodeCounts(List<NodeStatus> nodes) {
    Map<Role, List<NodeStatus>> nodesByRole =
        nodes.stream()
            .collect(
                Collectors.groupingBy(NodeStatus::role, LinkedHashMap::new, Collectors.toList()));
    return nodesByRole.entrySet().stream()
            .map(role -> formatWorkingCount(role.getValue()) + " " + role.getKey() + "s")
            .collect(Collectors.joining(", "))
        + nodes.stream()
            .filter(node -> node.state().equals(NodeStatus.LEADER))
            .map(node -> "; leader " + node.name())
            .collect(Collectors.joining());
  }

  /** Returns no line if no node reports its version. */
  private static String formatVersions(List<NodeStatus> nodes) {
    Map<NodeVersion, List<String>> namesByVersion = new LinkedHashMap<>();
    for (NodeStatus node : nodes) {
      if (node.version() != null) {
        namesByVersion.computeIfAbsent(node.version(), _ -> new ArrayList<>()).add(node.name());
      }
    }
    List<String> parts = new ArrayList<>();
    namesByVersion.forEach(
        (version, names) ->
            parts.add(
                version
                    + " on "
                    + (names.size() <= MAX_NAMED_NODE_COUNT
                        ? String.join(", ", names)
                        : names.size() + " nodes")));
    return parts.isEmpty() ? "" : formatField("Version", String.join("; ", parts));
  }

  private static String formatWorkingCount(List<NodeStatus> nodes) {
    return nodes.stream().filter(NodeStatus::isWorking).count() + " of " + nodes.size();
  }

  private static String formatGroups(ClusterStatus status) {
    return formatTable(
        List.of("GROUP", "STANDBYS", "FULLEST DISK", "STREAMS", "LAG OF EACH SOURCE"),
        status.groups().stream().map(group -> formatGroup(status, group.group())).toList());
  }

  private static List<String> formatGroup(ClusterStatus status, int group) {
    List<NodeStatus> standbys =
        status.nodes().stream().filter(node -> Objects.equals(node.group(), group)).toList();
    List<SourceStatus> sources =
        status.sources().stream().filter(source -> source.group() == group).toList();
    return List.of(
        Integer.toString(group),
        formatWorkingCount(standbys),
        formatFullestDisk(standbys),
        Integer.toString(sources.stream().mapToInt(source -> source.streams().size()).sum()),
        sources.stream()
            .map(source -> getLagSymbol(requireNonNullElse(source.lagMs(), AgeHistory.UNKNOWN)))
            .collect(Collectors.joining()));
  }

  private static String formatFullestDisk(List<NodeStatus> standbys) {
    String fullest = "unknown";
    double greatestShare = -1;
    for (NodeStatus standby : standbys) {
      Long usedBytes = standby.diskBytes();
      Long limitBytes = standby.diskLimitBytes();
      if (usedBytes != null
          && limitBytes != null
          && (double) usedBytes / limitBytes > greatestShare) {
        greatestShare = (double) usedBytes / limitBytes;
        fullest =
            Units.formatPercentage(usedBytes, limitBytes) + " of " + Units.formatBytes(limitBytes);
      }
    }
    return fullest;
  }

  /** Small differences of lag do not reorder the rows, so a watch stays readable. */
  private static String formatSources(List<SourceStatus> sources, boolean listsAll) {
    List<List<String>> rows =
        sources.stream()
            .sorted(
                Comparator.comparingLong(
                    source ->
                        -requireNonNullElse(source.lagMs(), Long.MAX_VALUE) / ELEVATED_LAG_MS))
            .limit(listsAll ? sources.size() : MAX_LISTED_SOURCES)
            .map(
                source ->
                    List.of(
                        source.name(),
                        source.group()
                            + (source.targetGroup() == null ? "" : " -> " + source.targetGroup()),
                        Integer.toString(source.streams().size()),
                        formatOptionalDuration(source.lagMs()),
                        formatOptionalDuration(source.backlogMs()),
                        Units.formatRate(source.sentBytesPerS())))
            .toList();
    return formatTable(List.of("SOURCE", "GROUP", "STREAMS", "LAG", "BACKLOG", "SENDING"), rows)
        + (rows.size() == sources.size()
            ? ""
            : (sources.size() - rows.size())
                + " more with similar or less lag; --all lists them\n");
  }

  private static String formatOptionalDuration(@Nullable Long milliseconds) {
    return milliseconds == null ? "unknown" : Units.formatDuration(milliseconds);
  }
}
