package io.crosscut.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.platform.Address;
import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The cluster metrics of a standby that reaches neither peer. */
class IsolatedStandbyMetricsTest {
  /** A reading of one node lists the cuts that this node lacks as lost. */
  @Test
  void unconfirmedReadingReportsNoLostCutAndNoWorkingMember() throws IOException {
    JsonNode restorable =
        SampleStatus.readDocument()
            .withObject("/status/restorable")
            .set(
                "lost",
                Json.MAPPER.valueToTree(List.of(new ClusterStatus.LostRange("db-0", 5, 9))));
    StatusReading reading =
        SampleStatus.createReading(
            Map.of("newer_cuts_may_exist", true, "state", "stale", "restorable", restorable));
    StandbyConfig standby =
        new StandbyConfig("standby-0", new Address("localhost", 1), null, Path.of("unused"), null);
    Meters meters =
        new Meters(
            ClusterConfig.createWithDefaults(
                new UUID(1, 1), List.of(), List.of(standby), List.of(), List.of()),
            standby);

    ClusterMetrics.addMetrics(meters, _ -> reading);

    assertThat(meters.formatText())
        .as("metrics of an unconfirmed reading")
        .doesNotContainPattern("crosscut_lost_ranges\\{.*} [1-9]")
        .doesNotContainPattern("crosscut_member_working\\{.*} 1");
  }
}
