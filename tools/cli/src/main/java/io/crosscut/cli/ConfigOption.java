package io.crosscut.cli;

import io.crosscut.connector.Connectors;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.session.ProcessAddresses;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --config} option. */
public final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's crosscut.toml.")
  public Path file;

  private @Nullable ClusterConfig initialConfig;

  /**
   * Returns the validated configuration, which is read once. The process follows later edits of its
   * addresses.
   */
  public ClusterConfig readConfig() {
    return readConfig(null);
  }

  /** Acts like {@link #readConfig()} in a process that runs the node {@code nodeName}. */
  ClusterConfig readConfig(@Nullable String nodeName) {
    if (initialConfig != null) {
      return initialConfig;
    }
    ClusterConfig config = ConfigFiles.read(file);
    try {
      Connectors.validateSources(config, List.of());
    } catch (UsageException e) {
      throw new UsageException(file + ": " + e.getMessage(), e);
    }
    ProcessAddresses.followFile(file, config, nodeName);
    initialConfig = config;
    return config;
  }
}
