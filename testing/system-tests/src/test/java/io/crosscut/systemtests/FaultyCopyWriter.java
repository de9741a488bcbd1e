package io.crosscut.systemtests;

import io.crosscut.admin.CatalogClient;
import io.crosscut.audit.drill.ColdCopyWriter;
import io.crosscut.audit.drill.CopyWriter;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.Restorer;
import io.crosscut.restore.directory.AppliedCut;
import io.crosscut.restore.directory.RecoveryListener;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.UnaryOperator;

/** The drill's writer, with a fault before and after the completion of the copy. */
final class FaultyCopyWriter implements CopyWriter {
  /** A change to the directory of the copy. */
  @FunctionalInterface
  interface Fault {
    void applyTo(Path directory) throws IOException;
  }

  private final CopyWriter writer;
  private final Fault faultBefore;
  private final Fault faultAfter;

  FaultyCopyWriter(
      ClusterConfig production, CatalogClient catalog, Fault faultBefore, Fault faultAfter) {
    writer = new ColdCopyWriter(production, catalog, null, new NoOpListener());
    this.faultBefore = faultBefore;
    this.faultAfter = faultAfter;
  }

  @Override
  public AppliedCut writeCut(long epoch, Path directory, boolean readsBack) throws IOException {
    return writer.writeCut(epoch, directory, readsBack);
  }

  @Override
  public void completeCopy(
      Path directory, Instant endedAt, UnaryOperator<ClusterConfig> configEditor)
      throws IOException {
    faultBefore.applyTo(directory);
    writer.completeCopy(directory, endedAt, configEditor);
    faultAfter.applyTo(directory);
  }

  private static final class NoOpListener implements RecoveryListener {
    @Override
    public void printProgress(String line) {}

    @Override
    public void printWarning(String message) {}

    @Override
    public Closeable showProgress(String title, Restorer restorer) {
      return () -> {};
    }
  }
}
