package io.crosscut.bench.services;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.check.RecordBatcher;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** The services into which one cut is restored. Closing it stops them. */
public interface RestoreDestination extends Closeable {
  /** Returns the options that {@code crosscut restore} needs besides {@code --output}. */
  List<String> listRestoreOptions();

  /**
   * Starts the services on the restore's {@code outputDirectory}, and reads every record back.
   *
   * @param resumeConsumers whether to also consume from each group's restored offsets
   * @param batcherFactory returns the receiver of a stream's records
   */
  void readRecords(
      Path outputDirectory,
      List<ChainSpec.Consume> consumers,
      boolean resumeConsumers,
      Function<String, RecordBatcher> batcherFactory)
      throws IOException, InterruptedException;
}
