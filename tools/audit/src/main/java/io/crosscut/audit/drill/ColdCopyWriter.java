package io.crosscut.audit.drill;

import io.crosscut.admin.CatalogClient;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.directory.AppliedCut;
import io.crosscut.restore.directory.ColdRestore;
import io.crosscut.restore.directory.CutSelection;
import io.crosscut.restore.directory.RecoveryListener;
import io.crosscut.restore.directory.RestoreDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** Writes a drill's copy with the classes that {@code crosscut restore} uses. */
public record ColdCopyWriter(
    ClusterConfig production, CatalogClient catalog, RecoveryListener listener)
    implements CopyWriter {
  @Override
  public AppliedCut writeCut(long epoch, Path directory) throws IOException {
    try (RestoreDirectory copy = openCopy(directory)) {
      new ColdRestore(
              production, catalog, copy, new CutSelection(epoch, /* time= */ null), listener)
          .applyCut(epoch, "drill", /* readsBack= */ false);
      return copy.readAppliedCut().orElseThrow();
    }
  }

  @Override
  public void completeCopy(Path directory, UnaryOperator<ClusterConfig> configEditor)
      throws IOException {
    try (RestoreDirectory copy = openCopy(directory)) {
      var _ = copy.completeServices(production, configEditor);
    }
  }

  private RestoreDirectory openCopy(Path directory) throws IOException {
    return new RestoreDirectory(directory, production.clusterId(), /* isWarmCopy= */ false);
  }
}
