package io.crosscut.audit.drill;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.directory.AppliedCut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** The two steps of {@code crosscut restore}, between which a drill inspects the copy. */
public interface CopyWriter {
  /** Writes each source of a cut into the subdirectory of that name, and closes its store. */
  AppliedCut writeCut(long epoch, Path directory) throws IOException;

  /** Resolves the in-doubt transactions, and writes the configuration that starts the services. */
  void completeCopy(Path directory, UnaryOperator<ClusterConfig> configEditor) throws IOException;
}
