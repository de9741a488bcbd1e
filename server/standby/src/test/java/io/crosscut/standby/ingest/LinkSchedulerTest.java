package io.crosscut.standby.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two agents that report once in each epoch of 100 ms. */
final class LinkSchedulerTest {
  private static final Duration EPOCH_INTERVAL = Duration.ofMillis(100);
  private static final int BASE_ROUND_TRIP_MS = 80;

  /** The state of one agent, and what it sends in each epoch. */
  private static final class Sender {
    final String name;
    long sendingEpoch = 1;
    long sentBytes;
    int epochsPerReport = 1;
    int bytesPerReport = 20;
    int roundTripMs = BASE_ROUND_TRIP_MS;

    Sender(String name) {
      this.name = name;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final LinkScheduler scheduler =
      new LinkScheduler(simulation.getHost("standby").getClock());
  private final Sender objects = new Sender("objects");
  private final Sender database = new Sender("database");
  private long markerEpoch;

  @Test
  void relaysTheOldestEpochUnchangedWhileTheBacklogGrows() {
    objects.epochsPerReport = 0;

    LinkScheduler.Schedule schedule = runEpochs(50);

    assertThat(schedule.getOldestEpochOfOthers(database.name)).isEqualTo(objects.sendingEpoch);
    assertThat(schedule.getOldestEpochOfOthers(objects.name)).isEqualTo(database.sendingEpoch);
  }

  @Test
  void compensatesForTheDelayOfReportsDuringACatchUp() {
    markerEpoch = 300;
    objects.epochsPerReport = 4;
    database.epochsPerReport = 4;

    long estimatedEpoch = runEpochs(20).getOldestEpochOfOthers(database.name);
    var _ = runEpochs(2);

    assertThat(estimatedEpoch).isBetween(objects.sendingEpoch, objects.sendingEpoch + 20);
  }

  @Test
  void relaysTheQueueingDelayWhileTheOldestSenderTakesItsShare() {
    assertThat(runBurst(120).queueingNanos()).isEqualTo(MILLISECONDS.toNanos(40));

    objects.bytesPerReport += database.bytesPerReport;
    database.bytesPerReport = 0;

    assertThat(runEpochs(100).queueingNanos()).isEqualTo(MILLISECONDS.toNanos(40));
  }

  @Test
  void relaysNoQueueingDelayIfTheOldestSenderHasItsOwnBottleneck() {
    assertThat(runBurst(120).queueingNanos()).isEqualTo(MILLISECONDS.toNanos(40));

    database.bytesPerReport = 0;

    assertThat(runEpochs(15).queueingNanos()).isZero();
  }

  @Test
  void relaysNoQueueingDelayForAnOldestSenderWithoutAQueue() {
    assertThat(runBurst(BASE_ROUND_TRIP_MS).queueingNanos()).isZero();
  }

  private LinkScheduler.Schedule runBurst(int roundTripMs) {
    objects.epochsPerReport = 0;
    objects.roundTripMs = roundTripMs;
    return runEpochs(100);
  }

  private LinkScheduler.Schedule runEpochs(int epochCount) {
    for (int index = 1; index < epochCount; index++) {
      var _ = runEpoch();
    }
    return runEpoch();
  }

  private LinkScheduler.Schedule runEpoch() {
    simulation.runFor(EPOCH_INTERVAL);
    markerEpoch++;
    for (Sender sender : List.of(objects, database)) {
      sender.sendingEpoch += sender.epochsPerReport;
      sender.sentBytes += sender.bytesPerReport;
      scheduler.addReport(
          sender.name,
          new AgentReport(
              AgentState.SHIPPING,
              "",
              markerEpoch,
              sender.sendingEpoch,
              0,
              MILLISECONDS.toNanos(sender.roundTripMs),
              sender.sentBytes,
              null,
              List.of(),
              List.of()));
    }
    return scheduler.updateSchedule(List.of(objects.name, database.name));
  }
}
