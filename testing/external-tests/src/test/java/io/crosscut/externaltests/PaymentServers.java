package io.crosscut.externaltests;

import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.platform.ResourceStack;
import io.crosscut.s3client.BucketNames;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.kafka.KafkaCluster;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import io.crosscut.servers.s3.S3Server;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A bucket of receipts, a ledger and a topic, with their backup and a destination for restores. */
final class PaymentServers implements Closeable {
  static final String BUCKET = "receipts";
  static final String TOPIC = "payments";

  /** What the official clients read from a restored cut. */
  record Content(Map<String, String> objects, List<String> rows, List<String> messages) {}

  final S3Server objects;
  final PostgresCluster ledger;
  final KafkaCluster bus;
  final BackupCluster backup;

  private final ResourceStack resources = new ResourceStack();
  private final Path directory;
  private final KafkaCluster destinationBus;

  PaymentServers(Path directory) throws Exception {
    this.directory = directory;
    try {
      ServerUser.transferOwnership(directory);
      objects = resources.add(S3Server.startServer(directory.resolve("s3"), false));
      objects.createVersionedBucket(BUCKET);
      S3Server.writeCredentialsFile(directory.resolve("credentials"), objects.getRootCredentials());
      ledger = resources.add(PostgresCluster.startServer(directory.resolve("ledger")));
      ledger.getPrimary().executeSql("CREATE TABLE payment (id text PRIMARY KEY)");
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
      String tables =
          S3BackupTest.formatTable(objects, bus, BUCKET)
              + PostgresBackupTest.formatTable("ledger", ledger)
              + KafkaBackupTest.formatTable(bus);
      backup = resources.add(new BackupCluster(directory, tables, "objects", "ledger", "bus"));
      backup.startNodes();
      destinationBus =
          resources.add(KafkaCluster.startCluster(directory.resolve("destination"), 1));
    } catch (Exception e) {
      resources.close();
      throw e;
    }
  }

  Map<String, Object> createKafkaSettings() {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers", bus.getBootstrapServers(),
            "key.serializer", StringSerializer.class,
            "value.serializer", StringSerializer.class));
  }

  Content restoreCut(long epoch) throws Exception {
    String bucket = "restored-" + epoch;
    objects.createVersionedBucket(bucket);
    Path destination =
        Files.writeString(
            directory.resolve(bucket + ".toml"),
            S3BackupTest.formatTable(objects, bus, bucket)
                + KafkaBackupTest.formatTable(destinationBus));
    Path output = directory.resolve(bucket);
    backup.runCommand("restore", "--cut", epoch, "--output", output, "--destination", destination);
    ServerUser.transferOwnership(output);
    try (PostgresServer copy = ledger.startCopy(output.resolve("ledger"))) {
      String rows = copy.queryValue("SELECT coalesce(string_agg(id, ','), '') FROM payment");
      return new Content(
          readObjects(bucket),
          rows.isEmpty() ? List.of() : List.of(rows.split(",", -1)),
          takeRestoredMessages());
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private Map<String, String> readObjects(String bucket) {
    Map<String, String> texts = new TreeMap<>();
    try (S3Client client = objects.createClientBuilder().build()) {
      for (S3Object object : client.listObjectsV2Paginator(r -> r.bucket(bucket)).contents()) {
        texts.put(
            object.key(),
            client.getObjectAsBytes(r -> r.bucket(bucket).key(object.key())).asUtf8String());
      }
    }
    return texts;
  }

  /** Deletes the topics afterwards, because a restore needs an empty destination. */
  private List<String> takeRestoredMessages() throws Exception {
    List<String> messages = new ArrayList<>();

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
      List<TopicPartition> partitions =
          consumer.partitionsFor(TOPIC).stream()
              .map(partition -> new TopicPartition(TOPIC, partition.partition()))
              .toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      backup.waitUntil(
          "the restored partitions are read",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(message -> messages.add(message.value()));
            return partitions.stream()
                .allMatch(partition -> consumer.position(partition) >= endOffsets.get(partition));
          });
    }
    try (Admin admin = destinationBus.createAdmin()) {
      admin.deleteTopics(admin.listTopics().names().get()).all().get();
      backup.waitUntil("the topics are deleted", () -> admin.listTopics().names().get().isEmpty());
    }
    return messages;
  }
}
