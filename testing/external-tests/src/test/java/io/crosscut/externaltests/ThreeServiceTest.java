package io.crosscut.externaltests;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.system.SystemDisk;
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
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;
import tools.jackson.databind.JsonNode;

/** Each payment writes a receipt to S3, then a row to PostgreSQL, and then a message to Kafka. */
class ThreeServiceTest {
  private static final String BUCKET = "receipts";
  private static final String TOPIC = "payments";
  private static final int CLIENT_COUNT = 3;
  private static final Pattern LEADER = Pattern.compile("leader (coordinator-\\d)");

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final AtomicInteger paymentCount = new AtomicInteger();
  private S3Server objects;
  private PostgresCluster ledger;
  private KafkaCluster bus;
  private KafkaCluster destinationBus;
  private BackupCluster backup;

  @AfterEach
  void stopProcesses() throws IOException {
    resources.close();
  }

  @Test
  void cutsAreClosedThroughTheLossOfAgentsAndOfTheLeader() throws Exception {
    startServers();
    List<Long> busyEpochs = new ArrayList<>();
    long initialSeedingCount;
    try (S3Tracker tracker =
            new S3Tracker(
                Map.of("bootstrap.servers", bus.getBootstrapServers()),
                Set.of(BUCKET),
                DependencyContext::getCurrent);
        S3Client receipts = tracker.buildClient(objects.createClientBuilder());
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Void>> clients = new ArrayList<>();
      try {
        startBackupOnceTheLedgerIsSafe();
        initialSeedingCount = countSeedings();
        assertThat(initialSeedingCount).isPositive();
        for (int index = 0; index < CLIENT_COUNT; index++) {
          clients.add(executor.submit(() -> sendPayments(receipts)));
        }
        backup.waitUntil("a payment is complete", () -> paymentCount.get() > CLIENT_COUNT);
        busyEpochs.add(takeCutAcrossTakeovers());
        busyEpochs.add(takeCutAcrossAgentRestart());
        busyEpochs.add(takeCutAcrossElection());
      } finally {
        isStopped.set(true);
      }
      for (Future<Void> client : clients) {
        client.get();
      }
    }
    long lastEpoch = backup.awaitNewCut().get("epoch").asLong();

    JsonNode cuts = backup.runJsonCommand("cuts", "list");
    assertThat(cuts.get("breaks")).isEmpty();
    assertThat(countSeedings()).as("seedings").isEqualTo(initialSeedingCount);
    assertThat(cuts.get("restorable")).as("ranges of cuts").hasSize(1);
    for (long epoch : busyEpochs) {
      assertThat(restoreAndCountMessages(epoch)).isBetween(1, paymentCount.get() - 1);
    }
    assertThat(restoreAndCountMessages(lastEpoch)).isEqualTo(paymentCount.get());
    verifyDrills(lastEpoch);
  }

  private void verifyDrills(long epoch) throws Exception {
    assertThat(backup.runDrill("--cut", epoch))
        .contains("drill: PASSED", "`recovery`: PASSED", "were loaded into no server")
        .contains(String.format(Locale.ROOT, "read %,d rows of 1 tables", paymentCount.get()))
        .doesNotContain("Check `load`");

    objects.createVersionedBucket("drilled");
    Path destination = directory.resolve("drill.toml");
    Files.writeString(destination, formatBucketTable("drilled") + KafkaBackupTest.formatTable(bus));
    assertThatThrownBy(() -> backup.runDrill("--destination", destination))
        .hasMessageContainingAll("exited with code 2", "production");

    Files.writeString(
        destination, formatBucketTable("drilled") + KafkaBackupTest.formatTable(destinationBus));
    assertThat(backup.runDrill("--cut", epoch, "--destination", destination))
        .contains("drill: PASSED", "`load`: PASSED", "`recovery`: PASSED");
    assertThat(takeRestoredMessages()).hasSize(paymentCount.get());
  }

  private long countSeedings() throws IOException {
    long count = 0;
    for (String source : List.of("objects", "ledger", "bus")) {
      for (String suffix : List.of(".log", ".1.log")) {
        count +=
            Files.readAllLines(directory.resolve("agent-" + source + suffix)).stream()
                .filter(line -> line.contains("seeding a snapshot"))
                .count();
      }
    }
    return count;
  }

  private void startServers() throws Exception {
    ServerUser.transferOwnership(directory);
    objects = resources.add(S3Server.startServer(directory.resolve("s3"), false));
    objects.createVersionedBucket(BUCKET);
    S3Server.writeCredentialsFile(directory.resolve("credentials"), objects.getRootCredentials());
    ledger =
        resources.add(
            PostgresCluster.startServer(
                directory.resolve("ledger"), "max_slot_wal_keep_size = -1"));
    ledger.getPrimary().executeSql("CREATE TABLE payment (id int PRIMARY KEY)");
    bus = resources.add(KafkaCluster.startCluster(directory.resolve("bus"), 1));
    BucketNames names = new BucketNames(BUCKET);
    for (String topic :
        List.of(
            TOPIC,
            KafkaDependencies.COMMIT_TOKEN_TOPIC,
            names.getJournalTopic(),
            names.getMarkerTopic())) {
      bus.createTopic(topic, 1, Map.of());
    }
    destinationBus = resources.add(KafkaCluster.startCluster(directory.resolve("destination"), 1));
    String tables =
        formatBucketTable(BUCKET)
            + PostgresBackupTest.formatTable("ledger", ledger)
            + KafkaBackupTest.formatTable(bus);
    backup = resources.add(new BackupCluster(directory, tables, 2, "objects", "ledger", "bus"));
  }

  private void startBackupOnceTheLedgerIsSafe() throws Exception {
    assertThatThrownBy(() -> backup.runCommand("doctor"))
        .hasMessageContainingAll("exited with code 1", "ledger: error: max_slot_wal_keep_size");
    backup.startNodes();
    backup.waitUntil(
        "the agent refuses the server",
        () -> backup.getAgent("ledger").readLogTail().contains("'crosscut doctor' lists"));
    assertThat(ledger.getPrimary().queryValue("SELECT count(*) FROM pg_replication_slots"))
        .isEqualTo("0");

    ledger.getPrimary().changeSetting("max_slot_wal_keep_size", "1GB");

    assertThat(backup.runCommand("doctor")).contains("ledger: ok");
    backup.awaitNewCut();
  }

  /**
   * The queue's new agents have no journal, and propose seconds of payments that the other
   * proposals lack.
   */
  private long takeCutAcrossAgentRestart() throws Exception {
    long savedEpoch = backup.awaitNewCut().get("epoch").asLong();
    backup.getAgent("bus").kill();
    backup.getAgent("bus.1").kill();
    for (String agent : List.of("bus", "bus.1")) {
      new SystemDisk().deleteRecursively(directory.resolve("data/agent-" + agent));
      backup.startAgent(agent);
    }
    return findFirstCutAfter(savedEpoch, Instant.now());
  }

  /** Pauses the writer of each source, and later kills the agent that has replaced it. */
  private long takeCutAcrossTakeovers() throws Exception {
    List<String> firstWriters = awaitWriters();
    long savedEpoch = backup.awaitNewCut().get("epoch").asLong();
    for (String writer : firstWriters) {
      backup.getAgent(writer).pause();
    }
    long epoch = findFirstCutAfter(savedEpoch, Instant.now());
    backup.waitUntil(
        "status names the paused agents", () -> listAgents("unreachable").equals(firstWriters));
    for (String writer : firstWriters) {
      backup.getAgent(writer).resume();
    }
    List<String> secondWriters = awaitWriters();
    for (String writer : secondWriters) {
      backup.getAgent(writer).kill();
    }
    backup.awaitNewCut();
    for (String writer : secondWriters) {
      backup.startAgent(writer);
    }
    var _ = awaitWriters();
    return epoch;
  }

  /** Returns the writers, once each source also has a candidate. */
  private List<String> awaitWriters() throws Exception {
    List<String> writers = new ArrayList<>();
    backup.waitUntil(
        "each source has a writer and a candidate",
        () -> {
          writers.clear();
          writers.addAll(listAgents("shipping"));
          return writers.size() == 3 && listAgents("candidate").size() == 3;
        });
    return writers;
  }

  private List<String> listAgents(String state) throws IOException {
    return backup
        .runJsonCommand("status")
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("state").asString().equals(state))
        .map(node -> node.get("name").asString())
        .filter(name -> name.startsWith("agent-"))
        .map(name -> name.substring("agent-".length()))
        .toList();
  }

  private long takeCutAcrossElection() throws Exception {
    long savedEpoch = backup.awaitNewCut().get("epoch").asLong();
    Matcher leader = LEADER.matcher("");
    backup.waitUntil(
        "status names the leader", () -> leader.reset(backup.runCommand("status")).find());
    backup.getCoordinator(leader.group(1)).kill();
    return findFirstCutAfter(savedEpoch, Instant.now());
  }

  private long findFirstCutAfter(long savedEpoch, Instant time) throws Exception {
    backup.awaitNewCut();
    return backup
        .runJsonCommand("cuts", "list", "--from", savedEpoch + 1, "--limit", 10_000)
        .get("cuts")
        .valueStream()
        .filter(cut -> Instant.parse(cut.get("ended_at").asString()).isAfter(time))
        .findFirst()
        .orElseThrow()
        .get("epoch")
        .asLong();
  }

  private Void sendPayments(S3Client receipts) throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", bus.getBootstrapServers(),
            "key.serializer", StringSerializer.class,
            "value.serializer", StringSerializer.class);
    try (DependencyContext.Scope _ = new DependencyContext().makeCurrent();
        Producer<String, String> producer = new TrackedProducer<>(settings);
        Connection connection =
            new TrackingDataSource(ledger.getPrimary().createDataSource(PostgresServer.SUPERUSER))
                .getConnection();
        Statement statement = connection.createStatement()) {
      while (!isStopped.get()) {
        String id = Integer.toString(paymentCount.incrementAndGet());
        receipts.putObject(request -> request.bucket(BUCKET).key(id), RequestBody.fromString(id));
        statement.execute("INSERT INTO payment VALUES (" + id + ")");
        producer.send(new ProducerRecord<>(TOPIC, id)).get();
        // Keeps the restores short.
        Thread.sleep(40);
      }
    }
    return null;
  }

  /** Requires that no message lacks its row, and no row its receipt. */
  private int restoreAndCountMessages(long epoch) throws Exception {
    String bucket = "restored-" + epoch;
    objects.createVersionedBucket(bucket);
    Path destination =
        Files.writeString(
            directory.resolve(bucket + ".toml"),
            formatBucketTable(bucket) + KafkaBackupTest.formatTable(destinationBus));
    Path output = directory.resolve(bucket);
    backup.runCommand("restore", "--cut", epoch, "--output", output, "--destination", destination);
    ServerUser.transferOwnership(output);
    try (PostgresServer copy = ledger.startCopy(output.resolve("ledger"));
        S3Client client = objects.createClientBuilder().build()) {
      Set<String> receipts =
          client.listObjectsV2Paginator(request -> request.bucket(bucket)).contents().stream()
              .map(S3Object::key)
              .collect(toSet());
      Set<String> rows =
          Set.of(copy.queryValue("SELECT string_agg(id::text, ',') FROM payment").split(",", -1));
      Set<String> messages = takeRestoredMessages();

      assertThat(rows).as("the rows of cut %d have receipts", epoch).allMatch(receipts::contains);
      assertThat(messages).as("the messages of cut %d have rows", epoch).allMatch(rows::contains);
      // A client's next receipt follows its last message.
      assertThat(receipts.size() - messages.size())
          .as("the incomplete payments of cut %d", epoch)
          .isBetween(0, CLIENT_COUNT);
      return messages.size();
    }
  }

  /** Deletes the topics afterwards, because a restore needs an empty destination. */
  private Set<String> takeRestoredMessages() throws Exception {
    Set<String> messages = new HashSet<>();
    TopicPartition partition = new TopicPartition(TOPIC, 0);
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            destinationBus.getBootstrapServers(),
            "auto.offset.reset",
            "earliest",
            "max.poll.records",
            100_000);
    try (Consumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      backup.waitUntil(
          "the restored partition is read",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(message -> messages.add(message.value()));
            return consumer.position(partition) >= endOffset;
          });
    }
    try (Admin admin = destinationBus.createAdmin()) {
      admin.deleteTopics(admin.listTopics().names().get()).all().get();
      backup.waitUntil("the topics are deleted", () -> admin.listTopics().names().get().isEmpty());
    }
    return messages;
  }

  private String formatBucketTable(String bucket) {
    return S3BackupTest.formatTable(objects, bus, bucket);
  }
}
