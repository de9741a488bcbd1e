package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.commitOffset;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.createTransactionalProducer;
import static io.crosscut.kafka.KafkaClients.deleteRecords;
import static io.crosscut.kafka.KafkaClients.readGroupOffset;
import static io.crosscut.kafka.KafkaClients.readValues;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.ServerInspection;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafka.source.KafkaSource;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses the listener with TLS, SASL and ACLs. */
@Timeout(600)
class KafkaSecurityTest {
  @TempDir Path directory;

  @Test
  void documentedPrivilegesSufficeForBackupAndRestore() throws Exception {
    KafkaCluster cluster = SharedClusters.getProduction();
    KafkaCluster destination = SharedClusters.getDestination();
    String topic = createTopic(cluster, 1);
    commitOffset(cluster, topic, topic, 0);
    List<String> topics = List.of(topic, KafkaDependencies.COMMIT_TOKEN_TOPIC);
    for (String name : topics) {
      grant(cluster, ResourceType.TOPIC, name, AclOperation.READ, AclOperation.DESCRIBE_CONFIGS);
    }
    grant(cluster, ResourceType.TOPIC, "__consumer_offsets", AclOperation.READ);
    grant(cluster, ResourceType.TRANSACTIONAL_ID, "*", AclOperation.DESCRIBE);
    try (TestBackup backup =
            new TestBackup(
                directory, createConfig(cluster, "backup", SharedClusters.PASSWORD, topic));
        Producer<String, String> producer =
            createTransactionalProducer(cluster, new DependencyContext())) {
      waitUntil("the ACLs apply", () -> listErrors(backup.getSource()).isEmpty());
      backup.seedSource();
      producer.beginTransaction();
      sendValues(producer, topic, "expired", "secured");
      backup.takeCut();
      producer.commitTransaction();
      deleteRecords(cluster, topic, 1);
      backup.takeCut();
      backup.takeCut();
      KafkaConfig table = createConfig(destination, "backup", SharedClusters.PASSWORD, topic);
      assertThatThrownBy(() -> backup.restoreInto(table))
          .hasMessageContaining("needs the operation Alter");

      for (String name : List.of(topic, topics.getLast(), "crosscut-incomplete-restore-bus")) {
        grant(
            destination,
            ResourceType.TOPIC,
            name,
            AclOperation.CREATE,
            AclOperation.READ,
            AclOperation.WRITE,
            AclOperation.DELETE,
            AclOperation.ALTER_CONFIGS);
      }
      grant(destination, ResourceType.GROUP, "*", AclOperation.READ);
      grant(destination, ResourceType.CLUSTER, "kafka-cluster", AclOperation.ALTER);
      backup.restoreInto(table);
    }

    assertThat(readValues(destination, topic)).containsExactly("1=secured");
    assertThat(readGroupOffset(destination, topic, topic).offset()).isEqualTo(1);
  }

  @Test
  void inspectionNamesEachMissingPrivilege() throws Exception {
    KafkaConfig config =
        createConfig(SharedClusters.getProduction(), "nobody", SharedClusters.PASSWORD, "hidden");

    try (KafkaSource source = new KafkaSource(() -> config)) {
      assertThat(listErrors(source))
          .containsExactlyInAnyOrder(
              "Read on topic hidden",
              "Read on topic __consumer_offsets",
              "Read on topic crosscut-commit-tokens",
              "Describe on transactional ids");
      assertThatThrownBy(() -> KafkaClients.callBrokers(source::openSnapshot))
          .hasMessageContaining("TOPIC_AUTHORIZATION_FAILED");
    }
  }

  @Test
  void inspectionNamesEachUnsafeSetting() throws Exception {
    KafkaCluster cluster = SharedClusters.getProduction();
    String topic =
        createTopic(
            cluster,
            9,
            "cleanup.policy",
            "compact,delete",
            "delete.retention.ms",
            "1000",
            "retention.ms",
            "60000",
            "max.message.bytes",
            "9000000");
    commitOffset(cluster, topic, topic, 0);

    try (TestBackup backup = new TestBackup(directory, cluster, topic, "absent")) {
      assertThat(backup.callSource(backup.getSource()::inspectServer))
          .extracting(finding -> finding.severity() + " " + finding.subject().replace(topic, "T"))
          .containsExactlyInAnyOrder(
              "ERROR max_partitions",
              "ERROR max.message.bytes of topic T",
              "WARNING min.compaction.lag.ms of topic T",
              "WARNING delete.retention.ms of topic T",
              "WARNING retention.ms of topic T",
              "WARNING topic absent",
              "WARNING topic T",
              "WARNING topic __consumer_offsets",
              "WARNING topic crosscut-commit-tokens");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"wrong-secret", "half\" secret"})
  void failedLoginShowsNoPassword(String password) throws Exception {
    KafkaConfig config = createConfig(SharedClusters.getProduction(), "backup", password, "any");

    try (KafkaSource source = new KafkaSource(() -> config)) {
      assertThatThrownBy(source::isReady)
          .isInstanceOf(IOException.class)
          .hasNoCause()
          .hasMessageFindingMatch("failed the authentication|sasl.jaas.config")
          .hasMessageNotContaining("secret");
    }
  }

  private static List<String> listErrors(KafkaSource source) throws IOException {
    return KafkaClients.callBrokers(source::inspectServer).stream()
        .filter(finding -> finding.severity() == ServerInspection.Severity.ERROR)
        .map(ServerInspection.Finding::subject)
        .toList();
  }

  /** The file is saved as a Windows editor does. */
  private KafkaConfig createConfig(KafkaCluster cluster, String user, String password, String topic)
      throws IOException {
    String properties =
        """
        \uFEFFsecurity.protocol=SASL_SSL
        sasl.mechanism=PLAIN
        sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required \
        username="%s" password="%s";
        ssl.truststore.location=%s
        ssl.truststore.password=%s
        """
            .formatted(user, password, SharedClusters.getKeyStore(), SharedClusters.PASSWORD);
    Path file =
        Files.writeString(directory.resolve("client.properties"), properties.replace("\n", "\r\n"));
    return new KafkaConfig(
        "bus", null, cluster.listSecuredAddresses(), List.of(topic), 8, file, null);
  }

  private static void grant(
      KafkaCluster cluster, ResourceType type, String name, AclOperation... operations)
      throws Exception {
    try (Admin admin = cluster.createAdmin()) {
      for (AclOperation operation : operations) {
        AclBinding binding =
            new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:backup", "*", operation, AclPermissionType.ALLOW));
        admin.createAcls(List.of(binding)).all().get();
        waitUntil(
            "the broker has " + binding,
            () -> !admin.describeAcls(binding.toFilter()).values().get().isEmpty());
      }
    }
  }
}
