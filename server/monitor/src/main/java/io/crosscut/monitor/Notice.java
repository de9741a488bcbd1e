package io.crosscut.monitor;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.FailedProcess;
import io.crosscut.admin.ClusterStatus.ItemAge;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.ClusterStatus.PromotionStatus;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.admin.ClusterStatus.UntrackedStatus;
import io.crosscut.admin.CutCaveats;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.topology.LossAlert;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One fact that needs an operator's attention. The terminal, the dashboard and the log share them.
 */
record Notice(Severity severity, String label, String text) {
  /** How urgent a notice is. */
  enum Severity {
    @JsonProperty("critical")
    CRITICAL,
    @JsonProperty("warning")
    WARNING,
    @JsonProperty("info")
    INFO
  }

  private static final int MAX_BLOCKING_REASONS = 3;
  private static final int MAX_COPIES = 3;
  private static final int MAX_OBSTACLES = 3;

  /** Returns a bounded number of notices, the most urgent first. */
  static List<Notice> listNotices(ClusterStatus status) {
    List<Notice> notices = new ArrayList<>();
    PromotionStatus promotion = status.promotion();
    if (promotion != null) {
      notices.add(
          new Notice(
              Severity.CRITICAL, "Promotion", describePromotion(promotion, status.savedEpoch())));
    }
    if (!status.restorable().lost().isEmpty()) {
      notices.add(
          new Notice(
              Severity.CRITICAL,
              "Lost",
              "no reachable standby has an intact copy of "
                  + formatItems(
                      status.restorable().lost(),
                      range ->
                          range.source()
                              + " in cuts "
                              + IntervalSet.ofRange(range.first(), range.last()))
                  + "; start any stopped standby. If none is, release any hold on these cuts, which"
                  + " keeps all later history. If no new cuts are saved, run 'crosscut reseed' for"
                  + " the source"));
    }
    status.nodes().stream()
        .filter(node -> node.obstacle() != null)
        .limit(MAX_OBSTACLES)
        .map(node -> new Notice(Severity.CRITICAL, "Recovery", node.name() + " " + node.obstacle()))
        .forEach(notices::add);
    if (!status.state().isFresh()) {
      notices.addAll(listBlockingNotices(status));
    }
    status.sources().stream()
        .flatMap(
            source ->
                source.refusedCopies().stream().map(copy -> describeCopy(source.name(), copy)))
        .sorted(Comparator.comparing(Notice::severity))
        .limit(MAX_COPIES)
        .forEach(notices::add);
    if (status.newerCutsMayExist()) {
      notices.add(
          new Notice(
              Severity.WARNING,
              "Warning",
              "only one standby answered, or the others are recovering, so newer cuts may exist"));
    }
    Map<String, List<String>> namesByState = new TreeMap<>();
    for (NodeStatus node : status.nodes()) {
      if (!node.isWorking() && !node.state().equals(NodeStatus.FENCED)) {
        namesByState.computeIfAbsent(node.state(), _ -> new ArrayList<>()).add(node.name());
      }
    }
    namesByState.forEach(
        (state, names) ->
            notices.add(
                new Notice(Severity.WARNING, "Nodes", Units.formatList(names) + ": " + state)));
    notices.addAll(listProcessNotices(status));
    if (!status.unopenedEpochs().isEmpty()) {
      notices.add(
          new Notice(
              Severity.WARNING,
              "Warning",
              "a client has forged a causal token: "
                  + formatItems(
                      status.unopenedEpochs(),
                      unopened ->
                          unopened.source()
                              + " showed epoch "
                              + unopened.epoch()
                              + " before it was opened")
                  + "; the coordinators skip it. If the backup stays stale, upgrade all"
                  + " stand-ins"));
    }
    Long firstFlaggedEpoch = status.restorable().firstFlaggedEpoch();
    if (firstFlaggedEpoch != null) {
      notices.add(
          new Notice(
              Severity.WARNING,
              "Flagged",
              "cuts from "
                  + firstFlaggedEpoch
                  + " on may not be causally closed, because a source lost acknowledged writes, and"
                  + " no wait is confirmed; once its data is repaired, run 'crosscut"
                  + " acknowledge'"));
    }
    for (LossAlert alert : status.restorable().alerts()) {
      notices.add(
          new Notice(
              Severity.WARNING,
              "Alert",
              CutCaveats.describeAlert(alert)
                  + "; once they are repeated or given up, run 'crosscut acknowledge'"));
    }
    if (!status.link().sourcesInStandbyRegion().isEmpty()) {
      notices.add(
          new Notice(
              Severity.WARNING,
              "Region",
              "production and its backup share a region, by the round trip of "
                  + Units.formatList(status.link().sourcesInStandbyRegion())
                  + "; the loss of that region would destroy both"));
    }
    notices.addAll(RetentionText.listNotices(status.retention()));
    if (!status.untracked().itemAges().isEmpty()) {
      notices.add(
          new Notice(
              Severity.INFO,
              "Listed",
              formatItems(status.untracked().itemAges(), Notice::describeItemAge)));
    }
    if (status.untracked().cutCount() > 0) {
      notices.add(
          new Notice(Severity.INFO, "Untracked", describeUntrackedWrites(status.untracked())));
    }
    if (!status.seeding().isEmpty()) {
      notices.add(
          new Notice(
              Severity.INFO,
              "Seeding",
              formatItems(
                  status.seeding(),
                  source ->
                      source.totalBytes() == 0
                          ? source.source()
                          : "%s (%s of about %s)"
                              .formatted(
                                  source.source(),
                                  Units.formatBytes(source.sentBytes()),
                                  Units.formatBytes(source.totalBytes())))));
    }
    List<SourceStatus> movingSources =
        status.sources().stream().filter(source -> source.targetGroup() != null).toList();
    if (!movingSources.isEmpty()) {
      notices.add(
          new Notice(
              Severity.INFO,
              "Moving",
              formatItems(
                  movingSources,
                  source ->
                      source.name()
                          + " from group "
                          + source.group()
                          + " to "
                          + source.targetGroup())));
    }
    return notices;
  }

  private static String describeItemAge(ItemAge age) {
    return "all objects of "
        + age.source()
        + (age.epoch() == null ? "" : " as of cut " + age.epoch())
        + (age.ageMs() == null
            ? " (of unknown age)"
            : " (at most " + Units.formatDuration(age.ageMs()) + " old)");
  }

  private static String describeUntrackedWrites(UntrackedStatus untracked) {
    return "writes whose dependencies cannot be checked are in %d of the restorable cuts, last in cut %d"
            .formatted(untracked.cutCount(), untracked.newestEpoch())
        + (untracked.writeCounts().isEmpty()
            ? ""
            : "; writes since the last seeding: "
                + formatItems(
                    List.copyOf(untracked.writeCounts().entrySet()),
                    source -> source.getValue() + " in " + source.getKey()));
  }

  private static List<Notice> listProcessNotices(ClusterStatus status) {
    Map<FailedProcess.Kind, List<FailedProcess>> processesByKind =
        status.failedProcesses().stream()
            .collect(Collectors.groupingBy(FailedProcess::kind, TreeMap::new, Collectors.toList()));
    List<Notice> notices = new ArrayList<>();
    processesByKind.forEach(
        (kind, processes) ->
            notices.add(
                new Notice(
                    Severity.WARNING,
                    "Nodes",
                    formatItems(processes, FailedProcess::name) + ": " + describeFailure(kind))));
    if (!status.listLaggingFollowers().isEmpty()) {
      notices.add(
          new Notice(
              Severity.WARNING,
              "Follower",
              formatItems(
                      status.listLaggingFollowers(),
                      follower -> follower.location() + " last reported cut " + follower.epoch())
                  + "; a promotion there takes longer. Start its follower, or retire the copy with"
                  + " 'crosscut unfollow'"));
    }
    return notices;
  }

  private static String describeFailure(FailedProcess.Kind kind) {
    return switch (kind) {
      case SERVICE -> "the service is down or hangs";
      case SPARE -> "the spare is down or hangs; start it, or restart the agent to run without one";
    };
  }

  private static Notice describeCopy(String source, RefusedCopy copy) {
    String text = "a second agent of " + source + " on " + copy.location() + " is refused";
    return copy.hasOwnWrites()
        ? new Notice(
            Severity.CRITICAL,
            "Copy",
            text
                + ", and its service has accepted writes that are in no cut; stop it, or if it is"
                + " production, stop the other host and restart this agent")
        : new Notice(Severity.WARNING, "Copy", text + "; stop it");
  }

  private static String describePromotion(PromotionStatus promotion, long savedEpoch) {
    Long finalEpoch = promotion.finalEpoch();
    if (finalEpoch == null) {
      return "the standbys refuse timeline "
          + promotion.endedTimeline()
          + ", but its promotion has not finished; if 'crosscut promote' is not running, repeat it";
    }
    return "timeline %d has ended: cut %d was promoted to timeline %d in %s"
            .formatted(
                promotion.endedTimeline(), finalEpoch, promotion.timeline(), promotion.location())
        + "; use the crosscut.toml in that directory, "
        + (savedEpoch > finalEpoch
            ? "whose services the later cuts back up"
            : "and start its coordinators and agents");
  }

  /** Sources that have stopped come before those that only have a backlog. */
  private static List<Notice> listBlockingNotices(ClusterStatus status) {
    Map<String, String> reasonsByStream = new HashMap<>();
    status
        .blockingStreams()
        .forEach(stream -> reasonsByStream.put(stream.stream(), stream.reason()));
    Map<String, List<String>> streamsByReason =
        status.sources().stream()
            .sorted(
                Comparator.comparingLong(
                    source ->
                        source.diverged()
                            ? Long.MIN_VALUE
                            : -requireNonNullElse(source.backlogMs(), Long.MAX_VALUE)))
            .flatMap(source -> source.streams().stream())
            .filter(reasonsByStream::containsKey)
            .collect(
                Collectors.groupingBy(
                    reasonsByStream::get, LinkedHashMap::new, Collectors.toList()));
    List<String> lines = new ArrayList<>();
    streamsByReason.forEach(
        (reason, streams) -> lines.add(Units.formatList(streams) + ": " + reason));
    int omittedCount = lines.size() - MAX_BLOCKING_REASONS;
    if (omittedCount > 1) {
      lines.subList(MAX_BLOCKING_REASONS, lines.size()).clear();
      lines.add(omittedCount + " further reasons, which 'crosscut status --json' lists");
    }
    return lines.stream().map(line -> new Notice(Severity.CRITICAL, "Blocked by", line)).toList();
  }

  private static <T> String formatItems(List<T> items, Function<T, String> formatter) {
    return Units.formatList(items.stream().map(formatter).toList());
  }
}
