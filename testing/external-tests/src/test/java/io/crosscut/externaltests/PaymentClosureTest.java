package io.crosscut.externaltests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.kafkaclient.TrackedConsumer;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.kafka.KafkaCluster;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each payment is a row and then a message. A consumer stores each message's offset in a settlement
 * row, and then commits that offset. Restores of cuts taken under this load must have no dangling
 * reference in either direction, also beside {@link UnwrappedClients}, killed clients and reseeds.
 */
class PaymentClosureTest {
  private static final String TOPIC = "payments";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  private static final String GROUP = "settlement";

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final AtomicLong paymentCount = new AtomicLong();
  private PostgresCluster ledger;
  private KafkaCluster bus;
  private KafkaCluster destination;
  private BackupCluster backup;

  @AfterEach
  void stopProcesses() throws IOException {
    resources.close();
  }

  @Test
  void cutsUnderLoadAreClosedAcrossPostgresAndKafka() throws Exception {
    startServers();
    List<Long> epochs = new ArrayList<>();
    try (UnwrappedClients unwrapped =
            new UnwrappedClients(ledger.getPrimary(), createSettings(bus));
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Void>> clients =
          List.of(
              executor.submit(() -> sendPayments(/* isTransactional= */ false)),
              executor.submit(() -> sendPayments(/* isTransactional= */ true)),
              executor.submit(this::abandonPayments),
              executor.submit(() -> unwrapped.changeSchemaUntil(isStopped::get)),
              executor.submit(this::settlePayments));
      try {
        backup.startNodes();
        backup.waitUntil(
            "a payment is settled",
            () -> !listValues(ledger.getPrimary(), "SELECT id FROM settlement LIMIT 1").isEmpty());
        epochs.add(takeCutWithLateProposal("ledger"));
        assertThat(backup.runJsonCommand("cuts", "list").get("gaps")).isEmpty();
        unwrapped.commitLongTransactions();
        discardUnreadLogs(unwrapped);
        epochs.add(takeCutWithLateProposal("bus"));
      } finally {
        isStopped.set(true);
      }
      for (Future<Void> client : clients) {
        client.get();
      }
    }

    assertThat(backup.runJsonCommand("cuts", "list").get("breaks")).isEmpty();
    requireClosedCut(epochs.getFirst(), /* followsLongTransactions= */ false);
    requireClosedCut(epochs.getLast(), /* followsLongTransactions= */ true);
  }

  /** PostgreSQL invalidates the slot and Kafka deletes records, while their agents are down. */
  private void discardUnreadLogs(UnwrappedClients unwrapped) throws Exception {
    backup.getAgent("ledger").kill();
    backup.getAgent("bus").kill();
    PostgresServer primary = ledger.getPrimary();
    primary.changeSetting("max_slot_wal_keep_size", "16MB");
    backup.waitUntil(
        "the slot is lost",
        () -> {
          primary.executeSql("SELECT pg_switch_wal()", "CHECKPOINT");
          return primary.queryValue("SELECT wal_status FROM pg_replication_slots").equals("lost");
        });
    primary.executeSql("SELECT pg_switch_wal()", "CHECKPOINT");
    primary.changeSetting("max_slot_wal_keep_size", "10GB");
    try (Admin admin = bus.createAdmin()) {
      RecordsToDelete unread = RecordsToDelete.beforeOffset(unwrapped.overwriteBalance("-1") + 1);
      admin
          .deleteRecords(Map.of(new TopicPartition(UnwrappedClients.TOPIC, 1), unread))
          .all()
          .get();
    }
    backup.startAgent("ledger");
    backup.startAgent("bus");
    backup.awaitNewCut();
    assertThat(backup.runCommand("topology", "show").lines())
        .filteredOn(line -> line.contains("backlog dropped"))
        .hasSize(2);
  }

  /** Each client ends after another step of its payment, without finishing or undoing anything. */
  private Void abandonPayments() throws Exception {
    Map<String, Object> settings = createSettings(bus);
    settings.put("transactional.id", "killed");
    for (int round = 0; ; round++) {
      Producer<String, String> producer = new TrackedProducer<>(settings);
      Connection connection = openConnection();
      try (DependencyContext.Scope _ = new DependencyContext().makeCurrent()) {
        // This aborts the predecessor's transaction, which blocks the consumer.
        producer.initTransactions();
        if (isStopped.get()) {
          return null;
        }
        String id = Long.toString(paymentCount.incrementAndGet());
        connection.setAutoCommit(false);
        producer.beginTransaction();
        List<Executable> steps =
            List.of(
                () ->
                    connection.createStatement().execute("INSERT INTO payment VALUES (" + id + ")"),
                () -> producer.send(new ProducerRecord<>(TOPIC, id)).get(),
                connection::commit,
                producer::commitTransaction);
        assertAll(steps.subList(0, 1 + round % steps.size()));
      } finally {
        connection.abort(Runnable::run);
        producer.close(Duration.ZERO);
      }
    }
  }

  private void startServers() throws Exception {
    ServerUser.transferOwnership(directory);
    ledger =
        resources.add(
            PostgresCluster.startServer(directory.resolve("ledger"), "wal_keep_size = 0"));
    ledger
        .getPrimary()
        .executeSql(
            "CREATE TABLE payment (id bigint PRIMARY KEY)",
            "CREATE TABLE settlement (id bigint PRIMARY KEY, message_offset bigint)");
    bus = resources.add(KafkaCluster.startCluster(directory.resolve("bus"), 1));
    bus.createTopic(TOPIC, 1, Map.of());
    bus.createTopic(KafkaDependencies.COMMIT_TOKEN_TOPIC, 1, Map.of());
    bus.createTopic(UnwrappedClients.TOPIC, 2, Map.of("cleanup.policy", "compact,delete"));
    destination = resources.add(KafkaCluster.startCluster(directory.resolve("destination"), 1));
    String tables =
        KafkaBackupTest.formatTable(bus)
                .replace("topics = [", "topics = [\"" + UnwrappedClients.TOPIC + "\", ")
            + PostgresBackupTest.formatTable("ledger", ledger);
    backup = resources.add(new BackupCluster(directory, tables, "ledger", "bus"));
  }

  /** Returns a cut for which {@code source} has proposed a second of writes more than the other. */
  private long takeCutWithLateProposal(String source) throws Exception {
    long savedEpoch = backup.awaitNewCut().get("epoch").asLong();
    backup.getAgent(source).pause();
    Thread.sleep(1000);
    Instant resumedAt = Instant.now();
    backup.getAgent(source).resume();
    backup.awaitNewCut();
    return backup
        .runJsonCommand("cuts", "list", "--from", savedEpoch + 1, "--limit", 10_000)
        .get("cuts")
        .valueStream()
        .filter(cut -> Instant.parse(cut.get("ended_at").asString()).isAfter(resumedAt))
        .findFirst()
        .orElseThrow()
        .get("epoch")
        .asLong();
  }

  /** In a transaction, the message is sent before the row, and only its commit follows the row. */
  private Void sendPayments(boolean isTransactional) throws Exception {
    Map<String, Object> settings = createSettings(bus);
    if (isTransactional) {
      settings.put("transactional.id", "payments");
    }
    try (DependencyContext.Scope _ = new DependencyContext().makeCurrent();
        Producer<String, String> producer = new TrackedProducer<>(settings);
        Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      if (isTransactional) {
        producer.initTransactions();
      }
      while (!isStopped.get()) {
        String id = Long.toString(paymentCount.incrementAndGet());
        if (isTransactional) {
          producer.beginTransaction();
          producer.send(new ProducerRecord<>(TOPIC, id)).get();
          statement.execute("INSERT INTO payment VALUES (" + id + ")");
          producer.commitTransaction();
        } else {
          statement.execute("INSERT INTO payment VALUES (" + id + ")");
          producer.send(new ProducerRecord<>(TOPIC, id)).get();
          Thread.sleep(2);
        }
      }
    }
    return null;
  }

  private Void settlePayments() throws SQLException {
    Map<String, Object> settings = createSettings(bus);
    settings.put("group.id", GROUP);
    settings.put("isolation.level", "read_committed");
    settings.put("max.poll.records", 1);
    try (DependencyContext.Scope _ = new DependencyContext().makeCurrent();
        Consumer<String, String> consumer = new TrackedConsumer<>(settings);
        Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      consumer.assign(List.of(PARTITION));
      while (!isStopped.get()) {
        for (ConsumerRecord<String, String> message : consumer.poll(Duration.ofMillis(100))) {
          statement.execute(
              "INSERT INTO settlement VALUES (%s, %d)"
                  .formatted(message.value(), message.offset()));
          consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(message.offset() + 1)));
        }
      }
    }
    return null;
  }

  private void requireClosedCut(long epoch, boolean followsLongTransactions) throws Exception {
    Path output = directory.resolve("restored-" + epoch);
    Path destinationFile =
        Files.writeString(
            directory.resolve("destination.toml"), KafkaBackupTest.formatTable(destination));
    backup.runCommand(
        "restore", "--cut", epoch, "--output", output, "--destination", destinationFile);
    ServerUser.transferOwnership(output);
    try (PostgresServer copy = ledger.startCopy(output.resolve("ledger"));
        Admin admin = destination.createAdmin()) {
      List<ConsumerRecord<String, String>> messages = readRestoredMessages(PARTITION);
      long groupOffset =
          admin
              .listConsumerGroupOffsets(GROUP)
              .partitionsToOffsetAndMetadata()
              .get()
              .get(PARTITION)
              .offset();
      List<String> settlements =
          listValues(
              copy, "SELECT message_offset || '=' || id FROM settlement ORDER BY message_offset");
      List<String> references =
          messages.stream().map(message -> message.offset() + "=" + message.value()).toList();
      long consumedCount =
          messages.stream().filter(message -> message.offset() < groupOffset).count();

      assertThat(messages.stream().map(ConsumerRecord::value))
          .as("the messages of cut %d have their payments", epoch)
          .allMatch(Set.copyOf(listValues(copy, "SELECT id FROM payment"))::contains);
      assertThat(references.stream().limit(settlements.size()))
          .as("the settlements of cut %d have their messages", epoch)
          .isNotEmpty()
          .isEqualTo(settlements);
      assertThat(settlements.size() - consumedCount)
          .as("the settlements of cut %d beyond the group's offset", epoch)
          .isBetween(0L, 1L);
      assertThat(copy.queryValue("SELECT count(*) FROM import"))
          .isEqualTo(followsLongTransactions ? "10000" : "0");
      assertThat(readRestoredMessages(new TopicPartition(UnwrappedClients.TOPIC, 0)))
          .hasSize(followsLongTransactions ? 1 : 0);
      assertThat(copy.queryValue("SELECT count(*) FROM report")).isEqualTo("100");
      assertThat(copy.runProgram("pg_amcheck", "--install-missing", "--heapallindexed")).isEmpty();

      admin.deleteTopics(admin.listTopics().names().get()).all().get();
      backup.waitUntil("the topics are deleted", () -> admin.listTopics().names().get().isEmpty());
    }
    new SystemDisk().deleteRecursively(output);
  }

  private List<ConsumerRecord<String, String>> readRestoredMessages(TopicPartition partition)
      throws Exception {
    List<ConsumerRecord<String, String>> messages = new ArrayList<>();
    try (Consumer<String, String> consumer = new KafkaConsumer<>(createSettings(destination))) {
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      backup.waitUntil(
          "the restored partition is read",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(messages::add);
            return consumer.position(partition) >= endOffset;
          });
    }
    return messages;
  }

  private Connection openConnection() throws SQLException {
    return new TrackingDataSource(ledger.getPrimary().createDataSource(PostgresServer.SUPERUSER))
        .getConnection();
  }

  private static List<String> listValues(PostgresServer server, String query) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = server.createDataSource(PostgresServer.SUPERUSER).getConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  private static Map<String, Object> createSettings(KafkaCluster cluster) {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapServers(),
            "key.serializer",
            StringSerializer.class,
            "value.serializer",
            StringSerializer.class,
            "key.deserializer",
            StringDeserializer.class,
            "value.deserializer",
            StringDeserializer.class,
            "linger.ms",
            0,
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "earliest",
            "fetch.max.wait.ms",
            20,
            "max.poll.records",
            100_000));
  }
}
