package io.crosscut.coordinator;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.session.RedirectingNetwork;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** The replaced instance keeps running with the configuration that it started with. */
class ReplacementTest {
  private static final Duration LONGER_THAN_ALL_TIMEOUTS = Duration.ofSeconds(5);
  private static final String NEW_HOST = "new-host";

  private final CoordinatorCluster cluster = new CoordinatorCluster(1, 10);
  private final Simulation simulation = cluster.simulation;
  private final String replaced = cluster.runUntilConverged();
  private final List<String> peers = CoordinatorCluster.listPeers(replaced);
  private final List<Coordinator> successors = new ArrayList<>();

  @Test
  void successorVotesAndTheReplacedInstanceDoesNot() {
    replaceCoordinator();
    long replacedEpoch = cluster.findReport(replaced).orElseThrow().openEpoch();
    cluster.getProcess(peers.getFirst()).kill();
    cluster.runUntilEpochsOpen(100);
    simulation.getHost(NEW_HOST).losePower();
    assertNoEpochOpens();
    assertThat(cluster.findReport(replaced).orElseThrow().openEpoch()).isEqualTo(replacedEpoch);
  }

  @Test
  void replacedInstanceFormsNoMajorityWithAPeerWhoseConfigurationIsReverted() {
    replaceCoordinator();
    cluster.editedConfigs.remove(peers.getFirst());
    simulation.getHost(NEW_HOST).losePower();
    cluster.getProcess(peers.getLast()).kill();
    assertNoEpochOpens();
    assertThat(cluster.findReport(replaced).orElseThrow().state()).isEqualTo("recovering");
  }

  @Test
  void standbyAcceptsOnlyTheConfiguredInstanceOfItsPeer() {
    ClusterConfig config = cluster.config;
    StandbyConfig peer = config.getStandby("standby-1");
    Map<String, CoordinatorReport> received = cluster.standbys.get(peer.name()).reports;
    List<Dialer> dialers = new ArrayList<>();
    simulation
        .getHost("standby-0")
        .startProcess(
            "sender",
            hostPlatform -> {
              Platform platform =
                  RedirectingNetwork.decoratePlatform(
                      hostPlatform, config, "standby-0", () -> config);
              dialers.add(
                  new Dialer(
                      platform,
                      Endpoint.ofStandby(peer.name(), peer.address()),
                      Hello.create(config, Role.STANDBY, "standby-0"),
                      _ -> {}));
              platform
                  .loop()
                  .scheduleRepeatedly(
                      MILLISECONDS.toNanos(10),
                      () -> dialers.getFirst().send(new CoordinatorReport("any message", 0, 0)));
            });
    simulation.runFor(Duration.ofSeconds(1));
    cluster.editedConfigs.put(peer.name(), moveNode("/standby/0"));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(received.remove("standby-0")).isNotNull();

    simulation.runFor(LONGER_THAN_ALL_TIMEOUTS);
    assertThat(received).doesNotContainKey("standby-0");
    assertThat(dialers.getFirst().getRefusal().orElseThrow()).contains("if it was replaced");
  }

  @Test
  void replacedStandbyRefusesWhatARelayStillSendsToIt() {
    ObjectNode tree = ConfigTrees.toTree(moveNode("/standby/0"));
    tree.withObject("/standby/0")
        .put("link_address", cluster.config.getStandby("standby-0").address().toString());
    cluster.editedConfigs.put(replaced, ConfigTrees.fromTree(tree));
    simulation.runFor(Duration.ofSeconds(1));
    Map<String, CoordinatorReport> received = cluster.standbys.get("standby-0").reports;
    received.clear();
    simulation.runFor(LONGER_THAN_ALL_TIMEOUTS);
    assertThat(received).containsOnlyKeys(peers);
  }

  private ClusterConfig moveNode(String tablePointer) {
    ObjectNode tree = ConfigTrees.toTree(cluster.config);
    tree.withObject(tablePointer).put("address", NEW_HOST + ":7000");
    return ConfigTrees.fromTree(tree);
  }

  private void replaceCoordinator() {
    ClusterConfig edited = moveNode("/coordinator/" + COORDINATORS.indexOf(replaced));
    simulation
        .getHost(NEW_HOST)
        .startProcess(
            replaced,
            platform ->
                successors.add(
                    Coordinator.start(
                        RedirectingNetwork.decoratePlatform(
                            platform, edited, replaced, () -> edited),
                        edited,
                        replaced)));
    // The edited file reaches one host after another.
    for (String name : List.of(peers.getFirst(), "agent-0", peers.getLast(), "agent-1")) {
      cluster.editedConfigs.put(name, edited);
      cluster.runUntilEpochsOpen(150);
    }
    assertThat(successors.getFirst().createReport().openEpoch())
        .isGreaterThan(cluster.getLastEpoch() - 3);
  }

  private void assertNoEpochOpens() {
    simulation.runFor(Duration.ofMillis(50));
    long lastEpoch = cluster.getLastEpoch();
    simulation.runFor(LONGER_THAN_ALL_TIMEOUTS);
    assertThat(cluster.getLastEpoch()).isEqualTo(lastEpoch);
  }
}
