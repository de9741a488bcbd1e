package io.crosscut.s3;

import static io.crosscut.s3.SharedServers.KAFKA;
import static io.crosscut.s3.TestBucket.waitForSeconds;
import static io.crosscut.s3.TestBucket.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.s3.log.MarkerLog;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Listing;
import io.crosscut.s3.log.MarkerNode.Progress;
import io.crosscut.s3client.JournalEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A seeding that no operator has requested after a loss must not accept one. */
class ReseedTest {
  private TestBucket bucket;

  @BeforeEach
  void createBucket() throws IOException {
    bucket = new TestBucket();
  }

  @AfterEach
  void closeBucket() throws IOException {
    bucket.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"recent", "old", "interrupted"})
  void lossThatNoListingHasFoundFailsTheSeeding(String scenario) throws Exception {
    bucket.maxUploadS = scenario.equals("old") ? 1 : 900;
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency lost = putText("lost", "1");
    backup.cutDependencies(List.of(lost));
    backup.cutDependencies(List.of(putText("newest", "1")));
    if (scenario.equals("old")) {
      waitForSeconds(1);
      backup.cutAllItems();
    }
    if (scenario.equals("interrupted")) {
      try (SourceSnapshot snapshot = backup.source.openSuccessorSnapshot(backup.marker)) {
        backup.marker = snapshot.getMarker(backup.marker.epoch() + 1);
      }
    }
    backup.source.close();
    bucket.deleteVersion(lost);
    backup.source = bucket.openSource();
    backup.source.verifyMarker(backup.marker);

    assertThatThrownBy(backup::reseedBucket).isInstanceOf(SourceDivergedException.class);

    backup.readSnapshot(backup.source.openSnapshot());
    backup.cutAllItems();
    assertThat(backup.getTexts()).containsOnlyKeys("newest");
  }

  /** KB1402. The last cut is three days old, and had an object that the bucket lacks. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void oldCutIsComparedUnlessALifecycleRuleExplainsTheDifference(int noncurrentDays)
      throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    MarkerLog markers = backup.source.getConnection().markers();
    Link start = S3Position.fromMarker(backup.marker).node();
    Progress last = markers.readNode(start).progress();
    Listing listing = new Listing(last.maxSecond() - Duration.ofDays(3).toSeconds(), 12_345, 1);
    Progress old =
        new Progress(
            last.generation(),
            last.journalId(),
            last.journalOffset(),
            last.maxSecond(),
            listing,
            null,
            false,
            null);
    Link end = markers.appendNode(new MarkerNode(start, old, List.of(), DependencyToken.EMPTY, 0));
    backup.marker = S3Position.createPosition(bucket.names, end, old).toMarker(9);
    bucket.setLifecycleRule(expiration -> expiration.noncurrentDays(noncurrentDays));

    if (noncurrentDays == 3) {
      backup.reseedBucket();
    } else {
      assertThatThrownBy(backup::reseedBucket).isInstanceOf(SourceDivergedException.class);
    }
  }

  @Test
  void lossDuringTheSeedingFailsItWithoutTheMarkerTopic() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency lost = putText("lost", "1");
    backup.cutDependencies(List.of(lost));
    backup.source.close();
    recreateTopics(List.of(bucket.names.getMarkerTopic()));
    backup.source = bucket.openSource();

    try (SourceSnapshot snapshot = backup.source.openSuccessorSnapshot(backup.marker)) {
      bucket.deleteVersion(lost);

      assertThatThrownBy(() -> backup.readSnapshot(snapshot))
          .isInstanceOf(SourceDivergedException.class);
    }
  }

  @Test
  @KnownBug(ids = "KB1402", failure = "Expecting code to raise a throwable")
  void lossBelowTheNewestVersionFailsTheSeedingWithoutTheMarkerTopic() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency lost = putText("lost", "1");
    backup.cutDependencies(List.of(lost));
    backup.cutDependencies(List.of(putText("newest", "1")));
    assertThat(backup.getTexts()).containsOnlyKeys("lost", "newest");
    backup.source.close();
    recreateTopics(List.of(bucket.names.getMarkerTopic()));
    bucket.deleteVersion(lost);
    backup.source = bucket.openSource();

    assertThatThrownBy(backup::reseedBucket).isInstanceOf(SourceDivergedException.class);
  }

  @Test
  void expiryOfAReplacedVersionIsNoLoss() throws Exception {
    bucket.maxUploadS = 1;
    putText("old", "1");
    waitForSeconds(1);
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency expired = putText("key", "1");
    backup.cutDependencies(List.of(expired));
    putText("key", "2");
    waitForSeconds(1);
    bucket.deleteVersion(expired);

    backup.reseedBucket();

    assertThat(backup.getTexts()).isEqualTo(Map.of("old", "1", "key", "2"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionInAReplacedJournalIsNotMissing(boolean isMarkerTopicLost) throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    PositionDependency former = new PositionDependency(bucket.names.journalStreamId(), 0, 1000);
    backup.source.close();
    recreateTopics(
        isMarkerTopicLost
            ? List.of(bucket.names.getJournalTopic(), bucket.names.getMarkerTopic())
            : List.of(bucket.names.getJournalTopic()));
    backup.source = bucket.openSource();
    backup.reseedBucket();
    backup.reseedBucket();
    backup.source.close();
    backup.source = bucket.openSource();
    DependencyContext writer = new DependencyContext();
    writer.addDependency(former);
    String itemId = putText("journaled", "1").itemId();
    bucket.publishRecord(
        new JournalEntry(JournalEntry.Kind.WRITE, writer.getToken(), List.of(itemId))
            .encodeEntry());

    backup.cutJournal();
    assertThat(backup.missing).isEmpty();
    assertThat(backup.untrackedCount).isZero();

    // In a context, the former position absorbs the lower ones of the new journal.
    bucket.journalWrite(putText("absorbed", "1"), 1);
    backup.cutDependencies(List.of(former));
    assertThat(backup.missing).isEmpty();
    assertThat(backup.getTexts()).containsOnlyKeys("journaled", "absorbed");
  }

  private void recreateTopics(List<String> topics) throws Exception {
    try (Admin admin = KAFKA.createAdmin()) {
      admin.deleteTopics(topics).all().get();
      waitUntil(() -> Collections.disjoint(admin.listTopics().names().get(), topics));
    }
    for (String topic : topics) {
      KAFKA.createTopic(topic, 1, Map.of());
    }
  }

  private ItemDependency putText(String key, String text) {
    return bucket.putText(bucket.plainClient, key, text);
  }
}
