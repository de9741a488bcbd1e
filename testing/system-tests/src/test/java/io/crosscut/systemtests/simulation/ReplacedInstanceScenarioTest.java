package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.session.RedirectingNetwork;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.standby.Standby;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Some standbys get a new address for standby-2, whose old instance keeps running. */
final class ReplacedInstanceScenarioTest extends Scenario {
  private final Map<String, ClusterConfig> configsByStandby = new HashMap<>();
  private final Map<String, Standby> standbys = new HashMap<>();
  private ClusterConfig oldConfig;
  private ClusterConfig newConfig;

  @Test
  void oldInstanceIsNoCopyForAStandbyWithTheCurrentFile() {
    verifyThatOneCurrentNodeSavesNoCut(List.of("standby-2"));
  }

  @Test
  void oldInstanceIsNoCopyForAStandbyWithTheOldFile() {
    verifyThatOneCurrentNodeSavesNoCut(List.of("standby-1", "standby-2"));
  }

  @Test
  void wrongAddressOnAFailedStandbyDoesNotSeparateItsPeers() {
    startStandbys();
    updateConfig("standby-0", newConfig);
    simulation.runFor(FAULT_DURATION);

    verifyThatCutsContinueWithoutStandby0();
  }

  @Test
  void wrongAddressOnBothPeersIsCorrectedWithoutOneOfThem() {
    startStandbys();
    updateConfig("standby-0", newConfig);
    updateConfig("standby-1", newConfig);
    simulation.runFor(FAULT_DURATION);
    updateConfig("standby-1", oldConfig);

    verifyThatCutsContinueWithoutStandby0();
  }

  @Test
  void oldInstanceStaysIgnoredAfterItsSuccessorHasConnected() {
    startStandbys();
    updateConfig("standby-0", newConfig);
    simulation
        .getHost("replacement")
        .startProcess(
            "replacement",
            platform ->
                Standby.start(
                    RedirectingNetwork.decoratePlatform(
                        platform, newConfig, "standby-2", () -> newConfig),
                    newConfig,
                    "standby-2",
                    SimulatedSystem.RESERVE_OPTIONS));
    simulation.runFor(FAULT_DURATION);
    isolateStandby0();
    long openEpoch = system.getPrimary().findOpenEpoch();
    simulation.runFor(FAULT_DURATION);

    assertThat(system.checker.getImage("standby-1").getState().watermark().epoch())
        .isLessThan(openEpoch);
  }

  private void verifyThatCutsContinueWithoutStandby0() {
    isolateStandby0();
    simulation.runFor(FAULT_DURATION);

    assertThat(getLossWindow()).isLessThan(Duration.ofSeconds(1));
  }

  private void isolateStandby0() {
    simulation
        .getNetwork()
        .partition(
            List.of("standby-0"),
            system.listHosts().stream().filter(host -> !host.equals("standby-0")).toList());
  }

  private void updateConfig(String name, ClusterConfig config) {
    configsByStandby.put(name, config);
    standbys.get(name).updateConfig(config, config.getStandby(name));
  }

  private void startStandbys() {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 5);
    oldConfig = system.getPrimary().config;
    ObjectNode tree = ConfigTrees.toTree(oldConfig);
    tree.withObject("/standby/2").put("address", "replacement:7000");
    newConfig = ConfigTrees.fromTree(tree);
    for (String name : STANDBYS) {
      system.getNode(name).getProcess().kill();
      simulation
          .getHost(name)
          .startProcess(
              name,
              platform ->
                  standbys.put(
                      name,
                      Standby.start(
                          RedirectingNetwork.decoratePlatform(
                              platform,
                              oldConfig,
                              name,
                              () -> configsByStandby.getOrDefault(name, oldConfig)),
                          oldConfig,
                          name,
                          SimulatedSystem.RESERVE_OPTIONS)));
      simulation.runFor(FAULT_DURATION);
    }
  }

  private void verifyThatOneCurrentNodeSavesNoCut(List<String> standbysWithOldFile) {
    startStandbys();
    STANDBYS.stream()
        .filter(name -> !standbysWithOldFile.contains(name))
        .forEach(name -> updateConfig(name, newConfig));
    // With the current file, no other process connects to the old instance.
    simulation
        .getNetwork()
        .partition(
            List.of("standby-2"),
            system.listHosts().stream().filter(host -> !STANDBYS.contains(host)).toList());
    simulation.runFor(FAULT_DURATION);
    assertThat(getLossWindow()).isLessThan(Duration.ofSeconds(1));
    // An agent ships only while two standbys answer, so standby-0 must keep running.
    simulation.getHost("standby-0").getDisk().setSyncLatency(Duration.ofHours(1));
    long openEpoch = system.getPrimary().findOpenEpoch();
    simulation.runFor(FAULT_DURATION);

    assertThat(system.checker.getImage("standby-1").getState().watermark().epoch())
        .as("newest cut while one current standby stores data")
        .isLessThan(openEpoch);
  }
}
