package io.crosscut.audit.drill;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.RestorePlan;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.directory.AppliedCut;
import io.crosscut.restore.directory.ColdRestore;
import io.crosscut.restore.directory.CutSelection;
import io.crosscut.restore.directory.RecoveryListener;
import io.crosscut.restore.directory.RestoreDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes a drill's copy with the classes that {@code crosscut restore} uses.
 *
 * @param destinations the tables of {@code --destination}; null without that option
 */
public record ColdCopyWriter(
    ClusterConfig production,
    CatalogClient catalog,
    @Nullable List<SourceConfig> destinations,
    RecoveryListener listener)
    implements CopyWriter {
  @Override
  public void validatePlan(RestorePlan plan, Path directory) throws IOException {
    try (RestoreDirectory copy = openCopy(directory)) {
      copy.validateDestinations(production, plan);
    }
  }

  @Override
  public boolean loadsServers() {
    return destinations != null && !destinations.isEmpty();
  }

  @Override
  public AppliedCut writeCut(long epoch, Path directory, boolean readsBack) throws IOException {
    try (RestoreDirectory copy = openCopy(directory)) {
      new ColdRestore(
              production, catalog, copy, new CutSelection(epoch, /* time= */ null), listener)
          .applyCut(epoch, "drill", readsBack);
      return copy.readAppliedCut().orElseThrow();
    }
  }

  @Override
  public void completeCopy(
      Path directory, Instant endedAt, UnaryOperator<ClusterConfig> configEditor)
      throws IOException {
    try (RestoreDirectory copy = openCopy(directory)) {
      var _ = copy.completeServices(production, configEditor, endedAt, listener::printWarning);
    }
  }

  private RestoreDirectory openCopy(Path directory) throws IOException {
    return new RestoreDirectory(
        directory, production.clusterId(), /* isWarmCopy= */ false, destinations);
  }
}
