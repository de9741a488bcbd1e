package io.crosscut.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus.GroupStatus;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.ClusterStatus.State;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.platform.Address;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.StorageReport;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.metrics.AgeHistory;
import io.crosscut.protocol.topology.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The status of a node that answers, but whose durable state no longer advances. */
class LaggingNodeTest {
  private static final long SAVED_EPOCH = 1000;

  /** The gap is longer than the allowed lag. */
  private static final IntervalSet SAVED_EPOCHS =
      IntervalSet.ofRange(1, 500).unite(IntervalSet.ofRange(990, SAVED_EPOCH));

  private static final CoordinatorReport FOLLOWER =
      new CoordinatorReport("follower", 2, SAVED_EPOCH + 1);

  @ParameterizedTest
  @CsvSource({"400, lagging, 2, DEGRADED", "490, up, 3, HEALTHY"})
  void comparesAStandbyWithTheSavedCuts(
      long epoch, String expectedNodeState, int expectedStoringCount, State expectedState) {
    ClusterStatus status = buildStatus(epoch, FOLLOWER);

    assertThat(status.nodes().get(2).state()).isEqualTo(expectedNodeState);
    assertThat(status.groups()).containsExactly(new GroupStatus(1, expectedStoringCount));
    assertThat(status.state()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"leader, 1, 999, lagging", "follower, 2, 400, lagging", "follower, 2, 490, follower"})
  void comparesACoordinatorWithTheLeader(
      String reportedState, int term, long openEpoch, String expectedState) {
    ClusterStatus status =
        buildStatus(SAVED_EPOCH, new CoordinatorReport(reportedState, term, openEpoch));

    assertThat(status.nodes())
        .extracting(NodeStatus::state)
        .endsWith("leader", "follower", expectedState);
  }

  /** Returns the report of a standby whose durable watermark is at {@code epoch}. */
  static NodeReport createReport(long epoch, Map<String, CoordinatorReport> coordinators) {
    return new NodeReport(
        false,
        1,
        new Watermark(1, SAVED_EPOCHS.intersect(IntervalSet.ofRange(1, epoch)), null),
        new StorageReport(
            1,
            1,
            Retention.NONE,
            IntervalSet.EMPTY,
            0,
            1,
            false,
            false,
            false,
            LostCuts.NONE,
            LostCuts.NONE,
            List.of()),
        0L,
        0L,
        List.of(),
        coordinators,
        null,
        AgeHistory.EMPTY,
        Map.of(),
        null,
        Map.of(),
        false,
        epoch,
        0,
        false,
        Map.of(),
        List.of());
  }

  private static ClusterStatus buildStatus(
      long lastStandbyEpoch, CoordinatorReport lastCoordinator) {
    Address address = new Address("localhost", 1);
    Path directory = Path.of("unused");
    ClusterConfig config =
        ClusterConfig.createWithDefaults(
            new UUID(1, 1),
            IntStream.range(0, 3)
                .mapToObj(
                    index -> new CoordinatorConfig("coordinator-" + index, address, directory))
                .toList(),
            IntStream.range(0, 3)
                .mapToObj(
                    index -> new StandbyConfig("standby-" + index, address, null, directory, null))
                .toList(),
            List.of(),
            List.of());
    NodeReport current =
        createReport(
            SAVED_EPOCH,
            Map.of(
                "coordinator-0", new CoordinatorReport("leader", 2, SAVED_EPOCH + 1),
                "coordinator-1", FOLLOWER,
                "coordinator-2", lastCoordinator));
    return new StatusBuilder(
            config,
            1,
            Topology.NONE,
            new Reading(current.watermark(), true, List.of(current, current), List.of(0L, 0L), 0),
            Map.of(
                "standby-0",
                current,
                "standby-1",
                current,
                "standby-2",
                createReport(lastStandbyEpoch, Map.of())))
        .buildStatus(0, List.of());
  }
}
