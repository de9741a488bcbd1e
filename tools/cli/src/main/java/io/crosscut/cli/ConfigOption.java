package io.crosscut.cli;

import io.crosscut.platform.Names;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.session.ProcessAddresses;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --config} option. */
public final class ConfigOption {
  /** The environment variable that overrides {@code tls.operator}. */
  static final String OPERATOR_VARIABLE = "CROSSCUT_OPERATOR";

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's crosscut.toml.")
  public Path file;

  private @Nullable ClusterConfig initialConfig;

  /**
   * Returns the validated configuration, which is read once. The process follows later edits of its
   * addresses. Throws a {@link UsageException} if the operator's role does not permit the command.
   */
  public ClusterConfig readConfig() {
    if (initialConfig == null) {
      ClusterConfig config = selectOperator(readFileConfig());
      if (command != null) {
        CommandRoles.requireRole(command, config);
      }
      initialConfig = config;
    }
    return initialConfig;
  }

  /** Acts like {@link #readConfig()} for a command that uses no operator's key. */
  ClusterConfig readFileConfig() {
    return readConfig(null);
  }

  private static ClusterConfig selectOperator(ClusterConfig config) {
    String name = System.getenv(OPERATOR_VARIABLE);
    if (name == null || name.isEmpty()) {
      return config;
    }
    try {
      return config.withOperator(Names.requireValid(name));
    } catch (UsageException e) {
      throw new UsageException(OPERATOR_VARIABLE + ": " + e.getMessage(), e);
    }
  }

  /** Acts like {@link #readConfig()} in a process that runs the node {@code nodeName}. */
  ClusterConfig readConfig(@Nullable String nodeName) {
    if (initialConfig != null) {
      return initialConfig;
    }
    ClusterConfig config = ConfigFiles.readWithValidSources(file);
    ProcessAddresses.followFile(file, config, nodeName);
    initialConfig = config;
    return config;
  }
}
