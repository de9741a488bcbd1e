package io.crosscut.restore.directory;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.decision.Lease;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.restore.Restorer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A warm copy that a promotion has taken over from its follower. */
final class FollowedDirectory implements Closeable {
  private static final Duration MAX_CATCH_UP_TIME = Duration.ofSeconds(1);
  private static final int MAX_CATCH_UP_COUNT = 4;

  private final RestoreDirectory directory;
  private final ClusterConfig production;
  private @Nullable DeltaClient deltas;
  private @Nullable Restorer restorer;

  private FollowedDirectory(RestoreDirectory directory, ClusterConfig production) {
    this.directory = directory;
    this.production = production;
  }

  /**
   * Stops the follower of {@code outputDirectory}, waits for any concurrent promotion, and locks
   * the directory. An absent or empty directory is a copy that lacks everything.
   *
   * @throws UsageException if the directory contains anything else
   */
  static FollowedDirectory takeOver(Path outputDirectory, ClusterConfig production)
      throws IOException {
    RestoreDirectory directory =
        new RestoreDirectory(outputDirectory, production.clusterId(), true);
    FollowedDirectory followed = new FollowedDirectory(directory, production);
    try {
      new FollowerControl(outputDirectory).lockForPromotion(directory);
      directory.initializeState(null);
      return followed;
    } catch (IOException | RuntimeException e) {
      followed.close();
      throw e;
    }
  }

  /**
   * Refuses a directory that was promoted, unless that was to {@code timeline} at {@code
   * finalEpoch}, which is null before that promotion is committed.
   */
  void requireNoOtherPromotion(int timeline, @Nullable Long finalEpoch) throws IOException {
    AppliedCut cut = directory.readAppliedCut().orElse(null);
    if (cut != null
        && (finalEpoch == null || cut.epoch() != finalEpoch || cut.timeline() != timeline)) {
      throw directory.createRefusal(
          "was promoted to timeline "
              + cut.timeline()
              + " at cut "
              + cut.epoch()
              + "; choose another directory");
    }
  }

  boolean hasFinalCut() throws IOException {
    return directory.readAppliedCut().isPresent();
  }

  /**
   * Durably applies the newest saved cut, repeats that while it takes long, and returns the last
   * plan. Only reading a cut proves that it restores, and a fence cannot be undone.
   */
  RestorePlan applyNewestCut(CatalogClient catalog, DecisionClient decisions) throws IOException {
    for (int count = 1; ; count++) {
      long startNanos = System.nanoTime();
      RestorePlan plan = applyCut(catalog, decisions, catalog.readWatermark().watermark().epoch());
      if (count == MAX_CATCH_UP_COUNT
          || System.nanoTime() - startNanos < MAX_CATCH_UP_TIME.toNanos()) {
        return plan;
      }
    }
  }

  /** Durably applies cut {@code epoch}, unless that would delete the last copy of later writes. */
  RestorePlan applyEarlierCut(CatalogClient catalog, DecisionClient decisions, long epoch)
      throws IOException {
    if (!DroppedCuts.isNewestCutIntact(catalog.readRestorableCuts())
        && getRestorer(catalog).hasDataAfter(catalog.planRestore(epoch))) {
      throw directory.createRefusal(
          "has writes after cut "
              + epoch
              + ", and may be their last copy; keep it, and choose a new directory");
    }
    return applyCut(catalog, decisions, epoch);
  }

  private RestorePlan applyCut(CatalogClient catalog, DecisionClient decisions, long epoch)
      throws IOException {
    Restorer opened = getRestorer(catalog);
    new WarmCopyGuard(catalog, directory, opened).requireContinuedHistory();
    RestorePlan plan;
    try (Lease lease = decisions.acquireLease(epoch, PutLease.PROMOTION_PURPOSE)) {
      lease.watchProgress(requireNonNull(deltas)::getReadCount);
      plan = catalog.planRestore(epoch);
      opened.applyCut(plan);
    } catch (DataUnavailableException e) {
      // The failed reads have made the standbys check the data, so they can name an intact cut.
      catalog.readRestorableCuts().requireRestorable(epoch);
      throw e;
    }
    opened.syncSources();
    return plan;
  }

  /** See {@link RestoreDirectory#validateServices}. */
  ClusterConfig validateServices(
      RestorePlan plan, int timeline, UnaryOperator<ClusterConfig> configEditor)
      throws IOException {
    return directory.validateServices(
        production,
        AppliedCut.fromPlan(plan, null, 0, production.clusterId(), timeline),
        configEditor);
  }

  /**
   * Applies what the copy lacks of cut {@code finalEpoch}, makes it startable as {@code timeline}
   * of the production cluster, and returns its configuration file. A repeated call completes an
   * interrupted one, and otherwise changes nothing.
   *
   * @param configEditor adds to a configuration that has only the sources
   */
  Path finishPromotion(
      CatalogClient catalog,
      long finalEpoch,
      int timeline,
      UnaryOperator<ClusterConfig> configEditor)
      throws IOException {
    if (!hasFinalCut()) {
      RestorePlan plan = catalog.planRestore(finalEpoch);
      Restorer opened = getRestorer(catalog);
      opened.applyCut(plan);
      opened.syncSources();
      directory.writeAppliedCut(
          AppliedCut.fromPlan(
              plan, null, opened.getProgress().byteCount(), production.clusterId(), timeline));
    }
    return directory.completeServices(production, configEditor);
  }

  private Restorer getRestorer(CatalogClient catalog) throws IOException {
    if (restorer == null) {
      deltas = new DeltaClient(catalog);
      restorer = directory.createRestorer(catalog, deltas);
      restorer.requestVerification();
    }
    return restorer;
  }

  @Override
  public void close() throws IOException {
    try (DeltaClient _ = deltas) {
      directory.close();
    }
  }
}
