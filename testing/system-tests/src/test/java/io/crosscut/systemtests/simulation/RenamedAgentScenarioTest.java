package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.Generation;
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

  @Test
  void replacedHostNeedsAConfirmationWhenItsAgentNameIsReused() {
    ClusterConfig originalConfig = region.config;
    database.allowCause(Generation.Cause.EXISTING_DATA);
    databaseAgent.getProcess().kill();
    applyNewName();
    // The checker has no model of a clone's snapshot, so only the host name differs.
    SourceCopy replacement = SourceCopy.startSecondAgent(region, database, "/data/" + NEW_NAME);
    replacement.stopAgent();
    replacement.startAgent(CLONE);
    replacement.confirmTakeover(system);
    assertThat(tryAwaitNewCut()).as("a cut after the confirmation").isTrue();
    replacement.stopAgent();

    applyConfig(originalConfig);
    databaseAgent.startIfStopped();
    simulation.runFor(TIMEOUT);

    assertThat(region.getAgent(database).createReport().state())
        .as("state of the replaced host's agent")
        .isEqualTo(AgentState.OUTVOTED);
  }

  private void applyNewName() {
    ObjectNode tree = ConfigTrees.toTree(region.config);
    ((ObjectNode) tree.get("agent").get(0))
        .put("name", NEW_NAME)
        .put("data_directory", "/data/" + NEW_NAME);
    applyConfig(ConfigTrees.fromTree(tree));
  }

  private void applyConfig(ClusterConfig config) {
    region.config = config;
    simulation
        .getHost("operator")
        .startProcess(
            "operator",
            platform -> {
              var _ =
                  TopologyClient.submitChange(
                      platform,
                      config,
                      TIMEOUT,
                      _ -> Optional.of(DefineSources.fromConfig(config)));
            });
  }
}
