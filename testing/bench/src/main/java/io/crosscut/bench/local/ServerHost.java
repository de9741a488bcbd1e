package io.crosscut.bench.local;

import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.services.RealServicesProvider;
import io.crosscut.bench.services.Services;
import io.crosscut.bench.workload.Workload;
import io.crosscut.cli.Main;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.SystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The process that keeps the real servers of {@code local up} running. The servers are its
 * children, and end with it.
 */
public final class ServerHost {
  /** The hidden command that calls {@link #runServers}. */
  public static final String COMMAND = "local-servers";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

  private final Path directory;

  public ServerHost(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  /** Returns whether the cluster was created with real servers. */
  public boolean isConfigured() {
    return Files.isDirectory(getStateDirectory());
  }

  /**
   * Starts the servers unless all run, and waits until they serve and the cluster has its
   * configuration file. Returns false if they were running.
   *
   * @param workloadFile gives the topology; null for the default or the existing one
   */
  public boolean startServers(@Nullable Path workloadFile)
      throws IOException, InterruptedException {
    ClusterPlan plan = readPlan(workloadFile);
    if (!isConfigured()) {
      if (Files.exists(LocalCluster.getConfigFile(directory))) {
        throw new UsageException(
            directory
                + " has a cluster that was not created with --services real; omit that option, or"
                + " use a new --dir");
      }
      Directories.requireUnused(directory);
      Files.createDirectories(getStateDirectory());
      if (workloadFile != null) {
        Files.copy(workloadFile, getWorkloadFile());
      }
    } else if (workloadFile != null
        && !Set.copyOf(plan.listStreams()).equals(Set.copyOf(readSavedPlan().listStreams()))) {
      throw new UsageException(
          directory
              + " has other streams than the workload's [topology]; omit --workload, or use a new"
              + " --dir");
    }
    if (!listServers().isEmpty() && listServers().equals(readServerFile())) {
      return false;
    }
    stopServers();
    Path logFile =
        Files.createDirectories(directory.resolve(LocalCluster.LOG_DIRECTORY))
            .resolve("servers.log");
    Files.deleteIfExists(logFile);
    try (Launcher launcher = new Launcher(Launcher.Lifetime.DETACHED)) {
      Process host =
          launcher.startCommand(
              List.of(COMMAND, directory.toRealPath().toString()), logFile, logFile);
      while (!Files.exists(getServerFile())) {
        if (host.waitFor(POLL_INTERVAL)) {
          String message = "the servers have not started: " + Files.readString(logFile).strip();
          if (host.exitValue() == Main.EXIT_USAGE) {
            throw new UsageException(message);
          }
          throw new IOException(message);
        }
      }
    }
    return true;
  }

  /** Returns the servers that run. */
  public List<Services.Server> listServers() throws IOException {
    return findProcess().isEmpty()
        ? List.of()
        : readServerFile().stream()
            .filter(
                server ->
                    ProcessHandle.of(server.pid()).filter(ProcessInspector::isRunning).isPresent())
            .toList();
  }

  /** Stops the servers, and keeps their data. */
  public void stopServers() throws IOException, InterruptedException {
    List<ProcessHandle> host = findProcess().stream().toList();
    host.forEach(ProcessHandle::destroy);
    if (!ProcessInspector.awaitExit(host, STOP_TIMEOUT)) {
      throw new IOException(
          "process "
              + host.getFirst().pid()
              + ", which runs the servers, has ignored SIGTERM for "
              + STOP_TIMEOUT.toSeconds()
              + " s");
    }
    Files.deleteIfExists(getServerFile());
  }

  /** Runs the servers in this process until it is terminated. */
  public void runServers() throws IOException, InterruptedException {
    ClusterPlan plan = readSavedPlan();
    try (ResourceStack resources = new ResourceStack()) {
      resources.add(
          new SystemDisk()
              .tryLock(getStateDirectory().resolve("lock"))
              .orElseThrow(
                  () ->
                      new UsageException(
                          "another 'local up' is starting the servers in "
                              + directory
                              + "; wait for it")));
      Services services =
          resources.add(
              RealServicesProvider.loadProvider()
                  .startServices(directory.resolve(LocalCluster.DATA_DIRECTORY), plan));
      Runtime.getRuntime().addShutdownHook(new Thread(() -> closeAtShutdown(resources)));
      if (!Files.exists(LocalCluster.getConfigFile(directory))) {
        // The open cluster reserves the ports until its nodes have started.
        resources.add(
            LocalCluster.create(
                directory,
                plan,
                true,
                true,
                new Launcher(Launcher.Lifetime.DETACHED),
                Placement.LOCAL,
                services));
      }
      for (List<Services.Server> published = List.of(); ; Thread.sleep(POLL_INTERVAL)) {
        List<Services.Server> servers = services.listServers();
        if (!servers.equals(published)) {
          Path partialFile =
              Files.writeString(
                  getStateDirectory().resolve("servers.partial"), Json.format(servers));
          Files.move(partialFile, getServerFile(), StandardCopyOption.ATOMIC_MOVE);
          published = servers;
        }
      }
    }
  }

  private static void closeAtShutdown(Closeable resources) {
    try {
      resources.close();
    } catch (IOException e) {
      System.err.println("crosscut: cannot stop the servers: " + e);
    }
  }

  private Optional<ProcessHandle> findProcess() throws IOException {
    if (!isConfigured()) {
      return Optional.empty();
    }
    List<String> arguments = List.of(COMMAND, directory.toRealPath().toString());
    return ProcessHandle.allProcesses()
        .filter(
            process ->
                Collections.indexOfSubList(ProcessInspector.readArguments(process), arguments) >= 0)
        .findFirst();
  }

  private List<Services.Server> readServerFile() {
    return Files.exists(getServerFile())
        ? List.of(Json.MAPPER.readValue(getServerFile(), Services.Server[].class))
        : List.of();
  }

  private ClusterPlan readSavedPlan() throws IOException {
    return readPlan(Files.exists(getWorkloadFile()) ? getWorkloadFile() : null);
  }

  private static ClusterPlan readPlan(@Nullable Path workloadFile) throws IOException {
    return workloadFile == null
        ? ClusterPlan.createDefault()
        : ClusterPlan.fromWorkload(Workload.read(workloadFile), null);
  }

  private Path getStateDirectory() {
    return directory.resolve(LocalCluster.DATA_DIRECTORY).resolve("server-host");
  }

  private Path getServerFile() {
    return getStateDirectory().resolve("servers.json");
  }

  private Path getWorkloadFile() {
    return getStateDirectory().resolve("workload.toml");
  }
}
