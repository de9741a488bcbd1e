package io.crosscut.kafka.source;

import static java.util.Objects.requireNonNull;

import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.external.ServerInspection.Severity;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.ClientSettings;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.kafka.broker.TransactionCoordinators;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.kafka.restore.KafkaRestore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.FinalizedVersionRange;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Finds the settings and missing privileges that would break a promise. Changes nothing. */
final class KafkaInspection {
  /** The shortest outage of the agent that should need no new seeding. */
  private static final long MIN_BACKLOG_MS = Duration.ofHours(1).toMillis();

  /** Leaves room for the mutation that wraps a batch. */
  private static final int MAX_BATCH_BYTES = RecordSink.MAX_RECORD_BYTES - 64;

  private final KafkaConfig config;
  private final Admin admin;
  private final List<Finding> findings = new ArrayList<>();

  private KafkaInspection(KafkaConfig config, Admin admin) {
    this.config = config;
    this.admin = admin;
  }

  static List<Finding> inspectCluster(KafkaConfig config) throws IOException {
    try (ClusterClient client = new ClusterClient(config)) {
      // Unlike an Admin, this fails at once if no broker is reachable.
      var _ = client.refreshLayout(List.of());
      try (Admin admin = ClientSettings.createAdmin(config)) {
        KafkaInspection inspection = new KafkaInspection(config, admin);
        inspection.inspectTopics();
        inspection.inspectTransactions(new TransactionCoordinators(client));
        return inspection.findings;
      }
    }
  }

  private void inspectTopics() throws IOException {
    Set<String> names = config.listBackedUpTopics();
    names.add(PartitionId.OFFSETS_TOPIC);
    int partitionCount = 0;
    for (String name : names) {
      TopicDescription topic = describeTopic(name);
      if (topic == null) {
        continue;
      }
      if (!topic.authorizedOperations().contains(AclOperation.READ)) {
        addPrivilegeFinding("Read", name);
      }
      if (!isReplicated(topic)) {
        findings.add(
            new Finding(
                Severity.WARNING,
                "topic " + name,
                "has a partition with one replica, so the loss of a broker stops all cuts",
                "add replicas with kafka-reassign-partitions.sh"));
      }
      if (!name.equals(PartitionId.OFFSETS_TOPIC)) {
        partitionCount += topic.partitions().size();
        if (topic.authorizedOperations().contains(AclOperation.DESCRIBE_CONFIGS)) {
          inspectSettings(topic);
        } else {
          addPrivilegeFinding("DescribeConfigs", name);
        }
      }
    }
    if (partitionCount > config.getStreamCount()) {
      findings.add(
          new Finding(
              Severity.ERROR,
              "max_partitions",
              "is %d, but the topics have %d partitions"
                  .formatted(config.getStreamCount(), partitionCount),
              "raise it in the [[kafka]] table, and run 'crosscut topology apply'"));
    }
    String incompleteTopic = KafkaRestore.getIncompleteTopic(config.name());
    if (ClientSettings.awaitResult("list topics", admin.listTopics().names())
        .contains(incompleteTopic)) {
      findings.add(
          new Finding(
              Severity.ERROR,
              incompleteTopic,
              "exists, so a restore into this cluster is unfinished",
              "repeat that 'crosscut restore' command"));
    }
  }

  /** Returns null for a topic that is absent or hidden. */
  private @Nullable TopicDescription describeTopic(String name) throws IOException {
    try {
      return ClientSettings.awaitResult(
              "describe topic " + name,
              admin
                  .describeTopics(
                      List.of(name), new DescribeTopicsOptions().includeAuthorizedOperations(true))
                  .allTopicNames())
          .get(name);
    } catch (IOException e) {
      if (e.getCause() instanceof AuthorizationException) {
        addPrivilegeFinding("Read", name);
      } else if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
        throw e;
      } else if (config.topics().contains(name)) {
        findings.add(
            new Finding(
                Severity.WARNING,
                "topic " + name,
                "does not exist; it is backed up once it does",
                "create it, or correct the key topics"));
      }
      return null;
    }
  }

  private void inspectSettings(TopicDescription topic) throws IOException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
    TopicSettings settings =
        new TopicSettings(
            topic.name(),
            requireNonNull(
                ClientSettings.awaitResult(
                        "read the settings of topic " + topic.name(),
                        admin.describeConfigs(List.of(resource)).all())
                    .get(resource)));
    String unclean = TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;
    if (Boolean.parseBoolean(settings.getValue(unclean))) {
      addSettingFinding(
          Severity.ERROR, settings, unclean, "a failover can lose acknowledged records", false);
    }
    if (settings.getNumber(TopicConfig.MAX_MESSAGE_BYTES_CONFIG) > MAX_BATCH_BYTES) {
      addSettingFinding(
          Severity.ERROR,
          settings,
          TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
          "a batch can be too large to back up",
          MAX_BATCH_BYTES);
    }
    if (isReplicated(topic) && settings.getNumber(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG) < 2) {
      addSettingFinding(
          Severity.WARNING,
          settings,
          TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
          "the loss of one disk can lose acknowledged records, which flags cuts",
          2);
    }
    String policy = settings.getValue(TopicConfig.CLEANUP_POLICY_CONFIG);
    if (policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      inspectBacklog(settings, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG);
      inspectBacklog(settings, TopicConfig.DELETE_RETENTION_MS_CONFIG);
    }
    if (policy.contains(TopicConfig.CLEANUP_POLICY_DELETE)) {
      inspectBacklog(settings, TopicConfig.RETENTION_MS_CONFIG);
    }
  }

  private static boolean isReplicated(TopicDescription topic) {
    return topic.partitions().stream().allMatch(partition -> partition.replicas().size() > 1);
  }

  private void inspectBacklog(TopicSettings settings, String key) {
    long durationMs = settings.getNumber(key);
    if (durationMs >= 0 && durationMs < MIN_BACKLOG_MS) {
      addSettingFinding(
          Severity.WARNING,
          settings,
          key,
          "Kafka can remove records before they are read, which causes a gap and a new seeding",
          MIN_BACKLOG_MS);
    }
  }

  private void inspectTransactions(TransactionCoordinators coordinators) throws IOException {
    if (!coordinators.canDescribeAllTransactions()) {
      findings.add(
          new Finding(
              Severity.ERROR,
              "Describe on transactional ids",
              "is denied, so a cut can lack an acknowledged transaction",
              "kafka-acls.sh --add --allow-principal PRINCIPAL --operation Describe"
                  + " --transactional-id '*'"));
    }
    FinalizedVersionRange version =
        ClientSettings.awaitResult("read the features", admin.describeFeatures().featureMetadata())
            .finalizedFeatures()
            .get("transaction.version");
    if (version == null || version.maxVersionLevel() < 2) {
      findings.add(
          new Finding(
              Severity.WARNING,
              "transaction.version",
              "is below 2, so a cut must wait for a moment at which no producer is committing",
              "kafka-features.sh upgrade --feature transaction.version=2"));
    }
  }

  private void addPrivilegeFinding(String operation, String topic) {
    findings.add(
        new Finding(
            Severity.ERROR,
            operation + " on topic " + topic,
            "is denied, so no cut can be taken",
            "kafka-acls.sh --add --allow-principal PRINCIPAL --operation %s --topic %s"
                .formatted(operation, topic)));
  }

  private void addSettingFinding(
      Severity severity, TopicSettings settings, String key, String effect, Object safeValue) {
    findings.add(
        new Finding(
            severity,
            key + " of topic " + settings.topic,
            "is " + settings.getValue(key) + ", so " + effect,
            "kafka-configs.sh --alter --topic %s --add-config %s=%s"
                .formatted(settings.topic, key, safeValue)));
  }

  private record TopicSettings(String topic, Config entries) {
    String getValue(String key) {
      return entries.get(key).value();
    }

    long getNumber(String key) {
      return Long.parseLong(getValue(key));
    }
  }
}
