package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionNegotiationTest {
  private static final Address ADDRESS = new Address("server", 1);

  private final Simulation simulation = new Simulation(1);
  private Dialer dialer;
  private int sessionCount;

  @ParameterizedTest
  @CsvSource({"3,3,3,3,3", "3,4,3,3,3", "3,3,3,4,3", "3,5,4,6,5", "4,6,3,4,4"})
  void usesTheHighestCommonVersion(
      int clientMin, int clientMax, int serverMin, int serverMax, int expectedVersion) {
    startNodes(createHello("a", clientMin, clientMax), createHello("b", serverMin, serverMax));

    assertThat(dialer.getRefusal()).isEmpty();
    assertThat(dialer.getProtocolVersion()).isEqualTo(expectedVersion);
    assertThat(sessionCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"3,4,5,6", "5,6,3,4"})
  void refusesARangeThatDoesNotOverlap(int clientMin, int clientMax, int serverMin, int serverMax) {
    startNodes(createHello("a", clientMin, clientMax), createHello("b", serverMin, serverMax));

    assertThat(dialer.getRefusal().orElseThrow())
        .contains("it runs b (protocol %d to %d)".formatted(serverMin, serverMax))
        .contains("in common with a (protocol %d to %d)".formatted(clientMin, clientMax));
    assertThat(sessionCount).isZero();
  }

  private static Hello createHello(String release, int minProtocol, int maxProtocol) {
    NodeVersion version = new NodeVersion(release, minProtocol, maxProtocol);
    return new Hello(version, new UUID(1, 1), 1, Role.STANDBY, "node");
  }

  private void startNodes(Hello clientHello, Hello serverHello) {
    Acceptor.SessionFactory factory =
        (_, _) -> {
          sessionCount++;
          return Optional.of(_ -> {});
        };
    simulation
        .getHost("server")
        .startProcess(
            "server", platform -> Acceptor.listen(platform, ADDRESS, serverHello, factory));
    simulation
        .getHost("client")
        .startProcess(
            "client",
            platform ->
                dialer =
                    new Dialer(
                        platform, Endpoint.ofStandby("node", ADDRESS), clientHello, _ -> {}));
    simulation.runFor(Duration.ofSeconds(2));
  }
}
