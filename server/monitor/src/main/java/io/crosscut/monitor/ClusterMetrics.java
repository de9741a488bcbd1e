package io.crosscut.monitor;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.FollowerStatus;
import io.crosscut.admin.ClusterStatus.GroupStatus;
import io.crosscut.admin.ClusterStatus.ItemAge;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.ClusterStatus.RestorableRange;
import io.crosscut.admin.ClusterStatus.SeedingSource;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.admin.ClusterStatus.State;
import io.crosscut.admin.ClusterStatus.UnopenedEpoch;
import io.crosscut.protocol.metrics.AgeHistory;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The metrics of the whole backup, which each catalog node exports. */
final class ClusterMetrics {
  private static final int HISTORY_SECONDS = 60;

  private ClusterMetrics() {}

  static void addMetrics(Meters meters, StatusSource source) {
    boolean readable = true;
    try {
      StatusReading reading = source.readStatus(HISTORY_SECONDS);
      addCutMetrics(meters, reading.status(), reading.ageHistory());
      addMemberMetrics(meters, reading.status());
      addSourceMetrics(meters, reading.status());
    } catch (IOException _) {
      readable = false;
    }
    meters.addFlag(
        "crosscut_status_readable", "Whether this node could read the cluster's status", readable);
  }

  private static void addCutMetrics(Meters meters, ClusterStatus status, AgeHistory history) {
    for (State state : State.values()) {
      meters.addFlag(
          "crosscut_backup_state",
          "The state that status reports",
          state == status.state(),
          "state",
          state.toString());
    }
    meters.addGauge("crosscut_saved_epoch", "The newest saved cut", status.savedEpoch());
    meters.addGauge(
        "crosscut_cut_age_seconds",
        "Proven upper bound on the age of the newest saved cut; +Inf without a proof",
        requireNonNullElse(status.ageMs(), Double.POSITIVE_INFINITY) / 1000);
    history
        .findPeakAgeMs()
        .ifPresent(
            peakAgeMs -> {
              meters.addGauge(
                  "crosscut_cut_age_peak_seconds",
                  "The greatest age in the last minute",
                  toSeconds(peakAgeMs));
              meters.addGauge(
                  "crosscut_cut_stale_ratio",
                  "Share of the last minute's seconds in which the age reached 1 s",
                  (double) history.countStaleSeconds() / history.countKnownSeconds());
            });
    RestorableRange restorable = status.restorable();
    meters.addGauge(
        "crosscut_restorable_span_seconds",
        "Estimated duration of the restorable range",
        toSeconds(restorable.spanMs()));
    meters.addGauge(
        "crosscut_restorable_gaps", "Gaps in the restorable range", restorable.gaps().size());
    // One node alone takes every cut that it lacks for lost.
    if (!status.newerCutsMayExist()) {
      meters.addGauge(
          "crosscut_lost_ranges",
          "Ranges of saved cuts of which no reachable standby has an intact copy",
          restorable.lost().size());
      meters.addFlag(
          "crosscut_cuts_flagged",
          "Whether new cuts are flagged, and so confirm no wait",
          restorable.firstFlaggedEpoch() != null);
      meters.addGauge(
          "crosscut_loss_alerts",
          "Reports of lost writes that no operator has acknowledged",
          restorable.alerts().size());
    }
    ClusterStatus.ArchiveStatus archive = status.retention().archive();
    if (archive != null) {
      meters.addGauge(
          "crosscut_archived_epoch", "The newest cut in the archive", archive.lastEpoch());
      meters.addFlag(
          "crosscut_archive_failing",
          "Whether the archive is slow, down or returns wrong bytes",
          archive.alert() != null);
    }
    meters.addGauge(
        "crosscut_held_cuts", "Cuts exempt from expiry", restorable.heldEpochs().size());
    meters.addGauge(
        "crosscut_untracked_cuts",
        "Restorable cuts that add a write whose dependencies cannot be checked",
        status.untracked().cutCount());
    for (ItemAge age : status.untracked().itemAges()) {
      meters.addGauge(
          "crosscut_source_all_objects_age_seconds",
          "Upper bound on the age of the bucket's untracked objects in the newest cut",
          toSeconds(age.ageMs()),
          "source",
          age.source());
    }
  }

  private static void addMemberMetrics(Meters meters, ClusterStatus status) {
    for (GroupStatus group : status.groups()) {
      meters.addGauge(
          "crosscut_group_storing_nodes",
          "Standbys of the group that store new data",
          group.storingNodeCount(),
          "group",
          Integer.toString(group.group()));
    }
    // The catalog of an isolated node receives no renewal.
    if (!status.newerCutsMayExist()) {
      for (FollowerStatus follower : status.followers()) {
        String[] labels = {"location", follower.location()};
        meters.addGauge(
            "crosscut_follower_epoch",
            "The last cut that the follower has reported",
            follower.epoch(),
            labels);
        meters.addFlag(
            "crosscut_follower_lagging",
            "Whether the follower has stopped or is over 5 s behind",
            follower.lagging(),
            labels);
      }
    }
    for (NodeStatus node : status.nodes()) {
      // An isolated node sees itself working, which would hide the view of the other two.
      if (!node.state().equals(NodeStatus.FENCED)
          && !(status.newerCutsMayExist() && node.isWorking())) {
        meters.addFlag(
            "crosscut_member_working",
            "Whether the standbys see the node working",
            node.isWorking(),
            "member",
            node.name());
      }
    }
  }

  private static void addSourceMetrics(Meters meters, ClusterStatus status) {
    Set<String> seedingSources =
        status.seeding().stream().map(SeedingSource::source).collect(Collectors.toSet());
    Set<String> forgedSources =
        status.unopenedEpochs().stream().map(UnopenedEpoch::source).collect(Collectors.toSet());
    for (SourceStatus source : status.sources()) {
      String[] labels = {"source", source.name()};
      meters.addGauge(
          "crosscut_source_lag_seconds",
          "Estimated age of the newest epoch on two standbys",
          toSeconds(source.lagMs()),
          labels);
      meters.addGauge(
          "crosscut_source_backlog_seconds",
          "Duration of the ended epochs not yet sent",
          toSeconds(source.backlogMs()),
          labels);
      meters.addGauge(
          "crosscut_source_untracked_writes",
          "Writes since the last seeding that lack a dependency; 0 while the agent does not report",
          status.untracked().writeCounts().getOrDefault(source.name(), 0L),
          labels);
      meters.addFlag(
          "crosscut_source_blocking",
          "Whether an overdue cut waits for the source",
          source.blocking(),
          labels);
      meters.addFlag(
          "crosscut_source_diverged",
          "Whether the source has lost acknowledged writes",
          source.diverged(),
          labels);
      meters.addFlag(
          "crosscut_source_seeding",
          "Whether a snapshot is being shipped",
          seedingSources.contains(source.name()),
          labels);
      meters.addFlag(
          "crosscut_source_in_standby_region",
          "Whether the round trip shows that the source shares a region with a standby",
          status.link().sourcesInStandbyRegion().contains(source.name()),
          labels);
      meters.addFlag(
          "crosscut_source_moving",
          "Whether the source is moving to another group",
          source.targetGroup() != null,
          labels);
      meters.addFlag(
          "crosscut_source_forged_token",
          "Whether the source showed an unopened epoch since its agent started",
          forgedSources.contains(source.name()),
          labels);
    }
  }

  private static @Nullable Double toSeconds(@Nullable Long milliseconds) {
    return milliseconds == null ? null : milliseconds / 1000.0;
  }
}
