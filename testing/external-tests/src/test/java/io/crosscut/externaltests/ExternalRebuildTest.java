package io.crosscut.externaltests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.codec.Json;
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
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Loses PostgreSQL, the bucket and Kafka in turn, each with unsaved payments, and rebuilds them.
 */
class ExternalRebuildTest {
  private static final String TOPIC = "payments";

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private S3Server objects;
  private PostgresServer ledger;
  private KafkaCluster journal;
  private KafkaCluster bus;
  private BackupCluster backup;
  private final String bucket = "receipts";
  private int paymentCount;

  @AfterEach
  void stopProcesses() throws IOException {
    resources.close();
  }

  @Test
  void eachServiceGetsItsSavedDataBackAndTheBackupResumes() throws Exception {
    PostgresCluster ledgerCluster = startServers();
    backup.startNodes();
    backup.awaitNewCut();

    int savedCount = writeSavedAndUnsavedPayments("ledger");
    ledger.stop();
    try (PostgresCluster empty = PostgresCluster.startServer(directory.resolve("empty"))) {
      String table = PostgresBackupTest.formatTable("ledger", ledgerCluster);
      replaceInConfig(table, PostgresBackupTest.formatTable("ledger", empty));
      backup.startAgent("ledger");
      requireRefusedReseed("ledger");
      backup.getAgent("ledger").kill();
      replaceInConfig(PostgresBackupTest.formatTable("ledger", empty), table);
    }
    rebuildSource("ledger");
    ServerUser.transferOwnership(directory.resolve("rebuild-ledger"));
    PostgresServer rebuilt =
        resources.add(ledgerCluster.startCopy(directory.resolve("rebuild-ledger/ledger")));
    replaceInConfig(ledger.getAddress().toString(), rebuilt.getAddress().toString());
    ledger = rebuilt;
    backup.startAgent("ledger");
    assertThat(ledger.queryValue("SELECT count(*) FROM payment"))
        .isEqualTo(Integer.toString(savedCount));
    requireListedDependentsAndAcknowledge("ledger", "bus", savedCount);

    savedCount = writeSavedAndUnsavedPayments("objects");
    try (S3Client client = objects.createClientBuilder().build()) {
      client
          .listObjectVersions(request -> request.bucket(bucket))
          .versions()
          .forEach(
              version ->
                  client.deleteObject(
                      request ->
                          request
                              .bucket(bucket)
                              .key(version.key())
                              .versionId(version.versionId())));
      backup.startAgent("objects");
      requireRefusedReseed("objects");
      rebuildSource("objects");
      assertThat(client.listObjectsV2(request -> request.bucket(bucket)).keyCount())
          .isEqualTo(savedCount);
    }
    requireListedDependentsAndAcknowledge("objects", "bus", savedCount);

    savedCount = writeSavedAndUnsavedPayments("bus");
    bus = resources.add(KafkaCluster.startCluster(directory.resolve("replacement"), 1));
    replaceInConfig(KafkaBackupTest.formatTable(journal), KafkaBackupTest.formatTable(bus));
    backup.startAgent("bus");
    requireRefusedReseed("bus");
    rebuildSource("bus");
    try (Admin admin = bus.createAdmin()) {
      TopicPartition partition = new TopicPartition(TOPIC, 0);
      assertThat(
              admin
                  .listOffsets(Map.of(partition, OffsetSpec.latest()))
                  .partitionResult(partition)
                  .get()
                  .offset())
          .isEqualTo(savedCount);
    }
    requireListedDependentsAndAcknowledge("bus", "objects", savedCount);
  }

  private PostgresCluster startServers() throws Exception {
    ServerUser.transferOwnership(directory);
    objects = resources.add(S3Server.startServer(directory.resolve("s3"), false));
    objects.createVersionedBucket(bucket);
    S3Server.writeCredentialsFile(directory.resolve("credentials"), objects.getRootCredentials());
    PostgresCluster ledgerCluster =
        resources.add(PostgresCluster.startServer(directory.resolve("ledger")));
    ledger = ledgerCluster.getPrimary();
    ledger.executeSql("CREATE TABLE payment (id int PRIMARY KEY)");
    journal = resources.add(KafkaCluster.startCluster(directory.resolve("bus"), 1));
    bus = journal;
    BucketNames names = new BucketNames(bucket);
    for (String topic :
        List.of(
            TOPIC,
            KafkaDependencies.COMMIT_TOKEN_TOPIC,
            names.getJournalTopic(),
            names.getMarkerTopic())) {
      bus.createTopic(topic, 1, Map.of());
    }
    String tables =
        S3BackupTest.formatTable(objects, journal, bucket)
            + PostgresBackupTest.formatTable("ledger", ledgerCluster)
            + KafkaBackupTest.formatTable(bus);
    backup = resources.add(new BackupCluster(directory, tables, "objects", "ledger", "bus"));
    return ledgerCluster;
  }

  /**
   * Kills the agent of {@code source} before the unsaved payments, and returns the last saved one.
   */
  private int writeSavedAndUnsavedPayments(String source) throws Exception {
    writePayments();
    int savedCount = paymentCount;
    backup.awaitNewCut();
    backup.getAgent(source).kill();
    writePayments();
    return savedCount;
  }

  private void writePayments() throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bus.getBootstrapServers(),
            "key.serializer",
            StringSerializer.class,
            "value.serializer",
            StringSerializer.class);
    try (DependencyContext.Scope _ = new DependencyContext().makeCurrent();
        S3Tracker tracker =
            new S3Tracker(
                Map.of("bootstrap.servers", journal.getBootstrapServers()),
                Set.of(bucket),
                DependencyContext::getCurrent);
        S3Client receipts = tracker.buildClient(objects.createClientBuilder());
        Producer<String, String> producer = new TrackedProducer<>(settings);
        Connection connection =
            new TrackingDataSource(ledger.createDataSource(PostgresServer.SUPERUSER))
                .getConnection();
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < 5; index++) {
        String id = Integer.toString(++paymentCount);
        receipts.putObject(request -> request.bucket(bucket).key(id), RequestBody.fromString(id));
        statement.execute("INSERT INTO payment VALUES (" + id + ")");
        producer.send(new ProducerRecord<>(TOPIC, id, id)).get();
      }
    }
  }

  private void replaceInConfig(String oldText, String newText) throws IOException {
    Path file = directory.resolve("crosscut.toml");
    Files.writeString(file, Files.readString(file).replace(oldText, newText));
  }

  private void awaitDivergence(String source) throws Exception {
    backup.waitUntil(
        source + " is diverged",
        () -> backup.runCommand("topology", "show").contains(": diverged"));
  }

  private void requireRefusedReseed(String source) throws Exception {
    awaitDivergence(source);
    backup.waitUntil(
        "the agent reports that " + source + " is empty",
        () -> {
          Throwable refusal = catchThrowable(() -> backup.runCommand("reseed", "--source", source));
          assertThat(refusal).hasMessageContaining("--accept-empty");
          return refusal.getMessage().contains("is empty");
        });
  }

  private void rebuildSource(String source) throws IOException {
    backup.runCommand(
        "restore",
        "--source",
        source,
        "--timeout=2m",
        "--output",
        directory.resolve("rebuild-" + source));
  }

  /** The list is incomplete, and the command exits with 1, because of PostgreSQL or a seeding. */
  private void requireListedDependentsAndAcknowledge(
      String source, String otherSource, int savedCount) throws Exception {
    assertThat(backup.awaitNewCut().get("breaks").findValuesAsString("source")).contains(source);
    Path file = directory.resolve("dependents-" + source + ".jsonl");
    var _ =
        catchThrowable(() -> backup.runCommand("dependents", "--source", source, "--output", file));
    assertThat(
            Files.readAllLines(file).stream()
                .map(Json.MAPPER::readTree)
                .filter(line -> line.get("source").asString().equals(otherSource))
                .map(line -> line.get("key").asString()))
        .containsAll(
            IntStream.rangeClosed(savedCount + 1, paymentCount)
                .mapToObj(Integer::toString)
                .toList());
    backup.waitUntil(
        "the loss is acknowledged",
        () -> backup.runCommand("acknowledge").contains("Acknowledged"));
    assertThat(backup.awaitNewCut().get("breaks")).isEmpty();
  }
}
