package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static io.crosscut.simulation.SimulatedClusters.STANDBYS;

import io.crosscut.agent.Agent;
import io.crosscut.agent.election.HostIdentity;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedNetwork;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agents of the {@link ExternalServer}s, each on a host of its own, and their faults. */
final class ExternalAgents {
  /** What can happen to the host of a writer. None may cause a reseed, a gap or a flag. */
  enum WriterFault {
    KILL,
    POWER_LOSS,
    PAUSE,
    CPU_LIMIT,
    STANDBYS_UNREACHABLE,
    COORDINATORS_UNREACHABLE,
    SERVER_UNREACHABLE,
    DELAYED_LINK,
    LOW_BANDWIDTH,
    EMPTY_DISK,
    OLD_DISK
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ExternalAgents.class);
  private static final Duration LINK_DELAY = Duration.ofMillis(40);
  private static final Duration JITTER = Duration.ofMillis(2);

  private final Simulation simulation;
  private final ClusterConfig config;
  private final Map<String, SimulatedNode> nodesByName = new LinkedHashMap<>();
  private final Map<String, Agent> agentsByName = new HashMap<>();
  private final Map<String, SimulatedDisk.Snapshot> oldDisksByName = new HashMap<>();
  private final Set<String> namesWithoutServer = new HashSet<>();

  ExternalAgents(Simulation simulation, ClusterConfig config) {
    this.simulation = simulation;
    this.config = config;
  }

  /** Gives the source at each index of {@code config} that entry of {@code agentCounts}. */
  static ClusterConfig addAgents(ClusterConfig config, List<Integer> agentCounts) {
    List<AgentConfig> agents = new ArrayList<>();
    for (int index = 0; index < agentCounts.size(); index++) {
      AgentConfig first = config.agents().get(index);
      agents.add(first);
      for (int suffix = 1; suffix < agentCounts.get(index); suffix++) {
        String name = first.name() + "." + suffix;
        agents.add(new AgentConfig(name, first.source(), SimulatedClusters.getDataDirectory(name)));
      }
    }
    return config.withAgents(agents);
  }

  void startAgents(ExternalServer server) {
    for (AgentConfig agent : config.listAgentsOf(server.name)) {
      String name = agent.name();
      simulation.getNetwork().setLatency(List.of(name), STANDBYS, LINK_DELAY, JITTER);
      // Unequal delays make the agents read their ends at different times.
      Duration delay = Duration.ofMillis(simulation.getRandom().nextInt(8));
      simulation.getNetwork().setLatency(List.of(name), COORDINATORS, delay, JITTER);
      HostIdentity host = new HostIdentity(name, List.of());
      nodesByName.put(
          name,
          new SimulatedNode(
              name,
              simulation.getHost(name),
              platform ->
                  agentsByName.put(
                      name,
                      Agent.start(
                          platform,
                          config,
                          name,
                          host,
                          new ExternalSource(server, () -> namesWithoutServer.contains(name))))));
    }
  }

  Collection<SimulatedNode> listNodes() {
    return nodesByName.values();
  }

  /** Takes the snapshots for {@link WriterFault#OLD_DISK}. */
  void recordOldDisks() {
    nodesByName.forEach(
        (name, node) -> oldDisksByName.put(name, node.host.getDisk().takeSnapshot()));
  }

  /** Returns a running agent of {@code server} that reports {@code state}. */
  Optional<SimulatedNode> findAgent(ExternalServer server, AgentState state) {
    return config.listAgentsOf(server.name).stream()
        .map(agent -> nodesByName.get(agent.name()))
        .filter(node -> node.getProcess().isRunning() && agentsByName.containsKey(node.name))
        .filter(node -> agentsByName.get(node.name).createReport().state() == state)
        .findFirst();
  }

  /** Returns when the fault has ended. */
  void applyFault(WriterFault fault, SimulatedNode node, Duration duration) {
    SimulatedNetwork network = simulation.getNetwork();
    List<String> host = List.of(node.name);
    LOGGER.info("{} of {} for {} ms", fault, node, duration.toMillis());
    Runnable end = node::startIfStopped;
    switch (fault) {
      case KILL -> node.getProcess().kill();
      case POWER_LOSS -> node.host.losePower();
      case EMPTY_DISK -> node.host.wipeDisk();
      case OLD_DISK -> node.host.rollBackDisk(oldDisksByName.get(node.name));
      case PAUSE -> {
        node.getProcess().pause();
        end = node.getProcess()::resume;
      }
      case CPU_LIMIT -> {
        limitCpu(node.getProcess(), duration);
        return;
      }
      case STANDBYS_UNREACHABLE, COORDINATORS_UNREACHABLE -> {
        network.partition(
            host, fault == WriterFault.STANDBYS_UNREACHABLE ? STANDBYS : COORDINATORS);
        end = network::healAll;
      }
      case SERVER_UNREACHABLE -> {
        namesWithoutServer.add(node.name);
        end = namesWithoutServer::clear;
      }
      case DELAYED_LINK -> {
        network.setLatency(host, STANDBYS, LINK_DELAY.plusMillis(500), JITTER);
        end = () -> network.setLatency(host, STANDBYS, LINK_DELAY, JITTER);
      }
      case LOW_BANDWIDTH -> end = network.limitHostBandwidth(node.name, STANDBYS, 10_000);
    }
    simulation.runFor(duration);
    end.run();
  }

  /** Acts like a cgroup with a quota of 10 ms in each 100 ms. */
  private void limitCpu(SimulatedProcess process, Duration duration) {
    for (long index = 0; index < duration.toMillis() / 100; index++) {
      process.pause();
      simulation.runFor(Duration.ofMillis(90));
      process.resume();
      simulation.runFor(Duration.ofMillis(10));
    }
  }
}
