package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.simulation.ConfigTrees;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** The topology assigns a source to an agent with a name that no witness knows. */
final class RenamedAgentScenarioTest extends PaymentScenario {
  private static final String NEW_NAME = "renamed-agent";

  @BeforeEach
  void startSystem() {
    startWithoutClients();
    database.receivesEvidence = false;
  }

  @Test
  void renamedAgentOnACloneNeedsAConfirmation() {
    databaseHost.losePower();
    applyNewName();
    SourceCopy clone = bootClone(copyDisk(database));
    clone.startAgent(CLONE);
    simulation.runFor(TIMEOUT);
    assertThat(tryAwaitNewCut()).as("a cut that only the clone has shipped").isFalse();
  }

  private void applyNewName() {
    ObjectNode tree = ConfigTrees.toTree(region.config);
    ((ObjectNode) tree.get("agent").get(0))
        .put("name", NEW_NAME)
        .put("data_directory", "/data/" + NEW_NAME);
    ClusterConfig renamed = ConfigTrees.fromTree(tree);
    region.config = renamed;
    simulation
        .getHost("operator")
        .startProcess(
            "operator",
            platform -> {
              var _ =
                  TopologyClient.submitChange(
                      platform,
                      renamed,
                      TIMEOUT,
                      _ -> Optional.of(DefineSources.fromConfig(renamed)));
            });
  }
}
