package io.crosscut.s3;

import static io.crosscut.s3.SharedServers.KAFKA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3.log.MarkerLog;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3client.JournalEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the work that a cut causes in the servers, and in one call of the source. */
class RequestCountTest {
  private static final List<String> KEYS =
      IntStream.range(10, 40).mapToObj(number -> "key-" + number).toList();

  private TestBucket bucket;
  private RecordingRelay relay;

  @BeforeEach
  void createBucket() throws IOException {
    bucket = new TestBucket();
    relay = bucket.registerResource(new RecordingRelay(bucket.server.getEndpoint()));
    bucket.endpoints.set(0, relay.getEndpoint());
  }

  @AfterEach
  void closeBucket() throws IOException {
    bucket.close();
  }

  /** KB1605. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionsListAtMostOneKey(boolean isJournaled) throws Exception {
    KEYS.forEach(this::putKey);
    putKey("kept");
    TestBackup backup = TestBackup.seedBucket(bucket);
    List<ItemDependency> markers = KEYS.stream().map(this::deleteKey).toList();
    relay.resetCounts();

    if (isJournaled) {
      journalWrites(markers);
      backup.cutJournal();
    } else {
      backup.cutAllItems();
    }

    assertThat(backup.getTexts()).containsOnlyKeys("kept");
    assertThat(backup.untrackedCount).isEqualTo(isJournaled ? 0 : KEYS.size());
    assertThat(countKeyListings()).isLessThanOrEqualTo(1);
    backup.cutAllItems();
    assertThat(backup.recordCount).as("records of the next listing").isZero();
  }

  @Test
  void overwrittenKeysNeedNoListing() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    List<ItemDependency> writes = new ArrayList<>();
    for (String key : KEYS) {
      writes.addAll(List.of(putKey(key), deleteKey(key)));
      writes.add(bucket.putText(bucket.plainClient, key, "last"));
    }
    relay.resetCounts();

    journalWrites(writes.reversed());
    backup.cutJournal();

    assertThat(backup.getTexts()).isEqualTo(bucket.readTexts()).containsValue("last");
    assertThat(backup.recordCount).isEqualTo(KEYS.size());
    assertThat(backup.missing).isEmpty();
    assertThat(countKeyListings()).isZero();
  }

  @Test
  void lossOfTheLastJournaledDeletionStopsTheNextProposal() throws Exception {
    KEYS.forEach(this::putKey);
    TestBackup backup = TestBackup.seedBucket(bucket);
    List<ItemDependency> markers = KEYS.reversed().stream().map(this::deleteKey).toList();
    journalWrites(markers);
    backup.cutJournal();

    bucket.deleteVersion(markers.getLast());

    assertThatThrownBy(backup::proposeMarker).isInstanceOf(SourceDivergedException.class);
  }

  @Test
  void readOfAnOldDeleteMarkerAddsNoUntrackedWrite() throws Exception {
    bucket.maxUploadS = 1;
    putKey("key");
    ItemDependency marker = deleteKey("key");
    TestBucket.waitForSeconds(1);
    TestBackup backup = TestBackup.seedBucket(bucket);

    backup.cutDependencies(List.of(marker));

    assertThat(backup.untrackedCount).isZero();
    assertThat(backup.recordCount).isZero();
    assertThat(backup.missing).isEmpty();
  }

  /** No cut is saved during that listing. */
  @Test
  void listingAfterASeedingIgnoresThePace() throws Exception {
    bucket.listingVersionsPerS = 1;
    KEYS.forEach(this::putKey);

    assertThat(TestBackup.seedBucket(bucket).getTexts()).hasSameSizeAs(KEYS);

    assertThat(relay.countRequests(line -> line.contains("versions"))).isLessThan(KEYS.size());
  }

  @Test
  void listingAtTheDefaultPaceReadsUnderOneMegabyteASecond() throws Exception {
    KEYS.forEach(this::putKey);
    TestBackup backup = TestBackup.seedBucket(bucket);
    relay.resetCounts();

    backup.cutAllItems();

    assertThat(relay.countRequests(line -> line.contains("versions"))).isEqualTo(1);
    long otherReplyBytes = 500 * relay.countRequests(line -> !line.contains("versions"));
    assertThat((relay.getReplyBytes() - otherReplyBytes) / KEYS.size()).isLessThan(200);
  }

  /** KB2763. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void readOfVersionsThatTheCutHasAddsNoUntrackedWriteAfterATakeover(int versionCount)
      throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    List<ItemDependency> items =
        IntStream.range(0, versionCount).parallel().mapToObj(n -> putKey("key-" + n)).toList();
    journalWrites(items);
    backup.cutJournal();
    List<String> itemIds =
        new VersionListing(backup.source.getConnection().bucket(), null, 1000)
            .readPage().stream().map(version -> version.toReference().formatItemId()).toList();
    backup.source.close();
    bucket.publishRecord(
        new JournalEntry(JournalEntry.Kind.READ, DependencyToken.EMPTY, itemIds).encodeEntry());
    backup.source = bucket.openSource();

    var _ = backup.source.prepareProposal(backup.marker);
    backup.cutJournal();

    assertThat(backup.untrackedCount).isZero();
    assertThat(backup.missing).isEmpty();
    assertThat(backup.recordCount).isLessThanOrEqualTo(64);
  }

  /** KB2763. The listings fill one draft, and the write is in the next. */
  @Test
  void readThatPrecedesTheEntryOfItsWriteInABacklogAddsNoUntrackedWrite() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency item = putKey("key");
    List<String> itemIds = Collections.nCopies(JournalEntry.MAX_ITEM_COUNT, item.itemId());
    for (int count = 0; count < 10; count++) {
      bucket.publishRecord(
          new JournalEntry(JournalEntry.Kind.READ, DependencyToken.EMPTY, itemIds).encodeEntry());
    }
    bucket.journalWrite(item, 1);

    backup.cutJournal();

    assertThat(backup.getTexts()).containsOnlyKeys("key");
    assertThat(backup.untrackedCount).isZero();
  }

  /** KB1854. */
  @Test
  void backlogIsIncludedInBoundedSteps() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    int entryCount = 7000;
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", KAFKA.getBootstrapServers()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      for (int index = 0; index < entryCount; index++) {
        DependencyToken token = TestBucket.createContext(1 + index).getToken();
        byte[] value = new JournalEntry(JournalEntry.Kind.INTENT, token, List.of()).encodeEntry();
        var _ = producer.send(new ProducerRecord<>(bucket.names.getJournalTopic(), 0, null, value));
      }
    }
    bucket.journalWrite(putKey("key"), 1);
    backup.source = bucket.openSource();
    MarkerLog markers = backup.source.getConnection().markers();

    List<Long> offsets = new ArrayList<>();
    while (!backup.source.prepareProposal(backup.marker)) {
      offsets.add(markers.readLastNode().orElseThrow().progress().journalOffset());
    }
    backup.cutJournal();

    assertThat(offsets).containsExactly(2000L, 4000L, 6000L, 7001L);
    assertThat(backup.dependencies).hasSize(entryCount);
    assertThat(backup.getTexts()).containsOnlyKeys("key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pathHasItsNodesWhetherOrNotTheirOffsetsWerePredicted(boolean isPredicted) throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    MarkerLog markers = backup.source.getConnection().markers();
    MarkerLog otherProcess = bucket.openSource().getConnection().markers();
    Link start = S3Position.fromMarker(backup.marker).node();
    MarkerNode.Progress progress = markers.readNode(start).progress();
    List<Function<Link, MarkerNode>> factories = new ArrayList<>();
    for (int count : List.of(1, 2, 3)) {
      factories.add(
          parent -> new MarkerNode(parent, progress, List.of(), DependencyToken.EMPTY, count));
    }
    if (!isPredicted) {
      var _ = otherProcess.appendNode(factories.getLast().apply(start));
    }

    Link end = markers.appendPath(start, factories);

    List<Integer> counts = new ArrayList<>();
    for (Link link : otherProcess.findPath(start, end)) {
      counts.add(otherProcess.readNode(link).untrackedCount());
    }
    assertThat(counts).containsExactly(1, 2, 3);
    assertThat(end.offset() - start.offset()).isEqualTo(isPredicted ? 3 : 6);
  }

  private long countKeyListings() {
    return relay.countRequests(line -> line.contains("prefix=key"));
  }

  private void journalWrites(List<ItemDependency> items) throws Exception {
    List<String> itemIds = items.stream().map(ItemDependency::itemId).toList();
    DependencyToken token = TestBucket.createContext(1).getToken();
    bucket.publishRecord(new JournalEntry(JournalEntry.Kind.WRITE, token, itemIds).encodeEntry());
  }

  private ItemDependency putKey(String key) {
    return bucket.putText(bucket.plainClient, key, "1");
  }

  private ItemDependency deleteKey(String key) {
    return bucket.deleteKey(bucket.plainClient, key);
  }
}
