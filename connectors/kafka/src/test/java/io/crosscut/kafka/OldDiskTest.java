package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static io.crosscut.kafka.restore.CutContents.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.servers.kafka.KafkaCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The only broker, which is also the controller, restarts with an earlier image of its disk. */
@Timeout(600)
class OldDiskTest {
  @TempDir Path directory;

  @Test
  @KnownBug(ids = "KB2661", failure = "SourceTrimmedException: topic \\S+ was deleted")
  void diskFromBeforeATopicIsADivergenceAfterTheMetadataHasPassedTheMarker() throws Exception {
    try (KafkaCluster cluster = KafkaCluster.startCluster(directory.resolve("cluster"), 1)) {
      Path images = directory.resolve("images");
      cluster.saveImages(images);
      String topic = createTopic(cluster, 1);
      try (Producer<String, String> producer = createProducer(cluster)) {
        sendValues(producer, topic, "lost");
      }
      try (TestBackup backup =
          new TestBackup(Files.createDirectory(directory.resolve("backup")), cluster, topic)) {
        backup.seedSource();
        assertThat(listValues(backup, topic)).containsExactly("lost");
        backup.getSource().close();

        cluster.killServer(0);
        new SystemDisk().deleteRecursively(cluster.getDataDirectory(0));
        cluster.restoreImage(0, images);
        cluster.restartAllBrokers();
        long markerOffset = CutCodec.decodeMarker(backup.getMarker()).history().metadataOffset();
        try (Admin admin = cluster.createAdmin()) {
          assertThat(admin.listTopics().names().get()).doesNotContain(topic);
          waitUntil(
              "the controller's log has passed offset " + markerOffset,
              () ->
                  admin
                          .describeFeatures()
                          .featureMetadata()
                          .get()
                          .finalizedFeaturesEpoch()
                          .orElse(0L)
                      > markerOffset);
        }

        assertThatThrownBy(backup::replaceAgent).isInstanceOf(SourceDivergedException.class);
      }
    }
  }
}
