package io.crosscut.externaltests;

import static io.crosscut.externaltests.PaymentServers.BUCKET;
import static io.crosscut.externaltests.PaymentServers.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.wait.DependencyRules;
import io.crosscut.client.InvalidTokenException;
import io.crosscut.client.wait.NotSavedException;
import io.crosscut.client.wait.NotSavedException.Reason;
import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externaltests.PaymentServers.Content;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.s3client.S3Tracker;
import io.crosscut.servers.Commands;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;
import tools.jackson.databind.JsonNode;

/** Applications that wait for saved cuts of the three services. The last case loses data. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ApplicationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir static Path directory;
  private static PaymentServers servers;
  private static BackupCluster backup;
  private static SavedCutClient waits;
  private static S3Tracker tracker;
  private static S3Client receipts;
  private static S3Client plainReceipts;
  private static Producer<String, String> producer;

  @BeforeAll
  static void startServers() throws Exception {
    servers = new PaymentServers(directory);
    backup = servers.backup;
    waits = backup.createWaitClient();
    tracker =
        new S3Tracker(
            Map.of("bootstrap.servers", servers.bus.getBootstrapServers()), Set.of(BUCKET));
    receipts = tracker.buildClient(servers.objects.createClientBuilder());
    plainReceipts = servers.objects.createClientBuilder().build();
    producer = new TrackedProducer<>(servers.createKafkaSettings());
    waits.awaitSaved(exportTokenAfter(() -> insertRow("first")), TIMEOUT);
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (PaymentServers _ = servers;
        S3Tracker _ = tracker;
        S3Client _ = receipts;
        S3Client _ = plainReceipts;
        Producer<String, String> _ = producer) {}
  }

  @Test
  @Order(1)
  void confirmedCutHasTheWritesAndReadsOfItsTokens() throws Exception {
    // No listing is due, so only the wait brings this object into a cut.
    putObject(plainReceipts, "only read");
    backup.getAgent("bus").pause();
    DependencyContext all = new DependencyContext();
    String token;
    try {
      all.mergeToken(runInContext(() -> insertRow("row")).getToken());
      all.mergeToken(runInContext(() -> sendMessage("message")).getToken());
      all.mergeToken(runInContext(() -> sendTransaction("transaction")).getToken());
      try (DependencyContext.Scope _ = all.makeCurrent()) {
        receipts.headObject(request -> request.bucket(BUCKET).key("only read"));
      }
      token = all.exportWaitToken();
      assertThatThrownBy(() -> waits.awaitSaved(token, Duration.ofSeconds(1)))
          .isInstanceOfSatisfying(
              NotSavedException.class, e -> assertThat(e.getReason()).isEqualTo(Reason.TIMEOUT));
    } finally {
      backup.getAgent("bus").resume();
    }

    Content content = servers.restoreCut(waits.awaitSaved(token, TIMEOUT).epoch());

    assertThat(content.objects()).containsOnlyKeys("only read");
    assertThat(content.rows()).containsExactlyInAnyOrder("first", "row");
    assertThat(content.messages()).containsExactly("message", "transaction");
    assertThat(runWaitCommand(exportTokenAfter(() -> putObject(receipts, "written"))))
        .contains("Saved in cut");
    assertThat(waits.awaitSaved(runInContext(() -> insertRow("plain")).exportToken(), TIMEOUT))
        .matches(cut -> !cut.flagged());
  }

  @Test
  @Order(2)
  void pythonWrappersStoreTheirTokensAndHandOneToJava() throws Exception {
    PythonEnvironment python = new PythonEnvironment(servers, directory);
    Path example = PythonEnvironment.EXAMPLE;
    python.runProgram(
        "ruff", "format", "--check", "--config", "pyproject.toml", ".", example.resolve("pay.py"));
    python.runProgram(
        "ruff", "check", "--config", "pyproject.toml", ".", example.resolve("pay.py"));
    python.runProgram("mypy", "crosscut", "tests", example.resolve("pay.py"));
    putObject(plainReceipts, "unread");
    List<Long> countsBefore = readUntrackedCounts();

    assertThat(python.runProgram("python", "-m", "unittest", "discover", "tests"))
        .doesNotContain("skipped");
    String token;
    ProcessBuilder command =
        python.createCommand(
            System.getProperty("java.home") + "/bin/java",
            "-cp",
            System.getProperty("java.class.path"),
            example.resolve("SettlementService.java"));
    Path logFile = directory.resolve("settlement.log");
    try (ServerProcess service = ServerProcess.startServer("settlement", command, logFile)) {
      service.waitUntilReady(() -> Files.readString(logFile).contains("Listening on"), TIMEOUT);
      String url = Files.readString(logFile).replaceAll("(?s).*Listening on (\\S+).*", "$1");
      token =
          python
              .runProgram("python", example.resolve("pay.py"), "example", url)
              .lines()
              .toList()
              .getLast();
    }
    Content content = servers.restoreCut(waits.awaitSaved(token, TIMEOUT).epoch());

    List<String> causes =
        plainReceipts
            .listObjectsV2(request -> request.bucket(BUCKET).prefix("cause/"))
            .contents()
            .stream()
            .map(S3Object::key)
            .toList();
    assertThat(causes).hasSize(20);
    assertThat(content.objects().keySet())
        .containsAll(causes)
        .contains("example", "python/put", "python/multipart", "python/a + b")
        .doesNotContain("unread", "python/deleted");
    assertThat(content.rows()).contains("example", "python block", "python copy");
    assertThat(content.messages()).endsWith("python message", "python transaction", "example");
    // Two scripts commit their second transaction, which had no id when their token was stored.
    assertUntrackedCountsRise(countsBefore, causes.size(), 2, 0);
  }

  @Test
  @Order(3)
  void falseForeignAndOldTokensAreRefusedWithTheirCause() throws Exception {
    long streamId = KafkaDependencies.computeStreamId(servers.bus.getClusterId(), TOPIC, 0);
    String falseToken = createToken(new PositionDependency(streamId, 0, 1_000_000));
    assertRefused(falseToken, Reason.HISTORY_BREAK, "position 1000000 of source 'bus'");
    assertThatThrownBy(() -> runWaitCommand(falseToken))
        .hasMessageContainingAll("exited with code 3", "the token is false");

    assertInvalid(createToken(new PositionDependency(42, 0, 1)), "in no source of this backup");
    assertInvalid(new DependencyContext().exportWaitToken(), "it is empty");
    assertInvalid(falseToken.substring(0, falseToken.length() - 1), "cut off");
    assertInvalid(falseToken.substring(0, 16), "checksum");

    DependencyContext reader =
        runInContext(() -> receipts.headObject(request -> request.bucket(BUCKET).key("written")));
    assertRefused(reader.exportToken(), Reason.UNPROVEN, "exportWaitToken()");
    reader.recordOmission();
    assertRefused(reader.exportWaitToken(), Reason.UNPROVEN, "does not name all");

    String oldToken = exportTokenAfter(() -> sendMessage("deleted"));
    waits.awaitSaved(oldToken, TIMEOUT);
    try (Admin admin = servers.bus.createAdmin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition(TOPIC, 0), RecordsToDelete.beforeOffset(-1)))
          .all()
          .get();
    }
    // A deletion enters the second cut that follows it.
    for (String value : List.of("first cut", "second cut")) {
      waits.awaitSaved(exportTokenAfter(() -> sendMessage(value)), TIMEOUT);
    }
    assertRefused(oldToken, Reason.UNPROVEN, "too old");
    assertThat(backup.runJsonCommand("cuts", "list").get("breaks")).isEmpty();
  }

  @Test
  @Order(4)
  void statusCountsUntrackedWritesAndHasTheAgeOfAllObjects() throws Exception {
    List<Long> countsBefore = readUntrackedCounts();
    putObject(plainReceipts, "untracked");
    long writtenAtNanos = System.nanoTime();
    servers.ledger.getPrimary().executeSql("INSERT INTO payment VALUES ('untracked')");
    try (Producer<String, String> plain = new KafkaProducer<>(servers.createKafkaSettings())) {
      plain.send(new ProducerRecord<>(TOPIC, "untracked")).get();
    }
    long epoch = waits.awaitSaved(exportTokenAfter(() -> insertRow("tracked")), TIMEOUT).epoch();
    backup.waitUntil(
        "status has the counts", () -> readUntrackedCounts().get(2) > countsBefore.get(2));
    assertUntrackedCountsRise(countsBefore, 0, 1, 1);
    long missingMs = Duration.ofNanos(System.nanoTime() - writtenAtNanos).toMillis();
    JsonNode unlisted = awaitItemAge(1);
    assertThat(unlisted.get("age_ms").asLong()).isGreaterThan(missingMs);

    // Only a new agent lists the bucket again.
    long restartedAtNanos = System.nanoTime();
    backup.getAgent("objects").kill();
    backup.startAgent("objects");
    JsonNode listed = awaitItemAge(epoch);

    assertThat(listed.get("age_ms").asLong())
        .isLessThan(
            unlisted.get("age_ms").asLong()
                + Duration.ofNanos(System.nanoTime() - restartedAtNanos).toMillis());
    // The second unlisted object is that of the Python case.
    assertThat(readUntrackedCounts().getFirst()).isEqualTo(countsBefore.getFirst() + 2);
  }

  private static JsonNode awaitItemAge(long minEpoch) throws Exception {
    JsonNode[] age = {null};
    backup.waitUntil(
        "all objects are as of cut " + minEpoch,
        () -> {
          age[0] = backup.runJsonCommand("status").at("/untracked/item_ages/0");
          return age[0].path("epoch").asLong(0) >= minEpoch && age[0].path("age_ms").isNumber();
        });
    return age[0];
  }

  @Test
  @Order(5)
  void tokenSurvivesAReseedButNotTheLossOfItsWrite() throws Exception {
    String keptToken = exportTokenAfter(() -> putObject(receipts, "kept"));
    backup.runCommand("reseed", "--source", "objects");
    backup.awaitNewCut();
    waits.awaitSaved(keptToken, TIMEOUT);

    Path data = servers.objects.getDataDirectory();
    Path oldDisk = directory.resolve("old-disk");
    servers.objects.getProcess().kill();
    Commands.runCommand(new ProcessBuilder("cp", "-a", data + "", oldDisk + ""), TIMEOUT);
    servers.objects.restartServer();
    String lostToken = exportTokenAfter(() -> putObject(receipts, "lost"));
    long lastEpoch = waits.awaitSaved(lostToken, TIMEOUT).epoch();
    servers.objects.getProcess().kill();
    Files.move(data, directory.resolve("new-disk"));
    Files.move(oldDisk, data);
    servers.objects.restartServer();

    backup.waitUntil(
        "the loss is reported",
        () -> backup.runJsonCommand("cuts", "list").get("breaks").size() == 1);
    assertPending(exportTokenAfter(() -> insertRow("while diverged")), "'crosscut reseed'");
    assertThat(backup.runJsonCommand("cuts", "list").at("/breaks/0/last_closed_epoch").asLong())
        .isGreaterThanOrEqualTo(lastEpoch);
    backup.runCommand("reseed", "--source", "objects");
    assertRefused(lostToken, Reason.HISTORY_BREAK, "source 'objects' has lost writes");

    Thread.sleep(DependencyRules.MAX_CLOCK_ERROR.plusSeconds(1));
    DependencyContext repeated = runInContext(() -> putObject(receipts, "lost"));
    String newToken = repeated.exportWaitToken();
    assertPending(newToken, "'crosscut acknowledge'");
    backup.runCommand("acknowledge");
    assertThat(waits.awaitSaved(newToken, TIMEOUT).flagged()).isFalse();
    assertRefused(lostToken, Reason.HISTORY_BREAK, "source 'objects' has lost writes");
    assertRefused(repeated.exportToken(), Reason.UNPROVEN, "has no time");
  }

  /** Returns those of the bucket, the ledger and the topic. */
  private static List<Long> readUntrackedCounts() throws IOException {
    JsonNode counts = backup.runJsonCommand("status").at("/untracked/write_counts");
    return Stream.of("objects", "ledger", "bus").map(name -> counts.path(name).asLong(0)).toList();
  }

  private static void assertUntrackedCountsRise(List<Long> countsBefore, long... increments)
      throws IOException {
    assertThat(readUntrackedCounts())
        .isEqualTo(
            IntStream.range(0, increments.length)
                .mapToObj(index -> countsBefore.get(index) + increments[index])
                .toList());
  }

  private static void assertPending(String token, String remedy) throws Exception {
    backup.waitUntil(
        "a wait names " + remedy,
        () -> {
          try {
            throw new AssertionError("saved in " + waits.awaitSaved(token, Duration.ofSeconds(3)));
          } catch (NotSavedException e) {
            assertThat(e.getReason()).as(e.getMessage()).isEqualTo(Reason.TIMEOUT);
            return e.getMessage().contains(remedy);
          }
        });
  }

  private static void assertRefused(String token, Reason reason, String cause) {
    assertThatThrownBy(() -> waits.awaitSaved(token, TIMEOUT))
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(
            NotSavedException.class, e -> assertThat(e.getReason()).isEqualTo(reason));
  }

  private static void assertInvalid(String token, String cause) {
    assertThatThrownBy(() -> waits.awaitSaved(token, TIMEOUT))
        .isInstanceOf(InvalidTokenException.class)
        .hasMessageContaining(cause);
  }

  private static String runWaitCommand(String token) throws IOException {
    return backup.runCommand("wait", "--token", token, "--timeout", "3m");
  }

  private static String createToken(ExternalDependency dependency) {
    DependencyContext context = new DependencyContext();
    context.addDependency(dependency);
    return context.exportWaitToken();
  }

  private static String exportTokenAfter(Callable<?> requests) throws Exception {
    return runInContext(requests).exportWaitToken();
  }

  private static DependencyContext runInContext(Callable<?> requests) throws Exception {
    DependencyContext context = new DependencyContext();
    try (DependencyContext.Scope _ = context.makeCurrent()) {
      var _ = requests.call();
    }
    return context;
  }

  private static Object putObject(S3Client client, String key) {
    return client.putObject(r -> r.bucket(BUCKET).key(key), RequestBody.fromString(key));
  }

  private static int insertRow(String id) throws Exception {
    try (Connection connection =
            new TrackingDataSource(
                    servers.ledger.getPrimary().createDataSource(PostgresServer.SUPERUSER))
                .getConnection();
        Statement statement = connection.createStatement()) {
      return statement.executeUpdate("INSERT INTO payment VALUES ('" + id + "')");
    }
  }

  private static Object sendMessage(String value) throws Exception {
    return producer.send(new ProducerRecord<>(TOPIC, value)).get();
  }

  private static Object sendTransaction(String value) throws Exception {
    Map<String, Object> settings = servers.createKafkaSettings();
    settings.put("transactional.id", value);
    try (Producer<String, String> transactional = new TrackedProducer<>(settings)) {
      transactional.initTransactions();
      transactional.beginTransaction();
      Object metadata = transactional.send(new ProducerRecord<>(TOPIC, value)).get();
      transactional.commitTransaction();
      return metadata;
    }
  }
}
