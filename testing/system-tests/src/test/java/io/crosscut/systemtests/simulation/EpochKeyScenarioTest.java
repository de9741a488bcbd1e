package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult.State;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby without the proofs' key verifies no MAC, and no agent sends it after a promotion. */
final class EpochKeyScenarioTest extends PaymentScenario {
  @Test
  void everyStandbyStoresTheKeyBeforeTheFirstCut() throws IOException {
    startSystem(SystemParameters.createBuilder().build(), ClusterLayout.ONE_GROUP, 1);

    for (String name : STANDBYS) {
      Path directory = system.getPrimary().config.getStandby(name).dataDirectory();
      assertThat(simulation.getHost(name).getDisk().openDirectly().listNames(directory))
          .as("the files of %s", name)
          .contains("evidence");
    }
  }

  @Test
  void standbysVerifyTheProofsOfATimelineThatEndsInItsFirstSecond() {
    startSystem(
        SystemParameters.createBuilder().withClientCount(0).build(), ClusterLayout.ONE_GROUP, 5);
    region = system.getPrimary();
    database = getSource(0);
    row = writeRow();
    WriteProof issued = row.replyProof;
    assertThat(issued.mac()).as("the MAC of the row's proof").isNotZero();
    assertThat(tryAwaitNewCut()).isTrue();

    operator.promoteTimeline();
    awaitPromotion();
    // The standbys receive the key of timeline 2.
    simulation.runFor(FAULT_DURATION);

    requireWaitState(List.of(issued), State.SAVED);
    requireWaitState(
        List.of(issued.withConnection(issued.connectionId() + 1, issued.mac())), State.UNPROVEN);
  }
}
