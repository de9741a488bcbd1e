package io.crosscut.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.knownbugs.KnownBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * On AWS, deleting an absent key creates a delete marker, which a lifecycle rule can remove at
 * once. MinIO creates none, so these tests remove the object below a marker.
 */
class ExpiredDeleteMarkerTest {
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
  @ValueSource(booleans = {false, true})
  void removalOfARecentMarkerAboveNoObjectIsNoLoss(boolean isSeeded) throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency object = putText("key", "1");
    ItemDependency marker = bucket.deleteKey(bucket.plainClient, "key");
    bucket.deleteVersion(object);
    if (isSeeded) {
      backup.reseedBucket();
    } else {
      backup.cutDependencies(List.of(marker));
      backup.cutAllItems();
    }

    bucket.deleteVersion(marker);

    backup.cutAllItems();
    backup.reseedBucket();
    assertThat(backup.getTexts()).isEmpty();
  }

  @Test
  void lossOfAMarkerAboveAnObjectIsADivergence() throws Exception {
    putText("key", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency marker = bucket.deleteKey(bucket.plainClient, "key");
    backup.cutDependencies(List.of(marker));
    backup.cutDependencies(List.of(putText("newest", "1")));

    bucket.deleteVersion(marker);

    assertThatThrownBy(backup::cutAllItems).isInstanceOf(SourceDivergedException.class);
    assertThatThrownBy(backup::reseedBucket).isInstanceOf(SourceDivergedException.class);
  }

  @Test
  void lossOfAnObjectWithItsMarkerStopsTheNextProposal() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    List<ItemDependency> lost =
        List.of(putText("key", "1"), bucket.deleteKey(bucket.plainClient, "key"));
    backup.cutDependencies(lost);

    lost.forEach(bucket::deleteVersion);

    assertThatThrownBy(backup::proposeMarker).isInstanceOf(SourceDivergedException.class);
  }

  /** The bucket is as it would be after a loss of that version. */
  @Test
  @KnownBug(ids = "KB1010", failure = "the cut after the deletion")
  void deletionOfAReplacedVersionByItsIdIsNoLoss() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    ItemDependency replaced = putText("key", "1");
    backup.cutDependencies(List.of(replaced));
    putText("key", "2");

    bucket.deleteVersion(replaced);

    assertThatCode(backup::cutAllItems).as("the cut after the deletion").doesNotThrowAnyException();
  }

  @Test
  @KnownBug(ids = "KB1806", failure = "missing dependencies")
  void journaledMarkerThatExpiresBeforeAnyCutIsNoLoss() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    // A running agent could prefetch the marker from its journal entry.
    backup.source.close();
    S3Client client = bucket.openTrackedClient(bucket.openTracker());
    ItemDependency object = putText("key", "1");
    DependencyContext context = new DependencyContext();
    ItemDependency marker;
    try (DependencyContext.Scope _ = context.makeCurrent()) {
      marker = bucket.deleteKey(client, "key");
    }
    bucket.deleteVersion(object);

    bucket.deleteVersion(marker);

    backup.source = bucket.openSource();
    backup.saveCut(backup.proposeMarker(), context.getToken().dependencies());
    assertThat(backup.getTexts()).isEmpty();
    assertThat(backup.missing).as("missing dependencies").isEmpty();
  }

  private ItemDependency putText(String key, String text) {
    return bucket.putText(bucket.plainClient, key, text);
  }
}
