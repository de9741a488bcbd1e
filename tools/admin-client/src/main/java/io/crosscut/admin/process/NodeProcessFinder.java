package io.crosscut.admin.process;

import io.crosscut.platform.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the running nodes of one configuration file by their command lines. No pid is stored, so a
 * reused pid cannot be mistaken for a node, and a node restarted by hand is found too.
 */
final class NodeProcessFinder {
  private static final String MAIN_CLASS = "io.crosscut.cli.Main";

  private NodeProcessFinder() {}

  /** Returns the process of each of {@code nodes} that runs with {@code configFile}. */
  static Map<LocalNode, ProcessHandle> findProcesses(Path configFile, List<LocalNode> nodes)
      throws IOException {
    Path realConfigFile = configFile.toRealPath();
    Map<LocalNode, ProcessHandle> processes = new HashMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      List<String> arguments =
          ProcessInspector.readArguments(process).stream()
              .dropWhile(argument -> !argument.equals(MAIN_CLASS))
              .skip(1)
              .toList();
      if (findOption(arguments, "--config")
          .flatMap(path -> ProcessInspector.resolvePath(process, path))
          .filter(realConfigFile::equals)
          .isEmpty()) {
        continue;
      }
      Optional<String> name = findOption(arguments, "--name");
      nodes.stream()
          .filter(node -> node.role().toString().equals(arguments.getFirst()))
          .filter(node -> name.map(node.name()::equals).orElse(node.role() == Role.LINK))
          .filter(node -> !processes.containsKey(node))
          .findFirst()
          .ifPresent(node -> processes.put(node, process));
    }
    return processes;
  }

  private static Optional<String> findOption(List<String> arguments, String option) {
    for (int index = 0; index < arguments.size(); index++) {
      if (arguments.get(index).startsWith(option + "=")) {
        return Optional.of(arguments.get(index).substring(option.length() + 1));
      }
      if (arguments.get(index).equals(option) && index + 1 < arguments.size()) {
        return Optional.of(arguments.get(index + 1));
      }
    }
    return Optional.empty();
  }
}
