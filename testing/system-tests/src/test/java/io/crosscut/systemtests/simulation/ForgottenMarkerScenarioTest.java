package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Message;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * KB18: {@code crosscut recover} forgets markers that only the absent standby stores, and a rolled
 * back primary region ships their epochs again.
 */
final class ForgottenMarkerScenarioTest extends StandbyGroupScenario {
  private static final SystemParameters PARAMETERS = SystemParameters.DEFAULT;
  private static final String ABSENT_NAME = "standby-0";
  private static final List<String> SURVIVORS = STANDBYS.subList(1, 3);
  private static final Set<Class<? extends Message>> DATA_TYPES =
      Set.of(Frame.class, RepairReply.class);

  private final ClusterConfig config =
      ClusterLayout.ONE_GROUP.createConfig(
          PARAMETERS, ClusterLayout.ONE_GROUP.defineSources(PARAMETERS, false), 1);
  private final PrimaryRegion region =
      new PrimaryRegion(simulation, PARAMETERS, config, new ConfigDistribution(), Map.of());

  @Test
  void returningStandbyReplacesTheDeltasOfTheForgottenHistory() throws IOException {
    region.startBackup(config);
    startStandbys(config, STANDBYS);
    long firstEpoch = createReport(ABSENT_NAME).watermark().epoch();
    shipToOneStandbyAndRollBack();
    List<Long> forgottenChains = readChains(ABSENT_NAME, firstEpoch, firstEpoch + 6);
    STANDBYS.forEach(name -> simulation.getHost(name).losePower());
    startStandbys(config, SURVIVORS);
    SURVIVORS.forEach(name -> acceptAbsence(config, name, ABSENT_NAME));
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(SETTLING_DURATION);
    long lastEpoch = createReport("standby-1").watermark().epoch() - 1;
    List<Long> expectedChains = readChains("standby-1", firstEpoch, lastEpoch);
    assertThat(expectedChains.subList(0, forgottenChains.size())).isNotEqualTo(forgottenChains);

    startStandbys(config, List.of(ABSENT_NAME));

    assertThat(readChains(ABSENT_NAME, firstEpoch, lastEpoch)).isEqualTo(expectedChains);
    assertThat(region.sources.stream().map(region::getAgent))
        .as("agents whose rollback the returned standby has exposed")
        .anyMatch(agent -> agent.createReport().state() == AgentState.DIVERGED);
  }

  /** Ends with the primary region powered off. */
  private void shipToOneStandbyAndRollBack() throws IOException {
    simulation
        .getNetwork()
        .setMessageFilter(
            (sender, message) ->
                sender.getHost().getName().equals(ABSENT_NAME)
                        && DATA_TYPES.contains(message.getClass())
                    ? List.of()
                    : List.of(message));
    simulation.getNetwork().partitionOneWay(region.hosts, SURVIVORS);
    Map<String, SimulatedDisk.Snapshot> disksByHost = new LinkedHashMap<>();
    region.hosts.forEach(
        name -> disksByHost.put(name, simulation.getHost(name).getDisk().takeSnapshot()));
    simulation.runFor(Duration.ofMillis(1500));
    for (ExpectedSource source : region.sources) {
      region.recordBreak(source);
    }
    disksByHost.forEach((name, disk) -> simulation.getHost(name).rollBackDisk(disk));
    simulation.getNetwork().resetConnections(region.hosts, STANDBYS);
    simulation.getNetwork().healAll();
    simulation.getNetwork().setMessageFilter((_, message) -> List.of(message));
  }

  /** Returns the hash chain of each source after each epoch. */
  private List<Long> readChains(String name, long firstEpoch, long lastEpoch) throws IOException {
    List<Long> chains = new ArrayList<>();
    try (StoreReader reader =
        new StoreReader(
            simulation.getHost(name).getDisk().openDirectly(),
            new StoreLayout(SimulatedClusters.getDataDirectory(name)))) {
      for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
        for (ExpectedSource source : region.sources) {
          chains.add(
              reader.readDelta(new SequenceId(source.name, 1, 1, 0), epoch).manifest().getChain());
        }
      }
    }
    return chains;
  }
}
