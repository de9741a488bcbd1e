package io.crosscut.restore.directory;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.RestorePlan;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.TestClusters;
import io.crosscut.restore.BackgroundLease;
import io.crosscut.restore.Restorer;
import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;

/** Writes the selected cut into a directory, or continues an interrupted restore there. */
public record ColdRestore(
    ClusterConfig config,
    CatalogClient catalog,
    RestoreDirectory directory,
    CutSelection selection,
    RecoveryListener listener) {
  /**
   * Returns the cut to restore. An interrupted restore keeps its cut, even if its selection now
   * names a newer one.
   */
  public long selectEpoch() throws IOException {
    RestoreState.Request request = directory.readState().map(RestoreState::request).orElse(null);
    if (request == null) {
      return selection.resolveEpoch(config, catalog, listener);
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

  /**
   * Locks the directory, and brings it to cut {@code epoch} unless an earlier run has.
   *
   * @param purpose names the lease on the cut
   * @param readsBack whether to verify the digest by reading the output
   */
  public void applyCut(long epoch, String purpose, boolean readsBack) throws IOException {
    if (directory.readAppliedCut().isPresent()) {
      directory.requireLock();
      return;
    }
    try (DeltaClient deltas = new DeltaClient(catalog);
        BackgroundLease _ =
            new BackgroundLease(config, deltas, purpose, () -> epoch, listener::printWarning)) {
      RestorePlan plan = catalog.planRestore(epoch);
      directory.validateDestinations(config, plan);
      directory.requireLock();
      directory.initializeState(new RestoreState.Request(selection.formatOption(), epoch));
      // Another run may have used the directory before this one locked it.
      if (selectEpoch() != epoch || directory.readAppliedCut().isPresent()) {
        throw directory.createRefusal("was changed by another restore; run the command again");
      }
      directory.bindToBackup(catalog.getBackupId());
      Restorer restorer = directory.createRestorer(catalog, deltas);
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
