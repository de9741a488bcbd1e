package io.crosscut.bench.local;

import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.agent.spare.AgentWatchdog;
import io.crosscut.bench.hosts.AddressAllocator;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.services.Services;
import io.crosscut.bench.services.StandinServices;
import io.crosscut.cli.CliExtension;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.standin.StandinConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A test cluster, which can edit its configuration and give its nodes emulated hosts. It lists all
 * nodes, but runs only those that its {@link Placement} assigns to this machine. Thread-safe.
 * Closing it releases its port reservation and stops nothing.
 */
public final class LocalCluster extends NodeSupervisor implements Closeable {
  static final String DATA_DIRECTORY = "data";

  private final AddressAllocator ports;
  private final Services services;
  private boolean isEmulated;
  private boolean timesAccesses;
  private Path standinConfigFile;
  private boolean isBackupHidden;

  private LocalCluster(Path directory, Launcher launcher, AddressAllocator ports, Services services)
      throws IOException {
    super(directory, launcher);
    this.ports = ports;
    this.services = services;
    standinConfigFile = getConfigFile();
  }

  /** Writes the configuration of a new cluster into {@code directory}, and starts nothing. */
  public static LocalCluster create(
      Path directory, ClusterPlan plan, boolean withBackup, Launcher launcher) throws IOException {
    return create(directory, plan, withBackup, withBackup, launcher);
  }

  /** Without {@code withCertificates}, the caller must issue them before it starts backup nodes. */
  public static LocalCluster create(
      Path directory,
      ClusterPlan plan,
      boolean withBackup,
      boolean withCertificates,
      Launcher launcher)
      throws IOException {
    return create(
        directory,
        plan,
        withBackup,
        withCertificates,
        launcher,
        Placement.LOCAL,
        new StandinServices());
  }

  static LocalCluster create(
      Path directory,
      ClusterPlan plan,
      boolean withBackup,
      boolean withCertificates,
      Launcher launcher,
      Placement placement,
      Services services)
      throws IOException {
    Path absoluteDirectory = directory.toAbsolutePath().normalize();
    AddressAllocator ports = new AddressAllocator(placement);
    try {
      Files.createDirectories(absoluteDirectory);
      ConfigFiles.write(
          new SystemDisk(),
          getConfigFile(absoluteDirectory),
          plan.createConfig(absoluteDirectory, ports, withBackup, services));
      if (withBackup && plan.limits() != null && plan.limits().hasArchive()) {
        if (placement.listHosts().size() > 1) {
          throw new UsageException("topology.archive needs all standbys on one machine");
        }
        new LocalArchive(
                absoluteDirectory, absoluteDirectory.resolve(DATA_DIRECTORY).resolve("archive"))
            .addToConfig(ConfigFiles.read(getConfigFile(absoluteDirectory)));
      }
      if (withCertificates) {
        CertificateAuthority.issueMissing(ConfigFiles.read(getConfigFile(absoluteDirectory)));
      }
      return new LocalCluster(absoluteDirectory, launcher, ports, services);
    } catch (IOException | RuntimeException e) {
      ports.close();
      throw e;
    }
  }

  /** Reads the configuration in {@code directory} and finds its running nodes. */
  public static LocalCluster open(Path directory, Launcher launcher) throws IOException {
    return new LocalCluster(
        directory.toAbsolutePath().normalize(),
        launcher,
        new AddressAllocator(Placement.LOCAL),
        new StandinServices());
  }

  /** Returns the services that a new cluster was created with. */
  public Services getServices() {
    return services;
  }

  @Override
  public boolean isOwnNode(LocalNode node) {
    return ports.getPlacement().isOwnNode(node.name());
  }

  /** Returns the nodes with {@code role} that run on this machine. */
  public List<LocalNode> listOwnNodes(Role role) {
    return listNodes(role).stream().filter(this::isOwnNode).toList();
  }

  /** Returns the directory of the emulated faults, which is deleted with the data. */
  public Path getEmulationDirectory() {
    return getDirectory().resolve(DATA_DIRECTORY).resolve("emulation");
  }

  /** Returns the configuration file of the cluster that has {@code emulationDirectory}. */
  public static Path findConfigFile(Path emulationDirectory) {
    return getConfigFile(emulationDirectory.resolve("../..").normalize());
  }

  /** Makes the nodes that start from now on use emulated networks, clocks and disks. */
  public synchronized void enableEmulation() {
    isEmulated = true;
  }

  /** Makes the stand-ins that start from now on write to {@link #getAccessTimesDirectory}. */
  public synchronized void enableAccessTiming() {
    timesAccesses = true;
  }

  public Path getAccessTimesDirectory() {
    return getEmulationDirectory().resolve("access-times");
  }

  /**
   * Gives the stand-ins a configuration file of their own, which has only their tables while {@code
   * isHidden}. The first call must precede their start.
   */
  public synchronized void setBackupHidden(boolean isHidden) throws IOException {
    standinConfigFile = getDirectory().resolve("standins.toml");
    isBackupHidden = isHidden;
    ConfigFiles.write(
        new SystemDisk(),
        standinConfigFile,
        isHidden ? deriveConfig(List.of(), getConfig().sources(), List.of()) : getConfig());
  }

  /** Appends {@code stream} to the table of the stand-in {@code name} in the configuration file. */
  public synchronized void addStream(String name, String stream) throws IOException {
    StandinConfig standin = getConfig().getSource(name, StandinConfig.class);
    List<StandinConfig> standins = new ArrayList<>(getConfig().listSources(StandinConfig.class));
    standins.set(
        standins.indexOf(standin),
        new StandinConfig(
            name,
            standin.service(),
            standin.address(),
            standin.dataDirectory(),
            Stream.concat(standin.streams().stream(), Stream.of(stream)).toList(),
            standin.retentionS(),
            standin.backlogLimitBytes(),
            standin.httpAddress(),
            standin.restoreId()));
    replaceConfig(deriveConfig(getConfig().standbys(), standins, getConfig().agents()));
  }

  /**
   * Adds the next replica group to the configuration file, with its certificates, and returns its
   * nodes, which the caller starts.
   */
  public synchronized List<LocalNode> addGroup() throws IOException {
    List<StandbyConfig> standbys = new ArrayList<>(getConfig().standbys());
    standbys.addAll(
        ClusterPlan.createGroup(
            StandbyConfig.indexByGroup(standbys).lastKey() + 1,
            standbys.getFirst().diskLimitBytes(),
            getDirectory().resolve(DATA_DIRECTORY),
            ports));
    ClusterConfig extended = deriveConfig(standbys, getConfig().sources(), getConfig().agents());
    if (ports.getPlacement().tlsDirectory() == null) {
      CertificateAuthority.issueMissing(extended);
    }
    List<LocalNode> earlierNodes = listNodes();
    replaceConfig(extended);
    return listNodes().stream().filter(node -> !earlierNodes.contains(node)).toList();
  }

  /**
   * Sets the group of the agent of {@code source} in the configuration file. The move starts when
   * the file is applied.
   */
  public synchronized void setGroup(String source, int group) throws IOException {
    replaceConfig(
        deriveConfig(
            getConfig().standbys(),
            getConfig().sources(),
            getConfig().agents().stream()
                .map(
                    agent ->
                        agent.source().equals(source)
                            ? new AgentConfig(
                                agent.name(),
                                source,
                                agent.dataDirectory(),
                                group,
                                agent.httpAddress())
                            : agent)
                .toList()));
  }

  private void replaceConfig(ClusterConfig newConfig) throws IOException {
    writeConfig(newConfig);
    if (!standinConfigFile.equals(getConfigFile())) {
      setBackupHidden(isBackupHidden);
    }
  }

  /** Returns whether {@code node} is an agent process whose counterpart is the active one. */
  public boolean isSpare(LocalNode node) {
    if (node.role() != Role.AGENT) {
      return false;
    }
    List<LocalNode> runningInstances =
        listNodes().stream()
            .filter(other -> other.name().equals(node.name()) && findProcess(other).isPresent())
            .toList();
    if (runningInstances.size() < 2) {
      return !runningInstances.isEmpty() && !runningInstances.contains(node);
    }
    Optional<ProcessHandle> activeProcess =
        AgentWatchdog.findActiveProcess(
            new SystemDisk(), new SystemClock(), getConfig().getAgent(node.name()).dataDirectory());
    return activeProcess.isPresent()
        ? !activeProcess.equals(findProcess(node))
        : node.instance() > 0;
  }

  @Override
  protected synchronized List<String> listArguments(LocalNode node, Path configFile) {
    List<String> arguments =
        new ArrayList<>(
            super.listArguments(
                node, node.role() == Role.STANDIN ? standinConfigFile : configFile));
    if (isEmulated && node.role() != Role.LINK) {
      arguments.addAll(List.of(CliExtension.EMULATION_OPTION, getEmulationDirectory().toString()));
    }
    if (timesAccesses && node.role() == Role.STANDIN) {
      arguments.addAll(
          List.of(CliExtension.ACCESS_TIMES_OPTION, getAccessTimesDirectory().toString()));
    }
    return arguments;
  }

  @Override
  public void close() throws IOException {
    ports.close();
  }

  /** Without {@code standbys}, the result has no part of the backup. */
  private ClusterConfig deriveConfig(
      List<StandbyConfig> standbys,
      List<? extends SourceConfig> sources,
      List<AgentConfig> agents) {
    ClusterConfig config = getConfig();
    boolean withBackup = !standbys.isEmpty();
    return new ClusterConfig(
        config.clusterId(),
        config.timeline(),
        config.epochIntervalMs(),
        config.maxClockErrorMs(),
        config.retentionS(),
        config.controlDirectory(),
        withBackup ? config.coordinators() : List.of(),
        standbys,
        sources,
        agents,
        withBackup ? config.link() : null,
        config.tls());
  }
}
