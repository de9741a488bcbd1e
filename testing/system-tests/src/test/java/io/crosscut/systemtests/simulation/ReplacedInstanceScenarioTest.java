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

/** standby-2 is replaced. Its old instance keeps running, and the new one is down. */
final class ReplacedInstanceScenarioTest extends Scenario {
  @Test
  void oldInstanceIsNoCopyForAStandbyWithTheCurrentFile() {
    verifyThatOneCurrentNodeSavesNoCut(List.of("standby-2"));
  }

  @Test
  void oldInstanceIsNoCopyForAStandbyWithTheOldFile() {
    verifyThatOneCurrentNodeSavesNoCut(List.of("standby-1", "standby-2"));
  }

  private void verifyThatOneCurrentNodeSavesNoCut(List<String> standbysWithOldFile) {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 5);
    ClusterConfig oldConfig = system.getPrimary().config;
    ObjectNode tree = ConfigTrees.toTree(oldConfig);
    tree.withObject("/standby/2").put("address", "replacement:7000");
    Map<String, ClusterConfig> configsByStandby = new HashMap<>();
    Map<String, Standby> standbys = new HashMap<>();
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

    STANDBYS.stream()
        .filter(name -> !standbysWithOldFile.contains(name))
        .forEach(name -> configsByStandby.put(name, ConfigTrees.fromTree(tree)));
    configsByStandby.forEach(
        (name, config) -> standbys.get(name).updateConfig(config, config.getStandby(name)));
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
