package io.crosscut.audit.drill;

import io.crosscut.admin.RestorePlan;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.directory.AppliedCut;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.UnaryOperator;

/** The two steps of {@code crosscut restore}, between which a drill inspects the copy. */
public interface CopyWriter {
  /** Throws a {@link io.crosscut.platform.UsageException} if {@code plan} cannot be written. */
  default void validatePlan(RestorePlan plan, Path directory) throws IOException {}

  /** Returns whether {@link #completeCopy} loads sources into running servers. */
  default boolean loadsServers() {
    return false;
  }

  /**
   * Writes each source of a cut into the subdirectory of that name, and closes its store. With
   * {@code readsBack}, also verifies the digest by reading the output.
   */
  AppliedCut writeCut(long epoch, Path directory, boolean readsBack) throws IOException;

  /** Resolves the in-doubt transactions, and writes the configuration that starts the services. */
  void completeCopy(Path directory, Instant endedAt, UnaryOperator<ClusterConfig> configEditor)
      throws IOException;
}
