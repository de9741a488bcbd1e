package io.crosscut.s3;

import static io.crosscut.s3.TestBucket.createContext;
import static io.crosscut.s3.TestBucket.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ItemDependency;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** MinIO stores the key "/a" as "a", while tokens and the journal have the client's spelling. */
class LeadingSlashTest {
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
  @ValueSource(strings = {"/2027/1.pdf", "//2027//1.pdf"})
  void journaledWritesHaveTheKeyOfTheServer(String key) throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);

    bucket.journalWrite(putText(key, "1"), 1);
    backup.cutJournal();
    assertThat(backup.missing).isEmpty();
    assertThat(backup.getTexts()).isEqualTo(Map.of("2027/1.pdf", "1"));
    backup.cutAllItems();

    backup.cutDependencies(List.of(bucket.deleteKey(bucket.plainClient, key)));
    assertThat(backup.missing).isEmpty();
    assertThat(backup.getTexts()).isEmpty();
    backup.cutAllItems();
  }

  @Test
  void writesThatPrecedeTheirJournalEntriesKeepTheirTokens() throws Exception {
    TestBackup backup = TestBackup.seedBucket(bucket);
    ExecutionInterceptor killer =
        new ExecutionInterceptor() {
          @Override
          public void afterUnmarshalling(Context.AfterUnmarshalling call, ExecutionAttributes all) {
            throw new UnknownError("the client is killed");
          }
        };
    S3Client victim = bucket.openTrackedClient(bucket.openTracker(), killer);
    putText("deleted", "1");
    backup.cutAllItems();
    try (DependencyContext.Scope _ = createContext(1).makeCurrent()) {
      assertThatThrownBy(() -> bucket.putText(victim, "/put", "1"))
          .isInstanceOf(UnknownError.class);
    }
    DependencyContext reader = new DependencyContext();
    S3Client client = bucket.openTrackedClient(bucket.openTracker());
    try (DependencyContext.Scope _ = createContext(2).makeCurrent()) {
      assertThatThrownBy(() -> bucket.deleteKey(victim, "/deleted"))
          .isInstanceOf(UnknownError.class);
    }
    try (DependencyContext.Scope _ = reader.makeCurrent()) {
      client.headObject(r -> r.bucket(bucket.name).key("put"));
      assertThatThrownBy(() -> client.headObject(r -> r.bucket(bucket.name).key("deleted")))
          .isInstanceOf(S3Exception.class);
    }

    backup.cutDependencies(reader.getToken().dependencies());

    assertThat(backup.dependencies).contains(createRow(1), createRow(2));
    assertThat(backup.untrackedCount).isZero();
  }

  @Test
  void failedConditionAndBatchDeletionRevealTheKeyOfTheServer() throws Exception {
    putText("deleted", "1");
    TestBackup backup = TestBackup.seedBucket(bucket);
    putText("existing", "1");
    S3Client client = bucket.openTrackedClient(bucket.openTracker());
    ObjectIdentifier deleted = ObjectIdentifier.builder().key("/deleted").build();
    DependencyContext context = new DependencyContext();
    try (DependencyContext.Scope _ = context.makeCurrent()) {
      client.deleteObjects(r -> r.bucket(bucket.name).delete(d -> d.objects(deleted)));
      assertThatThrownBy(
              () ->
                  client.putObject(
                      r -> r.bucket(bucket.name).key("/existing").ifNoneMatch("*"),
                      RequestBody.empty()))
          .isInstanceOf(S3Exception.class);
    }

    backup.cutDependencies(context.getToken().dependencies());

    assertThat(backup.getTexts()).containsOnlyKeys("existing");
    assertThat(backup.missing).isEmpty();
  }

  private ItemDependency putText(String key, String text) {
    return bucket.putText(bucket.plainClient, key, text);
  }
}
