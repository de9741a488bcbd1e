package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Network;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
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

/** A running process follows edits that give a replaced standby's address to another node. */
final class ReusedAddressTest {
  private ClusterConfig config = createConfig(ClusterLayout.ONE_GROUP, Map.of());

  @Test
  void dialsTheNewOwnerOfAnAddress() {
    Simulation simulation = new Simulation(1);
    Platform host = simulation.getHost("operator").startProcess("follow", _ -> {}).getPlatform();
    RecordingNetwork network = new RecordingNetwork(new ArrayList<>());
    Platform platform =
        RedirectingNetwork.decoratePlatform(
            new Platform(host.clock(), host.loop(), network, host.disk(), host.random()),
            config,
            null,
            () -> config);
    Address reusedAddress = config.getStandby("standby-0").address();

    config = createConfig(ClusterLayout.ONE_GROUP, Map.of(0, "replacement:7000"));
    simulation.runFor(Duration.ofSeconds(1));
    config =
        createConfig(
            ClusterLayout.ONE_GROUP.addGroup(),
            Map.of(0, "replacement:7000", 3, reusedAddress.toString()));
    simulation.runFor(Duration.ofSeconds(1));
    var _ =
        new Dialer(
            platform,
            Endpoint.ofStandby("standby-3", reusedAddress),
            Hello.createOperator(config),
            _ -> {});
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(network.dialedAddresses()).isNotEmpty();
    assertThat(network.dialedAddresses())
        .as("addresses dialed for the added standby")
        .containsOnly(reusedAddress);
  }

  private static ClusterConfig createConfig(
      ClusterLayout layout, Map<Integer, String> addressesByStandbyIndex) {
    SystemParameters parameters = SystemParameters.DEFAULT;
    ObjectNode tree =
        ConfigTrees.toTree(
            layout.createConfig(parameters, layout.defineSources(parameters, false), 1));
    addressesByStandbyIndex.forEach(
        (index, address) -> tree.withObject("/standby/" + index).put("address", address));
    return ConfigTrees.fromTree(tree);
  }

  private record RecordingNetwork(List<Address> dialedAddresses) implements Network {
    @Override
    public void listen(Address address, ConnectionHandler handler) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void connect(Address address, ConnectionHandler handler) {
      dialedAddresses.add(address);
    }
  }
}
