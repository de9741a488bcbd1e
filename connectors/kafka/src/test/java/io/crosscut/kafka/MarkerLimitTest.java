package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.commitOffset;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.restore.CutContents.getGroupOffset;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.Position;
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
    List<String> unusedGroups = createGroupNames(Position.MAX_BYTES);
    commitOffset(cluster, topic, topic, 0);
    for (String group : unusedGroups) {
      commitOffset(cluster, group, topic, 0);
    }
    backup.takeCut();
    assertThatThrownBy(backup::proposeMarker).hasMessageContaining("delete unused consumer groups");

    try (Admin admin = cluster.createAdmin()) {
      // The tombstones of all would exceed the offsets log's largest batch.
      for (String group : unusedGroups) {
        admin.deleteConsumerGroups(List.of(group)).all().get();
      }
    }

    for (int cutCount = 0; cutCount < 2; cutCount++) {
      backup.takeCut();
      assertThat(getGroupOffset(backup, topic, topic)).isZero();
      assertThat(getGroupOffset(backup, unusedGroups.getFirst(), topic)).isEqualTo(-1);
    }
  }

  @Test
  void markerAbove64KibIsShipped() throws Exception {
    List<String> groups = createGroupNames(64 << 10);
    for (String group : groups) {
      commitOffset(cluster, group, topic, 0);
    }

    backup.takeCut();
    backup.takeCut();
    backup.replaceAgent();
    backup.takeCut();

    for (String group : groups) {
      assertThat(getGroupOffset(backup, group, topic)).isZero();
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

  /** Returns few names that together exceed {@code byteCount}. */
  private List<String> createGroupNames(int byteCount) {
    int nameBytes = 30_000;
    return IntStream.rangeClosed(0, byteCount / nameBytes)
        .mapToObj(index -> topic + index + "x".repeat(nameBytes))
        .toList();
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
