package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import io.crosscut.systemtests.simulation.ExternalAgents.WriterFault;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Delays that any writer would meet (KB366, KB2422). All times are simulated. */
final class BacklogTakeoverScenarioTest {
  private final ExternalRun run = ExternalRun.startWithCandidates(1);
  private final Simulation simulation = run.getSimulation();

  /** Until one takeover has failed to help, a full link looks like a slow host. */
  @Test
  void replacesEachWriterAtMostOnceOnASaturatedLink() {
    run.limitLinkBandwidth(1_000_000);
    long firstId = run.getWriteCount();
    run.getServers().forEach(server -> server.valueBytesById = id -> id < firstId ? 0 : 6000);

    assertThat(run.countTakeovers(Duration.ofSeconds(7))).isLessThanOrEqualTo(3);
  }

  /** With its hedged frames, the burst needs the link for 4 s, and a takeover repeats it. */
  @Test
  void savesTheCutOfADeltaThatTakesManyTimeouts() {
    run.limitLinkBandwidth(2_000_000);
    addBurst(run.getServers().get(1), 4);
    long startEpoch = run.getSavedEpoch();

    assertThat(run.countTakeovers(Duration.ofSeconds(9))).isLessThanOrEqualTo(1);
    assertThat(run.getSavedEpoch() - startEpoch).as("saved epochs of 90").isGreaterThan(80);
  }

  @Test
  void replacesNoWriterAfterAPauseOfTheStandbys() {
    for (SimulatedProcess standby : run.listStandbyProcesses()) {
      simulation.schedule(Duration.ofMillis(100).toNanos(), standby::pause);
      simulation.schedule(Duration.ofMillis(1100).toNanos(), standby::resume);
    }

    assertThat(run.countTakeovers(Duration.ofSeconds(3))).isZero();
  }

  /** A backlog excuses no writer that the standbys cannot hear. */
  @Test
  void replacesAWriterThatIsCutOffDuringABacklog() {
    ExternalServer server = run.getServers().get(1);
    run.limitLinkBandwidth(2_000_000);
    addBurst(server, 8);
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedNode writer = run.getAgents().findAgent(server, AgentState.SHIPPING).orElseThrow();

    run.getAgents().applyFault(WriterFault.STANDBYS_UNREACHABLE, writer, Duration.ofSeconds(2));

    assertThat(run.getAgents().findAgent(server, AgentState.CANDIDATE)).contains(writer);
  }

  /** Gives the next {@code writeCount} writes of {@code server} values of 1 MB. */
  private void addBurst(ExternalServer server, int writeCount) {
    long firstId = run.getWriteCount();
    server.valueBytesById =
        id ->
            id >= firstId
                    && server.writesById.keySet().stream()
                            .filter(other -> other >= firstId && other < id)
                            .count()
                        < writeCount
                ? 1_000_000
                : 0;
  }
}
