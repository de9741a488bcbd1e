package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Message;
import io.crosscut.platform.Role;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.simulation.SimulatedClusters;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Slow receivers under a load of about 4 MB/s. The simulated network fails the run when a process
 * exceeds the limits of its send queues.
 */
final class SlowStandbyScenarioTest extends Scenario {
  private static final String SLOW_STANDBY = "standby-1";
  private static final long SLOW_BYTES_PER_SECOND = 1_000_000;
  private static final Duration MAX_LOSS_WINDOW = Duration.ofSeconds(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersOfACappedStandbyKeepSavingCuts(boolean isEmpty) {
    startUnderLoad();
    Runnable undo =
        simulation
            .getNetwork()
            .limitHostBandwidth(SLOW_STANDBY, system.listHosts(), SLOW_BYTES_PER_SECOND);
    if (isEmpty) {
      simulation.getHost(SLOW_STANDBY).wipeDisk();
      system.checker.recordDiskLoss(SLOW_STANDBY);
      system.getNode(SLOW_STANDBY).startIfStopped();
    }

    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getMaxLossWindow()).isLessThan(MAX_LOSS_WINDOW);
    undo.run();
    awaitFreshCut();
    simulation.runFor(Duration.ofSeconds(2));
    // Each frame comes from one peer, so answers to repeated requests show as an excess.
    List<String> peers = List.of("standby-0", "standby-2");
    long linkBytes =
        simulation.getNetwork().getSentBytes(system.getPrimary().hosts, SimulatedClusters.STANDBYS);
    assertThat(simulation.getNetwork().getSentBytes(peers, List.of(SLOW_STANDBY)))
        .isLessThan(2 * linkBytes);
  }

  @Test
  void slowReadersNeitherFillTheSendQueuesNorDelayAFastReader() {
    startUnderLoad();
    simulation.getNetwork().limitBandwidth(List.of("standby-0"), List.of("slow-reader"), 10_000);
    IntStream.range(0, 12).forEach(_ -> new Reader("slow-reader", 200));
    simulation.runFor(Duration.ofSeconds(1));

    Reader fastReader = new Reader("fast-reader", 20);

    system.runUntil("all replies", () -> fastReader.replyCount == 20, Duration.ofSeconds(2));
  }

  private void startUnderLoad() {
    startSystem(
        SystemParameters.createBuilder()
            .withSourceCount(4)
            .withActiveSourceCount(4)
            .withClientCount(4)
            .withValueBytes(16 << 10)
            .build(),
        ClusterLayout.ONE_GROUP,
        60);
    system.checker.resetMaxLossWindow();
  }

  /** Sends all its requests to standby-0 at once. */
  private final class Reader implements Dialer.Listener {
    private final int requestCount;
    private Dialer dialer;
    int replyCount;

    Reader(String host, int requestCount) {
      this.requestCount = requestCount;
      var config = system.getPrimary().config;
      Endpoint standby = Endpoint.ofStandby("standby-0", config.getStandby("standby-0").address());
      simulation
          .getHost(host)
          .startProcess(
              host,
              platform ->
                  dialer =
                      new Dialer(
                          platform, standby, Hello.create(config, Role.STANDBY, host), this));
    }

    @Override
    public void onConnected() {
      var sequence = getHistory(getSource(0)).getCurrentSequence();
      for (int index = 0; index < requestCount; index++) {
        dialer.send(new RepairRequest(sequence, Inventory.EMPTY, 60, 0));
      }
    }

    @Override
    public void onMessage(Message message) {
      replyCount += message instanceof RepairReply ? 1 : 0;
    }
  }
}
