package io.crosscut.bench.run;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.bench.services.Services;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.check.Observations;
import io.crosscut.bench.workload.check.Observations.AgeSample;
import io.crosscut.bench.workload.check.Observations.Announcement;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CatalogProtocol;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Watches the backup from beside the standbys, on the runner's monotonic clock: announcements as
 * they happen, the status every 10 ms, and each new cut's markers. A standby outage is part of the
 * experiment, so failed requests are only repeated.
 */
public final class BackupObserver implements AutoCloseable {
  private static final Duration STATUS_PERIOD = Duration.ofMillis(10);

  private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofMillis(500);
  private static final Duration PROGRESS_PERIOD = Duration.ofMillis(250);
  private static final Duration LISTING_PERIOD = Duration.ofSeconds(1);

  /** The last one has the newest configuration. Requests may still run on the others. */
  private final List<CatalogClient> catalogs = new CopyOnWriteArrayList<>();

  private final BackgroundTasks tasks = new BackgroundTasks();
  private final List<Announcement> announcements = new ArrayList<>();
  private final List<AgeSample> ages = new ArrayList<>();
  private final CutLog cuts;

  private final StatusLog statuses = new StatusLog();
  private volatile long savedEpoch;
  private volatile @Nullable ClusterStatus latestStatus;

  public BackupObserver(ClusterConfig config, Services services) {
    catalogs.add(new CatalogClient(config));
    cuts = new CutLog(catalogs::getLast, config.getRetention(), services);
  }

  /** Makes later requests use the replica groups of {@code config}. */
  public void updateConfig(ClusterConfig config) {
    CatalogClient catalog = new CatalogClient(config);
    try { // Connecting must not delay an observation.
      var _ = catalog.readWatermark();
    } catch (IOException _) { // No standby answers.
    }
    catalogs.add(catalog);
  }

  public void start() {
    tasks.startPeriodicTask("announcements", Duration.ZERO, this::awaitAnnouncement);
    tasks.startPeriodicTask("status", STATUS_PERIOD, this::pollStatus);

    tasks.startPeriodicTask("cuts", LISTING_PERIOD, cuts::refreshCuts);
    tasks.startPeriodicTask("progress", PROGRESS_PERIOD, this::pollReports);
  }

  /** Returns the newest announced cut; 0 if there is none. */
  public long getSavedEpoch() {
    return savedEpoch;
  }

  /** Returns the newest cut that was announced at or before {@code nanos}; 0 if there is none. */
  public synchronized long getSavedEpochAt(long nanos) {
    return announcements.stream()
        .filter(announcement -> announcement.observedNanos() <= nanos)
        .mapToLong(Announcement::epoch)
        .max()
        .orElse(0);
  }

  synchronized @Nullable Long findFirstAnnouncementNanos() {
    return announcements.isEmpty() ? null : announcements.getFirst().observedNanos();
  }

  public Optional<ClusterStatus> findLatestStatus() {
    return Optional.ofNullable(latestStatus);
  }

  /** Returns the coordinator that most recently began to report itself as the leader. */
  public Optional<String> findLeader() {
    return statuses.findLeader();
  }

  /** Returns whether the latest status shows one leader and two followers. */
  public boolean areCoordinatorsWorking() {
    return findLatestStatus().stream()
        .flatMap(status -> status.nodes().stream())
        .filter(node -> node.role() == Role.COORDINATOR)
        .map(NodeStatus::state)
        .sorted()
        .toList()
        .equals(List.of(NodeStatus.FOLLOWER, NodeStatus.FOLLOWER, NodeStatus.LEADER));
  }

  /** Returns whether two standbys confirm the watermark. */
  public boolean isCatalogAnswering() {
    try {
      return catalogs.getLast().readWatermark().confirmed();
    } catch (IOException _) {
      return false;
    }
  }

  CutLog getCuts() {
    return cuts;
  }

  StatusLog getStatuses() {
    return statuses;
  }

  /**
   * Ends the observation and returns it. Without {@code hasQuorum}, the newest cuts need not be
   * listed.
   */
  Observations stopObserving(
      NavigableMap<Long, Long> nanosByOpenEpoch, List<Interval> quorumOutages, boolean hasQuorum)
      throws IOException {
    tasks.close();
    tasks.requireNoFailure();
    cuts.refreshCuts();
    List<Observations.Gap> unlistedRanges = new ArrayList<>(cuts.listUnrestorableRanges());
    if (!hasQuorum && !cuts.listCuts().isEmpty()) {
      unlistedRanges.add(new Observations.Gap(cuts.listCuts().getLast().epoch() + 1, savedEpoch));
    }
    synchronized (this) {
      return new Observations(
          List.copyOf(announcements),
          cuts.listCuts().stream()
              .map(
                  cut ->
                      cuts.toMarkers(
                          cut,
                          Optional.ofNullable(nanosByOpenEpoch.higherEntry(cut.epoch()))
                              .map(Map.Entry::getValue)
                              .orElse(null)))
              .toList(),
          List.copyOf(ages),
          unlistedRanges,
          cuts.listExpiries(),
          quorumOutages);
    }
  }

  @Override
  public void close() {
    tasks.close();
    catalogs.forEach(CatalogClient::close);
  }

  private void awaitAnnouncement() throws InterruptedException {
    long knownEpoch = savedEpoch;
    try {
      long epoch = catalogs.getLast().awaitSavedEpochAbove(knownEpoch, ANNOUNCEMENT_TIMEOUT);
      recordEpoch(epoch, knownEpoch);
      if (epoch > knownEpoch) {
        return;
      }
    } catch (IOException _) {
      // No standby answers.
    }
    Thread.sleep(STATUS_PERIOD);
  }

  private void pollStatus() {
    long knownEpoch = savedEpoch;
    long requestedNanos = System.nanoTime();
    ClusterStatus status;
    try {
      status = catalogs.getLast().getStatus();
    } catch (IOException _) {
      latestStatus = null;
      return;
    }
    if (!status.newerCutsMayExist()) {
      recordEpoch(status.savedEpoch(), knownEpoch);
    }
    if (status.ageMs() != null) {
      synchronized (this) {
        ages.add(new AgeSample(requestedNanos, status.savedEpoch(), status.ageMs()));
      }
    }
    statuses.addStatus(System.nanoTime(), status);
    latestStatus = status;
  }

  /** Records an advance, and an answer below {@code knownEpoch}, which preceded the request. */
  private synchronized void recordEpoch(long epoch, long knownEpoch) {
    if (epoch > savedEpoch || epoch < knownEpoch) {
      announcements.add(new Announcement(epoch, System.nanoTime()));
      savedEpoch = Math.max(savedEpoch, epoch);
    }
  }

  private void pollReports() {
    try {
      List<CatalogProtocol.NodeReport> reports = catalogs.getLast().readWatermark().reports();
      reports.stream()
          .flatMap(report -> report.coordinators().values().stream())
          .filter(coordinator -> coordinator.state().equals(NodeStatus.LEADER))
          .forEach(leader -> statuses.addLeaderTerm(leader.term()));
      findLatestStatus()
          .ifPresent(
              status ->
                  statuses.addReproducibleEpochs(
                      System.nanoTime(),
                      status.sources().stream()
                          .collect(
                              Collectors.toMap(
                                  ClusterStatus.SourceStatus::name,
                                  ClusterStatus.SourceStatus::replicatedEpoch))));
    } catch (IOException _) {
      // No standby answers.
    }
  }
}
