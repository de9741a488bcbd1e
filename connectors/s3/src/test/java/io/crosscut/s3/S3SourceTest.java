package io.crosscut.s3;

import static io.crosscut.s3.SharedServers.KAFKA;
import static io.crosscut.s3.TestBucket.createRow;
import static io.crosscut.s3.TestBucket.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3client.JournalEntry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

class S3SourceTest {
  private TestBucket bucket;

  @BeforeEach
  void createBucket() throws IOException {
    bucket = new TestBucket();
  }

  @AfterEach
  void closeBucket() throws Exception {
    bucket.close();
  }

  @Test
  void snapshotHasTheStateAtItsMarkerAndNothingIsShippedTwice() throws Exception {
    setVersioning(BucketVersioningStatus.SUSPENDED);
    putText("before versioning", "0");
    setVersioning(BucketVersioningStatus.ENABLED);
    putText("directory/", "");
    putText("changed", "1");
    putText("changed", "2");
    putText("deleted later", "1");
    putText("deleted + %41\u0001", "1");
    deleteKey("deleted + %41\u0001");
    putText("kept + %41\u0001", "1");
    TestBackup backup = new TestBackup();
    backup.source = bucket.openSource();

    try (SourceSnapshot snapshot = backup.source.openSnapshot()) {
      putText("changed", "3");
      deleteKey("deleted later");
      putText("new", "1");

      backup.readSnapshot(snapshot);
    }

    assertThat(backup.getTexts())
        .containsEntry("changed", "2")
        .containsEntry("before versioning", "0")
        .containsKeys("deleted later", "kept + %41\u0001");
    assertThat(backup.recordCount).isEqualTo(4);
    backup.cutAllItems();
    assertThat(backup.recordCount).as("records of the first listing").isEqualTo(3);
  }

  @Test
  void firstMarkerFollowsTheSnapshotAndHasTheIntentsOfItsUploads() throws Exception {
    // Stands for a multipart upload that the server dates by its start, before the snapshot.
    putText("upload", "1");
    TestBackup backup = new TestBackup();
    backup.source = bucket.openSource();
    try (SourceSnapshot snapshot = backup.source.openSnapshot()) {
      backup.marker = snapshot.getMarker(0);
      assertThatThrownBy(backup::proposeMarker).hasMessageContaining("is not read yet");
      bucket.publishRecord(
          new JournalEntry(
                  JournalEntry.Kind.INTENT,
                  TestBucket.createContext(5).getToken(),
                  List.of("upload"))
              .encodeEntry());
      backup.readSnapshot(snapshot);
    }

    backup.cutJournal();

    assertThat(backup.getTexts()).containsOnlyKeys("upload");
    assertThat(backup.dependencies).containsExactly(createRow(5));
  }

  @Test
  void requiredVersionJoinsWithoutNewerOnesOrTheJournalBeforeIt() throws Exception {
    TestBackup backup = seedAndAwaitCertainty();
    bucket.journalWrite(putText("other", "1"), 1);
    ItemDependency required = putText("key", "1");
    bucket.journalWrite(required, 2);
    bucket.journalWrite(putText("key", "2"), 3);

    backup.cutDependencies(List.of(required));

    assertThat(backup.getTexts()).isEqualTo(Map.of("key", "1"));
    assertThat(backup.dependencies).containsExactly(createRow(2));
    assertThat(backup.source.extendMarker(backup.marker, List.of(required)).marker())
        .isEqualTo(backup.marker);
    backup.cutJournal();
    assertThat(backup.getTexts()).isEqualTo(Map.of("key", "2", "other", "1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderVersionThatIsJournaledLaterNeverReplacesANewerOne(boolean isTakenOver)
      throws Exception {
    TestBackup backup = seedAndAwaitCertainty();
    List<ItemDependency> older = List.of(putText("a", "1"), deleteKey("a"), putText("b", "1"));
    ItemDependency second = putText("a", "2");
    // It precedes the cut's newest version, so its second is uncertain at any speed.
    putText("a", "3");
    List<ItemDependency> newer = List.of(second, deleteKey("b"));
    backup.cutDependencies(newer);
    if (isTakenOver) {
      backup.source = bucket.openSource();
    }

    backup.cutDependencies(older);
    for (ItemDependency item : older) {
      bucket.journalWrite(item, 7);
    }
    backup.cutJournal();

    // A new process does not know which versions of that second the cut has.
    assertThat(backup.getTexts()).containsOnlyKeys("a").containsEntry("a", isTakenOver ? "3" : "2");
    assertThat(backup.dependencies).as("of the superseded versions").contains(createRow(7));
  }

  @Test
  void deleteMarkersAndVersionsOfOneSecondKeepTheServersOrder() throws Exception {
    bucket.listingVersionsPerS = 1000;
    TestBackup backup = seedAndAwaitCertainty();
    List<ItemDependency> history = new ArrayList<>();
    for (int index = 0; index < 130; index++) {
      history.add(index % 2 == 0 ? putText("key", "" + index) : deleteKey("key"));
    }

    for (int index : List.of(0, 3, 4, 31, 128, 129)) {
      backup.cutDependencies(List.of(history.get(index), history.get(index / 2)));
      assertThat(backup.getTexts().get("key")).isEqualTo(index % 2 == 0 ? "" + index : null);
    }
  }

  @Test
  void anotherProcessReadsTheSameRecordsAndBlobsFromTheMarkersAlone() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    Marker start = backup.marker;
    bucket.journalWrite(putText("abandoned first", "1"), 1);
    Marker abandoned = bucket.openSource().placeMarkers(9, 9, start).getFirst();
    ItemDependency large = putText("large", "0123456789".repeat(300_000));
    List<ItemDependency> items =
        IntStream.range(0, 250).parallel().mapToObj(n -> putText("key-" + n, "" + n)).toList();
    backup.cutDependencies(items);
    backup.cutDependencies(List.of(large, deleteKey("key-1")));
    List<byte[]> expected = TestBackup.readRecords(backup.source, start, backup.marker);
    putText("large", "overwritten");
    deleteKey("key-2");
    backup.source.close();

    backup.source = bucket.openSource();
    BlobReference blob = backup.getBlobs().get("large");
    backup.readBlob(blob);

    assertThat(TestBackup.readRecords(backup.source, start, backup.marker))
        .hasSize(252)
        .containsExactlyElementsOf(expected);
    assertThat(backup.marker.countPositionBytes()).isLessThan(150);
    assertThat(backup.source.readBlob(blob.id(), blob.size() - 1, ByteBuffer.allocate(2)))
        .isFalse();
    assertThat(backup.source.listObsoleteBlobs(List.of(new BlobObject(0, new byte[0], blob, 0))))
        .containsExactly(blob.id());
    assertThatThrownBy(() -> TestBackup.readRecords(backup.source, abandoned, backup.marker))
        .hasMessageContaining("does not descend");
    backup.cutAllItems();
    assertThat(backup.getTexts()).isEqualTo(bucket.readTexts());
    assertThat(backup.recordCount).as("records after the takeover").isEqualTo(3);
  }

  @Test
  void periodicListingAddsUntrackedWritesAndAdvancesTheSecondAge() throws Exception {
    bucket.listingIntervalS = 1;
    bucket.listingVersionsPerS = 7;
    putText("deleted", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    IntStream.range(0, 9).forEach(number -> putText("key-" + number, "1"));
    deleteKey("deleted");
    S3Connector connector = new S3Connector();
    long epoch = backup.marker.epoch() + 1;
    assertThat(connector.getAllItemsEpoch(backup.marker).orElseThrow()).isLessThan(epoch);
    backup.cutJournal();

    int untrackedCount = backup.untrackedCount;
    while (connector.getAllItemsEpoch(backup.marker).orElseThrow() < epoch) {
      Thread.sleep(20);
      backup.cutJournal();
      untrackedCount += backup.untrackedCount;
    }

    assertThat(backup.getTexts()).hasSize(9).isEqualTo(bucket.readTexts());
    assertThat(untrackedCount).isEqualTo(10);
  }

  @Test
  void cutWithoutAListingDoesNotAdvanceTheSecondAge() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    long listedEpoch = backup.marker.epoch();
    putText("untracked", "1");
    bucket.journalWrite(putText("journaled", "1"), 1);

    backup.cutJournal();

    assertThat(backup.getTexts()).containsOnlyKeys("journaled");
    assertThat(new S3Connector().getAllItemsEpoch(backup.marker).orElseThrow())
        .isEqualTo(listedEpoch)
        .isLessThan(backup.marker.epoch());
  }

  @Test
  void falseDependenciesAndJournalRecordsStallNoCut() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    putText("key", "1");
    backup.cutAllItems();
    List<ExternalDependency> unknown =
        List.of(
            bucket.createItem("key", "no-such-version"),
            bucket.createItem("absent", "null"),
            bucket.createItem("x".repeat(2000), "null"),
            bucket.createItem("x".repeat(300), "null"),
            bucket.createItem("a//b", "null"),
            bucket.createItem("a\u0000b", "null"),
            bucket.createItem("..", "null"),
            bucket.createItem("/", "1"),
            new ItemDependency(bucket.names.objectStreamId(), "no notation"),
            new ItemDependency(bucket.names.journalStreamId(), "1 0 key"),
            new PositionDependency(bucket.names.objectStreamId(), 0, 0),
            new PositionDependency(bucket.names.journalStreamId(), 0, 1_000_000));
    backup.cutDependencies(unknown);
    assertThat(backup.missing).containsExactlyInAnyOrderElementsOf(unknown);

    ItemDependency lost = bucket.createItem("lost", "1");
    bucket.publishRecord("not an entry".getBytes(UTF_8));
    bucket.publishRecord(null);
    bucket.journalWrite(lost, 1);
    backup.cutJournal();
    assertThat(backup.untrackedCount).isEqualTo(2);
    assertThat(backup.missing).containsExactly(lost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadVersionThatIsGoneCausesAReseedOnlyIfItCanHaveExpired(boolean isReplaced)
      throws Exception {
    bucket.maxUploadS = 1;
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency item = putText("key", "1");
    bucket.journalWrite(item, 1);
    Marker proposed = backup.proposeMarker();
    // The proposing process has already downloaded the version.
    backup.source = bucket.openSource();
    if (isReplaced) {
      putText("key", "2");
    }
    long writtenSecond = System.currentTimeMillis() / 1000;
    waitUntil(() -> System.currentTimeMillis() / 1000 > writtenSecond + 1);
    bucket.deleteVersion(item);

    assertThatThrownBy(() -> backup.saveCut(proposed, List.of()))
        .isInstanceOf(isReplaced ? SourceTrimmedException.class : SourceDivergedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfTheLastWriteStopsTheNextMarkerWithoutAListing(boolean isDeletion) throws Exception {
    putText("key", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency lost = isDeletion ? deleteKey("key") : putText("key", "2");
    backup.cutDependencies(List.of(lost));
    backup.cutJournal();

    bucket.deleteVersion(lost);
    bucket.journalWrite(putText("after the loss", "1"), 1);

    assertThatThrownBy(backup::proposeMarker).isInstanceOf(SourceDivergedException.class);
    assertThatThrownBy(backup::proposeMarker).isInstanceOf(SourceDivergedException.class);
  }

  @Test
  void lossThatOnlyAListingFindsInvalidatesTheCutsSinceThePreviousOne() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    long listedEpoch = backup.marker.epoch();
    ItemDependency lost = putText("lost", "1");
    backup.cutDependencies(List.of(lost));
    backup.cutDependencies(List.of(putText("kept", "1")));
    bucket.deleteVersion(lost);
    backup.cutJournal();

    assertThatThrownBy(backup::cutAllItems)
        .isInstanceOfSatisfying(
            SourceDivergedException.class,
            divergence -> assertThat(divergence.getLastValidEpoch()).isEqualTo(listedEpoch));
  }

  @Test
  void dependencyOnAnOldKeyThatNoListingShowsIsMissing() throws Exception {
    bucket.maxUploadS = 1;
    putText("deleted", "1");
    deleteKey("deleted");
    List.of("a", "a/b", "deleted/b/c", "visible/b").forEach(key -> putText(key, "1"));
    long writtenSecond = System.currentTimeMillis() / 1000;
    waitUntil(() -> System.currentTimeMillis() / 1000 > writtenSecond + 1);
    TestBackup backup = TestBackup.seedBucket(bucket);
    S3Client client = bucket.openTrackedClient(bucket.openTracker());
    DependencyContext reader = new DependencyContext();
    try (DependencyContext.Scope _ = reader.makeCurrent()) {
      for (String key : List.of("a", "a/b", "deleted/b/c", "visible/b")) {
        client.headObject(request -> request.bucket(bucket.name).key(key));
      }
    }

    backup.cutDependencies(reader.getToken().dependencies());

    assertThat(backup.getTexts()).containsOnlyKeys("a", "visible/b");
    assertThat(backup.missing)
        .map(item -> ((ItemDependency) item).itemId().split(" ", -1)[2])
        .containsExactlyInAnyOrder("a/b", "deleted/b/c");
  }

  @Test
  void lossOfARecentVersionIsADivergenceUntilTheNextSnapshot() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency item = putText("key", "1");
    backup.cutDependencies(List.of(item));
    backup.cutDependencies(List.of(putText("newest", "1")));
    bucket.deleteVersion(item);

    assertDivergesInEveryProcess(backup);

    backup.readSnapshot(backup.source.openSnapshot());
    backup.cutAllItems();
  }

  @Test
  void lossOfAnOldCurrentVersionIsADivergenceButExpiryOfANoncurrentOneIsNot() throws Exception {
    bucket.maxUploadS = 2;
    List<ItemDependency> expiring =
        List.of(putText("key", "1"), putText("deleted", "1"), deleteKey("deleted"));
    ItemDependency current = putText("key", "2");
    putText("newest", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    long writtenSecond = System.currentTimeMillis() / 1000;
    waitUntil(
        () -> {
          backup.cutAllItems();
          return S3Position.fromMarker(backup.marker).listedSecond() > writtenSecond;
        });

    expiring.forEach(bucket::deleteVersion);
    backup.cutAllItems();
    backup.cutDependencies(List.of(current));
    assertThat(backup.recordCount).isZero();
    assertThat(backup.missing).isEmpty();

    bucket.deleteVersion(current);
    assertDivergesInEveryProcess(backup);
  }

  @Test
  void suspendedVersioningStopsTheCuts() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    setVersioning(BucketVersioningStatus.SUSPENDED);

    assertThatThrownBy(backup::cutAllItems).hasMessageContaining("versioning");
    assertThatThrownBy(backup::cutJournal).hasMessageContaining("versioning");
    assertThatThrownBy(backup.source::openSnapshot).hasMessageContaining("versioning");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredTopicCausesAReseed(boolean isJournal) throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    bucket.journalWrite(putText("key", "1"), 1);
    String topic = isJournal ? bucket.names.getJournalTopic() : bucket.names.getMarkerTopic();
    try (Admin admin = KAFKA.createAdmin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)))
          .all()
          .get();
    }
    backup.source = bucket.openSource();

    assertThatThrownBy(backup::cutJournal).isInstanceOf(SourceTrimmedException.class);
  }

  @Test
  void journalThatIsCreatedAgainCausesAReseed() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    String topic = bucket.names.getJournalTopic();
    try (Admin admin = KAFKA.createAdmin()) {
      admin.deleteTopics(List.of(topic)).all().get();
      waitUntil(() -> !admin.listTopics().names().get().contains(topic));
    }
    KAFKA.createTopic(topic, 1, Map.of());
    backup.source = bucket.openSource();

    assertThatThrownBy(backup::cutJournal).isInstanceOf(SourceTrimmedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfTheTopicsPermitsAReseedOnlyIfTheBucketIsIntact(boolean isBucketOld) throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency item = putText("key", "1");
    bucket.journalWrite(item, 1);
    backup.cutJournal();
    backup.source.close();
    try (Admin admin = KAFKA.createAdmin()) {
      for (String topic : List.of(bucket.names.getJournalTopic(), bucket.names.getMarkerTopic())) {
        admin
            .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)))
            .all()
            .get();
      }
    }
    if (isBucketOld) {
      bucket.deleteVersion(item);
    }

    // An agent makes this call before each automatic reseed.
    assertThatThrownBy(() -> bucket.openSource().verifyMarker(backup.marker))
        .isInstanceOf(isBucketOld ? SourceDivergedException.class : SourceTrimmedException.class);
  }

  @Test
  void prefetchedVersionNeverReplacesANewerOneThatTheCutHasGainedSince() throws Exception {
    TestBackup backup = seedAndAwaitCertainty();
    ItemDependency older = putText("key", "1");
    ObjectVersion version =
        backup.source.getConnection().bucket().describeVersion("key", null).orElseThrow().version();
    // The follower starts at the journal's end, so it can miss the first entries.
    waitUntil(
        () -> {
          bucket.journalWrite(older, 1);
          return backup.source.getConnection().values().takeValue(version).isPresent();
        });
    // With two required versions of a key, the source lists them and keeps the prefetched result.
    backup.cutDependencies(List.of(putText("key", "2"), putText("key", "3")));

    backup.cutJournal();

    assertThat(backup.getTexts()).isEqualTo(Map.of("key", "3"));
  }

  @Test
  void silentEndpointIsPassedOverBeforeItsRequestTimesOut() throws Exception {
    // The kernel completes the connections, and nothing reads them.
    try (ServerSocket silent = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      bucket.endpoints.addFirst("http://127.0.0.1:" + silent.getLocalPort());
      bucket.requestTimeoutS = 3600;
      putText("key", "1");

      assertThat(TestBackup.seedBucket(bucket).getTexts()).containsOnlyKeys("key");
    }
  }

  private void assertDivergesInEveryProcess(TestBackup backup) throws IOException {
    assertThatThrownBy(backup::cutAllItems).isInstanceOf(SourceDivergedException.class);
    assertThatThrownBy(() -> backup.source.verifyMarker(backup.marker))
        .isInstanceOf(SourceDivergedException.class);
    backup.source = bucket.openSource();
    assertThatThrownBy(backup::cutAllItems).isInstanceOf(SourceDivergedException.class);
  }

  /** The versions of the snapshot's last two seconds are uncertain, so a cut takes their newest. */
  private TestBackup seedAndAwaitCertainty() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    long seededSecond = System.currentTimeMillis() / 1000;
    waitUntil(() -> System.currentTimeMillis() / 1000 > seededSecond + 1);
    return backup;
  }

  private ItemDependency putText(String key, String text) {
    return bucket.putText(bucket.plainClient, key, text);
  }

  private ItemDependency deleteKey(String key) {
    return bucket.deleteKey(bucket.plainClient, key);
  }

  private void setVersioning(BucketVersioningStatus status) {
    bucket.setVersioning(status);
  }
}
