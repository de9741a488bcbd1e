package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.Message;
import io.crosscut.platform.Role;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.SessionProtocol.Padding;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A message whose transmission takes longer than the acceptor's idle timeout of 30 s. */
class SlowLinkTest {
  private static final Address ADDRESS = new Address("server", 1);
  private static final Hello HELLO =
      new Hello(NodeVersion.CURRENT, new UUID(1, 1), 1, Role.STANDBY, "node");

  private final Simulation simulation = new Simulation(1);
  private Dialer dialer;
  private int closedSessionCount;

  @BeforeEach
  void startTransmission() {
    Acceptor.Session session =
        new Acceptor.Session() {
          @Override
          public void onMessage(Message message) {}

          @Override
          public void onClose() {
            closedSessionCount++;
          }
        };
    simulation.getNetwork().limitBandwidth(List.of("client"), List.of("server"), 50_000);
    simulation
        .getHost("server")
        .startProcess(
            "server",
            platform -> Acceptor.listen(platform, ADDRESS, HELLO, (_, _) -> Optional.of(session)));
    simulation
        .getHost("client")
        .startProcess(
            "client",
            platform ->
                dialer = new Dialer(platform, Endpoint.ofStandby("node", ADDRESS), HELLO, _ -> {}));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(dialer.isConnected()).isTrue();
    dialer.send(new Padding(new byte[4_000_000]));
  }

  @Test
  void keepsTheConnectionWhileBytesArrive() {
    simulation.runFor(Duration.ofSeconds(100));
    assertThat(closedSessionCount).isZero();
  }

  @Test
  void closesTheConnectionOnceNoByteArrives() {
    simulation.runFor(Duration.ofSeconds(10));
    simulation.getNetwork().partitionOneWay(List.of("client"), List.of("server"));
    simulation.runFor(Duration.ofSeconds(35));
    assertThat(closedSessionCount).isOne();
  }
}
