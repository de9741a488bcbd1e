package io.crosscut.monitor;

import static io.crosscut.monitor.RawHttp.getPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.net.ConnectException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodeMonitorTest {
  @AutoClose private final PortReservation ports = new PortReservation();

  @Test
  void defaultAddressesAreDistinctAndSurviveAppendedTables() {
    assertThat(listAllAddresses(createConfig(200, null)))
        .hasSize(600)
        .doesNotHaveDuplicates()
        .allMatch(address -> address.host().equals("127.0.0.1"));
    for (int hostCount : List.of(2, 200)) {
      ClusterConfig config = createConfig(hostCount, null);
      assertThat(ScrapeTargets.ofNode(config, config.getNode("agent-1")).targets())
          .extracting(Address::port)
          .containsExactly(9408, 9409);
    }
  }

  @Test
  void clientsReachAWildcardAddressAtTheNodesHost() {
    assertThat(listAllAddresses(createConfig(1, new Address("0.0.0.0", 8000))))
        .contains(new Address("host-0", 8000), new Address("host-0", 8001));
  }

  @Test
  @Timeout(120)
  void listensOnceAPortIsFreeAndReportsAStuckEventLoop() throws Exception {
    Address first = ports.allocateAddress();
    Address second = ports.allocateAddress();
    try (ServerSocket _ = occupyAddress(first);
        ServerSocket secondSocket = occupyAddress(second);
        NodeMonitor monitor = new NodeMonitor(createConfig(1, first), "agent-0")) {
      AgentReport report =
          new AgentReport(AgentState.SPARE, "", 0, 0, 0, 0, 42, null, List.of(), List.of());
      monitor.observeAgent(Runnable::run, () -> report);
      // The first attempt to listen finds both ports busy.
      Thread.sleep(3000);
      secondSocket.close();
      assertThat(awaitResponse(second, "/health/ready")).startsWith("HTTP/1.1 200");
      assertThat(getPath(second, "/metrics"))
          .containsPattern(
              "crosscut_agent_sent_bytes_total\\{cluster_id=.*,node=\"agent-0\",role=\"agent\"}"
                  + " 42");

      monitor.observeAgent(_ -> {}, () -> report);
      assertThat(getPath(second, "/health/live"))
          .startsWith("HTTP/1.1 503")
          .endsWith("unresponsive\n");
    }
  }

  private static String awaitResponse(Address address, String path) throws Exception {
    while (true) {
      try {
        return getPath(address, path);
      } catch (ConnectException _) {
        Thread.sleep(100);
      }
    }
  }

  private static ServerSocket occupyAddress(Address address) throws IOException {
    return new ServerSocket(address.port(), 1, address.toSocketAddress().getAddress());
  }

  private static List<Address> listAllAddresses(ClusterConfig config) {
    return config.listNodes().stream()
        .flatMap(node -> ScrapeTargets.ofNode(config, node).targets().stream())
        .toList();
  }

  private static ClusterConfig createConfig(int hostCount, Address agentHttpAddress) {
    List<StandinConfig> standins = new ArrayList<>();
    List<AgentConfig> agents = new ArrayList<>();
    for (int index = 0; index < hostCount; index++) {
      standins.add(
          new StandinConfig(
              "db-" + index,
              "database",
              new Address("host-" + index, 7000),
              Path.of("unused"),
              List.of("db/" + index),
              null,
              null,
              null));
      agents.add(
          new AgentConfig(
              "agent-" + index, "db-" + index, Path.of("unused"), null, agentHttpAddress));
    }
    return ClusterConfig.createWithDefaults(new UUID(1, 1), List.of(), List.of(), standins, agents);
  }
}
