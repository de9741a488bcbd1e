package io.crosscut.restore.fleet;

import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.HostConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes of the nodes that a host would run in the next timeline, so that a promotion waits
 * for no JVM to start. Each has the command line of its node, loads its classes, and then waits for
 * one byte on its standard input. It exits when that pipe closes, so it never outlives the host's
 * process unreleased. One thread uses this class. Measurements: journal/failover-speed.md.
 */
public final class PrestartedNodes {
  /** The option of a node's command. Its value is a configuration that has the same node. */
  public static final String OPTION = "--prestart-with";

  private static final Logger LOGGER = LoggerFactory.getLogger(PrestartedNodes.class);

  private record Key(int timeline, Role role, String name) {}

  private final HostConfig host;
  private final Path hostConfigFile;
  private final Launcher launcher;
  private final Map<Key, Process> processes = new HashMap<>();

  PrestartedNodes(HostConfig host, Path hostConfigFile, Launcher launcher) {
    this.host = host;
    this.hostConfigFile = hostConfigFile;
    this.launcher = launcher;
  }

  /** Starts a process for each of {@code nodes} that has none, and ends all others. */
  void updateProcesses(int timeline, List<LocalNode> nodes) throws IOException {
    Set<Key> keys =
        nodes.stream()
            .map(node -> new Key(timeline, node.role(), node.name()))
            .collect(Collectors.toSet());
    retainProcesses(keys);
    for (Key key : keys) {
      if (!processes.containsKey(key)) {
        Path logFile = getLogFile(key);
        Files.createDirectories(logFile.getParent());
        Files.deleteIfExists(logFile);
        List<String> arguments =
            List.of(
                key.role().toString(),
                "--config",
                NodeSupervisor.getConfigFile(host.getTimelineDirectory(timeline)).toString(),
                "--name",
                key.name(),
                OPTION + "=" + hostConfigFile);
        processes.put(key, launcher.startCommand(arguments, Redirect.PIPE, logFile, logFile));
      }
    }
  }

  /** Lets the process of {@code node} run under {@code supervisor}; false if there is none. */
  boolean releaseProcess(NodeSupervisor supervisor, LocalNode node) {
    Key key = new Key(supervisor.getConfig().getTimeline(), node.role(), node.name());
    Process process = processes.remove(key);
    if (process == null) {
      return false;
    }
    try (OutputStream input = process.getOutputStream()) {
      Path logFile = supervisor.getLogFile(node);
      Files.createDirectories(logFile.getParent());
      Files.move(getLogFile(key), logFile, StandardCopyOption.ATOMIC_MOVE);
      input.write('\n');
    } catch (IOException e) {
      LOGGER.warn("cannot release the prestarted process of {}: {}", node.name(), e.getMessage());
      process.destroyForcibly().onExit().join();
      return false;
    }
    supervisor.addChild(node, process);
    return true;
  }

  private void retainProcesses(Set<Key> keys) {
    for (Key key : Set.copyOf(processes.keySet())) {
      Process process = processes.get(key);
      if (process != null && !(keys.contains(key) && process.isAlive())) {
        processes.remove(key);
        process.destroyForcibly().onExit().join();
      }
    }
  }

  private Path getLogFile(Key key) {
    return host.dataDirectory().resolve("prestarted").resolve(key.name() + ".log");
  }
}
