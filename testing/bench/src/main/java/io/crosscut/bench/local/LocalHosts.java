package io.crosscut.bench.local;

import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.config.HostLayout;
import io.crosscut.protocol.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The processes of the {@code [[host]]} tables of a local cluster, and the nodes that they run. */
public final class LocalHosts {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final Path configFile;

  public LocalHosts(Path directory) throws IOException {
    this.directory = Files.exists(directory) ? directory.toRealPath() : directory.toAbsolutePath();
    configFile = NodeSupervisor.getConfigFile(this.directory);
  }

  /** A promoted directory has the tables too, but does not contain their data. */
  private List<HostConfig> listHosts() {
    if (!Files.exists(configFile)) {
      return List.of();
    }
    ClusterConfig config = ConfigFiles.read(configFile);
    return config.getTimeline() == 1 ? config.hosts() : List.of();
  }

  /** Gives a cluster without hosts {@code count} of them in each region, with their keys. */
  public void addHosts(int count) throws IOException {
    ClusterConfig config = ConfigFiles.read(configFile);
    if (count == 0 || !config.hosts().isEmpty()) {
      return;
    }
    List<HostConfig> hosts = new ArrayList<>();
    try (PortReservation ports = new PortReservation()) {
      for (String region : List.of(HostConfig.DEFAULT_REGION, HostConfig.PRIMARY_REGION)) {
        List<Address> addresses = new ArrayList<>();
        while (addresses.size() < count) {
          addresses.add(ports.allocateAddress());
        }
        hosts.addAll(
            HostLayout.createHosts(
                config,
                region,
                addresses,
                directory.resolve(LocalCluster.DATA_DIRECTORY),
                () -> ports.allocateAddress().port()));
      }
    }
    CertificateAuthority.issueMissing(config.withHosts(hosts));
    ConfigFiles.write(new SystemDisk(), configFile, config.withHosts(hosts));
  }

  /** Returns the running process of each host. */
  public Map<HostConfig, ProcessHandle> findProcesses() {
    Map<HostConfig, ProcessHandle> processes = new LinkedHashMap<>();
    List<HostConfig> hosts = listHosts();
    for (ProcessHandle process :
        hosts.isEmpty() ? List.<ProcessHandle>of() : ProcessHandle.allProcesses().toList()) {
      List<String> arguments = ProcessInspector.readArguments(process);
      hosts.stream()
          .filter(host -> Collections.indexOfSubList(arguments, listArguments(host)) >= 0)
          .forEach(host -> processes.put(host, process));
    }
    return processes;
  }

  /** Starts the hosts that do not run, without waiting for them. */
  public void startHosts(Launcher launcher) throws IOException {
    Map<HostConfig, ProcessHandle> processes = findProcesses();
    for (HostConfig host : listHosts()) {
      if (!processes.containsKey(host)) {
        var _ = startHost(host, launcher);
      }
    }
  }

  public Process startHost(HostConfig host, Launcher launcher) throws IOException {
    Files.createDirectories(directory.resolve(NodeSupervisor.LOG_DIRECTORY));
    return launcher.startCommand(listArguments(host), getLogFile(host), getLogFile(host));
  }

  public Path getLogFile(HostConfig host) {
    return directory.resolve(NodeSupervisor.LOG_DIRECTORY).resolve(host.name() + ".log");
  }

  private List<String> listArguments(HostConfig host) {
    return List.of("host", "--config", configFile.toString(), "--name", host.name());
  }

  /** Returns the directories in which the hosts run, or ran, promoted nodes. */
  public List<Path> listTimelineDirectories() throws IOException {
    List<Path> directories = new ArrayList<>();
    for (HostConfig host : listHosts()) {
      directories.addAll(host.listTimelineDirectories(new SystemDisk()));
    }
    return directories;
  }

  /** Stops the hosts and their nodes. */
  public void stopHosts() throws IOException, InterruptedException {
    List<ProcessHandle> processes = List.copyOf(findProcesses().values());
    processes.forEach(ProcessHandle::destroy);
    if (!ProcessInspector.awaitExit(processes, EXIT_TIMEOUT)) {
      processes.forEach(ProcessHandle::destroyForcibly);
    }
    // A killed host leaves its nodes running.
    for (Path timelineDirectory : listTimelineDirectories()) {
      LocalClusterControl.stopCluster(timelineDirectory);
    }
  }
}
