package io.crosscut.s3;

import static io.crosscut.s3.TestBucket.waitForSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ObjectAttributes;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.Tag;

/** A reply reveals its key's state, also if it names no version. */
class RevealingReplyTest {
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
  @ValueSource(strings = {"attributes", "tags", "acl", "putTags", "deleteTags", "listParts"})
  void notFoundRevealsAnUntrackedDeletion(String operation) throws Exception {
    putText("key", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    bucket.deleteKey(bucket.plainClient, "key");
    DependencyContext reader = new DependencyContext();

    assertThatThrownBy(() -> sendRequest(reader, operation)).isInstanceOf(S3Exception.class);

    backup.cutDependencies(reader.getToken().dependencies());
    assertThat(reader.getToken().isComplete()).isTrue();
    assertThat(backup.getTexts()).isEmpty();
    assertThat(backup.missing).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tags", "acl", "putTags", "deleteTags", "retention"})
  void replyRevealsAnUntrackedObject(String operation) throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    putText("key", "1");
    DependencyContext reader = new DependencyContext();

    if (operation.equals("retention")) {
      assertThatThrownBy(() -> sendRequest(reader, operation)).isInstanceOf(S3Exception.class);
    } else {
      sendRequest(reader, operation);
    }

    backup.cutDependencies(reader.getToken().dependencies());
    assertThat(reader.getToken().isComplete()).isTrue();
    assertThat(backup.getTexts()).containsOnlyKeys("key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy", "partCopy", "tags"})
  void oldVersionMayBeDeletedRightAfterItWasRead(String operation) throws Exception {
    bucket.maxUploadS = 1;
    ItemDependency old = putText("key", "old");
    putText("key", "new");
    waitForSeconds(1);
    TestBackup backup = TestBackup.seedBucket(bucket);
    String versionId = VersionReference.parseItemId(old.itemId()).orElseThrow().versionId();
    S3Client client = bucket.openTrackedClient(bucket.openTracker());
    DependencyContext context = new DependencyContext();
    try (DependencyContext.Scope _ = context.makeCurrent()) {
      String name = bucket.name;
      switch (operation) {
        case "copy" -> copyVersion(client, versionId);
        case "tags" -> client.getObjectTagging(r -> r.bucket(name).key("key").versionId(versionId));
        default -> {
          String uploadId = client.createMultipartUpload(r -> r.bucket(name).key("p")).uploadId();
          client.uploadPartCopy(
              r ->
                  r.sourceBucket(name)
                      .sourceKey("key")
                      .sourceVersionId(versionId)
                      .destinationBucket(name)
                      .destinationKey("p")
                      .uploadId(uploadId)
                      .partNumber(1));
        }
      }
      client.deleteObject(r -> r.bucket(name).key("key").versionId(versionId));
    }

    backup.cutDependencies(context.getToken().dependencies());

    assertThat(context.getToken().dependencies()).isNotEmpty();
    assertThat(context.getToken().isComplete()).isTrue();
    assertThat(backup.missing).isEmpty();
  }

  @Test
  void failedCopyOfAnAbsentVersionIsNoMissingDependency() throws Exception {
    putText("key", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    S3Client client = bucket.openTrackedClient(bucket.openTracker());
    DependencyContext context = new DependencyContext();
    try (DependencyContext.Scope _ = context.makeCurrent()) {
      assertThatThrownBy(() -> copyVersion(client, "00000000-0000-4000-8000-000000000001"))
          .isInstanceOf(S3Exception.class);
    }

    backup.cutDependencies(context.getToken().dependencies());

    assertThat(backup.missing).isEmpty();
  }

  /** KB1005. With pages of 16 versions, each case needs more than four. */
  @ParameterizedTest
  @ValueSource(strings = {"v2", "versions"})
  void largeListingRevealsEachKeyAndOneObjectOfEachDirectory(String operation) throws Exception {
    List<String> deletedKeys = IntStream.range(0, 70).mapToObj(n -> "deleted/" + n).toList();
    deletedKeys.parallelStream().forEach(key -> putText(key, "1"));
    TestBackup backup = TestBackup.seedBucket(bucket);
    deletedKeys.parallelStream().forEach(key -> bucket.deleteKey(bucket.plainClient, key));
    IntStream.range(0, 70).parallel().forEach(number -> putText("a+b/" + number, "1"));
    IntStream.range(0, 40).forEach(number -> putText("busy", "" + number));
    putText("deleted/last", "1");
    putText("last", "1");
    ExecutionInterceptor smallPages =
        new ExecutionInterceptor() {
          @Override
          public SdkRequest modifyRequest(Context.ModifyRequest call, ExecutionAttributes all) {
            return call.request() instanceof ListObjectVersionsRequest list
                    && list.delimiter() == null
                ? list.toBuilder().maxKeys(Math.min(16, list.maxKeys())).build()
                : call.request();
          }
        };
    S3Client client = bucket.openTrackedClient(bucket.openTracker(), smallPages);
    DependencyContext reader = new DependencyContext();

    try (DependencyContext.Scope _ = reader.makeCurrent()) {
      if (operation.equals("v2")) {
        client.listObjectsV2(r -> r.bucket(bucket.name).delimiter("/"));
      } else {
        client.listObjectVersions(r -> r.bucket(bucket.name).delimiter("/"));
      }
    }

    assertThat(reader.getToken().isComplete()).isTrue();
    backup.cutDependencies(reader.getToken().dependencies());
    assertThat(backup.missing).isEmpty();
    assertThat(backup.getTexts()).containsKeys("a+b/0", "last").containsEntry("busy", "39");
    if (operation.equals("v2")) {
      assertThat(backup.getTexts().keySet())
          .filteredOn(key -> key.startsWith("deleted/"))
          .containsExactly("deleted/last");
    }
    assertThat(backup.getTexts()).doesNotContainKey("a+b/9");
  }

  private void copyVersion(S3Client client, String versionId) {
    client.copyObject(
        request ->
            request
                .sourceBucket(bucket.name)
                .sourceKey("key")
                .sourceVersionId(versionId)
                .destinationBucket(bucket.name)
                .destinationKey("key"));
  }

  private void sendRequest(DependencyContext context, String operation) {
    S3Client client = bucket.openTrackedClient(bucket.openTracker());
    String name = bucket.name;
    try (DependencyContext.Scope _ = context.makeCurrent()) {
      switch (operation) {
        case "attributes" ->
            client.getObjectAttributes(
                r -> r.bucket(name).key("key").objectAttributes(ObjectAttributes.OBJECT_SIZE));
        case "tags" -> client.getObjectTagging(r -> r.bucket(name).key("key"));
        case "acl" -> client.getObjectAcl(r -> r.bucket(name).key("key"));
        case "retention" -> client.getObjectRetention(r -> r.bucket(name).key("key"));
        case "deleteTags" -> client.deleteObjectTagging(r -> r.bucket(name).key("key"));
        case "listParts" -> client.listParts(r -> r.bucket(name).key("key").uploadId("ended"));
        case "putTags" ->
            client.putObjectTagging(
                r ->
                    r.bucket(name)
                        .key("key")
                        .tagging(t -> t.tagSet(Tag.builder().key("a").value("b").build())));
        default -> throw new IllegalArgumentException(operation);
      }
    }
  }

  private ItemDependency putText(String key, String text) {
    return bucket.putText(bucket.plainClient, key, text);
  }
}
