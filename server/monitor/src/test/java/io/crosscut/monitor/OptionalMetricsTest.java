package io.crosscut.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus.ArchiveStatus;
import io.crosscut.admin.ClusterStatus.FollowerStatus;
import io.crosscut.admin.ClusterStatus.ItemAge;
import io.crosscut.admin.ClusterStatus.UntrackedStatus;
import io.crosscut.platform.Address;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The metrics that the cluster of {@code MonitoringTest} lacks. */
class OptionalMetricsTest {
  @Test
  void archiveFollowerAndBucketHaveTheirMetrics() throws IOException {
    StatusReading reading =
        SampleStatus.createReading(
            Map.of(
                "retention",
                SampleStatus.readDocument()
                    .withObject("/status/retention")
                    .putPOJO("archive", new ArchiveStatus(600, null, 1, 70, "it is down")),
                "followers",
                List.of(new FollowerStatus("host:/warm", 80, true)),
                "untracked",
                new UntrackedStatus(
                    0, null, Map.of(), List.of(new ItemAge("objects", 9L, 3000L)))));
    StandbyConfig standby =
        new StandbyConfig("standby-0", new Address("localhost", 1), null, Path.of("unused"), null);
    Meters meters =
        new Meters(
            ClusterConfig.createWithDefaults(
                new UUID(1, 1), List.of(), List.of(standby), List.of(), List.of()),
            standby);

    ClusterMetrics.addMetrics(meters, _ -> reading);

    assertThat(meters.formatText())
        .containsPattern("crosscut_archived_epoch\\{.*} 70")
        .containsPattern("crosscut_archive_failing\\{.*} 1")
        .containsPattern("crosscut_follower_epoch\\{.*location=\"host:/warm\".*} 80")
        .containsPattern("crosscut_follower_lagging\\{.*location=\"host:/warm\".*} 1")
        .containsPattern("crosscut_source_all_objects_age_seconds\\{.*source=\"objects\".*} 3");
  }
}
