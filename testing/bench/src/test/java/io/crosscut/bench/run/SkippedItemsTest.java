package io.crosscut.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.services.ServerType;
import io.crosscut.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SkippedItemsTest {
  @Test
  void listsEachSettingWithoutEffect(@TempDir Path directory) throws IOException {
    assertThat(
            listSkipped(
                Files.writeString(
                    directory.resolve("workload.toml"),
                    """
                    duration_s = 10
                    topology = { source_replicas = 3 }
                    data = { row = { dist = "fixed", bytes = 300, format = "json", random_fraction = 0.5 } }
                    [schedule]
                    faults = [
                      { at_s = 1, do = "kill", target = "follower:any", for_s = 1, delay_ms = 5, pause_ms = [1, 2] },
                      { at_s = 2, do = "destroy", target = "standby:0", for_s = 1 },
                    ]
                    freshness = [{ tier = "brief", from_s = 1, to_s = 2 }]
                    """)))
        .containsExactlyInAnyOrder(
            "topology.source_replicas",
            "data.row.random_fraction",
            "delay_ms of kill follower:any at 1.0 s",
            "pause_ms of kill follower:any at 1.0 s",
            "for_s of destroy standby:0 at 2.0 s",
            "freshness check from 1.0 to 2.0 s");
  }

  @Test
  void examplesSetNoKeyThatTheirFaultsIgnore() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../workloads"))) {
      assertThat(files.flatMap(file -> listSkipped(file).stream()))
          .noneMatch(item -> item.contains(" of "));
    }
  }

  private static List<String> listSkipped(Path workloadFile) {
    SkippedItems skipped = new SkippedItems();
    Workload workload = Workload.read(workloadFile);
    skipped.addUnsupportedSettings(
        workload, ClusterPlan.fromWorkload(workload, null), Placement.LOCAL, ServerType.STANDIN);
    return skipped.listItems().stream().map(SkippedItems.Item::what).toList();
  }
}
