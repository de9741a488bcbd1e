package io.crosscut.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The spare of an external source uses its client library before it takes over (KB2401). */
final class SourceWarmUpTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FakeSource spareSource = new FakeSource();
  private final FakeServer spareServer = new FakeServer(spareSource);

  @Test
  void spareReadsItsServerABoundedNumberOfTimesAndChangesNothing() {
    Agent spare = startAgentAndSpare();

    cluster.runFor(Duration.ofSeconds(70));

    assertThat(spare.createReport().state()).isEqualTo(AgentState.SPARE);
    assertThat(spareServer.tailReadCount).isEqualTo(100);
    assertThat(spareServer.releaseCount).isEqualTo(5);
    assertThat(spareSource.calls).isEmpty();
    assertThat(spareSource.previousMarkers).isEmpty();
  }

  @Test
  void spareRepeatsTheWarmUpAfterAnOutageWithoutReportingIt() {
    spareServer.isReachable = false;
    Agent spare = startAgentAndSpare();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(spare.createReport().detail()).isEmpty();

    spareServer.isReachable = true;
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(spareServer.tailReadCount).isEqualTo(100);
  }

  @Test
  void spareSurvivesAnUncheckedExceptionWhileItReleasesTheWritersState() {
    spareServer.releaseAction =
        () -> {
          throw new IllegalStateException("the consumer is closed");
        };
    startAgentAndSpare();

    cluster.runFor(Duration.ofSeconds(70));

    assertThat(spareServer.releaseCount).isEqualTo(5);
  }

  @Test
  void takeoverEndsTheWarmUp() {
    spareServer.isReachable = false;
    Agent spare = startAgentAndSpare();
    spareServer.isReachable = true;
    cluster.killAgent();
    cluster.openEpochs(5);
    assertThat(spare.createReport().state()).isEqualTo(AgentState.STARTING_GENERATION);
    int releaseCount = spareServer.releaseCount;

    cluster.runFor(Duration.ofSeconds(40));

    assertThat(spareServer.releaseCount).as("releases in the writer").isEqualTo(releaseCount);
  }

  private Agent startAgentAndSpare() {
    cluster.decoratedSource = new FakeServer(cluster.source);
    cluster.startAgent();
    return cluster.startSpare(spareServer);
  }
}
