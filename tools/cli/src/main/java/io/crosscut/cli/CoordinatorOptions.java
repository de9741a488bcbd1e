package io.crosscut.cli;

import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of a command that asks the coordinators' leader. */
final class CoordinatorOptions {
  @Option(
      names = "--timeout",
      defaultValue = "15s",
      paramLabel = "DURATION",
      description = "How long to wait for the coordinators. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  TopologyClient.Result commitChange(ClusterConfig config, TopologyClient.ChangeFactory factory)
      throws IOException {
    if (config.coordinators().isEmpty()) {
      throw new UsageException(
          "the configuration has no [[coordinator]] table; use the file of the backed-up cluster");
    }
    return TopologyClient.commitChange(config, timeout, factory);
  }
}
