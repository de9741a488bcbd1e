package io.crosscut.s3;

import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.external.ServerInspection.Severity;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.Bucket.RefusedException;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3.cut.SourceConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.NoncurrentVersionExpiration;

/** Checks the settings and privileges of a bucket and its two topics. It changes nothing. */
final class S3Inspection {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Inspection.class);
  private static final Duration MIN_RETENTION = Duration.ofDays(1);

  private interface Check {
    void runCheck() throws IOException;
  }

  private final SourceConnection connection;
  private final Bucket bucket;
  private final List<Finding> findings = new ArrayList<>();

  private S3Inspection(SourceConnection connection) {
    this.connection = connection;
    bucket = connection.bucket();
  }

  static List<Finding> inspectServer(SourceConnection connection) throws IOException {
    S3Inspection inspection = new S3Inspection(connection);
    inspection.checkPrivilege("s3:GetBucketVersioning", inspection::checkVersioning);
    inspection.checkPrivilege("s3:ListBucketVersions", inspection::checkObjects);
    inspection.checkPrivilege("s3:GetLifecycleConfiguration", inspection::checkLifecycle);
    inspection.checkTopic(connection.names().getJournalTopic(), Set.of(AclOperation.READ));
    inspection.checkTopic(
        connection.names().getMarkerTopic(), Set.of(AclOperation.READ, AclOperation.WRITE));
    return inspection.findings.stream().distinct().toList();
  }

  /**
   * Checks the settings whose change no other call would notice. It skips those that it cannot
   * read, because the calls of a cut report an outage or a missing topic without any delay.
   */
  static List<Finding> inspectSettings(SourceConnection connection) {
    S3Inspection inspection = new S3Inspection(connection);
    List<Check> checks =
        List.of(
            inspection::checkLifecycle,
            () -> inspection.inspectTopic(connection.names().getJournalTopic(), Set.of()),
            () -> inspection.inspectTopic(connection.names().getMarkerTopic(), Set.of()));
    for (Check check : checks) {
      try {
        check.runCheck();
      } catch (IOException | IllegalStateException e) {
        // A client throws the latter once the connection is closed.
        LOGGER.debug("cannot inspect the settings of bucket '{}'", connection.names().bucket(), e);
      }
    }
    return List.copyOf(inspection.findings);
  }

  private void checkPrivilege(String action, Check check) throws IOException {
    try {
      check.runCheck();
    } catch (RefusedException e) {
      switch (e.getErrorCode()) {
        case "NoSuchBucket" ->
            addError(
                "bucket",
                "bucket '" + bucket.getName() + "' does not exist",
                "create it with versioning, or correct the key bucket");
        case "InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidTokenId", "ExpiredToken" ->
            addError(
                "credentials_file",
                "the server refuses the credentials with " + e.getErrorCode(),
                "correct " + connection.config().credentialsFile());
        default -> {
          if (e.getStatusCode() != 403) {
            throw e;
          }
          addError(
              action,
              "the agent's credentials lack it",
              "allow it on bucket '" + bucket.getName() + "' and its objects");
        }
      }
    }
  }

  private void checkVersioning() throws IOException {
    Bucket.Status status = bucket.readStatus();
    if (!status.isVersioned()) {
      addError(
          "versioning",
          "it is "
              + status.describeProblem()
              + ", so a write can destroy the object that a cut needs",
          "aws s3api put-bucket-versioning --bucket %s --versioning-configuration Status=Enabled"
              .formatted(bucket.getName()));
    }
  }

  /** An empty bucket cannot show the privilege to read versions. */
  private void checkObjects() throws IOException {
    Optional<ObjectVersion> sample =
        new VersionListing(bucket, null, 100)
            .readPage().stream().filter(version -> !version.isDeleteMarker()).findFirst();
    checkPrivilege("s3:GetObject", () -> bucket.describeVersion("crosscut-doctor", null));
    if (sample.isPresent()) {
      checkPrivilege(
          "s3:GetObjectVersion",
          () -> bucket.describeVersion(sample.get().key(), sample.get().versionId()));
    }
  }

  private void checkLifecycle() throws IOException {
    bucket.readLifecycleRules().forEach(this::checkRule);
  }

  private void checkRule(LifecycleRule rule) {
    String subject = "lifecycle rule '" + rule.id() + "'";
    NoncurrentVersionExpiration expiration = rule.noncurrentVersionExpiration();
    if (expiration != null
        && (expiration.noncurrentDays() == null || expiration.noncurrentDays() < 1)) {
      addError(
          subject,
          "it deletes noncurrent versions at once, before the backup has read them",
          "set NoncurrentDays to 1 or more, above the longest outage of the backup");
    }
    if (rule.transitions().stream()
        .anyMatch(
            transition ->
                Set.of("GLACIER", "DEEP_ARCHIVE")
                    .contains("" + transition.storageClassAsString()))) {
      findings.add(
          new Finding(
              Severity.WARNING,
              subject,
              "it archives objects, which a seeding then cannot read",
              "use a storage class with immediate retrieval"));
    }
  }

  private void checkTopic(String topic, Set<AclOperation> operations) throws IOException {
    String subject = "topic '" + topic + "'";
    try {
      inspectTopic(topic, operations);
    } catch (IOException e) {
      switch (e.getCause()) {
        case UnknownTopicOrPartitionException _ ->
            addError(
                subject,
                "it does not exist",
                "kafka-topics.sh --create --partitions 1 --topic " + topic);
        case AuthorizationException _ ->
            addError(
                subject, "the agent may not describe it", "allow Describe and DescribeConfigs");
        case AuthenticationException _ ->
            addError(
                "journal_properties_file",
                "Kafka refuses the agent's authentication",
                "correct the file's SASL or TLS settings");
        case null, default -> throw e;
      }
    }
  }

  private void inspectTopic(String topic, Set<AclOperation> operations) throws IOException {
    String subject = "topic '" + topic + "'";
    var kafka = connection.kafka();
    TopicDescription description =
        kafka
            .awaitReply(
                "describe " + subject,
                kafka
                    .getAdmin()
                    .describeTopics(
                        List.of(topic),
                        new DescribeTopicsOptions().includeAuthorizedOperations(true))
                    .allTopicNames())
            .values()
            .iterator()
            .next();
    Set<AclOperation> allowed = description.authorizedOperations();
    if (allowed != null && !allowed.containsAll(operations)) {
      addError(subject, "the agent may only " + allowed, "allow it to " + operations);
    }
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config settings =
        kafka
            .awaitReply(
                "read the settings of " + subject,
                kafka.getAdmin().describeConfigs(List.of(resource)).all())
            .values()
            .iterator()
            .next();
    checkTopicSettings(subject, description.partitions().getFirst().replicas().size(), settings);
  }

  private void checkTopicSettings(String subject, int replicaCount, Config settings) {
    if (settings.get("cleanup.policy").value().contains("compact")) {
      addError(subject, "it is compacted, and refuses these records", "set cleanup.policy=delete");
    }
    if (Boolean.parseBoolean(settings.get("unclean.leader.election.enable").value())) {
      addError(
          subject,
          "an unclean election can replace acknowledged records",
          "set unclean.leader.election.enable=false");
    }
    if (replicaCount > 1 && Integer.parseInt(settings.get("min.insync.replicas").value()) < 2) {
      addError(
          subject,
          "min.insync.replicas is 1, so a failover can lose acknowledged records",
          "set min.insync.replicas=2");
    }
    if (Integer.parseInt(settings.get("max.message.bytes").value()) < 1_000_000) {
      addError(subject, "max.message.bytes is below 1000000", "set max.message.bytes=1048588");
    }
    long retentionMs = Long.parseLong(settings.get("retention.ms").value());
    if (retentionMs >= 0 && retentionMs < MIN_RETENTION.toMillis()) {
      findings.add(
          new Finding(
              Severity.WARNING,
              subject,
              "retention.ms is " + retentionMs + ", and a longer backlog needs a new seeding",
              "set retention.ms to " + MIN_RETENTION.toMillis() + " or more"));
    }
  }

  private void addError(String subject, String problem, String remedy) {
    findings.add(new Finding(Severity.ERROR, subject, problem, remedy));
  }
}
