package io.crosscut.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.workload.FaultTarget;
import io.crosscut.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetResolverTest {
  private static final ClusterPlan PLAN =
      new ClusterPlan(
          4,
          Map.of("events", 6),
          2,
          new HostCounts(2, 3, 1),
          null,
          new Workload.LinkSpec(null, null, null, null, null),
          null);

  private TargetResolver resolver;

  @BeforeEach
  void createResolver(@TempDir Path directory) throws IOException {
    try (Launcher launcher = new Launcher(Launcher.Lifetime.ATTACHED);
        LocalCluster cluster = LocalCluster.create(directory, PLAN, true, launcher)) {
      resolver =
          new TargetResolver(
              cluster.getConfig(),
              new StandinTargets(
                  cluster.getConfig(), PLAN.listStreams(), node -> node.instance() == 0),
              cluster.listNodes(),
              2,
              () -> Optional.of("coordinator-2"),
              () -> Map.of("db/3", 50L, "db/0", 40L, "db/2", 40L, "queue/events/1", 60L),
              new Random(1));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "coordinator, coordinator-2",
    "coordinator:0, coordinator-0",
    "standby:1, standby-1",
    "client:all, client-0 client-1",
    "standby:all, standby-0 standby-1 standby-2",
    "shard:2, database-0",
    "shard:hottest, database-1",
    "partition:5, queue-2",
    "stream:4, queue-0",
    "stream:hottest, queue-1",
    "objects:any, objects-0",
    "agent:hottest, agent-database-0",
    "source_host:1, database-1 agent-database-1 agent-database-1"
  })
  void targetNamesItsProcesses(String target, String expectedNames) throws Exception {
    assertThat(resolveNodes(target, 1).map(LocalNode::name))
        .containsExactly(expectedNames.split(" "));
  }

  @Test
  void agentTargetIsTheActiveProcessAndPrimaryIncludesTheSpares() throws Exception {
    assertThat(resolveNodes("agent:0", 1).map(LocalNode::instance)).containsExactly(1);
    assertThat(resolveNodes("primary:all", 1))
        .hasSize(3 + 6 + 12)
        .allMatch(LocalNode::isInPrimaryRegion);
  }

  @Test
  void randomSelectorsDrawDistinctTargets() throws Exception {
    assertThat(resolveNodes("agent:half", 1).distinct()).hasSize(3);
    assertThat(resolveNodes("agent:third", 1).distinct()).hasSize(2);
    assertThat(resolveNodes("standby:half", 1)).hasSize(1);
    assertThat(resolveNodes("standby:any", 2).distinct()).hasSize(2);
    Set<LocalNode> drawnNodes = new HashSet<>();
    for (int draw = 0; draw < 50; draw++) {
      resolveNodes("standby:any", 1).forEach(drawnNodes::add);
    }
    assertThat(drawnNodes).hasSize(3);
  }

  @Test
  void absentTargetsAreNotApplicable() {
    assertThatThrownBy(() -> resolveNodes("standby:3", 1))
        .isInstanceOf(FaultNotApplicableException.class)
        .hasMessageContaining("is 2");
    assertThatThrownBy(() -> resolveNodes("client:2", 1))
        .isInstanceOf(FaultNotApplicableException.class);
  }

  private Stream<LocalNode> resolveNodes(String target, int count)
      throws FaultNotApplicableException {
    return resolver.resolveTargets(FaultTarget.parse(target), count).stream().flatMap(List::stream);
  }
}
