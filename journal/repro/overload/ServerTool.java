import java.io.*;
import java.net.URI;
import java.nio.ByteBuffer;
import java.sql.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;
import software.amazon.awssdk.auth.credentials.*;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.http.apache5.*;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.*;
import software.amazon.awssdk.services.s3.model.*;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Creates the topics and the bucket, and prints the content of restored servers, which it reads without wrappers. */
public final class ServerTool {
  static final String TOPIC = "settlement";
  static final PrintWriter OUTPUT = new PrintWriter(new BufferedOutputStream(System.out));

  /** A payload has a CRC-32C of its remainder, the length of the writer's id, and that id. */
  static byte[] createPayload(String id, int size, int randomPercent, SplittableRandom random) {
    byte[] randomBytes = new byte[(int) ((long) size * randomPercent / 100)];
    random.nextBytes(randomBytes);
    byte[] payload = Arrays.copyOf(randomBytes, Math.max(size, 40));
    ByteBuffer.wrap(payload).position(4).put((byte) id.length()).put(id.getBytes()).putInt(0, computeChecksum(payload));
    return payload;
  }

  static int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload, 4, payload.length - 4);
    return (int) checksum.getValue();
  }

  static String readWriter(byte[] payload) {
    return payload.length >= 40 && ByteBuffer.wrap(payload).getInt() == computeChecksum(payload) ? new String(payload, 5, payload[4]) : "corrupt";
  }

  /** Uses none of the SDK's default providers. */
  static S3ClientBuilder createS3Builder(JsonNode settings) {
    return S3Client.builder().endpointOverride(URI.create(settings.get("endpoint").asString())).forcePathStyle(true).region(Region.US_EAST_1)
        .defaultsMode(DefaultsMode.STANDARD).requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
        .overrideConfiguration(overrides -> overrides.defaultProfileFile(ProfileFile.aggregator().build()))
        .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("root", settings.get("secret_key").asString())))
        .httpClientBuilder(Apache5HttpClient.builder().maxConnections(64).proxyConfiguration(
            ProxyConfiguration.builder().useEnvironmentVariableValues(false).useSystemPropertyValues(false).build()));
  }

  static void printPart(String part, byte[] payload) {
    OUTPUT.println(part.startsWith(readWriter(payload) + ".") ? "part " + part : "corrupt " + part);
  }

  public static void main(String[] arguments) throws Exception {
    JsonNode settings = new JsonMapper().readTree(arguments[1]);
    String bucket = settings.get("bucket").asString();
    Map<String, Object> kafkaSettings = new HashMap<>(Map.of("bootstrap.servers", settings.get("kafka").asString()));
    int partitionCount = settings.get("partition_count").asInt();
    int compactedCount = settings.get("compacted_partition_count").asInt();
    S3Client s3 = createS3Builder(settings).build();
    switch (arguments[0]) {
      case "create-bucket" -> {
        s3.createBucket(request -> request.bucket(bucket));
        s3.putBucketVersioning(request -> request.bucket(bucket).versioningConfiguration(versioning -> versioning.status(BucketVersioningStatus.ENABLED)));
      }
      case "create-topics" -> {
        short brokerCount = (short) settings.get("broker_count").asInt();
        Admin admin = Admin.create(kafkaSettings);
        while (admin.describeCluster().nodes().get().size() < brokerCount) {
          Thread.sleep(200);
        }
        admin.createTopics(Stream.of(TOPIC, "crosscut-commit-tokens", "crosscut-s3-journal-objects", "crosscut-s3-markers-objects")
            .map(topic -> new NewTopic(topic, topic.equals(TOPIC) ? partitionCount : 1, brokerCount)
                .configs(topic.equals(TOPIC) ? Map.of("max.message.bytes", "8100000") : Map.of())).toList()).all().get();
        if (compactedCount > 0) {
          admin.createTopics(List.of(new NewTopic("state", compactedCount, brokerCount).configs(Map.of("cleanup.policy", "compact", "segment.ms", "3000",
              "min.cleanable.dirty.ratio", "0.01", "min.compaction.lag.ms", "20000", "delete.retention.ms", "30000")))).all().get();
        }
      }
      case "scan-s3" -> {
        try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
          List<Future<String>> lines = new ArrayList<>();
          for (S3Object object : s3.listObjectsV2Paginator(request -> request.bucket(bucket)).contents()) {
            lines.add(executor.submit(() -> "object " + object.key() + " " + readWriter(s3.getObjectAsBytes(get -> get.bucket(bucket).key(object.key())).asByteArray())));
          }
          for (Future<String> line : lines) {
            OUTPUT.println(line.get());
          }
        }
      }
      case "scan-postgres" -> {
        for (JsonNode address : settings.get("databases")) {
          Connection connection = DriverManager.getConnection("jdbc:postgresql://" + address.asString() + "/postgres?user=postgres");
          connection.setAutoCommit(false);
          Statement statement = connection.createStatement();
          statement.setFetchSize(500);
          for (ResultSet rows = statement.executeQuery("SELECT id, payload FROM ledger"); rows.next(); ) {
            printPart(rows.getString(1), rows.getBytes(2));
          }
          connection.close();
        }
      }
      case "scan-kafka" -> {
        Admin admin = Admin.create(kafkaSettings);
        for (GroupListing group : admin.listGroups().all().get()) {
          if (!group.groupId().startsWith("idle")) {
            admin.listConsumerGroupOffsets(group.groupId()).partitionsToOffsetAndMetadata().get()
                .forEach((_, offset) -> OUTPUT.println("offset " + group.groupId() + " " + offset.offset()));
          }
        }
        kafkaSettings.putAll(Map.of("max.poll.records", settings.get("large_message_bytes").asInt() > 8_000_000 ? 1 : 20_000, "auto.offset.reset", "earliest"));
        Consumer<String, byte[]> consumer = new KafkaConsumer<>(kafkaSettings, new StringDeserializer(), new ByteArrayDeserializer());
        List<TopicPartition> partitions = IntStream.range(0, partitionCount + compactedCount)
            .mapToObj(index -> index < partitionCount ? new TopicPartition(TOPIC, index) : new TopicPartition("state", index - partitionCount)).toList();
        Map<String, String> writersByKey = new HashMap<>();
        consumer.assign(partitions);
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
        while (partitions.stream().anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
          for (ConsumerRecord<String, byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
            if (record.topic().equals(TOPIC)) {
              printPart(record.key(), record.value());
            } else {
              writersByKey.compute(record.key(), (_, _) -> record.value() == null ? null : readWriter(record.value()));
            }
          }
        }
        writersByKey.forEach((key, writer) -> OUTPUT.println("object " + key + " " + writer));
      }
      case "create-groups" -> {
        Admin admin = Admin.create(kafkaSettings);
        for (int group = 0; group < settings.get("idle_group_count").asInt(); group++) {
          admin.alterConsumerGroupOffsets("idle-" + group, IntStream.range(0, partitionCount).boxed()
              .collect(Collectors.toMap(index -> new TopicPartition(TOPIC, index), _ -> new OffsetAndMetadata(ThreadLocalRandom.current().nextLong(1L << 30))))).all().get();
        }
      }
      default -> throw new IllegalArgumentException("unknown command " + arguments[0]);
    }
    OUTPUT.flush();
    System.exit(0);
  }
}
