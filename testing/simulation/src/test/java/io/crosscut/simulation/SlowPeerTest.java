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
import io.crosscut.protocol.message.SessionProtocol;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.session.StripeSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dialer whose peer, or whose own process, is reachable but often does not run. */
class SlowPeerTest {
  private static final Address ADDRESS = new Address("server", 1);
  private static final Hello HELLO =
      new Hello(NodeVersion.CURRENT, new UUID(1, 1), 1, Role.STANDBY, "node");

  private final Simulation simulation = new Simulation(1);
  private final List<Dialer> dialers = new ArrayList<>();
  private Duration stallDuration = Duration.ofNanos(1);
  private int attemptCount;
  private int closedSessionCount;
  private int returnedPingCount;

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void keepsItsConnectionToAPeerThatStallsAgainAndAgain(int stallSeconds) {
    startNodes(1);
    stallDuration = Duration.ofSeconds(stallSeconds);
    simulation.runFor(stallDuration.multipliedBy(40));
    assertThat(closedSessionCount).isLessThanOrEqualTo(3);
    assertThat(attemptCount).isLessThanOrEqualTo(8);
  }

  @Test
  void returnsToItsShortTimeoutAfterAnOverload() {
    startNodes(1);
    stallDuration = Duration.ofSeconds(3);
    simulation.runFor(Duration.ofSeconds(30));
    stallDuration = Duration.ofNanos(1);
    simulation.runFor(Duration.ofSeconds(40));
    assertThat(dialers.getFirst().isConnected()).isTrue();
    stallDuration = Duration.ofDays(1000);
    simulation.runFor(Duration.ofMillis(2300));
    assertThat(dialers.getFirst().isConnected()).isFalse();
  }

  @Test
  void pingsOftenOnlyWhileTheRoundTripIsRead() {
    startNodes(1);
    simulation.runFor(Duration.ofSeconds(60));
    assertThat(returnedPingCount).isBetween(10, 14);
    returnedPingCount = 0;
    for (int index = 0; index < 100; index++) {
      assertThat(dialers.getFirst().getRoundTripNanos()).isPositive();
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(returnedPingCount).isBetween(18, 22);
    assertThat(List.of(attemptCount, closedSessionCount)).containsExactly(1, 0);
  }

  @Test
  void sharesAStripeOnlyAmongSmallMessagesThatAreSentTogether() {
    startNodes(3);
    StripeSelector<Integer> selector = new StripeSelector<>(List.of(0, 1, 2), dialers::get);
    assertThat(
            Stream.generate(() -> selector.selectStripe(100_000, _ -> true).orElseThrow()).limit(7))
        .containsExactly(0, 0, 1, 1, 2, 2, 0);
    simulation.runFor(Duration.ofMillis(5));
    assertThat(selector.selectStripe(1, _ -> true)).contains(1);
    assertThat(selector.selectStripe(1, index -> index == 0)).contains(0);
    assertThat(selector.selectStripe(1, _ -> false)).isEmpty();
  }

  private void startNodes(int dialerCount) {
    Acceptor.Session session =
        new Acceptor.Session() {
          @Override
          public void onMessage(Message message) {}

          @Override
          public void onClose() {
            closedSessionCount++;
          }
        };
    simulation
        .getHost("server")
        .startProcess(
            "server",
            platform -> Acceptor.listen(platform, ADDRESS, HELLO, (_, _) -> Optional.of(session)));
    simulation
        .getHost("client")
        .startProcess(
            "client",
            platform -> {
              Platform stalling =
                  new Platform(
                      platform.clock(),
                      platform.loop(),
                      new StallingNetwork(platform),
                      platform.disk(),
                      platform.random());
              while (dialers.size() < dialerCount) {
                dialers.add(
                    new Dialer(stalling, Endpoint.ofStandby("node", ADDRESS), HELLO, _ -> {}));
              }
            });
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Delivers handshakes and messages only at the multiples of {@code stallDuration}. */
  private final class StallingNetwork implements Network {
    private final Platform platform;

    StallingNetwork(Platform platform) {
      this.platform = platform;
    }

    @Override
    public void connect(Address address, ConnectionHandler handler) {
      attemptCount++;
      platform
          .network()
          .connect(
              address,
              new ForwardingConnectionHandler(handler) {
                private boolean closed;

                @Override
                public void onOpen(Connection connection) {
                  handler.onProgress(connection);
                  runAfterStall(() -> handler.onOpen(connection));
                }

                @Override
                public void onProgress(Connection connection) {}

                @Override
                public void onMessage(Connection connection, Message message) {
                  returnedPingCount += message instanceof SessionProtocol.Ping ? 1 : 0;
                  runAfterStall(() -> handler.onMessage(connection, message));
                }

                @Override
                public void onClose(Connection connection) {
                  closed = true;
                  handler.onClose(connection);
                }

                private void runAfterStall(Runnable event) {
                  long delayNanos =
                      Math.floorMod(-platform.clock().getMonotonicNanos(), stallDuration.toNanos());
                  platform
                      .loop()
                      .schedule(
                          delayNanos,
                          () -> {
                            if (!closed) {
                              event.run();
                            }
                          });
                }
              });
    }

    @Override
    public void listen(Address address, ConnectionHandler handler) {
      platform.network().listen(address, handler);
    }
  }
}
