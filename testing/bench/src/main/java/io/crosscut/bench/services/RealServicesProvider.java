package io.crosscut.bench.services;

import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.workload.client.ServiceDriver;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ServiceLoader;

/** Runs and reaches unmodified servers. Its module has their launchers and drivers. */
public interface RealServicesProvider {
  static RealServicesProvider loadProvider() {
    return ServiceLoader.load(
            RealServicesProvider.class, RealServicesProvider.class.getClassLoader())
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "--services real needs crosscut-real-services in lib/bench; unpack the whole"
                        + " archive"));
  }

  /**
   * Installs the servers if necessary, starts them on {@code directory}, and creates the streams of
   * {@code plan}. They end with this process at the latest.
   */
  Services startServices(Path directory, ClusterPlan plan) throws IOException, InterruptedException;

  /** Connects to the servers of {@code config}, which {@link #startServices} has prepared. */
  ServiceDriver createDriver(ClusterConfig config) throws IOException;
}
