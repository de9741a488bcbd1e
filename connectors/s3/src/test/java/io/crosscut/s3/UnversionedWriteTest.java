package io.crosscut.s3;

import static io.crosscut.s3.TestBucket.waitForSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.DependencyContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** All unversioned writes of a key have the id "null", so that id does not name a content. */
class UnversionedWriteTest {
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
  @ValueSource(strings = {"dependency", "journal", "listing", "takeover"})
  void overwriteDuringASuspensionBetweenTwoListingsCausesAReseed(String discovery)
      throws Exception {
    writeUnversioned("1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    DependencyContext reader = writeUnversioned("2");
    if (discovery.equals("takeover")) {
      backup.source.close();
      backup.source = bucket.openSource();
    }

    assertThatThrownBy(
            () -> {
              switch (discovery) {
                case "listing" -> backup.cutAllItems();
                case "journal" -> {
                  bucket.journalWrite(bucket.createItem("key", "null"), 1);
                  backup.cutJournal();
                }
                default -> backup.cutDependencies(reader.getToken().dependencies());
              }
            })
        .isInstanceOf(SourceTrimmedException.class)
        .hasMessageContaining("without versioning");

    backup.reseedBucket();
    assertThat(backup.getTexts()).isEqualTo(Map.of("key", "2"));
  }

  @Test
  void overwriteOfAnOldUnversionedObjectIsNoLoss() throws Exception {
    bucket.maxUploadS = 1;
    writeUnversioned("1");
    waitForSeconds(1);
    TestBackup backup = TestBackup.seedBucket(bucket);
    writeUnversioned("2");

    assertThatThrownBy(backup::cutAllItems).isInstanceOf(SourceTrimmedException.class);

    backup.reseedBucket();
    assertThat(backup.getTexts()).isEqualTo(Map.of("key", "2"));
  }

  @Test
  void unversionedObjectOfTheSnapshotCausesNoReseedAfterATakeover() throws Exception {
    DependencyContext reader = writeUnversioned("1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    backup.source.close();
    backup.source = bucket.openSource();

    backup.cutDependencies(reader.getToken().dependencies());
    backup.cutDependencies(List.of(bucket.createItem("key", "null")));
    assertThat(backup.missing).isEmpty();
    backup.cutAllItems();

    assertThat(backup.getTexts()).isEqualTo(Map.of("key", "1"));
  }

  @Test
  void excludedPrefixIsAnErrorAndStopsTheCuts() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    excludePrefix("work/");

    assertThat(bucket.openSource().inspectServer())
        .singleElement()
        .asString()
        .contains("ERROR", "work/");
    assertThatThrownBy(backup::cutAllItems).hasMessageContainingAll("versioning", "work/");
    assertThatThrownBy(backup.source::openSnapshot).hasMessageContainingAll("versioning", "work/");
  }

  /** Returns the context of a client that has read the write. */
  private DependencyContext writeUnversioned(String text) {
    bucket.setVersioning(BucketVersioningStatus.SUSPENDED);
    bucket.putText(bucket.plainClient, "key", text);
    bucket.setVersioning(BucketVersioningStatus.ENABLED);
    DependencyContext reader = new DependencyContext();
    try (DependencyContext.Scope _ = reader.makeCurrent()) {
      bucket
          .openTrackedClient(bucket.openTracker())
          .headObject(request -> request.bucket(bucket.name).key("key"));
    }
    return reader;
  }

  /** The SDK has no field for MinIO's extension. */
  private void excludePrefix(String prefix) {
    String body =
        """
        <VersioningConfiguration><Status>Enabled</Status>
        <ExcludedPrefixes><Prefix>%s</Prefix></ExcludedPrefixes></VersioningConfiguration>
        """
            .formatted(prefix);
    ExecutionInterceptor replacement =
        new ExecutionInterceptor() {
          @Override
          public SdkHttpRequest modifyHttpRequest(
              Context.ModifyHttpRequest call, ExecutionAttributes attributes) {
            return call.httpRequest().toBuilder()
                .putHeader("Content-Length", Integer.toString(body.length()))
                .build();
          }

          @Override
          public Optional<RequestBody> modifyHttpContent(
              Context.ModifyHttpRequest call, ExecutionAttributes attributes) {
            return Optional.of(RequestBody.fromString(body));
          }
        };
    bucket
        .openTrackedClient(bucket.openTracker(), replacement)
        .putBucketVersioning(
            request ->
                request
                    .bucket(bucket.name)
                    .versioningConfiguration(v -> v.status(BucketVersioningStatus.ENABLED)));
  }
}
