package io.crosscut.bench.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.process.Launcher;
import io.crosscut.bench.hosts.AddressAllocator;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.services.StandinServices;
import io.crosscut.bench.workload.Workload;
import io.crosscut.connector.Connectors;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterPlanTest {
  private static final Workload PEAK = Workload.read(Path.of("../../workloads/peak.toml"));

  @TempDir Path directory;

  @Test
  void hostsFollowTheLoadAndTheMachine() {
    assertThat(HostCounts.fromWorkload(PEAK, 32)).isEqualTo(new HostCounts(2, 3, 2));
    assertThat(HostCounts.fromWorkload(PEAK, 2)).isEqualTo(new HostCounts(1, 1, 1));
    assertThat(HostCounts.fromWorkload(PEAK.scale(0.1), 32)).isEqualTo(new HostCounts(1, 1, 1));
  }

  @Test
  void minSourceHostsIsMetUpToOneHostForEachStream() throws IOException {
    assertThat(HostCounts.fromWorkload(readWithTopology("min_source_hosts = 6"), 2))
        .isEqualTo(new HostCounts(2, 3, 1));
    assertThat(HostCounts.fromWorkload(readWithTopology("min_source_hosts = 500"), 2))
        .isEqualTo(new HostCounts(40, 64, 8));
  }

  @Test
  void configurationIsValidAndHasEveryStreamOnce() throws IOException {
    ClusterPlan plan =
        ClusterPlan.fromWorkload(
            readWithTopology("min_source_hosts = 7\nqueue_retention_s = 9"), Duration.ofMillis(20));
    try (Launcher launcher = new Launcher(Launcher.Lifetime.ATTACHED);
        LocalCluster cluster = LocalCluster.create(directory, plan, true, launcher)) {
      ClusterConfig config = cluster.getConfig();
      Connectors.validateSources(config, List.of());
      assertThat(
              config.listSources(StandinConfig.class).stream()
                  .flatMap(standin -> standin.streams().stream()))
          .hasSize(112)
          .containsExactlyInAnyOrderElementsOf(plan.listStreams());
      assertThat(config.getEpochInterval()).hasMillis(20);
      assertThat(config.getSource("queue-0", StandinConfig.class).retentionS()).isEqualTo(9);
      assertThat(config.standbys())
          .allSatisfy(
              standby ->
                  assertThat(standby.getAddressFromPrimary()).isNotEqualTo(standby.address()));
      assertThat(cluster.listNodes(Role.AGENT))
          .hasSize(2 * config.listSources(StandinConfig.class).size());
    }
  }

  @Test
  void directoryWithOtherDataIsRefused() throws IOException {
    Files.writeString(directory.resolve("workload.toml"), "");
    Directories.requireUnused(directory);
    Files.createDirectory(directory.resolve("data"));
    assertThatThrownBy(() -> new Workspace(directory))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("already contains data");
    assertThat(directory.resolve("data")).exists();
  }

  private Workload readWithTopology(String keys) throws IOException {
    String text =
        Files.readString(Path.of("../../workloads/peak.toml"))
            .replace("[topology]", "[topology]\n" + keys);
    return Workload.read(Files.writeString(directory.resolve("workload.toml"), text));
  }

  @Test
  void sourcesAreSpreadOverGroupsByExpectedBytes() throws IOException {
    ClusterPlan plan =
        new ClusterPlan(
            40,
            Map.of("settlement", 64),
            8,
            new HostCounts(1, 1, 1),
            null,
            PEAK.getLink(),
            null,
            new GroupPlan(2, GroupPlan.fromWorkload(PEAK).bytesPerSByService()));
    try (AddressAllocator ports = new AddressAllocator(Placement.LOCAL)) {
      ClusterConfig config =
          plan.createConfig(Path.of("cluster"), ports, true, new StandinServices());
      assertThat(config.agents())
          .as("36, 60 and 80 MB/s")
          .extracting(AgentConfig::getGroup)
          .containsExactly(2, 2, 1);
      assertThat(config.listStandbys(2))
          .extracting(StandbyConfig::name)
          .containsExactly("standby-3", "standby-4", "standby-5");
    }
  }
}
