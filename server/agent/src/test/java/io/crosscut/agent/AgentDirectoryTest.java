package io.crosscut.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AgentDirectoryTest {
  private static final Path DIRECTORY = FakeCluster.AGENT.dataDirectory();
  private static final DataDirectory.Identity IDENTITY =
      FakeCluster.CONFIG.getIdentity(FakeCluster.AGENT);

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void refusesTheDirectoryOfAnotherTimeline() throws IOException {
    cluster.startAgent();
    DataDirectory.writeIdentity(cluster.openAgentDisk(), DIRECTORY, IDENTITY.withTimeline(2));

    assertThatThrownBy(cluster::startAgent).hasMessageContaining("belongs to timeline 2");
  }

  @Test
  void refusesADirectoryWithoutATimelineWhoseTopologyHasAnotherOne() throws IOException {
    cluster.topology =
        cluster.topology.applyChange(DefineSources.fromConfig(FakeCluster.CONFIG), 2, 10);
    cluster.startAgent();
    DataDirectory.writeIdentity(cluster.openAgentDisk(), DIRECTORY, IDENTITY.withTimeline(0));

    assertThatThrownBy(cluster::startAgent).hasMessageContaining("belongs to timeline 2");
  }

  @Test
  void bindsADirectoryWithoutATimelineToThatOfItsTopology() throws IOException {
    cluster.startAgent();
    DataDirectory.writeIdentity(cluster.openAgentDisk(), DIRECTORY, IDENTITY.withTimeline(0));
    cluster.startAgent();

    assertThat(DataDirectory.readIdentity(cluster.openAgentDisk(), DIRECTORY))
        .contains(IDENTITY.withTimeline(1));
  }
}
