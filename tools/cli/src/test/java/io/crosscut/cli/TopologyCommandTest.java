package io.crosscut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.cli.TopologyCommand.Apply;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopologyCommandTest {
  @Test
  void applyNamesAReassignedAgent() {
    Topology before = defineSource(Topology.NONE, "agent-a", 1);
    Topology after = defineSource(before, "agent-b", 5);

    assertThat(Apply.formatSummary(Apply.Summary.compareTopologies(before, after)))
        .isEqualTo("Source db-0 now has the agent agent-b.");
    assertThat(Apply.formatSummary(Apply.Summary.compareTopologies(after, after)))
        .contains("already has");
  }

  private static Topology defineSource(Topology topology, String agent, long epoch) {
    SourceTopology source = new SourceTopology("db-0", "database", List.of("db/0"));
    return topology.applyChange(
        new DefineSources(List.of(new SourceDefinition(source, agent, 1))), 1, epoch);
  }
}
