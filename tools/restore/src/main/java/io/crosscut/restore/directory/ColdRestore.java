package io.crosscut.restore.directory;

import io.crosscut.admin.CutCatalog;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.RestorePlan;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.TestClusters;
import io.crosscut.restore.BackgroundLease;
import io.crosscut.restore.DataSelection;
import io.crosscut.restore.Restorer;
import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the selected cut into a directory, or continues an interrupted restore there. */
public record ColdRestore(
    ClusterConfig config,
    CutCatalog catalog,
    RestoreDirectory directory,
    CutSelection selection,
    DataSelection dataSelection,
    RecoveryListener listener) {
  /** Creates a restore of the whole cut. */
  public ColdRestore(
      ClusterConfig config,
      CutCatalog catalog,
      RestoreDirectory directory,
      CutSelection selection,
      RecoveryListener listener) {
    this(config, catalog, directory, selection, DataSelection.ALL, listener);
  }

  /**
   * Returns the cut to restore. An interrupted restore keeps its cut, even if its selection now
   * names a newer one.
   */
  public long selectEpoch() throws IOException {
    RestoreState.Request request = directory.readState().map(RestoreState::request).orElse(null);
    if (request == null) {
      return selection.resolveEpoch(config, catalog, listener);
    }
    if (!Objects.equals(request.dataSelection(), formatDataSelection())) {
      throw directory.createRefusal(
          "contains an unfinished restore of other data; finish it %s, or choose another directory"
              .formatted(
                  request.dataSelection() == null
                      ? "without --stream and --key-prefix"
                      : "with " + request.dataSelection()));
    }
    if (!request.selection().equals(selection.formatOption())
        && !Objects.equals(selection.epoch(), request.epoch())) {
      throw directory.createRefusal(
          "contains an unfinished restore of another cut; finish it with --cut "
              + request.epoch()
              + ", or choose another directory");
    }
    return request.epoch();
  }

  private @Nullable String formatDataSelection() {
    return dataSelection.isPartial() ? dataSelection.formatOptions() : null;
  }

  /** Returns the plan of cut {@code epoch}, after the checks of a dry run. */
  public RestorePlan planRestore(long epoch) throws IOException {
    RestorePlan plan = planSelectedData(epoch);
    try (DeltaClient deltas = catalog.openDeltaClient()) {
      plan.requireEvictedLayers(deltas.getReader());
    }
    return plan;
  }

  /**
   * Returns the plan of the selected data of cut {@code epoch}, if the directory can receive it.
   */
  private RestorePlan planSelectedData(long epoch) throws IOException {
    RestorePlan plan = dataSelection.selectSources(catalog.planRestore(epoch));
    directory.validateDestinations(config, plan);
    return plan;
  }

  /**
   * Locks the directory, and brings it to cut {@code epoch} unless an earlier run has.
   *
   * @param purpose names the lease on the cut, and the action in the audit log
   * @param readsBack whether to verify the digest by reading the output
   */
  public void applyCut(long epoch, String purpose, boolean readsBack) throws IOException {
    if (directory.readAppliedCut().isPresent()) {
      directory.requireLock();
      return;
    }
    try (DeltaClient deltas = catalog.openDeltaClient();
        // The configuration in an archive has no standby that could grant a lease.
        BackgroundLease _ =
            config.standbys().isEmpty()
                ? null
                : new BackgroundLease(
                    config, deltas, purpose, () -> epoch, listener::printWarning)) {
      RestorePlan plan = planSelectedData(epoch);
      directory.requireLock();
      directory.initializeState(
          new RestoreState.Request(selection.formatOption(), epoch, formatDataSelection()));
      // Another run may have used the directory before this one locked it.
      if (selectEpoch() != epoch || directory.readAppliedCut().isPresent()) {
        throw directory.createRefusal("was changed by another restore; run the command again");
      }
      directory.bindToBackup(catalog.getBackupId());
      catalog.declareRead(
          purpose,
          "cut %d%s into %s"
              .formatted(
                  epoch,
                  dataSelection.isPartial() ? " (a part)" : "",
                  directory.describeLocation()));
      Restorer restorer = directory.createRestorer(catalog, deltas, dataSelection);
      try (Closeable _ = listener.showProgress("Restoring cut " + epoch, restorer)) {
        String digest = restorer.restoreCut(plan, directory.getTemporaryFile(), readsBack);
        // A new cluster id keeps the copy out of production's history.
        directory.writeAppliedCut(
            AppliedCut.fromPlan(
                plan,
                digest,
                restorer.getProgress().byteCount(),
                TestClusters.createCopyId(config),
                1));
      }
    }
  }
}
