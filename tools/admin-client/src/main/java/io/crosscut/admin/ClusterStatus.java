package io.crosscut.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.StorageReport;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.topology.LossAlert;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code status}.
 *
 * @param savedEpoch the newest announced cut; 0 if there is none
 * @param ageMs an upper bound on the time since that cut's epoch ended, valid when this was
 *     returned
 * @param estimatedAgeMs the age by wall clocks, if nothing proves one and {@code ageMs} is null
 * @param ageEvidence which of the two ages is present
 * @param newerCutsMayExist true if only one standby answered
 * @param failedProcesses those whose failure delays no cut
 * @param promotion present exactly in the state {@code promoted}
 */
public record ClusterStatus(
    long savedEpoch,
    @Nullable Double ageMs,
    @Nullable Double estimatedAgeMs,
    AgeEvidence ageEvidence,
    State state,
    boolean newerCutsMayExist,
    List<BlockingStream> blockingStreams,
    List<SeedingSource> seeding,
    List<UnopenedEpoch> unopenedEpochs,
    List<NodeStatus> nodes,
    @Nullable PromotionStatus promotion,
    List<SourceStatus> sources,
    List<GroupStatus> groups,
    LinkUse link,
    RestorableRange restorable,
    RetentionStatus retention,
    List<FailedProcess> failedProcesses,
    List<FollowerStatus> followers,
    UntrackedStatus untracked) {
  /** The JSON of an earlier release lacks the last three fields. */
  public ClusterStatus {
    failedProcesses = Objects.requireNonNullElse(failedProcesses, List.of());
    followers = Objects.requireNonNullElse(followers, List.of());
    untracked = Objects.requireNonNullElse(untracked, UntrackedStatus.NONE);
  }

  @JsonProperty(value = "lagging_followers", access = JsonProperty.Access.READ_ONLY)
  public List<FollowerStatus> listLaggingFollowers() {
    return followers.stream().filter(FollowerStatus::lagging).toList();
  }

  /**
   * The writes whose dependencies the backup cannot check (rule 22).
   *
   * @param cutCount the restorable cuts that add such a write
   * @param newestEpoch the newest cut that has added one, restorable or not; null if there is none
   * @param writeCounts by source, those since its last seeding, if its agent reports any
   * @param itemAges one for each source that finds untracked items only by listing them
   */
  public record UntrackedStatus(
      long cutCount,
      @Nullable Long newestEpoch,
      Map<String, Long> writeCounts,
      List<ItemAge> itemAges) {
    public static final UntrackedStatus NONE = new UntrackedStatus(0, null, Map.of(), List.of());

    /** The JSON of an earlier release lacks {@code itemAges}. */
    public UntrackedStatus {
      itemAges = Objects.requireNonNullElse(itemAges, List.of());
    }
  }

  /**
   * The second age of a bucket: the newest cut has all its objects, also the untracked ones, that
   * were acknowledged before {@code epoch} ended.
   *
   * @param epoch null if the standbys have not answered
   * @param ageMs an upper bound on the time since then; null if nothing proves one
   */
  public record ItemAge(String source, @Nullable Long epoch, @Nullable Long ageMs) {}

  /** The service of the source {@code name}, or the spare of the agent {@code name}. */
  public record FailedProcess(Kind kind, String name) {
    /** The processes that only an agent reports. */
    public enum Kind {
      @JsonProperty("service")
      SERVICE,
      @JsonProperty("spare")
      SPARE
    }
  }

  /**
   * The warm copy at {@code location}, a host and directory.
   *
   * @param epoch the last cut that its follower has reported as applied
   * @param lagging whether that cut is over 5 s behind, as it is once the follower has stopped
   */
  public record FollowerStatus(String location, long epoch, boolean lagging) {}

  /** The summary of a status, from best to worst. */
  public enum State {
    /** The newest cut is under one second old, and every node is healthy. */
    @JsonProperty("healthy")
    HEALTHY,
    /**
     * The newest cut is under one second old, but a node or a follower is down or catching up, a
     * copy of a source is running, or new cuts are flagged.
     */
    @JsonProperty("degraded")
    DEGRADED,
    /** The newest cut is not proven to be under one second old. */
    @JsonProperty("stale")
    STALE,
    /** No cut is saved yet. */
    @JsonProperty("empty")
    EMPTY,
    /** A source has lost history, so no cut is saved until it is reseeded. */
    @JsonProperty("diverged")
    DIVERGED,
    /**
     * A promotion has ended the configuration's timeline, whose services are no longer backed up.
     */
    @JsonProperty("promoted")
    PROMOTED;

    public boolean isFresh() {
      return this == HEALTHY || this == DEGRADED;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The basis of an age. */
  public enum AgeEvidence {
    /** Monotonic clocks and message order prove the age. */
    @JsonProperty("monotonic")
    MONOTONIC,
    /** The age compares two hosts' wall clocks and is an estimate. */
    @JsonProperty("wall_clock")
    WALL_CLOCK,
    @JsonProperty("none")
    NONE
  }

  /** The last epoch that a source showed before it was opened, since its agent started. */
  public record UnopenedEpoch(String source, long epoch) {}

  /** A stream whose marker for the next cut is overdue. */
  public record BlockingStream(String stream, String reason) {}

  /**
   * A source whose snapshot is being shipped. Sizes are before compression, and the total is an
   * estimate.
   */
  public record SeedingSource(String source, long sentBytes, long totalBytes) {}

  /**
   * The newest promotion, which has started {@code timeline}.
   *
   * @param finalEpoch the cut that {@code timeline} continues; null while the promotion is
   *     unfinished
   * @param location the host and directory of the promoted services; null like {@code finalEpoch}
   */
  public record PromotionStatus(
      int endedTimeline, int timeline, @Nullable Long finalEpoch, @Nullable String location) {}

  /**
   * One source. Its streams are shipped together, so they share these values.
   *
   * @param targetGroup the group to which the source is moving, if it is
   * @param replicatedEpoch the newest epoch that two standbys have of it
   * @param lagMs the estimated time since that epoch ended; null if the newest cut has no age
   * @param backlogMs the duration of the ended epochs that the agent has yet to send; null if it
   *     does not report
   * @param blocking whether its streams are among the blocking ones
   * @param empty whether a diverged source has no data; null if it is not diverged, or unknown
   * @param refusedCopies the clones and second agents that are running
   */
  public record SourceStatus(
      String name,
      int group,
      @Nullable Integer targetGroup,
      long replicatedEpoch,
      @Nullable Long lagMs,
      @Nullable Long backlogMs,
      long sentBytesPerS,
      boolean blocking,
      boolean diverged,
      @Nullable Boolean empty,
      List<RefusedCopy> refusedCopies,
      List<String> streams) {
    /** The JSON of version 1.0.0 has no {@code refused_copies}. */
    public SourceStatus {
      refusedCopies = Objects.requireNonNullElse(refusedCopies, List.of());
    }
  }

  /** A replica group, and how many of its nodes answer and store new data. A cut needs two. */
  public record GroupStatus(int group, int storingNodeCount) {}

  /**
   * The traffic to the standby region.
   *
   * @param sentBytesPerS the compressed payload of all agents over the last few seconds
   * @param capacityBytesPerS known only for an emulated link
   * @param backlogMs the greatest backlog of a source; null while that of any source is unknown
   * @param sourcesInStandbyRegion the sources whose round trip to a standby is too short for a link
   *     between regions
   */
  public record LinkUse(
      long sentBytesPerS,
      @Nullable Long capacityBytesPerS,
      @Nullable Long backlogMs,
      List<String> sourcesInStandbyRegion) {
    /** The JSON of an earlier release lacks the last field. */
    public LinkUse {
      sourcesInStandbyRegion = Objects.requireNonNullElse(sourcesInStandbyRegion, List.of());
    }
  }

  /** Saved cuts of whose {@code source} no reachable standby has an intact copy. */
  public record LostRange(String source, long first, long last) {}

  /**
   * The cuts within retention, from {@code firstEpoch} to {@code lastEpoch}; both 0 if there is
   * none.
   *
   * @param spanMs the duration of the range without its gaps, estimated from the epoch interval
   * @param heldEpochs these are restorable even before {@code firstEpoch}
   * @param firstFlaggedEpoch cuts from here on may not be causally closed, because a source lost
   *     data; null once every break is acknowledged
   */
  public record RestorableRange(
      long firstEpoch,
      long lastEpoch,
      long spanMs,
      List<IntervalSet.Range> gaps,
      List<LostRange> lost,
      List<Long> heldEpochs,
      @Nullable Long firstFlaggedEpoch,
      List<LossAlert> alerts) {
    /** The JSON of an earlier release lacks {@code alerts}. */
    public RestorableRange {
      alerts = Objects.requireNonNullElse(alerts, List.of());
    }
  }

  /**
   * How long cuts stay restorable.
   *
   * @param effectiveS null until the catalog has had a leader
   * @param pendingS the value in the reader's configuration, if that is not in effect
   * @param provisionalHold the cut that is held while a source may have an unreported break
   * @param archive null without one
   */
  public record RetentionStatus(
      @Nullable Double effectiveS,
      @Nullable Double pendingS,
      @Nullable Long provisionalHold,
      @Nullable ArchiveStatus archive) {
    static RetentionStatus create(Retention retention, ClusterConfig config) {
      Retention.Policy policy = retention.getPolicy();
      Duration configured = config.getRetention();
      long periodMs = policy.periodMs();
      return new RetentionStatus(
          periodMs == 0 ? null : periodMs / 1e3,
          periodMs == configured.toMillis() ? null : configured.toMillis() / 1e3,
          policy.provisionalEpoch() == 0 ? null : policy.provisionalEpoch(),
          ArchiveStatus.create(retention, config.archive()));
    }
  }

  /**
   * The archive, as the catalog knows it.
   *
   * @param pendingS as in {@link RetentionStatus}
   * @param firstEpoch the oldest archived cut that needs no hold; 0 without one, like {@code
   *     lastEpoch}
   * @param alert why cuts are not being archived
   */
  public record ArchiveStatus(
      double effectiveS,
      @Nullable Double pendingS,
      long firstEpoch,
      long lastEpoch,
      @Nullable String alert) {
    static @Nullable ArchiveStatus create(Retention retention, @Nullable ArchiveConfig config) {
      ArchiveState archive = retention.getPolicy().archive();
      if (archive == null) {
        return null;
      }
      IntervalSet cuts = retention.listArchivedCuts();
      long configuredMs = config == null ? archive.periodMs() : config.getRetention().toMillis();
      return new ArchiveStatus(
          archive.periodMs() / 1e3,
          configuredMs == archive.periodMs() ? null : configuredMs / 1e3,
          Math.min(cuts.findFirstPresent(archive.floorEpoch()), cuts.getLast()),
          cuts.getLast(),
          archive.alert().isEmpty() ? null : archive.alert());
    }
  }

  /**
   * One node as the standbys see it. Only a standby has a group, and only one that answers has the
   * three values of its disk.
   *
   * @param version null while the node does not report
   * @param obstacle what keeps a standby from recovering, and the remedy
   */
  public record NodeStatus(
      String name,
      Role role,
      String state,
      @Nullable Integer group,
      @Nullable Long diskBytes,
      @Nullable Long diskLimitBytes,
      @Nullable Boolean compacting,
      @Nullable NodeVersion version,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String obstacle) {
    public static final String UP = "up";
    public static final String LEADER = "leader";
    public static final String FOLLOWER = "follower";
    public static final String UNREACHABLE = "unreachable";
    public static final String FENCED = "fenced";

    /** The node answers, but does not persist what the others decide, as with a hung disk. */
    public static final String LAGGING = "lagging";

    /** Exceeds the age of a report that a status still uses. */
    private static final Duration MAX_LAG = Duration.ofSeconds(5);

    private static final Set<String> WORKING_STATES =
        Set.of(UP, "shipping", "candidate", LEADER, FOLLOWER);

    public NodeStatus(String name, Role role, String state) {
      this(name, role, state, null);
    }

    NodeStatus(String name, Role role, String state, @Nullable NodeVersion version) {
      this(name, role, state, null, null, null, null, version, null);
    }

    /** Returns the status of the standby that has sent the detailed {@code report}. */
    static NodeStatus ofStandby(
        StandbyConfig standby,
        NodeReport report,
        IntervalSet savedEpochs,
        LostCuts lostCuts,
        Duration epochInterval) {
      StorageReport storage = report.storage();
      return new NodeStatus(
          standby.name(),
          Role.STANDBY,
          formatState(report, savedEpochs, lostCuts, epochInterval),
          standby.getGroup(),
          storage.usedBytes(),
          storage.limitBytes(),
          storage.compacting(),
          report.versions().get(standby.name()),
          report.obstacle());
    }

    public static String formatState(AgentState state) {
      return state.name().toLowerCase(Locale.ROOT);
    }

    /**
     * Returns the state of the standby that has sent the detailed {@code report}. No peer can
     * repair {@code lostCuts}, so lacking them is no lag.
     */
    public static String formatState(NodeReport report, LostCuts lostCuts, Duration epochInterval) {
      return formatState(report, IntervalSet.EMPTY, lostCuts, epochInterval);
    }

    /** Also compares the node with the cluster's {@code savedEpochs}, which it may not know. */
    private static String formatState(
        NodeReport report, IntervalSet savedEpochs, LostCuts lostCuts, Duration epochInterval) {
      if (report.recovering()) {
        return "recovering";
      }
      if (isLagging(report, savedEpochs, epochInterval)) {
        return LAGGING;
      }
      if (report.storage().full()) {
        return "full";
      }
      long missingEpoch =
          report.storage().missingCuts().subtract(lostCuts.getEpochs()).findFirstPresent(0);
      long lagEpochs = Math.max(0, report.watermark().epoch() - missingEpoch);
      return report.storage().catalogRecovering()
              || lagEpochs * epochInterval.toMillis() > StatusBuilder.OVERDUE_MARGIN_MS
          ? "repairing"
          : UP;
    }

    /** Returns whether the durable watermark in {@code report} is far behind the saved cuts. */
    static boolean isLagging(NodeReport report, IntervalSet savedEpochs, Duration epochInterval) {
      return isLagging(
          report.watermark().epoch(),
          savedEpochs.unite(report.storage().missingCuts()),
          epochInterval);
    }

    /**
     * Counts the {@code savedEpochs} after {@code knownEpoch}, because a gap need not take time.
     */
    static boolean isLagging(long knownEpoch, IntervalSet savedEpochs, Duration epochInterval) {
      return savedEpochs.subtract(IntervalSet.ofRange(0, knownEpoch)).listRanges().stream()
              .mapToLong(range -> range.last() - range.first() + 1)
              .sum()
          > MAX_LAG.dividedBy(epochInterval) + 1;
    }

    public static boolean isWorkingState(String state) {
      return WORKING_STATES.contains(state);
    }

    public boolean isWorking() {
      return isWorkingState(state);
    }
  }
}
