package io.crosscut.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.ClusterStatus.BlockingStream;
import io.crosscut.admin.ClusterStatus.GroupStatus;
import io.crosscut.admin.ClusterStatus.LinkUse;
import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.ClusterStatus.PromotionStatus;
import io.crosscut.admin.ClusterStatus.SourceStatus;
import io.crosscut.admin.ClusterStatus.UntrackedStatus;
import io.crosscut.platform.Role;
import io.crosscut.protocol.message.NodeVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusTextTest {
  @Test
  void showsEveryPartOfTheStatus() throws IOException {
    assertThat(StatusText.formatStatus(SampleStatus.createReading(Map.of()), false))
        .contains(
            "Newest cut: 5000, at most 180 ms old",
            "Moving:     database-0 from group 1 to 2",
            "?.o##. peak 2.4 s",
            "cuts 2000 to 5000, about 5.0 min; gaps 3000 to 3200; held 1500",
            "40.0 Mbit/s, 40% of 100.0 Mbit/s; backlog 0 ms",
            "Followers:  host:/warm at cut 4990",
            "25% of 1.0 GB")
        .doesNotContain("Region");
  }

  @Test
  void warnsOfASharedRegion() throws IOException {
    LinkUse link = new LinkUse(0, null, 0L, List.of("database-0"));

    assertThat(StatusText.formatStatus(SampleStatus.createReading(Map.of("link", link)), false))
        .contains("Region:     production and its backup share a region", "trip of database-0");
  }

  @Test
  void countsUntrackedWrites() throws IOException {
    UntrackedStatus untracked =
        new UntrackedStatus(
            3,
            4200L,
            Map.of("database-0", 17L),
            List.of(new ClusterStatus.ItemAge("objects", 4100L, 2400L)));

    assertThat(
            StatusText.formatStatus(
                SampleStatus.createReading(Map.of("untracked", untracked)), false))
        .contains(
            "in 3 of the restorable cuts, last in cut 4200",
            "17 in database-0",
            "all objects of objects as of cut 4100 (at most 2.4 s old)");
    assertThat(StatusText.formatStatus(SampleStatus.createReading(Map.of()), false))
        .doesNotContain("Untracked");
  }

  @Test
  void namesTheNodesOfARareVersion() throws IOException {
    List<NodeStatus> nodes = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      NodeVersion version =
          index == 0 ? new NodeVersion("1.2.0", 3, 4) : new NodeVersion("1.1.0", 3, 3);
      nodes.add(
          new NodeStatus(
              "agent-" + index,
              Role.AGENT,
              "shipping",
              null,
              null,
              null,
              null,
              index == 5 ? null : version,
              null));
    }

    assertThat(StatusText.formatStatus(SampleStatus.createReading(Map.of("nodes", nodes)), true))
        .contains("Version:    1.2.0 (protocol 3 to 4) on agent-0; 1.1.0 (protocol 3) on 4 nodes")
        .containsPattern("agent-1 +agent +shipping +1.1.0 \\(protocol 3\\)")
        .containsPattern("agent-5 +agent +shipping +unknown");
  }

  @Test
  void namesTheUnreachableSourceFirstAmongSeventyThatBlock() throws IOException {
    List<SourceStatus> sources = new ArrayList<>();
    List<BlockingStream> blockingStreams = new ArrayList<>();
    for (int index = 0; index < 70; index++) {
      String reason = index == 69 ? "unreachable" : "db-" + index + " is still sending";
      List<String> streams =
          IntStream.range(16 * index, 16 * index + 16).mapToObj(stream -> "db/" + stream).toList();
      sources.add(
          new SourceStatus(
              "db-" + index,
              1 + index / 7,
              null,
              1,
              9000L,
              index == 69 ? null : 8000L,
              0,
              true,
              false,
              null,
              List.of(),
              streams));
      streams.forEach(stream -> blockingStreams.add(new BlockingStream(stream, reason)));
    }
    StatusReading reading =
        SampleStatus.createReading(
            Map.of(
                "state",
                "stale",
                "sources",
                sources,
                "blocking_streams",
                blockingStreams,
                "groups",
                IntStream.rangeClosed(1, 10)
                    .mapToObj(group -> new GroupStatus(group, 3))
                    .toList()));

    List<String> lines = StatusText.formatStatus(reading, false).lines().toList();

    assertThat(lines).hasSizeLessThan(40).allMatch(line -> line.length() <= 100);
    assertThat(lines.get(2))
        .isEqualTo("Blocked by: db/1104, db/1105, db/1106 and 13 more: unreachable");
    assertThat(StatusText.formatStatus(reading, true).lines())
        .filteredOn(line -> line.startsWith("db-"))
        .hasSize(70);
  }

  @Test
  void namesAPromotionAndItsRemedy() throws IOException {
    StatusReading reading =
        SampleStatus.createReading(
            Map.of(
                "state", "promoted", "promotion", new PromotionStatus(1, 2, 5000L, "host:/warm")));
    assertThat(StatusText.formatStatus(reading, false))
        .contains("cut 5000 was promoted to timeline 2 in host:/warm; use the crosscut.toml");
  }

  @ParameterizedTest
  @CsvSource({"999, 999 ms", "1001, 1.1 s", "120001, 2.1 min", "86400000, 24.0 h"})
  void roundsDurationsUp(long milliseconds, String expected) {
    assertThat(Units.formatDuration(milliseconds)).isEqualTo(expected);
  }
}
