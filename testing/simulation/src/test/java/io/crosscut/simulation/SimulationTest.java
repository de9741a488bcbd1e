package io.crosscut.simulation;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.ConsensusProtocol.ConsensusEnvelope;
import io.crosscut.protocol.message.SessionProtocol.Ping;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final List<String> CLIENT = List.of("client");
  private static final List<String> SERVER = List.of("server");
  private static final Duration SECOND = Duration.ofSeconds(1);

  /** A client that is connected to a server which records what it receives. */
  private static final class Fixture implements ConnectionHandler {
    final Simulation simulation;
    final SimulatedProcess server;
    final List<Message> received = new ArrayList<>();
    final List<Long> arrivalNanos = new ArrayList<>();
    Connection client;
    int closeCount;

    Fixture(long seed) {
      simulation = new Simulation(seed);
      Address address = new Address("server", 1);
      server =
          simulation
              .getHost("server")
              .startProcess("server", platform -> platform.network().listen(address, this));
      simulation
          .getHost("client")
          .startProcess("client", platform -> platform.network().connect(address, this));
      simulation.runFor(SECOND);
    }

    @Override
    public void onOpen(Connection connection) {
      client = requireNonNullElse(client, connection);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      received.add(message);
      arrivalNanos.add(simulation.getNowNanos());
    }

    @Override
    public void onClose(Connection connection) {
      closeCount++;
    }

    List<Ping> sendPings() {
      simulation
          .getNetwork()
          .setLatency(CLIENT, SERVER, Duration.ofMillis(40), Duration.ofMillis(20));
      List<Ping> pings = LongStream.range(0, 100).mapToObj(Ping::new).toList();
      pings.forEach(client::send);
      simulation.runFor(SECOND);
      return pings;
    }
  }

  @Test
  void reportsAWorkerTaskAsPendingUntilItsSyncsEnd() {
    Simulation simulation = new Simulation(1);
    SimulatedHost host = simulation.getHost("host");
    host.getDisk().setSyncLatency(SECOND);
    List<Long> startNanos = new ArrayList<>();
    SimulatedProcess process =
        host.startProcess(
            "writer",
            platform ->
                platform
                    .loop()
                    .createWorker("disk")
                    .submit(
                        () -> {
                          platform.disk().createDirectories(Path.of("/data"));
                          platform.disk().syncDirectory(Path.of("/data"));
                          return startNanos.add(simulation.getNowNanos());
                        },
                        _ -> {}));

    simulation.runFor(SECOND);
    assertThat(process.hasPendingTaskStartedBy(startNanos.getFirst())).isTrue();
    assertThat(process.hasPendingTaskStartedBy(startNanos.getFirst() - 1)).isFalse();

    simulation.runFor(SECOND.multipliedBy(5));
    assertThat(process.hasPendingTaskStartedBy(simulation.getNowNanos())).isFalse();
  }

  @Test
  void replaysTheSameSeed() {
    List<Fixture> runs = List.of(new Fixture(1), new Fixture(1), new Fixture(2));
    runs.forEach(Fixture::sendPings);
    assertThat(runs.get(0).arrivalNanos)
        .isEqualTo(runs.get(1).arrivalNanos)
        .isNotEqualTo(runs.get(2).arrivalNanos);
  }

  @Test
  void delaysMessagesInOrderDuringPartitionAndPause() {
    Fixture fixture = new Fixture(1);
    fixture.simulation.getNetwork().partitionOneWay(CLIENT, SERVER);
    List<Ping> pings = fixture.sendPings();
    fixture.server.pause();
    fixture.simulation.getNetwork().healAll();
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.received).isEmpty();
    fixture.server.resume();
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.received).isEqualTo(pings);
  }

  @Test
  void limitsBandwidth() {
    Fixture fixture = new Fixture(1);
    SharedLink link = fixture.simulation.getNetwork().limitBandwidth(CLIENT, SERVER, 1_000_000);
    fixture.client.send(new ConsensusEnvelope(new byte[1_500_000]));
    fixture.simulation.runFor(SECOND);
    assertThat(link.getSentBytes()).isBetween(980_000L, 1_000_000L);
    assertThat(fixture.client.getQueuedBytes()).isBetween(500_000L, 520_000L);
    fixture.simulation.runFor(SECOND);
    assertThat(fixture.received).hasSize(1);
  }

  @Test
  void killClosesConnectionsButPowerLossSendsNothingUntilReboot() {
    Fixture killed = new Fixture(1);
    killed.server.kill();
    killed.simulation.runFor(SECOND);
    assertThat(killed.closeCount).isOne();

    Fixture poweredOff = new Fixture(1);
    poweredOff.server.getHost().losePower();
    poweredOff.sendPings();
    assertThat(poweredOff.closeCount).isZero();
    poweredOff.server.getHost().startProcess("idle", _ -> {});
    poweredOff.sendPings();
    assertThat(poweredOff.closeCount).isOne();
  }

  @Test
  void failsTheRunWhenAWorkerTaskThrows() {
    Simulation simulation = new Simulation(7);
    SimulatedProcess process = simulation.getHost("host").startProcess("node", _ -> {});
    process
        .getPlatform()
        .loop()
        .createWorker("disk")
        .submit(() -> process.getPlatform().disk().openForReading(Path.of("/absent")), _ -> {});
    assertThatThrownBy(() -> simulation.runFor(SECOND))
        .hasMessageContaining("seed 7")
        .hasMessageContaining("/absent");
    assertThat(process.isRunning()).isFalse();
  }

  @Test
  void keepsClocksWithinTheDriftMargin() {
    Simulation simulation = new Simulation(1);
    List<SimulatedClock> clocks =
        IntStream.range(0, 200)
            .mapToObj(index -> simulation.getHost("host-" + index).getClock())
            .toList();
    List<Long> origins = clocks.stream().map(Clock::getMonotonicNanos).toList();
    simulation.runFor(SECOND);
    long[] elapsedNanos =
        IntStream.range(0, 200)
            .mapToLong(index -> clocks.get(index).getMonotonicNanos() - origins.get(index))
            .sorted()
            .toArray();
    assertThat(elapsedNanos[0])
        .isLessThan(elapsedNanos[199])
        .isGreaterThanOrEqualTo(ClockReading.subtractDriftMargin(elapsedNanos[199]));
  }
}
