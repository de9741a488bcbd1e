package io.crosscut.s3;

import static io.crosscut.s3.SharedServers.KAFKA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.ServerInspection.Finding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;

class S3InspectionTest {
  @TempDir Path directory;
  private TestBucket bucket;

  @BeforeEach
  void createBucket() throws IOException {
    bucket = new TestBucket();
    bucket.putText(bucket.plainClient, "key", "1");
  }

  @AfterEach
  void closeBucket() throws IOException {
    bucket.close();
  }

  @Test
  void documentedPrivilegesSufficeAndEachMissingAclIsNamed() throws Exception {
    String journal = bucket.names.getJournalTopic();
    String markers = bucket.names.getMarkerTopic();
    authenticateAsAgent("\"wrong\";");
    assertThat(listSubjects()).containsExactly("journal_properties_file");
    authenticateAsAgent("\"secret\";");
    assertThat(listSubjects())
        .containsExactly("topic '" + journal + "'", "topic '" + markers + "'");

    for (String topic : List.of(journal, markers)) {
      allowOperation(topic, AclOperation.READ);
      allowOperation(topic, AclOperation.DESCRIBE_CONFIGS);
    }
    TestBucket.waitUntil(() -> listSubjects().equals(List.of("topic '" + markers + "'")));
    allowOperation(markers, AclOperation.WRITE);
    TestBucket.waitUntil(() -> listSubjects().isEmpty());

    TestBackup backup = TestBackup.seedBucket(bucket);
    bucket.journalWrite(bucket.putText(bucket.plainClient, "key", "2"), 1);
    backup.cutJournal();
    assertThat(backup.getTexts()).isEqualTo(Map.of("key", "2"));
  }

  @Test
  void unsafeSettingsAreNamed() throws Exception {
    LifecycleRule rule =
        LifecycleRule.builder()
            .id("trim")
            .status(ExpirationStatus.ENABLED)
            .filter(filter -> filter.prefix(""))
            .noncurrentVersionExpiration(expiration -> expiration.newerNoncurrentVersions(1))
            .build();
    bucket.plainClient.putBucketLifecycleConfiguration(
        r -> r.bucket(bucket.name).lifecycleConfiguration(lifecycle -> lifecycle.rules(rule)));
    bucket.plainClient.putBucketVersioning(
        r ->
            r.bucket(bucket.name)
                .versioningConfiguration(v -> v.status(BucketVersioningStatus.SUSPENDED)));
    String journal = bucket.names.getJournalTopic();
    try (Admin admin = KAFKA.createAdmin()) {
      List<String> topics = List.of(journal, bucket.names.getMarkerTopic());
      admin.deleteTopics(topics).all().get();
      TestBucket.waitUntil(() -> Collections.disjoint(admin.listTopics().names().get(), topics));
    }
    KAFKA.createTopic(
        journal,
        1,
        Map.of(
            "cleanup.policy", "compact",
            "unclean.leader.election.enable", "true",
            "max.message.bytes", "1000",
            "retention.ms", "60000"));

    assertThat(bucket.openSource().inspectServer())
        .extracting(finding -> finding.severity() + " " + finding.remedy())
        .satisfiesExactly(
            text -> assertThat(text).contains("ERROR", "put-bucket-versioning"),
            text -> assertThat(text).contains("ERROR", "NoncurrentDays"),
            text -> assertThat(text).contains("ERROR", "cleanup.policy=delete"),
            text -> assertThat(text).contains("ERROR", "unclean.leader.election.enable=false"),
            text -> assertThat(text).contains("ERROR", "max.message.bytes"),
            text -> assertThat(text).contains("WARNING", "retention.ms"),
            text -> assertThat(text).contains("ERROR", "--create", "markers"));
  }

  /** KB1215. */
  @Test
  void settingsThatChangeAfterTheStartAreNamedUntilTheyAreCorrected() throws Exception {
    S3Source source = bucket.openSource();
    assertThat(source.inspectServer()).isEmpty();
    Callable<Integer> countFindings = () -> source.inspectConnectedServer().size();

    bucket.setLifecycleRule(expiration -> expiration.newerNoncurrentVersions(1));
    setJournalSetting("unclean.leader.election.enable", "true");
    TestBucket.waitUntil(() -> countFindings.call() == 2);

    bucket.setLifecycleRule(expiration -> expiration.noncurrentDays(1));
    setJournalSetting("unclean.leader.election.enable", "false");
    TestBucket.waitUntil(() -> countFindings.call() == 0);
  }

  /** KB2566. */
  @Test
  void spareReadsChangedFilesAtItsTakeover() throws Exception {
    authenticateAsAgent("\"secret\";");
    S3Source spare = bucket.openSource();
    assertThat(spare.isReady()).isTrue();
    var warmConnection = spare.getConnection();
    assertThat(spare.isReady()).isTrue();
    assertThat(spare.getConnection()).isSameAs(warmConnection);

    authenticateAsAgent("\"wrong\";");

    assertThat(spare.isReady()).isTrue();
    assertThat(spare.inspectServer())
        .extracting(Finding::subject)
        .containsExactly("journal_properties_file");
  }

  @Test
  void missingS3PrivilegesAreNamed() throws Exception {
    bucket.actions = List.of("s3:ListBucket", "s3:ListBucketVersions");

    assertThat(listSubjects())
        .containsExactly(
            "s3:GetBucketVersioning",
            "s3:GetObject",
            "s3:GetObjectVersion",
            "s3:GetLifecycleConfiguration");
  }

  @Test
  void invalidSecretFilesAreNamedButNotQuoted() throws Exception {
    Path file = bucket.createConfig().credentialsFile();
    String valid = Files.readString(file);
    Files.writeString(file, "\uFEFF# saved on Windows\r\n" + valid.replace("\n", " \r\n"));
    assertThat(listSubjects()).isEmpty();

    Files.writeString(
        file, "[default]\naws_access_key_id = root\naws_secret_access_key = hunter2\n");
    assertThat(listSubjects()).containsExactly("credentials_file");

    Files.writeString(file, "hunter2\n");
    assertThatThrownBy(this::listSubjects)
        .hasMessageContainingAll(file.toString(), "[default]")
        .hasMessageNotContaining("hunter2")
        .hasNoCause();

    Files.writeString(file, valid);
    authenticateAsAgent("my hunter2;");
    assertThatThrownBy(this::listSubjects)
        .hasMessageContaining("journal_properties_file")
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
  }

  private List<String> listSubjects() throws IOException {
    try (S3Source source = new S3Source(bucket.createConfig())) {
      return source.inspectServer().stream().map(Finding::subject).toList();
    }
  }

  private void setJournalSetting(String name, String value) throws Exception {
    ConfigResource topic =
        new ConfigResource(ConfigResource.Type.TOPIC, bucket.names.getJournalTopic());
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    try (Admin admin = KAFKA.createAdmin()) {
      admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
    }
  }

  private void authenticateAsAgent(String passwordText) throws IOException {
    bucket.journalServers = KAFKA.listSecuredAddresses();
    bucket.journalPropertiesFile =
        Files.writeString(
            directory.resolve("kafka.properties"),
            """
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=PLAIN
            sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required \
            username="agent" password=%s
            """
                .formatted(passwordText));
  }

  private static void allowOperation(String topic, AclOperation operation) throws Exception {
    AclBinding binding =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
            new AccessControlEntry("User:agent", "*", operation, AclPermissionType.ALLOW));
    try (Admin admin = KAFKA.createAdmin()) {
      admin.createAcls(List.of(binding)).all().get();
    }
  }
}
