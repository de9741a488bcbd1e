package io.crosscut.restore.directory;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.admin.Cut;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.connector.Connector;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.restore.RebuildSupport;
import io.crosscut.connector.restore.RebuildSupport.Request;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.ServerConnector;
import io.crosscut.connector.source.ContentInspection;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.restore.BackgroundLease;
import io.crosscut.restore.Restorer;
import io.crosscut.restore.listing.DependentWrites;
import io.crosscut.restore.listing.WriteList;
import io.crosscut.restore.staging.StagingTarget;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives one source of the running cluster its newest stored data. A data directory gets a {@link
 * RebuildOrigin}, with which its agent resumes the backup. A running server is loaded only while
 * its source is diverged, so that no cut has a partial load, and is then reseeded.
 *
 * @param timeout limits each wait for the source's state and for the coordinators
 */
public record SourceRebuild(
    ClusterConfig config,
    String sourceName,
    CutSelection selection,
    Path outputDirectory,
    Duration timeout,
    RecoveryListener listener) {
  /**
   * The result.
   *
   * @param epoch the marker up to which the source has its data
   * @param dataDirectory null for a source in a running server
   * @param needsReseed whether the backup resumes only after {@code crosscut reseed}, because the
   *     agent cannot read the origin
   * @param dependents null for a dry run
   */
  public record Result(
      String source,
      long epoch,
      Instant endedAt,
      long bytes,
      @Nullable String dataDirectory,
      boolean needsReseed,
      @Nullable WriteList dependents,
      boolean dryRun) {}

  private static final String DEPENDENTS_FILE = "dependents.jsonl";
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Rebuilds the source, or continues an interrupted rebuild. */
  public Result rebuildSource(boolean isDryRun) throws IOException {
    Connector connector = Connectors.getByConfig(config.getSource(sourceName));
    if (!(connector instanceof RebuildSupport || connector instanceof ServerConnector)) {
      throw new UsageException(
          "the connector of source '%s' cannot rebuild it; restore a cut, give the service that data, and run 'crosscut reseed'"
              .formatted(sourceName));
    }
    Disk disk = new SystemDisk();
    try (CatalogClient catalog = new CatalogClient(config);
        DeltaClient deltas = new DeltaClient(catalog)) {
      ClusterStatus status = awaitLostSource(catalog, connector instanceof ServerConnector);
      SourceHistory history = getHistory(catalog);
      Request request =
          new Request(
              config,
              history.definition(),
              outputDirectory,
              selectOrigin(catalog, status, history));
      RebuildSupport support = connector instanceof RebuildSupport capability ? capability : null;
      Optional<RebuildOrigin> finished = Optional.empty();
      if (support == null) {
        createDestinations(disk)
            .validateDestinations(removeSource(), List.of(history.definition()));
      } else {
        finished = support.inspectDataDirectory(disk, request);
      }
      long epoch = finished.orElse(request.origin()).restoredEpoch();
      if (epoch != request.origin().restoredEpoch() && !selectsNewestData()) {
        throw new UsageException(
            "source '%s' is already rebuilt from cut %d; move its data directory elsewhere, and repeat this command"
                .formatted(sourceName, epoch));
      }
      if (epoch < request.origin().restoredEpoch()) {
        throw new UsageException(
            "source '%s' has an earlier rebuild from epoch %d, but the backup has its data up to epoch %d; move its data directory elsewhere, and repeat this command"
                .formatted(sourceName, epoch, request.origin().restoredEpoch()));
      }
      Instant endedAt = readEndTime(deltas.getReader(), history, epoch);
      String dataDirectory = support == null ? null : support.getDataDirectory(request).toString();
      boolean needsReseed = support != null && !readsOrigin(connector);
      if (isDryRun) {
        if (finished.isEmpty()) {
          planSource(catalog, request).requireEvictedLayers(deltas.getReader());
        }
        return new Result(sourceName, epoch, endedAt, 0, dataDirectory, needsReseed, null, true);
      }
      disk.createDirectories(outputDirectory);
      long leasedEpoch = Math.min(epoch, status.savedEpoch());
      try (Closeable _ =
              disk.tryLock(outputDirectory.resolve("rebuild.lock"))
                  .orElseThrow(
                      () ->
                          new UsageException(
                              "--output " + outputDirectory + " is in use by another rebuild"));
          BackgroundLease _ =
              new BackgroundLease(
                  config,
                  deltas,
                  "rebuild " + sourceName,
                  () -> leasedEpoch,
                  listener::printWarning)) {
        catalog.declareRead("rebuild", "source %s as of epoch %d".formatted(sourceName, epoch));
        DependentWrites dependents =
            new DependentWrites(
                config, catalog, deltas.getReader(), history, epoch, /* isLossPending= */ true);
        long byteCount = 0;
        if (support == null) {
          byteCount = loadServer(disk, catalog, deltas, request, endedAt);
        } else if (finished.isEmpty()) {
          try (RestoreTarget target =
              support.openRebuildTarget(
                  disk,
                  request,
                  new OtherSourceRecords(dependents, timeout, selectsNewestData(), listener))) {
            byteCount = restoreData(catalog, deltas, request, target);
            target.completeRestore(config);
          }
        }
        listener.printProgress(
            "The data of '%s' is complete. Listing the writes that depend on lost ones."
                .formatted(sourceName));
        return new Result(
            sourceName,
            epoch,
            endedAt,
            byteCount,
            dataDirectory,
            needsReseed,
            dependents.writeFile(outputDirectory.resolve(DEPENDENTS_FILE), Topology.MAX_EPOCH),
            false);
      }
    }
  }

  /** Does not close the source, because no method may precede {@code isReady}. */
  private boolean readsOrigin(Connector connector) {
    return connector.createSource(() -> config, sourceName, new SystemClock(), new SystemDisk())
        instanceof ContentInspection;
  }

  private boolean selectsNewestData() {
    return selection.epoch() == null && selection.time() == null;
  }

  private SourceHistory getHistory(CatalogClient catalog) throws IOException {
    return catalog
        .getTopology()
        .findSource(config.getTimeline(), sourceName)
        .orElseThrow(
            () ->
                new UsageException(
                    "the backup has no source '%s' on timeline %d; see 'crosscut topology show'"
                        .formatted(sourceName, config.getTimeline())));
  }

  /** The standbys keep the last report of a lost agent for some seconds. */
  private ClusterStatus awaitLostSource(CatalogClient catalog, boolean needsBreak)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      ClusterStatus status = catalog.getStatus();
      if (status.promotion() != null) {
        throw new UsageException(
            "a promotion has ended timeline %d; use the configuration of the promoted services"
                .formatted(config.getTimeline()));
      }
      SourceHistory history = getHistory(catalog);
      if (status.newerCutsMayExist()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              CutCaveats.NEWER_CUTS_WARNING + "; start a second standby. Nothing was written");
        }
      } else if (history.state() == SourceHistory.State.DIVERGED
          || (!needsBreak && !isServing(status, history))) {
        return status;
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw new UsageException(
            (needsBreak
                    ? "source '%s' is not diverged; start its empty replacement and its agent, and"
                        + " repeat this command once status shows 'diverged'"
                    : "source '%s' is being backed up; stop its service and its agent first. For a"
                        + " copy beside production, omit --source")
                .formatted(sourceName));
      }
      Futures.sleepFor(POLL_INTERVAL);
    }
  }

  /**
   * The agent of a failed service counts too: it would remain the writer, and refuse the new one.
   */
  private boolean isServing(ClusterStatus status, SourceHistory history) {
    return status.nodes().stream()
        .anyMatch(node -> node.name().equals(history.agent()) && node.isWorking());
  }

  /**
   * The source can be ahead of the newest saved cut. Those deltas count too, because cuts with them
   * can still be saved and confirm waits.
   */
  private RebuildOrigin selectOrigin(
      CatalogClient catalog, ClusterStatus status, SourceHistory history) throws IOException {
    long replicatedEpoch =
        status.sources().stream()
            .filter(source -> source.name().equals(sourceName))
            .mapToLong(SourceStatus::replicatedEpoch)
            .max()
            .orElse(0);
    long epoch;
    if (selectsNewestData()) {
      epoch =
          Math.min(
              replicatedEpoch,
              history
                  .findCurrentBreak()
                  .map(HistoryBreak::lastClosedEpoch)
                  .orElse(replicatedEpoch));
    } else {
      epoch = selection.resolveEpoch(config, catalog, listener);
    }
    long baseEpoch = Math.min(epoch, status.savedEpoch());
    if (baseEpoch < history.getFirstEpoch()) {
      throw new UsageException(
          "no saved cut up to %d has source '%s' on timeline %d, so there is nothing to rebuild it from"
              .formatted(epoch, sourceName, config.getTimeline()));
    }
    if (!history.getGenerationAt(baseEpoch).equals(history.getGenerationAt(epoch))) {
      throw new IOException(
          "the newest seeding of source '%s' is in no saved cut yet; repeat this command once status shows that cut, or accept its loss with --cut %d"
              .formatted(sourceName, baseEpoch));
    }
    return new RebuildOrigin(
        history.timeline(),
        history.generations().getLast().firstEpoch(),
        status.savedEpoch(),
        epoch,
        replicatedEpoch);
  }

  private static Instant readEndTime(DeltaReader reader, SourceHistory history, long epoch)
      throws IOException {
    return Cut.combineDeltas(
            Map.of(
                history.getDefinitionAt(epoch),
                reader.readDeltas(history.getSequenceAt(epoch), epoch, epoch).getFirst()))
        .endedAt();
  }

  /** Extends the source's share of a saved cut to the restored marker. */
  private static RestorePlan planSource(CatalogClient catalog, Request request) throws IOException {
    long epoch = request.origin().restoredEpoch();
    List<DeltaRange> ranges =
        new ArrayList<>(
            catalog.planRestore(Math.min(epoch, request.origin().savedEpoch())).sources().stream()
                .filter(plan -> plan.source().name().equals(request.source().name()))
                .findFirst()
                .orElseThrow()
                .ranges());
    DeltaRange last = ranges.removeLast();
    ranges.add(new DeltaRange(last.sequence(), last.first(), epoch, last.initialChains()));
    return new RestorePlan(epoch, List.of(new SourcePlan(request.source(), ranges)), List.of());
  }

  private long restoreData(
      CatalogClient catalog, DeltaClient deltas, Request request, RestoreTarget target)
      throws IOException {
    Restorer restorer =
        new Restorer(_ -> planSource(catalog, request), deltas.getReader(), target, RETRY_TIMEOUT);
    restorer.requestVerification();
    try (Closeable _ = listener.showProgress("Restoring " + sourceName, restorer)) {
      restorer.applyCut(planSource(catalog, request));
      restorer.syncSources();
    }
    return restorer.getProgress().byteCount();
  }

  /** The source's own table is the destination, and has a directory that no other restore uses. */
  private ServerDestinations createDestinations(Disk disk) {
    return new ServerDestinations(
        disk, getStagingDirectory(), List.of(config.getSource(sourceName)));
  }

  private Path getStagingDirectory() {
    return outputDirectory.resolve(sourceName + ".rebuild");
  }

  /** Returns production without the source, whose server would otherwise be refused. */
  private ClusterConfig removeSource() {
    return config.withSources(
        config.sources().stream().filter(source -> !source.name().equals(sourceName)).toList());
  }

  private long loadServer(
      Disk disk, CatalogClient catalog, DeltaClient deltas, Request request, Instant endedAt)
      throws IOException {
    long byteCount;
    disk.createDirectories(getStagingDirectory());
    try (StagingTarget staging = new StagingTarget(disk, getStagingDirectory())) {
      byteCount = restoreData(catalog, deltas, request, staging);
      createDestinations(disk)
          .loadSources(List.of(request.source()), staging, endedAt)
          .forEach(listener::printWarning);
    }
    var _ =
        TopologyClient.commitChange(
            config,
            timeout,
            _ ->
                Optional.of(
                    new RequestReseed(
                        sourceName, request.origin().generation(), /* acceptsBreak= */ true)));
    disk.deleteRecursively(getStagingDirectory());
    return byteCount;
  }
}
