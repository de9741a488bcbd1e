package io.crosscut.restore.directory;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.connector.restore.RebuildSupport.LaterRecords;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.restore.DeltaScanner;
import io.crosscut.restore.listing.DependentWrites;
import io.crosscut.restore.listing.StoredDeltas;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * What the backup has of the other sources after the marker of a {@link SourceRebuild}.
 *
 * @param selectsNewestData whether the operator has chosen no cut, and so accepted no loss
 */
record OtherSourceRecords(
    DependentWrites dependents,
    Duration timeout,
    boolean selectsNewestData,
    RecoveryListener listener)
    implements LaterRecords {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Override
  public Duration getTimeout() {
    return timeout;
  }

  /**
   * An empty source has lost its commits, and serves nothing. Any other diverged one can commit
   * without shipping, so it is awaited until it is seeded again.
   */
  @Override
  public List<SourceTopology> awaitSources(String service) throws IOException {
    CatalogClient catalog = dependents.catalog();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Map<String, SourceTopology> sourcesByName =
        listOtherSources(service).stream()
            .collect(Collectors.toMap(SourceHistory::getName, SourceHistory::definition));
    OptionalLong openEpoch = OptionalLong.empty();
    while (true) {
      if (openEpoch.isEmpty()) {
        openEpoch =
            catalog.readWatermark().reports().stream()
                .flatMap(report -> report.coordinators().values().stream())
                .filter(report -> report.state().equals(ClusterStatus.NodeStatus.LEADER))
                .mapToLong(CoordinatorReport::openEpoch)
                .max();
      }
      long awaitedEpoch = openEpoch.orElse(Topology.MAX_EPOCH);
      List<SourceStatus> sources =
          catalog.getStatus().sources().stream()
              .filter(source -> sourcesByName.containsKey(source.name()))
              .filter(source -> !(source.diverged() && Boolean.TRUE.equals(source.empty())))
              .toList();
      List<String> laggingNames =
          sources.stream()
              .filter(source -> source.diverged() || source.replicatedEpoch() <= awaitedEpoch)
              .map(SourceStatus::name)
              .toList();
      if (laggingNames.isEmpty()) {
        return sources.stream().map(SourceStatus::name).map(sourcesByName::get).toList();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "source '%s' has open transactions, which %s may have committed after the last data that the standbys have. Start those services, their agents and the coordinators, and repeat this command. Start one that must be rebuilt too with an empty directory; run 'crosscut reseed' for a diverged one that keeps its data"
                .formatted(getSourceName(), laggingNames));
      }
      Futures.sleepFor(POLL_INTERVAL);
    }
  }

  @Override
  public void scanRecords(String service, RecordSink sink) throws IOException {
    var _ = awaitSources(service);
    for (StoredDeltas range :
        dependents.listLaterDeltas(dependents.restoredEpoch() + 1, Topology.MAX_EPOCH)) {
      if (range.source().definition().service().equals(service)) {
        DeltaScanner.scanRecords(
            dependents.reader(),
            range.sequence(),
            range.epochs(),
            (_, streamIndex, bytes, offset, length) ->
                sink.acceptRecord(streamIndex, bytes, offset, length));
      }
    }
  }

  @Override
  public void requireAllRecords(String service, List<String> keys) throws IOException {
    List<String> reseededNames =
        listOtherSources(service).stream()
            .filter(this::hasLaterSeeding)
            .map(SourceHistory::getName)
            .toList();
    if (reseededNames.isEmpty()) {
      return;
    }
    String problem =
        "source '%s' has open transactions with the keys %s, which %s may have committed before a seeding that has replaced the records"
            .formatted(getSourceName(), keys, reseededNames);
    if (selectsNewestData) {
      throw new UsageException(
          "%s. To abort them on '%s', repeat this command with --cut %d"
              .formatted(
                  problem,
                  getSourceName(),
                  Math.min(
                      dependents.restoredEpoch(), dependents.catalog().getStatus().savedEpoch())));
    }
    listener.printWarning(problem + "; check their other rows, because these will be aborted");
  }

  /** The seeding after a rebuild has no commit that the earlier records lack. */
  private boolean hasLaterSeeding(SourceHistory source) {
    List<Generation> generations = source.generations();
    return generations.subList(0, generations.size() - 1).stream()
        .filter(ended -> source.getEpochsOf(ended).getLast() >= dependents.restoredEpoch())
        .anyMatch(
            ended ->
                source.breaks().stream()
                    .noneMatch(
                        loss -> loss.generation() == ended.firstEpoch() && loss.isRebuilt()));
  }

  private List<SourceHistory> listOtherSources(String service) throws IOException {
    return dependents.catalog().getTopology().listCurrentSources().stream()
        .filter(source -> source.definition().service().equals(service))
        .filter(source -> !source.getName().equals(getSourceName()))
        .toList();
  }

  private String getSourceName() {
    return dependents.lostSource().getName();
  }
}
