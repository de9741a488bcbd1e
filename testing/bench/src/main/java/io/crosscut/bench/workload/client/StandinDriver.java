package io.crosscut.bench.workload.client;

import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import java.time.Duration;

/** Gives each client its own connections to the stand-ins in {@code directory}. */
public record StandinDriver(ServiceDirectory directory) implements ServiceDriver {
  /** A request that timed out could not be retried with the same identity, so none may time out. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofDays(365);

  @Override
  public ServiceDirectory getDirectory() {
    return directory;
  }

  @Override
  public ServiceClient createClient(ServiceDirectory currentDirectory) {
    return new StandinServiceClient(new StandinClient(currentDirectory, OUTAGE_TIMEOUT));
  }

  @Override
  public String getCommitStream(String partitionStream, String group) {
    return partitionStream;
  }

  @Override
  public boolean isExternal() {
    return false;
  }

  @Override
  public void close() {}
}
