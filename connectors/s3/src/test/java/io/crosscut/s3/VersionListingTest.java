package io.crosscut.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The snapshot and the detection of lost data rely on these properties of the server's listing. */
class VersionListingTest {
  @Test
  void everyPageSizeYieldsEachVersionOnceAndInOrder() throws Exception {
    List<String> keys =
        Stream.of(
                "a b",
                "a+b",
                "a-b",
                "a/b",
                "a/b-/c",
                "a/c/d",
                "a0",
                "b%41",
                "b[1]",
                "ü",
                "\uFFFD",
                "\uD83D\uDE00")
            .sorted(ObjectVersion::compareKeys)
            .toList();
    try (TestBucket bucket = new TestBucket();
        Bucket client = new Bucket(bucket.createConfig(), Duration.ofSeconds(20))) {
      List<ItemDependency> expected = new ArrayList<>();
      for (String key : keys.reversed()) {
        expected.addFirst(bucket.putText(bucket.plainClient, key, "1"));
        expected.addFirst(bucket.deleteKey(bucket.plainClient, key));
        expected.addFirst(bucket.putText(bucket.plainClient, key, "2"));
      }

      for (int pageSize : List.of(1, 2, 3, 7, 1000)) {
        List<ItemDependency> listed = new ArrayList<>();
        for (VersionListing listing = new VersionListing(client, null, pageSize);
            !listing.isFinished(); ) {
          listing.readPage().forEach(v -> listed.add(bucket.createItem(v.key(), v.versionId())));
        }
        assertThat(listed).as("with pages of %d", pageSize).isEqualTo(expected);
      }
    }
  }

  /** KB2562. */
  @Test
  void listingPassesAProxyThatRemovesAcceptEncoding() throws Exception {
    AtomicBoolean isHeaderRemoved = new AtomicBoolean();
    try (TestBucket bucket = new TestBucket();
        RecordingRelay proxy =
            new RecordingRelay(
                bucket.server.getEndpoint(),
                line -> {
                  boolean matches = line.equalsIgnoreCase("Accept-Encoding: gzip");
                  isHeaderRemoved.compareAndSet(false, matches);
                  return matches;
                })) {
      bucket.putText(bucket.plainClient, "key", "1");
      bucket.endpoints.set(0, proxy.getEndpoint());

      try (Bucket client = new Bucket(bucket.createConfig(), Duration.ofSeconds(20))) {
        assertThat(new VersionListing(client, null, 10).readPage())
            .map(ObjectVersion::key)
            .containsExactly("key");
      }
      assertThat(isHeaderRemoved).as("the listing requests compression").isTrue();
    }
  }

  /** The agent knows no such key's name, and MinIO answers every listing as if it did not exist. */
  @Test
  @KnownBug(ids = "KB363", failure = "keys of the cut")
  void objectOfAPlainClientBelowAnotherObjectIsBackedUp() throws Exception {
    try (TestBucket bucket = new TestBucket()) {
      bucket.putText(bucket.plainClient, "a", "1");
      bucket.putText(bucket.plainClient, "a/b", "2");
      TestBackup backup = TestBackup.seedBucket(bucket);

      backup.cutAllItems();

      assertThat(backup.getTexts()).as("keys of the cut").containsOnlyKeys("a", "a/b");
    }
  }

  /** KB1001. The agent would list one key for its versions' order, and one for its deletion. */
  @Test
  void trackedRequestsOnHiddenKeysNeedNoListing() throws Exception {
    try (TestBucket bucket = new TestBucket()) {
      bucket.putText(bucket.plainClient, "a/deleted", "1");
      TestBackup backup = TestBackup.seedBucket(bucket);
      bucket.putText(bucket.plainClient, "a", "1");
      ItemDependency deletion = bucket.deleteKey(bucket.plainClient, "a/deleted");
      ItemDependency overwritten = bucket.putText(bucket.plainClient, "a/b", "1");
      bucket.putText(bucket.plainClient, "a/b", "2");

      bucket.journalWrite(deletion, 1);
      backup.cutJournal();
      assertThat(backup.missing).isEmpty();
      backup.cutDependencies(List.of(overwritten));
      assertThat(backup.missing).isEmpty();

      backup.cutAllItems();
      assertThat(backup.getTexts()).isEqualTo(Map.of("a", "1", "a/b", "2"));

      // The reply names no version, so the wrapper would list the key too.
      bucket.putText(bucket.plainClient, "a/b", "3");
      S3Client client = bucket.openTrackedClient(bucket.openTracker());
      DependencyContext reader = new DependencyContext();
      try (DependencyContext.Scope _ = reader.makeCurrent()) {
        assertThatThrownBy(
                () -> client.headObject(r -> r.bucket(bucket.name).key("a/b").ifMatch("other")))
            .isInstanceOf(S3Exception.class);
      }
      backup.cutDependencies(reader.getToken().dependencies());
      assertThat(backup.getTexts()).containsEntry("a/b", "3");
    }
  }

  /** KB2564. */
  @Test
  void lossOfAllOldVersionsBelowAnObjectIsADivergence() throws Exception {
    try (TestBucket bucket = new TestBucket()) {
      bucket.maxUploadS = 1;
      ItemDependency lost = bucket.putText(bucket.plainClient, "a/b", "1");
      bucket.putText(bucket.plainClient, "newest", "1");
      TestBucket.waitForSeconds(1);
      TestBackup backup = TestBackup.seedBucket(bucket);

      bucket.deleteVersion(lost);
      bucket.putText(bucket.plainClient, "a", "2");

      assertThatThrownBy(backup::cutAllItems).isInstanceOf(SourceDivergedException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectThatAnotherHidesStaysInTheCutsButALossIsStillFound(boolean isOld) throws Exception {
    try (TestBucket bucket = new TestBucket()) {
      if (isOld) {
        bucket.maxUploadS = 2;
      }
      bucket.putText(bucket.plainClient, "a/b/c", "1");
      ItemDependency other = bucket.putText(bucket.plainClient, "other/b", "1");
      long writtenSecond = System.currentTimeMillis() / 1000;
      TestBackup backup = TestBackup.seedBucket(bucket);
      TestBucket.waitUntil(
          () -> {
            backup.cutAllItems();
            return !isOld || S3Position.fromMarker(backup.marker).listedSecond() > writtenSecond;
          });

      bucket.putText(bucket.plainClient, "a", "2");
      backup.cutAllItems();
      bucket.journalWrite(bucket.putText(bucket.plainClient, "a/d", "3"), 1);
      backup.cutJournal();
      bucket.putText(bucket.plainClient, "newest", "4");
      backup.cutAllItems();
      backup.cutAllItems();

      assertThat(backup.getTexts()).containsOnlyKeys("a", "a/b/c", "a/d", "other/b", "newest");
      bucket.deleteVersion(other);
      assertThatThrownBy(backup::cutAllItems).isInstanceOf(SourceDivergedException.class);
    }
  }
}
