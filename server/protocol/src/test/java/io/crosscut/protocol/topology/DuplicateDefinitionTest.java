package io.crosscut.protocol.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DuplicateDefinitionTest {
  @Test
  void delayedDuplicateDoesNotRestartAnAbortedMove() {
    DefineSources move = new DefineSources(createDefinition(2).sources(), 1);
    Topology moving = Topology.NONE.applyChange(createDefinition(1), 1, 1).applyChange(move, 1, 10);
    assertThat(getTargetGroup(moving)).isEqualTo(2);
    Topology aborted = moving.applyChange(createDefinition(1), 1, 20);
    assertThat(getTargetGroup(aborted)).isOne();

    assertThat(getTargetGroup(aborted.applyChange(move, 1, 30)))
        .as("target group after the duplicate")
        .isOne();
  }

  private static DefineSources createDefinition(int group) {
    return new DefineSources(
        List.of(
            new SourceDefinition(
                new SourceTopology("db", "database", List.of("db/0")), "agent", group)));
  }

  private static int getTargetGroup(Topology topology) {
    return topology.sources().getFirst().placement().targetGroup();
  }
}
