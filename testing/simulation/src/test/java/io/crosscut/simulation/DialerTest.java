package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.ForwardingConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.Network;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DialerTest {
  private static final Address ADDRESS = new Address("server", 1);
  private static final Hello HELLO =
      new Hello(NodeVersion.CURRENT, new UUID(1, 1), 1, Role.STANDBY, "node");

  private final Simulation simulation = new Simulation(1);
  private SimulatedProcess server;
  private Dialer dialer;
  private Duration handshakeDuration = Duration.ZERO;
  private boolean partitioned;
  private int partitionCount;
  private int attemptCount;
  private int connectionCount;
  private int disconnectionCount;
  private int closedSessionCount;

  @ParameterizedTest
  @ValueSource(ints = {300, 900, 1400, 1900, 2400, 5000, 60_000})
  void reconnectsSoonAfterAPartition(int partitionMs) {
    startNodes(80);
    runForMs(3100);
    partitioned = true;
    partitionCount++;
    runForMs(partitionMs);
    partitioned = false;
    runForMs(Math.max(350, 1200 - partitionMs));
    assertThat(connectionCount).isEqualTo(2);
    runForMs(10_000);
    assertThat(disconnectionCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 950})
  void keepsOneConnectionOnALongRoundTrip(int roundTripMs) {
    startNodes(roundTripMs);
    runForMs(20_000);
    assertThat(List.of(connectionCount, disconnectionCount)).containsExactly(1, 0);
  }

  @Test
  void waitsForASlowHandshakeWithFewAttempts() {
    handshakeDuration = Duration.ofSeconds(6);
    startNodes(80);
    runForMs(20_000);
    assertThat(List.of(attemptCount, connectionCount, disconnectionCount)).containsExactly(2, 1, 0);
  }

  @Test
  void closeEndsTheConnectionAndAllTimers() {
    startNodes(80);
    runForMs(1000);
    dialer.close();
    runForMs(1000);
    assertThat(List.of(closedSessionCount, attemptCount, disconnectionCount))
        .containsExactly(1, 1, 0);
    server.kill();
    runForMs(1000);
    long eventCount = simulation.getScheduledEventCount();
    runForMs(10_000);
    assertThat(simulation.getScheduledEventCount()).isEqualTo(eventCount);
  }

  @Test
  void closeDuringAnAttemptReportsNoConnection() {
    startNodes(80);
    runForMs(40);
    dialer.close();
    runForMs(5000);
    assertThat(List.of(attemptCount, connectionCount)).containsExactly(1, 0);
  }

  private void runForMs(int durationMs) {
    simulation.runFor(Duration.ofMillis(durationMs));
  }

  private void startNodes(int roundTripMs) {
    simulation
        .getNetwork()
        .setLatency(
            List.of("client"),
            List.of("server"),
            Duration.ofMillis(roundTripMs / 2),
            Duration.ZERO);
    simulation.getNetwork().partition(List.of("client"), List.of("unreachable"));
    server =
        simulation
            .getHost("server")
            .startProcess(
                "server",
                platform ->
                    Acceptor.listen(
                        platform, ADDRESS, HELLO, (_, _) -> Optional.of(new EventCounter())));
    simulation
        .getHost("client")
        .startProcess(
            "client",
            platform ->
                dialer =
                    new Dialer(
                        new Platform(
                            platform.clock(),
                            platform.loop(),
                            new BackoffNetwork(platform),
                            platform.disk(),
                            platform.random()),
                        Endpoint.ofStandby("node", ADDRESS),
                        HELLO,
                        new EventCounter()));
  }

  private final class EventCounter implements Dialer.Listener, Acceptor.Session {
    @Override
    public void onConnected() {
      connectionCount++;
    }

    @Override
    public void onDisconnected() {
      disconnectionCount++;
    }

    @Override
    public void onClose() {
      closedSessionCount++;
    }

    @Override
    public void onMessage(Message message) {}
  }

  /**
   * The worst retransmission backoff: an attempt or connection that meets a partition never
   * resumes.
   */
  private final class BackoffNetwork implements Network {
    private final Platform platform;

    BackoffNetwork(Platform platform) {
      this.platform = platform;
    }

    @Override
    public void listen(Address address, ConnectionHandler handler) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void connect(Address address, ConnectionHandler handler) {
      attemptCount++;
      int initialPartitionCount = partitionCount;
      platform
          .network()
          .connect(
              partitioned ? new Address("unreachable", 1) : address,
              new ForwardingConnectionHandler(handler) {
                @Override
                public void onOpen(Connection connection) {
                  handler.onProgress(connection);
                  platform
                      .loop()
                      .schedule(handshakeDuration.toNanos(), () -> handler.onOpen(connection));
                }

                @Override
                public void onMessage(Connection connection, Message message) {
                  if (partitionCount == initialPartitionCount) {
                    handler.onMessage(connection, message);
                  }
                }
              });
    }
  }
}
