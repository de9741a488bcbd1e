package io.crosscut.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3.log.MarkerLog;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Entry;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Progress;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.s3.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;

/** KB1027. MinIO accepts a customer-provided key only over TLS. */
class UnreadableObjectTest {
  private static S3Server server;
  private TestBucket bucket;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    ServerUser.transferOwnership(directory);
    server = S3Server.startServer(directory, true);
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @BeforeEach
  void createBucket() throws IOException {
    bucket = new TestBucket(server);
  }

  @AfterEach
  void closeBucket() throws IOException {
    bucket.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "dependency", "listing"})
  void firstCutWithoutTheObjectIsFlagged(String origin) throws Exception {
    bucket.putText(bucket.plainClient, "secret", "older");
    bucket.putText(bucket.plainClient, "other", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency item = putEncrypted("secret", 10);

    switch (origin) {
      case "journal" -> {
        bucket.journalWrite(item, 1);
        backup.cutJournal();
      }
      case "dependency" -> backup.cutDependencies(List.of(item));
      default -> backup.cutAllItems();
    }

    assertUnreadable(backup, "secret");
    assertThat(backup.getTexts()).containsOnlyKeys("other");
    bucket.putText(bucket.plainClient, "secret", "newer");
    backup.cutAllItems();
    assertThat(backup.missing).isEmpty();
    assertThat(backup.getTexts()).isEqualTo(Map.of("other", "1", "secret", "newer"));
  }

  @Test
  void supersededObjectFlagsNoCut() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    putEncrypted("secret", 10);
    bucket.putText(bucket.plainClient, "secret", "newer");

    backup.cutAllItems();

    assertThat(backup.missing).isEmpty();
    assertThat(backup.getTexts()).isEqualTo(Map.of("secret", "newer"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstCutAfterASeedingIsFlaggedByAnyProcess(boolean isTakenOver) throws Exception {
    putEncrypted("empty", 0);
    putEncrypted("large", 2 << 20);
    bucket.putText(bucket.plainClient, "other", "1");
    TestBackup backup = new TestBackup();
    backup.source = bucket.openSource();
    try (SourceSnapshot snapshot = backup.source.openSnapshot()) {
      backup.readSnapshot(snapshot);
    }
    if (isTakenOver) {
      var _ = backup.proposeMarker();
      backup.source = bucket.openSource();
    }

    backup.cutJournal();

    assertUnreadable(backup, "empty");
    assertThat(backup.getTexts()).containsOnlyKeys("other");
  }

  /** An earlier release has closed such markers, and an object can be archived after its marker. */
  @Test
  void closedMarkerWithTheObjectCausesAReseed() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    putEncrypted("secret", 10);
    MarkerLog markers = backup.source.getConnection().markers();
    Link start = S3Position.fromMarker(backup.marker).node();
    Progress progress = markers.readNode(start).progress();
    Entry entry =
        new Entry(
            VersionListing.findFirstVersion(backup.source.getConnection().bucket(), "secret")
                .orElseThrow(),
            false);
    Link end =
        markers.appendNode(
            new MarkerNode(start, progress, List.of(entry), DependencyToken.EMPTY, 0));
    Marker closed = S3Position.createPosition(bucket.names, end, progress).toMarker(9);

    assertThatThrownBy(() -> TestBackup.readRecords(backup.source, backup.marker, closed))
        .isInstanceOf(SourceTrimmedException.class);
    backup.reseedBucket();
    assertUnreadable(backup, "secret");
  }

  /** A grant repairs this without a loss. */
  @Test
  void absentPrivilegeOmitsNoObject() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    bucket.journalWrite(bucket.putText(bucket.plainClient, "key", "1"), 1);
    bucket.actions = List.of("s3:GetBucketVersioning", "s3:ListBucket", "s3:ListBucketVersions");
    backup.source = bucket.openSource();

    assertThatThrownBy(backup::cutJournal).hasMessageContaining("403");

    bucket.actions = TestBucket.AGENT_ACTIONS;
    backup.source = bucket.openSource();
    backup.cutJournal();
    assertThat(backup.missing).isEmpty();
    assertThat(backup.getTexts()).containsOnlyKeys("key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "listing", "seeding"})
  void deniedObjectFlagsOneCutAndStopsNone(String origin) throws Exception {
    bucket.deniedPrefix = "denied/";
    bucket.putText(bucket.plainClient, origin.equals("listing") ? "other/key" : "other", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency item = bucket.putText(bucket.plainClient, "denied/key", "1");

    switch (origin) {
      case "journal" -> {
        bucket.journalWrite(item, 1);
        backup.cutJournal();
      }
      case "listing" -> backup.cutAllItems();
      default -> backup.reseedBucket();
    }

    assertUnreadable(backup, "denied/key");
    bucket.putText(bucket.plainClient, "later", "1");
    backup.source = bucket.openSource();
    assertThat(backup.source.inspectServer()).isEmpty();
    backup.source.verifyMarker(backup.marker);
    backup.cutAllItems();
    assertThat(backup.getTexts()).hasSize(2).containsKey("later");
  }

  /** The agent has read the second key before, but samples only 16 keys to prove its privilege. */
  @Test
  @KnownBug(ids = "KB1027", failure = "the cut with the denied object.*403")
  void deniedObjectStopsNoCutIfOnlyOneOfManyObjectsIsReadable() throws Exception {
    bucket.deniedPrefix = "*-denied";
    bucket.putText(bucket.plainClient, "01-readable", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    assertThat(backup.getTexts()).containsOnlyKeys("01-readable");
    for (int index = 2; index < 32; index++) {
      bucket.putText(bucket.plainClient, "%02d-denied".formatted(index), "1");
    }
    bucket.journalWrite(bucket.putText(bucket.plainClient, "00-denied", "1"), 1);

    assertThatCode(backup::cutJournal)
        .as("the cut with the denied object")
        .doesNotThrowAnyException();
  }

  /** An acknowledgement waives the dependencies that it has seen. */
  @Test
  void eachFurtherObjectChangesTheDependency() throws Exception {
    putEncrypted("a", 10);
    TestBackup backup = TestBackup.seedBucket(bucket);
    var first = List.copyOf(backup.missing);

    putEncrypted("b", 10);
    backup.reseedBucket();
    assertThat(backup.missing).hasSize(1).doesNotContainAnyElementsOf(first);

    backup.cutDependencies(List.of(putEncrypted("a", 10)));
    var second = List.copyOf(backup.missing);
    backup.cutDependencies(List.of(putEncrypted("a", 10)));
    assertThat(backup.missing).hasSize(1).doesNotContainAnyElementsOf(second);
  }

  private static void assertUnreadable(TestBackup backup, String key) {
    assertThat(backup.missing).singleElement().asString().contains("unreadable object " + key);
  }

  private ItemDependency putEncrypted(String key, int size) throws Exception {
    byte[] secret = new byte[32];
    String digest =
        Base64.getEncoder().encodeToString(MessageDigest.getInstance("MD5").digest(secret));
    return bucket.createItem(
        key,
        bucket
            .plainClient
            .putObject(
                request ->
                    request
                        .bucket(bucket.name)
                        .key(key)
                        .sseCustomerAlgorithm("AES256")
                        .sseCustomerKey(Base64.getEncoder().encodeToString(secret))
                        .sseCustomerKeyMD5(digest),
                RequestBody.fromBytes(new byte[size]))
            .versionId());
  }
}
