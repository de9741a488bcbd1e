package io.crosscut.s3;

import static io.crosscut.s3.TestBucket.createContext;
import static io.crosscut.s3.TestBucket.createRow;
import static io.crosscut.s3.TestBucket.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.s3client.JournalEntry;
import io.crosscut.s3client.MetadataToken;
import io.crosscut.s3client.S3Tracker;
import io.crosscut.s3client.TestTrackers;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectAttributes;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** Checks that a cut which is closed over a context's token has what that context has seen. */
class S3TrackerTest {
  enum Write {
    PUT,
    PUT_WITH_LARGE_TOKEN,
    PUT_WITH_FULL_METADATA,
    DELETE,
    DELETE_BATCH,
    COPY,
    MULTIPART
  }

  /** Ends a client between two of its steps. The SDK catches no Error. */
  private static final class SimulatedKill extends Error {}

  private static TestBucket bucket;
  private static TestBackup backup;
  private static S3Tracker tracker;
  private static S3Client client;
  private static int testCount;
  private String key;

  @BeforeAll
  static void seedBucket() throws IOException {
    bucket = new TestBucket();
    backup = TestBackup.seedBucket(bucket);
    tracker = bucket.openTracker();
    client = bucket.openTrackedClient(tracker);
  }

  @AfterAll
  static void closeBucket() throws Exception {
    bucket.close();
  }

  @BeforeEach
  void createObjects() throws IOException {
    key = "test " + ++testCount + "/a+b ü";
    bucket.putText(bucket.plainClient, key, "old");
    bucket.putText(bucket.plainClient, key + ".source", "new");
    backup.cutAllItems();
  }

  @ParameterizedTest
  @EnumSource
  void writerDependsOnItsWriteAndTheJournalHasIt(Write write) throws Exception {
    DependencyContext context = new DependencyContext();
    runInContext(context, () -> runWrite(write, client));
    waitUntil(() -> isCompacted(context));

    backup.cutDependencies(context.getToken().dependencies());

    assertCutHas(write);
  }

  @ParameterizedTest
  @EnumSource
  void readerGetsTheDependenciesOfAClientKilledBeforeItJournaledItsWrite(Write write)
      throws Exception {
    runKilledWrite(write, true);
    DependencyContext reader = new DependencyContext();
    runInContext(reader, this::readKey);

    backup.cutDependencies(reader.getToken().dependencies());

    assertCutHas(write);
  }

  @ParameterizedTest
  @EnumSource
  void listingFindsTheWriteOfAKilledClientNoEarlierThanItsDependencies(Write write)
      throws Exception {
    runKilledWrite(write, true);

    backup.cutAllItems();

    assertThat(backup.getTexts().get(key)).isEqualTo(getExpectedText(write));
    assertThat(backup.dependencies).contains(createRow(1));
  }

  @ParameterizedTest
  @EnumSource
  void clientKilledBeforeItsRequestChangesNothing(Write write) throws Exception {
    runKilledWrite(write, false);

    backup.cutAllItems();

    assertThat(backup.recordCount).isZero();
    assertThat(backup.missing).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "get",
        "head",
        "condition",
        "notModified",
        "v1",
        "v2",
        "versions",
        "copy",
        "attributes",
        "partCopy"
      })
  void readRevealsAnUntrackedVersion(String operation) throws Exception {
    bucket.putText(bucket.plainClient, key, "new");
    String name = bucket.name;
    String eTag = bucket.plainClient.headObject(r -> r.bucket(name).key(key)).eTag();
    DependencyContext reader = new DependencyContext();
    runInContext(
        reader,
        () -> {
          switch (operation) {
            case "get" -> readKey();
            case "head" -> client.headObject(r -> r.bucket(name).key(key));
            case "condition" ->
                assertStatus(
                    412,
                    () ->
                        client.putObject(
                            r -> r.bucket(name).key(key).ifNoneMatch("*"), RequestBody.empty()));
            case "notModified" ->
                assertStatus(
                    304, () -> client.getObject(r -> r.bucket(name).key(key).ifNoneMatch(eTag)));
            case "v1" -> client.listObjects(r -> r.bucket(name).prefix(key));
            case "v2" -> client.listObjectsV2(r -> r.bucket(name).delimiter("/"));
            case "versions" -> client.listObjectVersions(r -> r.bucket(name).prefix(key));
            case "attributes" ->
                client.getObjectAttributes(
                    r -> r.bucket(name).key(key).objectAttributes(ObjectAttributes.OBJECT_SIZE));
            case "partCopy" -> {
              String uploadId =
                  client.createMultipartUpload(r -> r.bucket(name).key("p")).uploadId();
              client.uploadPartCopy(
                  r ->
                      r.sourceBucket(name)
                          .sourceKey(key)
                          .destinationBucket(name)
                          .destinationKey("p")
                          .uploadId(uploadId)
                          .partNumber(1));
            }
            default -> copyObject(client, key, key + ".copy");
          }
        });

    backup.cutDependencies(reader.getToken().dependencies());

    assertThat(reader.getToken().isComplete()).isTrue();
    assertThat(backup.getTexts()).containsEntry(key, "new");
    assertThat(backup.untrackedCount).isOne();
    assertThat(backup.missing).isEmpty();
  }

  @Test
  void pagesOfAListingRevealDeletedKeysOfTheirRangeOnly() throws Exception {
    IntStream.range(100, 300).parallel().forEach(n -> putPlain(key + "-" + n));
    backup.cutAllItems();
    for (int number : List.of(105, 199, 290)) {
      bucket.deleteKey(bucket.plainClient, key + "-" + number);
    }
    String prefix = key + "-";
    String continuation =
        client
            .listObjectsV2(r -> r.bucket(bucket.name).prefix(prefix).maxKeys(90))
            .nextContinuationToken();
    DependencyContext reader = new DependencyContext();
    runInContext(
        reader,
        () ->
            client.listObjectsV2(
                r ->
                    r.bucket(bucket.name)
                        .prefix(prefix)
                        .maxKeys(90)
                        .continuationToken(continuation)));

    assertThat(reader.getToken().dependencies()).hasSize(1);
    backup.cutDependencies(reader.getToken().dependencies());

    assertThat(backup.getTexts()).doesNotContainKey(prefix + 199).containsKey(prefix + 290);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeBatchDeletionIsADependencyAlsoIfItIsQuiet(boolean isQuiet) throws Exception {
    List<ObjectIdentifier> objects =
        IntStream.range(0, 210)
            .mapToObj(number -> ObjectIdentifier.builder().key(key + "-" + number).build())
            .toList();
    objects.parallelStream().forEach(object -> putPlain(object.key()));
    backup.cutAllItems();
    DependencyContext context = createContext(1);
    runInContext(
        context,
        () ->
            assertThat(
                    client
                        .deleteObjects(
                            r ->
                                r.bucket(bucket.name)
                                    .delete(d -> d.objects(objects).quiet(isQuiet)))
                        .deleted())
                .hasSize(isQuiet ? 0 : objects.size()));

    backup.cutDependencies(context.getToken().dependencies());

    assertThat(backup.getTexts().keySet()).noneMatch(name -> name.startsWith(key + "-"));
    assertThat(backup.dependencies).contains(createRow(1));
    assertThat(backup.untrackedCount).isZero();
  }

  @Test
  void putStaysTrackedIfOtherThreadsFillTheContextDuringItsIntent() throws Exception {
    // The journal holds an entry back until one that exceeds batch.size follows it.
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers", SharedServers.KAFKA.getBootstrapServers(),
            "linger.ms", 600_000,
            "batch.size", 12_000);
    DependencyContext context = new DependencyContext();
    LongStream.range(1, 300).forEach(tableId -> context.addDependency(createRow(tableId)));
    DependencyContext largeContext = new DependencyContext();
    LongStream.range(1, 2000).forEach(tableId -> largeContext.addDependency(createRow(tableId)));

    try (S3Tracker lingering = TestTrackers.createTracker(properties, bucket.name)) {
      S3Client writer = bucket.openTrackedClient(lingering);
      Thread upload =
          Thread.ofPlatform()
              .start(() -> runInContext(context, () -> bucket.putText(writer, key, "new")));
      waitUntil(() -> Arrays.toString(upload.getStackTrace()).contains("awaitAcknowledgement"));
      LongStream.range(300, 600).forEach(tableId -> context.addDependency(createRow(tableId)));
      runInContext(largeContext, () -> bucket.putText(writer, key + ".other", "other"));
      upload.join();
    }

    DependencyToken stored =
        MetadataToken.readToken(
            bucket.name,
            key,
            bucket.plainClient.headObject(r -> r.bucket(bucket.name).key(key)).metadata());
    assertThat(stored.isComplete()).isTrue();
    backup.cutDependencies(stored.dependencies());
    assertThat(backup.dependencies).contains(createRow(1), createRow(299));
  }

  @Test
  void contextThatOnlyReadsStaysSmall() throws Exception {
    IntStream.range(0, 70).parallel().forEach(number -> putPlain(key + "-" + number));
    DependencyContext reader = new DependencyContext();
    runInContext(
        reader,
        () ->
            IntStream.range(0, 70)
                .forEach(n -> client.headObject(r -> r.bucket(bucket.name).key(key + "-" + n))));

    waitUntil(() -> reader.getToken().dependencies().size() < 10);
    backup.cutDependencies(reader.getToken().dependencies());

    assertThat(backup.recordCount).isEqualTo(70);
  }

  @Test
  void copyThatRacesWithAnOverwriteOfItsSourceIsInNoCutWithoutWhatItCopied() throws Exception {
    String sourceKey = key + ".source";
    ExecutionInterceptor race =
        new ExecutionInterceptor() {
          @Override
          public void beforeTransmission(Context.BeforeTransmission call, ExecutionAttributes all) {
            if (call.request() instanceof CopyObjectRequest) {
              bucket.putText(bucket.plainClient, sourceKey, "overwritten");
            }
          }

          @Override
          public void afterUnmarshalling(Context.AfterUnmarshalling call, ExecutionAttributes all) {
            killAtWrite(true, call);
          }
        };
    S3Client victim = bucket.openTrackedClient(tracker, race);
    assertThatThrownBy(
            () -> runInContext(new DependencyContext(), () -> copyObject(victim, sourceKey, key)))
        .isInstanceOf(SimulatedKill.class);
    DependencyContext reader = new DependencyContext();
    runInContext(reader, this::readKey);

    backup.cutDependencies(reader.getToken().dependencies());

    // A new process, or the first seconds after a seeding, can add the newer source as well.
    assertThat(backup.getTexts()).containsEntry(key, "new");
    assertThat(backup.getTexts().get(sourceKey)).isIn("new", "overwritten");
  }

  @Test
  void copyOfADeletedKeyFailsAndDependsOnTheDeletion() throws Exception {
    bucket.deleteKey(bucket.plainClient, key);
    DependencyContext context = new DependencyContext();

    assertThatThrownBy(() -> runInContext(context, () -> copyObject(client, key, key + ".copy")))
        .isInstanceOf(NoSuchKeyException.class);

    backup.cutDependencies(context.getToken().dependencies());
    assertThat(backup.getTexts()).doesNotContainKey(key);
  }

  @Test
  void copyWithoutTheWrapperIsUntrackedDespiteItsInheritedToken() throws Exception {
    DependencyContext context = createContext(1);
    runInContext(context, () -> bucket.putText(client, key, "new"));
    waitUntil(() -> isCompacted(context));
    backup.cutJournal();
    copyObject(bucket.plainClient, key, key + ".copy");

    backup.cutAllItems();

    assertThat(backup.getTexts()).containsEntry(key + ".copy", "new");
    assertThat(backup.untrackedCount).isOne();
  }

  @Test
  void rewriteWithoutTheWrapperIsUntrackedDespiteItsKeysToken() throws Exception {
    DependencyContext context = createContext(1);
    runInContext(context, () -> bucket.putText(client, key, "new"));
    waitUntil(() -> isCompacted(context));
    backup.cutJournal();
    Map<String, String> metadata =
        bucket.plainClient.headObject(r -> r.bucket(bucket.name).key(key)).metadata();
    bucket.putText(bucket.plainClient, key, "between");
    backup.cutAllItems();

    bucket.plainClient.putObject(
        r -> r.bucket(bucket.name).key(key).metadata(metadata), RequestBody.fromString("newer"));
    backup.cutAllItems();

    assertThat(backup.getTexts()).containsEntry(key, "newer");
    assertThat(backup.untrackedCount).isOne();
  }

  @Test
  void unjournaledPutsWithEqualDependenciesAreTracked() throws Exception {
    try (PortReservation ports = new PortReservation();
        S3Tracker cutOff = openCutOffTracker(ports)) {
      S3Client cutOffClient = bucket.openTrackedClient(cutOff);
      for (String text : List.of("first", "second")) {
        runInContext(createContext(1), () -> bucket.putText(cutOffClient, key, text));
      }
    }

    backup.cutAllItems();

    assertThat(backup.getTexts()).containsEntry(key, "second");
    assertThat(backup.untrackedCount).isZero();
  }

  /** KB1006. The journal shows that the intent has another result. */
  @Test
  void unwrappedPutBeforeATrackedDeletionIsUntracked() throws Exception {
    ItemDependency put = bucket.putText(bucket.plainClient, key, "new");
    DependencyContext context = createContext(1);
    runInContext(context, () -> bucket.deleteKey(client, key));
    waitUntil(() -> isCompacted(context));

    backup.cutDependencies(List.of(put));

    assertThat(backup.untrackedCount).isOne();
  }

  @Test
  void putOfAnotherClientIsNotTheResultOfAnIntent() throws Exception {
    bucket.publishRecord(
        new JournalEntry(JournalEntry.Kind.INTENT, DependencyToken.EMPTY, List.of(key))
            .encodeEntry());
    DependencyContext context = createContext(1);
    runInContext(context, () -> bucket.putText(client, key, "new"));
    waitUntil(() -> isCompacted(context));

    backup.cutDependencies(List.of(bucket.deleteKey(bucket.plainClient, key)));

    assertThat(backup.untrackedCount).isZero();
  }

  /** The journal and the bucket are as they would be if the intent's client had been killed. */
  @Test
  @KnownBug(ids = "KB1006", failure = "untracked writes")
  void versionThatRacesWithAnIntentIsUntracked() throws Exception {
    ItemDependency deletion = bucket.deleteKey(bucket.plainClient, key);
    Marker proposed = backup.proposeMarker();
    bucket.publishRecord(
        new JournalEntry(JournalEntry.Kind.INTENT, DependencyToken.EMPTY, List.of(key))
            .encodeEntry());

    backup.saveCut(proposed, List.of(deletion));

    assertThat(backup.untrackedCount).as("untracked writes").isOne();
  }

  /** A delete marker has no metadata, and the wrapper neither waits nor writes other objects. */
  @Test
  @KnownBug(ids = "KB1017", failure = "dependencies of the deletion")
  void deletionWithoutKafkaHasItsDependencies() throws Exception {
    try (PortReservation ports = new PortReservation();
        S3Tracker cutOff = openCutOffTracker(ports)) {
      S3Client cutOffClient = bucket.openTrackedClient(cutOff);
      runInContext(createContext(1), () -> bucket.deleteKey(cutOffClient, key));
    }

    backup.cutAllItems();

    assertThat(backup.getTexts()).doesNotContainKey(key);
    assertThat(backup.dependencies).as("dependencies of the deletion").contains(createRow(1));
  }

  /** KB1017. */
  @Test
  void copyThatReplacesTheMetadataHasItsDependenciesWithoutKafka() throws Exception {
    try (PortReservation ports = new PortReservation();
        S3Tracker cutOff = openCutOffTracker(ports)) {
      S3Client cutOffClient = bucket.openTrackedClient(cutOff);
      runInContext(
          createContext(1),
          () ->
              cutOffClient.copyObject(
                  request ->
                      request
                          .sourceBucket(bucket.name)
                          .sourceKey(key + ".source")
                          .destinationBucket(bucket.name)
                          .destinationKey(key)
                          .metadataDirective("REPLACE")
                          .metadata(Map.of("owner", "ann"))));
    }

    backup.cutAllItems();

    assertCutHas(Write.COPY);
    assertThat(client.headObject(r -> r.bucket(bucket.name).key(key)).metadata())
        .isEqualTo(Map.of("owner", "ann"));
  }

  @Test
  void applicationSeesOnlyItsOwnMetadata() {
    client.putObject(
        r -> r.bucket(bucket.name).key(key).metadata(Map.of("owner", "ann")), RequestBody.empty());

    assertThat(client.headObject(r -> r.bucket(bucket.name).key(key)).metadata())
        .isEqualTo(Map.of("owner", "ann"));
  }

  @Test
  void listingWithoutThePrivilegeToListVersionsMakesTheTokenIncomplete() {
    ExecutionInterceptor denial =
        new ExecutionInterceptor() {
          @Override
          public void beforeTransmission(Context.BeforeTransmission call, ExecutionAttributes all) {
            if (call.request() instanceof ListObjectVersionsRequest) {
              throw S3Exception.builder()
                  .statusCode(403)
                  .awsErrorDetails(AwsErrorDetails.builder().errorCode("AccessDenied").build())
                  .build();
            }
          }
        };
    S3Client restricted = bucket.openTrackedClient(tracker, denial);
    DependencyContext reader = new DependencyContext();

    runInContext(reader, () -> restricted.listObjectsV2(r -> r.bucket(bucket.name)));

    assertThat(reader.getToken().isComplete()).isFalse();
  }

  @Test
  void writesSucceedWithoutKafkaAndOnlyThoseThatNeedAnIntentAreUntracked() throws Exception {
    DependencyContext context = createContext(1);
    try (PortReservation ports = new PortReservation();
        S3Tracker cutOff =
            new S3Tracker(
                Map.of("bootstrap.servers", ports.allocateAddress().toString()),
                Set.of(bucket.name))) {
      S3Client cutOffClient = bucket.openTrackedClient(cutOff);
      runInContext(
          context,
          () -> {
            bucket.putText(cutOffClient, key, "new");
            bucket.deleteKey(cutOffClient, key + ".source");
          });
    }

    backup.cutDependencies(
        context.getToken().dependencies().stream()
            .filter(dependency -> !dependency.equals(createRow(1)))
            .toList());

    assertThat(backup.getTexts()).containsEntry(key, "new").doesNotContainKey(key + ".source");
    assertThat(backup.dependencies).contains(createRow(1));
    assertThat(backup.untrackedCount).isOne();
  }

  private S3Tracker openCutOffTracker(PortReservation ports) throws IOException {
    return new S3Tracker(
        Map.of("bootstrap.servers", ports.allocateAddress().toString()), Set.of(bucket.name));
  }

  private void assertCutHas(Write write) throws IOException {
    assertThat(backup.getTexts().get(key)).isEqualTo(getExpectedText(write));
    assertThat(backup.dependencies).contains(createRow(1));
    assertThat(backup.untrackedCount).isZero();
    assertThat(backup.missing).isEmpty();
  }

  private static String getExpectedText(Write write) {
    return write == Write.DELETE || write == Write.DELETE_BATCH ? null : "new";
  }

  private static boolean isCompacted(DependencyContext context) {
    return context.getToken().dependencies().stream()
        .allMatch(
            dependency ->
                dependency instanceof PositionDependency
                    && dependency.streamId() == bucket.names.journalStreamId());
  }

  private void runKilledWrite(Write write, boolean isAfterRequest) {
    ExecutionInterceptor killer =
        new ExecutionInterceptor() {
          @Override
          public void beforeTransmission(Context.BeforeTransmission call, ExecutionAttributes all) {
            killAtWrite(!isAfterRequest, call);
          }

          @Override
          public void afterUnmarshalling(Context.AfterUnmarshalling call, ExecutionAttributes all) {
            killAtWrite(isAfterRequest, call);
          }
        };
    S3Client victim = bucket.openTrackedClient(tracker, killer);
    assertThatThrownBy(() -> runInContext(new DependencyContext(), () -> runWrite(write, victim)))
        .isInstanceOf(SimulatedKill.class);
  }

  private static void killAtWrite(boolean isEnabled, Context.BeforeTransmission call) {
    if (isEnabled
        && call.request().getClass().getSimpleName().matches("(Put|Delete|Copy|Complete).*")) {
      throw new SimulatedKill();
    }
  }

  /** The write depends on row 1, which a multipart upload learns only after its start. */
  private void runWrite(Write write, S3Client writer) {
    DependencyContext context = DependencyContext.getCurrent();
    String name = bucket.name;
    String uploadId =
        write == Write.MULTIPART
            ? writer.createMultipartUpload(r -> r.bucket(name).key(key)).uploadId()
            : null;
    context.addDependency(createRow(1));
    switch (write) {
      case PUT -> bucket.putText(writer, key, "new");
      case PUT_WITH_LARGE_TOKEN -> {
        LongStream.range(2, 500).forEach(tableId -> context.addDependency(createRow(tableId)));
        bucket.putText(writer, key, "new");
      }
      case PUT_WITH_FULL_METADATA ->
          writer.putObject(
              r -> r.bucket(name).key(key).metadata(Map.of("a", "x".repeat(2030))),
              RequestBody.fromString("new"));
      case DELETE -> bucket.deleteKey(writer, key);
      case DELETE_BATCH ->
          writer.deleteObjects(
              r ->
                  r.bucket(name)
                      .delete(d -> d.objects(ObjectIdentifier.builder().key(key).build())));
      case COPY -> copyObject(writer, key + ".source", key);
      case MULTIPART -> {
        UploadPartRequest request =
            UploadPartRequest.builder()
                .bucket(name)
                .key(key)
                .uploadId(uploadId)
                .partNumber(1)
                .build();
        String eTag = writer.uploadPart(request, RequestBody.fromString("new")).eTag();
        CompletedPart part = CompletedPart.builder().partNumber(1).eTag(eTag).build();
        writer.completeMultipartUpload(
            r -> r.bucket(name).key(key).uploadId(uploadId).multipartUpload(u -> u.parts(part)));
      }
    }
  }

  private void readKey() {
    try {
      client.getObjectAsBytes(request -> request.bucket(bucket.name).key(key));
    } catch (NoSuchKeyException e) {
      assertThat(DependencyContext.getCurrent().getToken().dependencies()).isNotEmpty();
    }
  }

  private static void putPlain(String key) {
    bucket.putText(bucket.plainClient, key, "text");
  }

  private static void copyObject(S3Client writer, String sourceKey, String destinationKey) {
    writer.copyObject(
        request ->
            request
                .sourceBucket(bucket.name)
                .sourceKey(sourceKey)
                .destinationBucket(bucket.name)
                .destinationKey(destinationKey));
  }

  private static void assertStatus(int statusCode, Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(statusCode));
  }

  private static void runInContext(DependencyContext context, Runnable action) {
    try (DependencyContext.Scope _ = context.makeCurrent()) {
      action.run();
    }
  }
}
