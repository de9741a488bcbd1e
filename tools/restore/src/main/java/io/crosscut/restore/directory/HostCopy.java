package io.crosscut.restore.directory;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.connector.restore.HostRestoreTarget.Activation;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostProtocol.SourceDecisions;
import io.crosscut.protocol.message.HostProtocol.TransactionDecisions;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.restore.Follower;
import io.crosscut.restore.Restorer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The warm copy of one {@code [[host]]} table, which has only that host's sources. A promotion
 * renames it to the timeline's directory. One thread calls it, and an interrupt cancels a call.
 */
public final class HostCopy implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostCopy.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  private final Disk disk = new SystemDisk();
  private final ClusterConfig config;
  private final HostConfig host;
  private final Path path;
  private final CatalogClient catalog;
  private final DeltaClient deltas;
  private @Nullable OpenCopy copy;

  private final class OpenCopy {
    final RestoreDirectory directory;
    final Restorer restorer;
    final WarmCopyGuard guard;

    /** False after following, which can last for months without reading the stored data. */
    boolean isVerified;

    OpenCopy(RestoreDirectory directory) throws IOException {
      this.directory = directory;
      restorer = directory.createRestorer(catalog, deltas);
      guard = new WarmCopyGuard(catalog, directory, restorer);
    }
  }

  public HostCopy(
      ClusterConfig config, HostConfig host, CatalogClient catalog, DeltaClient deltas) {
    this.config = config;
    this.host = host;
    this.catalog = catalog;
    this.deltas = deltas;
    path = host.dataDirectory().resolve("copy");
  }

  /** Follows until an interrupt, and passes each durable cut to {@code progressListener}. */
  public void followSources(Set<String> sourceNames, LongConsumer progressListener)
      throws IOException {
    OpenCopy opened = openCopy(/* finalTimeline= */ 0);
    opened.isVerified = false;
    Follower.Listener listener =
        new Follower.Listener() {
          private long nextWarningNanos = System.nanoTime();
          private long reportedEpoch;
          private boolean wasUnavailable;

          @Override
          public void onCutDurable(long epoch, Duration maxApplyDuration) {
            if (reportedEpoch == 0) {
              LOGGER.info("following {} from cut {}", sourceNames, epoch);
            }
            // A follower that cannot read the next cut makes no progress, unlike one that has none.
            if (epoch > reportedEpoch || !wasUnavailable) {
              progressListener.accept(epoch);
            }
            reportedEpoch = epoch;
            wasUnavailable = false;
          }

          @Override
          public void onUnavailable(String cause) {
            wasUnavailable = true;
            if (System.nanoTime() - nextWarningNanos >= 0) {
              nextWarningNanos = System.nanoTime() + WARNING_INTERVAL.toNanos();
              LOGGER.warn("retrying: {}", cause);
            }
          }
        };
    new Follower(
            catalog,
            epoch -> selectSources(catalog.planRestore(epoch), sourceNames),
            opened.restorer,
            opened.guard::requireContinuedHistory,
            listener)
        .followUntil(Thread::interrupted);
  }

  /**
   * Throws unless the archive's layers of {@code sourceNames} are found, which an incomplete or
   * damaged copy needs. It does not open the copy, so any thread may call it.
   */
  public void requireEvictedLayers(Set<String> sourceNames) throws IOException {
    WatermarkReader.Reading reading = catalog.readWatermark();
    Topology topology = catalog.getTopology(reading);
    for (SequenceId stub : reading.getRetention().listStubs()) {
      if (sourceNames.contains(stub.source())
          && topology.getEpochsOf(stub.getDeltas()).contains(reading.watermark().epoch())) {
        var _ = catalog.getDeltaReader().resolveStub(stub);
      }
    }
  }

  /** Applies cut {@code epoch} to {@code sourceNames}, and returns their part of its plan. */
  public RestorePlan applyCut(Set<String> sourceNames, long epoch) throws IOException {
    RestorePlan plan = catalog.planRestore(epoch);
    OpenCopy opened = openCopy(/* finalTimeline= */ 0);
    if (mayBeLastCopy(opened, plan)) {
      archiveCopy("has writes after cut " + epoch + ", and may be their last copy");
      opened = openCopy(/* finalTimeline= */ 0);
    }
    opened.guard.requireContinuedHistory();
    RestorePlan ownPlan = selectSources(plan, sourceNames);
    opened.restorer.applyCut(ownPlan);
    opened.isVerified = true;
    return ownPlan;
  }

  /** A damaged copy cannot show which writes it has, so it counts too. */
  private boolean mayBeLastCopy(OpenCopy opened, RestorePlan plan) throws IOException {
    try {
      return opened.restorer.hasDataAfter(plan)
          && (!DroppedCuts.isNewestCutIntact(catalog.readRestorableCuts())
              || opened.restorer.findSourceOutside(catalog.readHistory()).isPresent());
    } catch (CorruptDataException _) {
      return true;
    }
  }

  /** Returns the decisions of the sources of {@code plan}, which {@link #applyCut} has returned. */
  public List<SourceDecisions> readDecisions(RestorePlan plan) throws IOException {
    List<SourceDecisions> decisions = new ArrayList<>();
    for (SourcePlan source : plan.sources()) {
      decisions.add(
          new SourceDecisions(
              source.source().name(),
              requireNonNull(copy).directory.readDecisions(source.source())));
    }
    return decisions;
  }

  /**
   * Makes the copy the startable directory of the final {@code promotion}. A repeated call
   * completes an interrupted one.
   */
  public void completeCopy(
      ClusterConfig production, Promotion promotion, TransactionDecisions decisions)
      throws IOException {
    int timeline = promotion.timeline();
    long epoch = promotion.getEpoch();
    Path timelineDirectory = host.getTimelineDirectory(timeline);
    if (!disk.exists(timelineDirectory)) {
      HostPlacement placement = requireNonNull(promotion.placement());
      Set<String> sourceNames = placement.listNodeNames(host.name());
      if (openCopy(timeline).directory.readAppliedCut().isEmpty()) {
        RestorePlan ownPlan = applyCut(sourceNames, epoch);
        OpenCopy opened = requireNonNull(copy);
        opened.restorer.syncSources();
        opened.directory.writeAppliedCut(
            AppliedCut.fromPlan(
                ownPlan,
                null,
                opened.restorer.getProgress().byteCount(),
                config.clusterId(),
                timeline));
      }
      requireNonNull(copy)
          .directory
          .completeHostServices(
              new PlacedConfig(production, placement)
                  .createConfig(
                      timeline,
                      promotion.ownerId(),
                      catalog.planRestore(epoch).sources().stream()
                          .map(SourcePlan::source)
                          .toList(),
                      decisions.breaks()),
              new Activation(
                  sourceNames,
                  decisions.decisions().stream()
                      .collect(Collectors.toMap(SourceDecisions::source, SourceDecisions::content)),
                  placement.epochKey()));
      close();
      disk.rename(path, timelineDirectory);
    }
    disk.syncDirectory(host.dataDirectory());
    try (RestoreDirectory result =
        new RestoreDirectory(timelineDirectory, config.clusterId(), true)) {
      if (result.readAppliedCut().filter(cut -> cut.epoch() == epoch).isEmpty()) {
        throw new UsageException(
            "%s is not from the promotion of cut %d; move it elsewhere"
                .formatted(timelineDirectory, epoch));
      }
    }
  }

  /**
   * Opens the copy. One whose completion has started differs from its cut, and is usable only to
   * finish {@code finalTimeline}.
   */
  private OpenCopy openCopy(int finalTimeline) throws IOException {
    if (copy == null) {
      RestoreDirectory directory = new RestoreDirectory(path, config.clusterId(), true);
      try {
        directory.requireLock();
        directory.initializeState(null);
        copy = new OpenCopy(directory);
      } catch (IOException | RuntimeException e) {
        directory.close();
        throw e;
      }
    }
    OpenCopy opened = copy;
    AppliedCut cut = opened.directory.readAppliedCut().orElse(null);
    if (cut != null && cut.timeline() != finalTimeline) {
      archiveCopy("belongs to timeline " + cut.timeline() + ", which ended before it started");
      return openCopy(finalTimeline);
    }
    if (!opened.isVerified) {
      opened.restorer.requestVerification();
    }
    return opened;
  }

  private void archiveCopy(String cause) throws IOException {
    close();
    Path archivePath = path;
    for (int number = 1; disk.exists(archivePath); number++) {
      archivePath = path.resolveSibling("former-copy-" + number);
    }
    disk.rename(path, archivePath);
    disk.syncDirectory(host.dataDirectory());
    LOGGER.warn("the warm copy {}; it is now {}, and a new one starts", cause, archivePath);
  }

  private static RestorePlan selectSources(RestorePlan plan, Set<String> sourceNames) {
    return new RestorePlan(
        plan.epoch(),
        plan.sources().stream()
            .filter(source -> sourceNames.contains(source.source().name()))
            .toList(),
        plan.breaks());
  }

  /** Releases the storage. A later call opens and verifies it again. */
  @Override
  public void close() throws IOException {
    OpenCopy opened = copy;
    copy = null;
    if (opened != null) {
      opened.directory.close();
    }
  }
}
