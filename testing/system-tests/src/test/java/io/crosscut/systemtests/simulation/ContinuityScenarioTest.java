package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.ConfigTrees;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Standby 1 returns with an old directory, without a reboot (rule 11). */
final class ContinuityScenarioTest extends StandbyGroupScenario {
  private static final List<String> VICTIM = List.of("standby-1");

  @BeforeEach
  void startGroupAndStopStandby2() {
    startStandbys(1, STANDBYS);
    killProcesses(List.of("standby-2"));
  }

  @Test
  void previousDataDirectoryCountsAsOld() {
    ObjectNode movedConfig = ConfigTrees.toTree(createConfig(1));
    ((ObjectNode) movedConfig.required("standby").required(1)).put("data_directory", "/moved");
    killProcesses(VICTIM);
    startStandbys(ConfigTrees.fromTree(movedConfig), VICTIM);
    killProcesses(STANDBYS.subList(0, 2));

    startStandbys(1, STANDBYS.subList(1, 3));

    assertThat(createReport("standby-2").recovering()).isFalse();
    assertThat(createReport("standby-1").recovering()).isTrue();
    assertThat(createReport("standby-1").storage().catalogRecovering()).isTrue();
  }
}
