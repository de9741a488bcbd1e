package io.crosscut.externaltests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.platform.ResourceStack;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.s3client.BucketNames;
import io.crosscut.s3client.S3Tracker;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.kafka.KafkaCluster;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import io.crosscut.servers.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;
import tools.jackson.databind.JsonNode;

/**
 * Backs up a bucket of receipts and a PostgreSQL ledger, whose rows follow their receipts. The
 * client sends no journal entry, and an agent lists only at its start. So a later row has its
 * receipt only if the cut was extended.
 */
class S3BackupTest {
  private static final String BUCKET = "receipts";
  private static final Pattern ALL_OBJECTS_CUT = Pattern.compile("all objects as of cut (\\d+)");

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final DependencyContext context = new DependencyContext();
  private final byte[] largeContent = new byte[3 << 20];
  private S3Server s3;
  private KafkaCluster kafka;
  private PostgresCluster ledger;
  private S3Client plainClient;
  private S3Client trackedClient;
  private BackupCluster backup;
  private int paymentCount;

  @AfterEach
  void stopProcesses() throws IOException {
    resources.close();
  }

  @Test
  void restoredRowsHaveTheirReceiptsAfterRestartsOfTheAgentAndTheServer() throws Exception {
    startServers();
    try (S3Tracker tracker =
            new S3Tracker(
                Map.of(
                    "bootstrap.servers",
                    kafka.getBootstrapServers(),
                    "linger.ms",
                    3_600_000,
                    "delivery.timeout.ms",
                    7_200_000,
                    "batch.size",
                    1 << 20),
                Set.of(BUCKET),
                () -> context);
        S3Client tracked = tracker.buildClient(s3.createClientBuilder());
        S3Client plain = s3.createClientBuilder().build()) {
      trackedClient = tracked;
      plainClient = plain;
      runScenario();
    }
  }

  private void runScenario() throws Exception {
    new Random(1).nextBytes(largeContent);
    putLargeObject("large/seeded");
    writePayments(10);
    backup.startNodes();
    awaitCutAfter(Instant.now());

    backup.getAgent("objects").kill();
    writePayments(10);
    backup.startAgent("objects");
    awaitCutAfter(Instant.now());
    s3.restartServer();
    writePayments(10);
    long restartEpoch = awaitCutAfter(Instant.now());

    putLargeObject("large/untracked");
    long untrackedEpoch = awaitCutAfter(Instant.now());
    backup.getAgent("objects").kill();
    backup.startAgent("objects");
    backup.waitUntil("a listing has all objects", () -> readAllObjectsEpoch() >= untrackedEpoch);
    long listedEpoch = readAllObjectsEpoch();
    writePayments(20);
    long lastEpoch = awaitCutAfter(Instant.now());

    assertThat(readAllObjectsEpoch()).as("the last listing").isEqualTo(listedEpoch);
    JsonNode cuts = backup.runJsonCommand("cuts", "list");
    assertThat(cuts.get("breaks")).isEmpty();
    assertThat(cuts.get("restorable")).as("ranges of cuts").hasSize(1);
    assertThatThrownBy(() -> restoreCut(lastEpoch, BUCKET)).hasMessageContaining("production");
    assertThat(restoreAndCountPayments(restartEpoch, "large/seeded")).isEqualTo(30);
    assertThat(restoreAndCountPayments(lastEpoch, "large/seeded", "large/untracked"))
        .isEqualTo(paymentCount);
    assertReseedReportsLoss("receipt/31");
  }

  /** No listing is due, and the bucket keeps the cut's newest version. */
  private void assertReseedReportsLoss(String key) throws Exception {
    String versionId = plainClient.headObject(r -> r.bucket(BUCKET).key(key)).versionId();
    plainClient.deleteObject(request -> request.bucket(BUCKET).key(key).versionId(versionId));

    backup.runCommand("reseed", "--source", "objects");

    backup.waitUntil(
        "the seeding reports the loss of " + key,
        () -> backup.runJsonCommand("cuts", "list").get("breaks").toString().contains(key));
  }

  private void startServers() throws Exception {
    ServerUser.transferOwnership(directory);
    s3 = resources.add(S3Server.startServer(directory.resolve("s3"), false));
    s3.createVersionedBucket(BUCKET);
    S3Server.writeCredentialsFile(directory.resolve("credentials"), s3.getRootCredentials());
    kafka = resources.add(KafkaCluster.startCluster(directory.resolve("kafka"), 1));
    kafka.createTopic(new BucketNames(BUCKET).getJournalTopic(), 1, Map.of());
    kafka.createTopic(new BucketNames(BUCKET).getMarkerTopic(), 1, Map.of());
    ledger = resources.add(PostgresCluster.startServer(directory.resolve("ledger")));
    ledger.getPrimary().executeSql("CREATE TABLE payment (id int PRIMARY KEY)");
    String tables =
        formatTable(s3, kafka, BUCKET) + PostgresBackupTest.formatTable("ledger", ledger);
    backup = resources.add(new BackupCluster(directory, tables, "objects", "ledger"));
  }

  private void putLargeObject(String key) {
    plainClient.putObject(
        request -> request.bucket(BUCKET).key(key).contentType("application/pdf"),
        RequestBody.fromBytes(largeContent));
  }

  private void writePayments(int count) throws SQLException {
    try (Connection connection =
            new TrackingDataSource(
                    ledger.getPrimary().createDataSource(PostgresServer.SUPERUSER), () -> context)
                .getConnection();
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < count; index++) {
        String key = "receipt/" + ++paymentCount;
        trackedClient.putObject(
            request -> request.bucket(BUCKET).key(key), RequestBody.fromString(key));
        statement.execute("INSERT INTO payment VALUES (" + paymentCount + ")");
      }
    }
  }

  private long awaitCutAfter(Instant time) throws Exception {
    long[] epoch = {0};
    backup.waitUntil(
        "a cut after " + time + " is saved",
        () -> {
          JsonNode cut = backup.runJsonCommand("cuts", "show", "latest");
          epoch[0] = cut.get("epoch").asLong();
          return Instant.parse(cut.get("next_epoch_opened_at").asString()).isAfter(time);
        });
    return epoch[0];
  }

  private long readAllObjectsEpoch() throws IOException {
    Matcher matcher = ALL_OBJECTS_CUT.matcher(backup.runCommand("cuts", "show", "latest"));
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }

  private int restoreAndCountPayments(long epoch, String... largeKeys) throws Exception {
    String bucket = "restored-" + epoch;
    s3.createVersionedBucket(bucket);
    Path output = restoreCut(epoch, bucket);
    ServerUser.transferOwnership(output);
    int rowCount;
    try (PostgresServer copy = ledger.startCopy(output.resolve("ledger"))) {
      rowCount = Integer.parseInt(copy.queryValue("SELECT count(*) FROM payment"));
    }
    List<String> keys =
        plainClient
            .listObjectsV2Paginator(r -> r.bucket(bucket).prefix("receipt/"))
            .contents()
            .stream()
            .map(S3Object::key)
            .toList();
    // Receipt n precedes row n, which precedes receipt n + 1.
    assertThat(keys)
        .containsAll(IntStream.rangeClosed(1, rowCount).mapToObj(id -> "receipt/" + id).toList())
        .hasSizeLessThanOrEqualTo(rowCount + 1);
    for (String key : largeKeys) {
      var object = plainClient.getObjectAsBytes(request -> request.bucket(bucket).key(key));
      assertThat(object.asByteArray()).isEqualTo(largeContent);
      assertThat(object.response().contentType()).isEqualTo("application/pdf");
    }
    return rowCount;
  }

  private Path restoreCut(long epoch, String bucket) throws IOException {
    Path destination =
        Files.writeString(directory.resolve(bucket + ".toml"), formatTable(s3, kafka, bucket));
    Path output = directory.resolve("output-" + bucket);
    backup.runCommand(
        "restore", "--cut", epoch, "--output", output, "--destination", destination, "--read-back");
    return output;
  }

  static String formatTable(S3Server s3, KafkaCluster kafka, String bucket) {
    return """
    [[s3]]
    name = "objects"
    host = "%s"
    bucket = "%s"
    endpoints = ["%s"]
    region = "%s"
    credentials_file = "credentials"
    journal_servers = ["%s"]
    listing_interval_s = 3600
    """
        .formatted(
            s3.getEndpoint().getHost(),
            bucket,
            s3.getEndpoint(),
            S3Server.REGION,
            kafka.getBootstrapServers());
  }
}
