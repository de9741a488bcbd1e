package io.crosscut.systemtests.simulation;

import io.crosscut.agent.Agent;
import io.crosscut.agent.election.HostIdentity;
import io.crosscut.client.WriteProof;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.standin.log.ControlBlockDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/**
 * A second agent with the name and the key of a source's own: on a clone of its host, or on the
 * same host with another {@code data_directory}. The checker expects nothing of a clone in any cut.
 */
final class SourceCopy {
  final SimulatedHost host;
  private final PrimaryRegion region;
  private final ExpectedSource source;
  private final ExpectedSource history;
  private final ControlBlockDirectory controlBlocks;
  private ClusterConfig config;
  private SimulatedProcess serviceProcess;
  private ModelService service;
  private SimulatedProcess agentProcess;
  private Agent agent;

  private SourceCopy(
      PrimaryRegion region,
      ExpectedSource source,
      ExpectedSource history,
      SimulatedHost host,
      ControlBlockDirectory controlBlocks) {
    this.region = region;
    this.source = source;
    this.history = history;
    this.host = host;
    this.controlBlocks = controlBlocks;
    config = region.config;
  }

  /** Boots host {@code name} from {@code disk}, a disk of the first lineage, without its agent. */
  static SourceCopy bootClone(
      SimulatedSystem system, ExpectedSource source, SimulatedDisk.Snapshot disk, String name) {
    SimulatedHost host = system.simulation.getHost(name);
    host.rollBackDisk(disk);
    system
        .simulation
        .getNetwork()
        .setLatency(
            List.of(name),
            system.getLayout().listStandbys(),
            Duration.ofMillis(40),
            Duration.ofMillis(1));
    SourceCopy copy =
        new SourceCopy(
            system.getPrimary(),
            source,
            source.createClone(),
            host,
            new SimulatedControlBlocks(system.simulation, host.getClock()));
    copy.serviceProcess =
        host.startProcess(
            name,
            platform ->
                copy.service =
                    new ModelService(
                        system.simulation,
                        platform,
                        copy.config,
                        copy.history,
                        copy.controlBlocks,
                        () -> true,
                        system.getPrimary().unprovenEpochs));
    return copy;
  }

  /** Starts an agent for the running service of {@code source}, in {@code directory}. */
  static SourceCopy startSecondAgent(
      PrimaryRegion region, ExpectedSource source, String directory) {
    SourceCopy copy =
        new SourceCopy(
            region, source, source, region.getHost(source), region.getControlBlocks(source));
    ObjectNode tree = ConfigTrees.toTree(region.config);
    tree.get("agent")
        .valueStream()
        .filter(agent -> agent.get("source").asString().equals(source.name))
        .forEach(agent -> ((ObjectNode) agent).put("data_directory", directory));
    copy.config = ConfigTrees.fromTree(tree);
    copy.startAgent(copy.host.getName());
    return copy;
  }

  /** Starts the agent, which sees {@code hostName} as the name of its host. */
  void startAgent(String hostName) {
    startAgent(hostName, UnaryOperator.identity());
  }

  void startAgent(String hostName, UnaryOperator<Platform> decorator) {
    startAgent(PrimaryRegion.createHostIdentity(hostName), decorator);
  }

  void startAgent(HostIdentity identity) {
    startAgent(identity, UnaryOperator.identity());
  }

  private void startAgent(HostIdentity identity, UnaryOperator<Platform> decorator) {
    agent = null;
    agentProcess =
        host.startProcess(
            host.getName() + "-second-agent",
            platform ->
                agent =
                    PrimaryRegion.startAgent(
                        decorator.apply(platform),
                        config,
                        config.findAgentOf(source.name).orElseThrow().name(),
                        identity,
                        history,
                        controlBlocks));
  }

  /** Returns {@code platform} with the same random numbers for every caller. */
  static Platform seedPlatform(Platform platform) {
    return new Platform(
        platform.clock(),
        platform.loop(),
        platform.network(),
        platform.disk(),
        new SplittableRandom(1));
  }

  /** Sends half of the source's requests to the clone while {@code enabled}. */
  void setReceivesRequests(boolean enabled) {
    region.shareRequests(source, enabled && service != null ? service : null);
  }

  /** Gives the agent the standbys of a group that the operator has added. */
  void updateConfig() {
    if (agent != null) {
      agentProcess.getPlatform().loop().execute(() -> agent.updateConfig(region.config));
    }
  }

  ModelService getService() {
    return service;
  }

  boolean hasOwnWrites() {
    return service != null
        && history.getLineage().breakCount > 0
        && history.getLineage().hasOwnWrites();
  }

  /** Returns the proof of the last write of a clone that its agent or a client must report. */
  Optional<WriteProof> findLastOwnProof() {
    return history.equals(source)
        ? Optional.empty()
        : history.appendedWrites.reversed().stream()
            .filter(write -> agentProcess != null || !write.isLastRequest)
            .map(write -> write.replyProof)
            .filter(Objects::nonNull)
            .findFirst();
  }

  /** Returns whether the agent is refused until it is restarted. */
  boolean isRefused() {
    return getState() == AgentState.REFUSED;
  }

  /** Applies the remedy that the agent reports for its takeover. */
  void confirmTakeover(SimulatedSystem system) {
    confirmTakeover(system, source, host, () -> agent);
  }

  /** Waits until the agent on {@code host} names a takeover file, and creates that file. */
  static void confirmTakeover(
      SimulatedSystem system, ExpectedSource source, SimulatedHost host, Supplier<Agent> agent) {
    Matcher matcher = Pattern.compile("takeover-\\p{XDigit}+").matcher("");
    system.runUntil(
        "the agent names a takeover file",
        () -> agent.get() != null && matcher.reset(agent.get().createReport().detail()).find(),
        Scenario.TIMEOUT);
    Path directory =
        system.getPrimary().config.findAgentOf(source.name).orElseThrow().dataDirectory();
    try {
      host.getDisk().openDirectly().openForWriting(directory.resolve(matcher.group())).close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns null until the agent has started. */
  AgentState getState() {
    return agent == null ? null : agent.createReport().state();
  }

  void stopAgent() {
    agentProcess.kill();
  }

  void stop() {
    setReceivesRequests(false);
    if (agentProcess != null) {
      agentProcess.kill();
    }
    if (serviceProcess != null) {
      serviceProcess.kill();
    }
  }
}
