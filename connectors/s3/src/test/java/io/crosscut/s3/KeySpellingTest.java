package io.crosscut.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.externalclient.DependencyContext;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A dependency must name the server's key, whatever the application sends or receives. */
class KeySpellingTest {
  private static final String TENANT = "tenant/";

  /** Confines a client to the keys of one tenant. */
  private static final class TenantInterceptor implements ExecutionInterceptor {
    @Override
    public SdkRequest modifyRequest(Context.ModifyRequest call, ExecutionAttributes attributes) {
      return switch (call.request()) {
        case PutObjectRequest put -> put.copy(copy -> copy.key(TENANT + put.key()));
        case HeadObjectRequest head -> head.copy(copy -> copy.key(TENANT + head.key()));
        case ListObjectsV2Request list -> list.copy(copy -> copy.prefix(TENANT + list.prefix()));
        case ListObjectVersionsRequest list ->
            list.copy(copy -> copy.prefix(TENANT + list.prefix()));
        case SdkRequest other -> other;
      };
    }

    @Override
    public SdkResponse modifyResponse(Context.ModifyResponse call, ExecutionAttributes attributes) {
      return call.response() instanceof ListObjectVersionsResponse page
          ? page.toBuilder()
              .versions(
                  page.versions().stream()
                      .map(entry -> entry.copy(copy -> copy.key(entry.key().replace(TENANT, ""))))
                      .toList())
              .build()
          : call.response();
    }
  }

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
  @ValueSource(strings = {"put", "head", "condition", "objects", "versions", "encodedVersions"})
  void interceptorMayRewriteKeys(String operation) throws Exception {
    checkDependency(operation, "a+b ü", TENANT, new TenantInterceptor());
  }

  @ParameterizedTest
  @ValueSource(strings = {"condition", "objects", "encodedVersions"})
  void keyMayHaveACharacterThatXmlLacks(String operation) throws Exception {
    checkDependency(operation, "a\u0001b", "");
  }

  private void checkDependency(
      String operation, String key, String prefix, ExecutionInterceptor... interceptors)
      throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    bucket.putText(bucket.plainClient, prefix + key, "1");
    if (operation.equals("objects")) {
      // The page is then truncated, and its last key bounds the lookup.
      bucket.putText(bucket.plainClient, prefix + "az", "1");
    }
    S3Client client = bucket.openTrackedClient(bucket.openTracker(), interceptors);
    String name = bucket.name;
    DependencyContext context = new DependencyContext();
    try (DependencyContext.Scope _ = context.makeCurrent()) {
      switch (operation) {
        case "put" -> bucket.putText(client, key, "2");
        case "head" -> client.headObject(r -> r.bucket(name).key(key));
        case "objects" ->
            client.listObjectsV2(r -> r.bucket(name).prefix("a").encodingType("url").maxKeys(1));
        case "versions" -> client.listObjectVersions(r -> r.bucket(name).prefix("a"));
        case "encodedVersions" ->
            client.listObjectVersions(r -> r.bucket(name).prefix("a").encodingType("url"));
        default ->
            assertThatThrownBy(() -> client.headObject(r -> r.bucket(name).key(key).ifMatch("x")))
                .isInstanceOf(S3Exception.class);
      }
    }

    backup.cutDependencies(context.getToken().dependencies());

    assertThat(context.getToken().isComplete()).isTrue();
    assertThat(backup.missing).isEmpty();
    assertThat(backup.getTexts()).containsKey(prefix + key);
  }
}
