package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.commitOffset;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.restore.CutContents.getGroupOffset;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Applies the remedies that the errors about a marker's limits name. */
class MarkerLimitTest {
  @TempDir Path directory;
  private KafkaCluster cluster;
  private String topic;
  private TestBackup backup;

  @BeforeEach
  void seedTopic() throws IOException {
    cluster = SharedClusters.getProduction();
    topic = createTopic(cluster, 1);
    backup = new TestBackup(directory, cluster, topic);
    backup.seedSource();
  }

  @AfterEach
  void closeBackup() {
    backup.close();
  }

  @Test
  void cutsContinueOnceTheExcessGroupsAreDeleted() throws Exception {
    List<String> unusedGroups =
        IntStream.range(0, 7).mapToObj(index -> topic + index + "x".repeat(10_000)).toList();
    commitOffset(cluster, topic, topic, 0);
    for (String group : unusedGroups) {
      commitOffset(cluster, group, topic, 0);
    }
    backup.takeCut();
    assertThatThrownBy(backup::proposeMarker).hasMessageContaining("delete unused consumer groups");

    try (Admin admin = cluster.createAdmin()) {
      admin.deleteConsumerGroups(unusedGroups).all().get();
    }

    for (int cutCount = 0; cutCount < 2; cutCount++) {
      backup.takeCut();
      assertThat(getGroupOffset(backup, topic, topic)).isZero();
      assertThat(getGroupOffset(backup, unusedGroups.getFirst(), topic)).isEqualTo(-1);
    }
  }

  @Test
  void raisedMaxPartitionsTakesEffectWithTheTopology() throws Exception {
    followTopology();
    backup.setConfig(
        new KafkaConfig("bus", null, cluster.listAddresses(), List.of(topic), 16, null, null));

    assertThat(backup.proposeMarker().positions()).hasSize(8);
    backup.seedSource();
    assertThat(backup.getMarker().positions()).hasSize(8);

    followTopology();
    assertThat(backup.proposeMarker().positions()).hasSize(16);
  }

  private void followTopology() {
    SourceTopology source = backup.getTopology();
    backup
        .getSource()
        .followTopology(
            new CommittedSource(
                source, Collections.nCopies(source.streams().size(), 1L), List.of(source), false));
  }
}
