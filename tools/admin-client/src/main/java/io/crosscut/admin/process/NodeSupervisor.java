package io.crosscut.admin.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.Role;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Starts, finds and stops the processes of the {@code crosscut.toml} in one directory, on this
 * machine. Thread-safe.
 */
public class NodeSupervisor {
  public static final String LOG_DIRECTORY = "logs";
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_ERROR_LINE_COUNT = 3;
  private static final int EXIT_CODE_AFTER_SIGKILL = 137;

  private final Path directory;
  private final Launcher launcher;
  private final Map<LocalNode, ProcessHandle> processes = new ConcurrentHashMap<>();
  private final Map<LocalNode, Process> children = new ConcurrentHashMap<>();
  private final Map<LocalNode, Long> logStartOffsets = new ConcurrentHashMap<>();
  private volatile ClusterConfig config;
  private volatile List<LocalNode> nodes;

  /** Reads the configuration in {@code directory} and finds its running nodes. */
  public NodeSupervisor(Path directory, Launcher launcher) throws IOException {
    this.directory = directory.toAbsolutePath().normalize();
    this.launcher = launcher;
    config = ConfigFiles.read(getConfigFile(this.directory));
    nodes = listOwnNodes(config, this.directory);
    processes.putAll(NodeProcessFinder.findProcesses(getConfigFile(this.directory), nodes));
  }

  public final Path getDirectory() {
    return directory;
  }

  public static Path getConfigFile(Path directory) {
    return directory.resolve(ConfigFiles.FILE_NAME);
  }

  public final Path getConfigFile() {
    return getConfigFile(directory);
  }

  public final ClusterConfig getConfig() {
    return config;
  }

  public final List<LocalNode> listNodes() {
    return nodes;
  }

  public final List<LocalNode> listNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Returns the nodes that serve a source. */
  public final List<LocalNode> listSourceNodes() {
    return nodes.stream().filter(node -> config.findSource(node.name()).isPresent()).toList();
  }

  /** Returns whether {@code node} runs on this machine. Others are never started here. */
  public boolean isOwnNode(LocalNode node) {
    return true;
  }

  /** Returns the process of {@code node}, if it runs. */
  public final Optional<ProcessHandle> findProcess(LocalNode node) {
    return Optional.ofNullable(processes.get(node)).filter(ProcessInspector::isRunning);
  }

  /** Starts those of {@code selectedNodes} that do not run, without waiting for them. */
  public final synchronized void startNodes(List<LocalNode> selectedNodes) throws IOException {
    Files.createDirectories(directory.resolve(LOG_DIRECTORY));
    for (LocalNode node : selectedNodes) {
      if (isOwnNode(node) && findProcess(node).isEmpty()) {
        Path logFile = getLogFile(node);
        logStartOffsets.put(node, Files.exists(logFile) ? Files.size(logFile) : 0);
        addChild(
            node, launcher.startCommand(listArguments(node, getConfigFile()), logFile, logFile));
      }
    }
  }

  /** Makes {@code child}, which this process has started, the process of {@code node}. */
  public final synchronized void addChild(LocalNode node, Process child) {
    children.put(node, child);
    processes.put(node, child.toHandle());
  }

  public final void sendSignal(List<LocalNode> selectedNodes, Signal signal) {
    selectedNodes.stream()
        .flatMap(node -> Stream.ofNullable(processes.get(node)))
        .forEach(signal::sendTo);
  }

  /** Sends SIGKILL to all of {@code selectedNodes}, then waits for their exit. */
  public final void killNodes(List<LocalNode> selectedNodes)
      throws IOException, InterruptedException {
    List<ProcessHandle> killedProcesses;
    synchronized (this) {
      killedProcesses =
          selectedNodes.stream()
              .flatMap(node -> Stream.ofNullable(processes.remove(node)))
              .toList();
      killedProcesses.forEach(Signal.KILL::sendTo);
    }
    if (!ProcessInspector.awaitExit(killedProcesses, KILL_TIMEOUT)) {
      throw new IOException(
          "processes "
              + killedProcesses
              + " still run "
              + KILL_TIMEOUT.toSeconds()
              + " s after SIGKILL");
    }
  }

  /** Terminates {@code selectedNodes}, and kills those that ignore SIGTERM. */
  public final void stopNodes(List<LocalNode> selectedNodes)
      throws IOException, InterruptedException {
    sendSignal(selectedNodes, Signal.TERM);
    sendSignal(selectedNodes, Signal.CONT);
    ProcessInspector.awaitExit(
        selectedNodes.stream().flatMap(node -> findProcess(node).stream()).toList(),
        TERMINATION_TIMEOUT);
    killNodes(selectedNodes);
  }

  /**
   * Does a supervisor's job: restarts the agent processes that their spares have killed for not
   * responding, and returns them.
   */
  public final synchronized List<LocalNode> restartReplacedAgents() throws IOException {
    List<LocalNode> replacedAgents = nodes.stream().filter(this::isReplacedAgent).toList();
    startNodes(replacedAgents);
    return replacedAgents;
  }

  private boolean isReplacedAgent(LocalNode node) {
    Process child = children.get(node);
    return node.role() == Role.AGENT
        && child != null
        && processes.containsKey(node)
        && findProcess(node).isEmpty()
        && child.onExit().join().exitValue() == EXIT_CODE_AFTER_SIGKILL;
  }

  /** Returns the nodes that have exited although this object has not killed them. */
  public final synchronized List<LocalNode> listCrashedNodes() {
    return nodes.stream().filter(this::hasCrashed).toList();
  }

  public final synchronized boolean hasCrashed(LocalNode node) {
    return processes.containsKey(node) && findProcess(node).isEmpty() && !isReplacedAgent(node);
  }

  /** Returns a message with the last lines that {@code node} logged since its latest start. */
  public final String describeCrash(LocalNode node) throws IOException {
    Path logFile = getLogFile(node);
    if (!Files.exists(logFile)) {
      return node.name() + " exited";
    }
    try (InputStream log = Files.newInputStream(logFile)) {
      log.skipNBytes(
          Math.max(logStartOffsets.getOrDefault(node, 0L), Files.size(logFile) - (64 << 10)));
      List<String> lines =
          new String(log.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> !line.isBlank() && !line.startsWith("\t"))
              .toList();
      return node.name()
          + " exited (log: "
          + logFile
          + "): "
          + String.join(
              " | ", lines.subList(Math.max(0, lines.size() - MAX_ERROR_LINE_COUNT), lines.size()));
    }
  }

  public final Path getLogFile(LocalNode node) {
    return directory
        .resolve(LOG_DIRECTORY)
        .resolve(node.name() + (node.instance() == 0 ? "" : "." + node.instance()) + ".log");
  }

  /**
   * Deletes the control blocks, unless a stand-in or an agent could still map one. To those nodes,
   * absent control blocks look like a reboot.
   */
  public final void deleteControlBlocks() throws IOException {
    // A directory that the user configured may contain other files.
    if (config.controlDirectory() != null) {
      return;
    }
    List<Path> lockFiles = new ArrayList<>();
    Stream.<NodeConfig>concat(config.listSourceNodes().stream(), config.agents().stream())
        .forEach(node -> lockFiles.add(DataDirectory.getLockFile(node.dataDirectory())));
    // A copy of this cluster has other data directories, and the same control directory.
    config.listSourceNodes().forEach(node -> lockFiles.add(config.getControlLockFile(node.name())));
    List<Closeable> locks = new ArrayList<>();
    try {
      for (Path file : lockFiles) {
        if (Files.exists(file)) {
          Optional<Closeable> lock = new SystemDisk().tryLock(file);
          if (lock.isEmpty()) {
            return;
          }
          locks.add(lock.get());
        }
      }
      new SystemDisk().deleteRecursively(config.getControlDirectory());
    } finally {
      for (Closeable lock : locks) {
        lock.close();
      }
    }
  }

  /** Returns the arguments of the {@code crosscut} command that runs {@code node}. */
  protected List<String> listArguments(LocalNode node, Path configFile) {
    return List.of(
        node.role().toString(), "--config", configFile.toString(), "--name", node.name());
  }

  /** Writes {@code edited} to the configuration file, which running nodes reread. */
  protected final synchronized void writeConfig(ClusterConfig edited) throws IOException {
    config = edited;
    nodes = listOwnNodes(edited, directory);
    ConfigFiles.write(new SystemDisk(), getConfigFile(), edited);
  }

  /** A promoted directory names the standbys of the cluster that it came from, but runs none. */
  private static List<LocalNode> listOwnNodes(ClusterConfig config, Path directory) {
    return LocalNode.listNodes(config).stream()
        .filter(
            node ->
                config.getTimeline() == 1
                    || node.role() != Role.STANDBY
                    || config.getStandby(node.name()).dataDirectory().startsWith(directory))
        .toList();
  }
}
