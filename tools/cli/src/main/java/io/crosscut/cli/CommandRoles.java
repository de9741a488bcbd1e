package io.crosscut.cli;

import io.crosscut.platform.AccessRole;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.tls.Credentials;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Refuses a command whose requests the nodes would deny, before it waits for them or changes a
 * local file. The nodes enforce the roles themselves.
 */
final class CommandRoles {
  private CommandRoles() {}

  static void requireRole(CommandSpec command, ClusterConfig config) {
    String name = command.qualifiedName().substring(command.root().name().length()).strip();
    String action =
        name.equals("restore") && command.findOption("--source").getValue() != null
            ? "restore --source"
            : name;
    AccessRole requiredRole = getRequiredRole(action);
    if (requiredRole == AccessRole.MONITOR) {
      return;
    }
    Optional<String> denial =
        Credentials.findOperatorIdentity(config)
            .filter(operator -> !operator.hasAccess(requiredRole))
            .map(operator -> operator.describeDenial("'crosscut " + action + "'", requiredRole));
    if (denial.isPresent()) {
      throw new UsageException(
          "%s; select another key with %s or tls.operator"
              .formatted(denial.get(), ConfigOption.OPERATOR_VARIABLE));
    }
  }

  private static AccessRole getRequiredRole(String action) {
    return switch (action) {
      case "restore", "drill", "follow", "verify", "stranded", "dependents" -> AccessRole.RESTORE;
      case "cuts hold",
          "cuts release",
          "acknowledge",
          "reseed",
          "promote",
          "recover",
          "restore --source",
          "topology apply",
          "retention lower",
          "archive lower-retention",
          "archive detach",
          "unfollow" ->
          AccessRole.ADMIN;
      default -> AccessRole.MONITOR;
    };
  }
}
