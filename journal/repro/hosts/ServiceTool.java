import java.io.*;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.sql.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.*;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Creates topics and buckets, and scans restored servers with their plain clients.
 *
 * <p>The arguments are a command and the settings in JSON. A scan compares each write with its expected
 * content. It prints "PAYMENT STEP WRITE_COUNT" for what it finds, and "corrupt DESCRIPTION" for a
 * difference. Step 0 is the receipt, and the last step is the settlement.
 */
public final class ServiceTool {
  private static final PrintWriter OUTPUT = new PrintWriter(new BufferedOutputStream(System.out));
  private static JsonNode settings;
  private static Payments payments;

  public static void main(String[] arguments) throws Exception {
    settings = new JsonMapper().readTree(arguments[1]);
    payments = Payments.fromSettings(settings);
    switch (arguments[0]) {
      case "create-topics" -> createTopics();
      case "create-buckets" -> settings.get("buckets").forEachEntry((bucket, endpoint) -> {
        S3Client client = Payments.createS3Builder(settings, endpoint.asString()).build();
        client.createBucket(request -> request.bucket(bucket));
        client.putBucketVersioning(request -> request.bucket(bucket)
            .versioningConfiguration(versioning -> versioning.status(BucketVersioningStatus.ENABLED)));
      });
      case "scan-s3" -> {
        for (Map.Entry<String, JsonNode> bucket : settings.get("buckets").properties()) {
          scanBucket(bucket.getKey(), bucket.getValue().asString());
        }
      }
      case "scan-postgres" -> {
        for (JsonNode address : settings.get("databases")) {
          scanDatabase(address.asString());
        }
      }
      case "scan-kafka" -> scanTopic();
      default -> throw new IllegalArgumentException("unknown command " + arguments[0]);
    }
    OUTPUT.flush();
    System.exit(0);
  }

  private static Consumer<byte[], byte[]> createConsumer() {
    return new KafkaConsumer<>(Map.of("bootstrap.servers", settings.get("kafka").asString(), "max.poll.records", 20_000,
        "auto.offset.reset", "earliest"), new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private static List<TopicPartition> listPartitions(String topic, int partitionCount) {
    return java.util.stream.IntStream.range(0, partitionCount).mapToObj(index -> new TopicPartition(topic, index)).toList();
  }

  private static void createTopics() throws Exception {
    short replicationFactor = (short) settings.get("replication_factor").asInt();
    List<NewTopic> topics = new ArrayList<>(List.of(
        new NewTopic(Payments.TOPIC, settings.get("partition_count").asInt(), replicationFactor),
        new NewTopic("crosscut-commit-tokens", 1, replicationFactor)));
    for (String bucket : settings.get("buckets").propertyNames()) {
      topics.add(new NewTopic("crosscut-s3-journal-" + bucket, 1, replicationFactor));
      topics.add(new NewTopic("crosscut-s3-markers-" + bucket, 1, replicationFactor));
    }
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", settings.get("kafka").asString()));
        Consumer<byte[], byte[]> consumer = createConsumer()) {
      while (admin.describeCluster().nodes().get().size() < settings.get("kafka").asString().split(",").length) {
        Thread.sleep(200);
      }
      admin.createTopics(topics).all().get();
      // Waits for the leaders.
      consumer.endOffsets(topics.stream().flatMap(topic -> listPartitions(topic.name(), topic.numPartitions()).stream()).toList());
    }
  }

  private static void scanBucket(String bucket, String endpoint) throws Exception {
    MessageDigest md5 = MessageDigest.getInstance("MD5");
    for (S3Object object : Payments.createS3Builder(settings, endpoint).build()
        .listObjectsV2Paginator(request -> request.bucket(bucket)).contents()) {
      long payment = Long.parseLong(object.key().split("/")[1]);
      boolean isIntact = object.eTag().contains(HexFormat.of().formatHex(md5.digest(payments.createReceipt(payment))));
      OUTPUT.println(isIntact ? payment + " 0 1" : "corrupt receipt " + payment);
    }
  }

  private static void scanDatabase(String address) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:postgresql://" + address + "/postgres?user=postgres");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(20_000);
      Map<List<Long>, Integer> rowCounts = new HashMap<>();
      for (ResultSet rows = statement.executeQuery("SELECT payment, step, row_index, payload FROM ledger"); rows.next(); ) {
        if (!Arrays.equals(rows.getBytes(4), payments.createRow(rows.getLong(1), rows.getInt(2), rows.getInt(3)))) {
          OUTPUT.println("corrupt row of " + rows.getLong(1));
        }
        rowCounts.merge(List.of(rows.getLong(1), rows.getLong(2) + 1), 1, Integer::sum);
      }
      rowCounts.forEach((key, count) -> OUTPUT.println(count == payments.getLedgerRowCount()
          ? key.get(0) + " " + key.get(1) + " 1" : "corrupt transaction " + key + " with " + count + " rows"));
      ResultSet balances = statement.executeQuery("SELECT sum(update_count) FROM balance");
      balances.next();
      if (balances.getLong(1) != (long) rowCounts.size() * payments.getBalanceRowCount()) {
        OUTPUT.println("corrupt balances at " + address);
      }
    }
  }

  private static void scanTopic() {
    Map<Long, BitSet> indexesByPayment = new HashMap<>();
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      List<TopicPartition> partitions = listPartitions(Payments.TOPIC, settings.get("partition_count").asInt());
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
          long payment = ByteBuffer.wrap(record.value()).getLong();
          int index = record.value()[8];
          BitSet indexes = indexesByPayment.computeIfAbsent(payment, _ -> new BitSet());
          if (indexes.get(index) || !Arrays.equals(record.value(), payments.createMessage(payment, index))) {
            OUTPUT.println("corrupt or duplicate message " + index + " of " + payment);
          }
          indexes.set(index);
        }
      }
    }
    indexesByPayment.forEach((payment, indexes) ->
        OUTPUT.println(payment + " " + (payments.transactionCount() + 1) + " " + indexes.cardinality()));
  }
}
