import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.*;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.s3client.S3Tracker;
import java.io.*;
import java.nio.file.*;
import java.sql.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;
import org.postgresql.ds.PGSimpleDataSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.*;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends random requests through the Java wrappers until standard input ends. Each line of the history has the id, context,
 * kind, start, end, acknowledgement, write and reads of a request. Wait tokens go to standard output.
 */
public final class RecordedLoad {
  static JsonNode settings;
  static PrintWriter history;
  static Producer<String, byte[]> producer;
  static S3Client s3;
  static Map<String, Object> kafkaSettings;
  static volatile boolean isFinished;
  static final List<BlockingQueue<Optional<Connection>>> pools = new ArrayList<>();
  static final List<String> kinds = new ArrayList<>();

  final String name;
  final SplittableRandom random;
  final Deque<String> ownKeys = new ArrayDeque<>();
  final Deque<String> ownStateKeys = new ArrayDeque<>();
  Producer<String, byte[]> transactional;
  Consumer<String, byte[]> consumer;
  TopicPartition consumedPartition;
  long consumedOffset;
  String write;
  List<String> reads;

  RecordedLoad(String name) {
    this.name = name;
    random = new SplittableRandom(settings.get("seed").asLong() * 1_000_003 + name.hashCode());
  }

  static int getInt(String key) {
    return settings.get(key).asInt();
  }

  static long getMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }

  public static void main(String[] arguments) throws Exception {
    settings = new JsonMapper().readTree(arguments[0]);
    history = new PrintWriter(Files.newBufferedWriter(Path.of("history-" + arguments[1])));
    for (String entry : settings.get("mix").asString().split(",")) {
      kinds.addAll(Collections.nCopies(Integer.parseInt(entry.split(":")[1]), entry.split(":")[0]));
    }
    kafkaSettings = Map.of("bootstrap.servers", settings.get("kafka").asString());
    producer = createProducer(Map.of());
    S3Tracker tracker = new S3Tracker(kafkaSettings, Set.of("objects"));
    s3 = tracker.buildClient(ServerTool.createS3Builder(settings));
    for (JsonNode _ : settings.get("databases")) {
      pools.add(new ArrayBlockingQueue<>(8, false, Collections.nCopies(8, Optional.empty())));
    }
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < getInt("thread_count"); index++) {
      RecordedLoad client = new RecordedLoad(arguments[1] + "x" + index);
      threads.add(Thread.ofPlatform().start(() -> client.runRequests(arguments[1])));
    }
    System.in.read();
    isFinished = true;
    Instant deadline = Instant.now().plusSeconds(40);
    for (Thread thread : threads) {
      thread.join(Math.max(1, Duration.between(Instant.now(), deadline).toMillis()));
    }
    history.flush();
    tracker.close();
    System.exit(0);
  }

  static Producer<String, byte[]> createProducer(Map<String, Object> overrides) {
    Map<String, Object> values = new HashMap<>(kafkaSettings);
    values.putAll(Map.of("key.serializer", StringSerializer.class, "value.serializer", ByteArraySerializer.class, "batch.size", getInt("batch_bytes"),
        "max.request.size", Math.max(8_000_000, getInt("large_message_bytes") + 1_000_000), "buffer.memory", Math.max(128 << 20, 2 * getInt("large_message_bytes")), "request.timeout.ms", 5000, "compression.type", settings.get("compression").asString()));
    values.putAll(overrides);
    return new TrackedProducer<>(values);
  }

  /** Even processes have a context for each thread, which is sometimes handed over by a token. Odd ones share one. */
  void runRequests(String process) {
    boolean isShared = Integer.parseInt(process) % 2 == 1;
    DependencyContext context = isShared ? DependencyContext.getCurrent() : new DependencyContext();
    for (int index = 0; !isFinished; index++) {
      String id = name + "-" + index;
      String kind = kinds.get(random.nextInt(kinds.size()));
      write = "-";
      reads = new ArrayList<>();
      if (!isShared && random.nextInt(20) == 0) {
        String token = context.exportToken();
        context = new DependencyContext();
        context.importToken(token);
      }
      long startMicros = getMicros();
      boolean isAcknowledged = false;
      try (var _ = context.makeCurrent()) {
        sendRequest(id, kind);
        isAcknowledged = true;
      } catch (Exception e) {
        System.err.println(id + " " + kind + " failed: " + e);
      }
      history.println(String.join(" ", id, isShared ? process : name, kind, "" + startMicros, "" + getMicros(), isAcknowledged ? "1" : "0", write, String.join(",", reads)));
      try {
        Thread.sleep(isAcknowledged ? getInt("pause_ms") : 300);
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  int selectSkewed(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }

  byte[] createPayload(String id, String kind) {
    int size = !kind.equals("state") && random.nextInt(1000) < getInt("large_per_mille") ? getInt("large_" + kind + "_bytes") : getInt(kind + "_bytes");
    return ServerTool.createPayload(id, size / 2 + random.nextInt(size / 2), getInt("random_percent"), random);
  }

  void sendRequest(String id, String kind) throws Exception {
    switch (kind) {
      case "insert", "rollback", "select" -> sendSql(id, kind);
      case "send" -> sendMessages(producer, id, getInt("message_count"));
      case "update", "create", "tombstone" -> sendState(producer, id, kind);
      case "commit", "abort" -> {
        try {
          if (transactional == null) {
            transactional = createProducer(Map.of("transactional.id", name, "transaction.timeout.ms", 30_000));
            transactional.initTransactions();
          }
          transactional.beginTransaction();
          if (getInt("compacted_partition_count") > 0 && random.nextBoolean()) {
            sendState(transactional, id, "update");
          } else {
            sendMessages(transactional, id, getInt("transaction_message_count"));
          }
          if (kind.equals("commit")) {
            transactional.commitTransaction();
          } else {
            transactional.abortTransaction();
          }
        } catch (Exception e) {
          transactional.close(Duration.ZERO);
          transactional = null;
          throw e;
        }
      }
      case "poll" -> {
        if (consumer == null) {
          Map<String, Object> values = new HashMap<>(kafkaSettings);
          values.putAll(Map.of("group.id", name, "enable.auto.commit", false, "isolation.level", random.nextBoolean() ? "read_committed" : "read_uncommitted",
              "max.poll.records", 50, "fetch.max.wait.ms", 50, "max.partition.fetch.bytes", 65536));
          consumer = new TrackedConsumer<>(values, new StringDeserializer(), new ByteArrayDeserializer());
          consumedPartition = new TopicPartition(ServerTool.TOPIC, selectSkewed(getInt("partition_count")));
          consumer.assign(List.of(consumedPartition));
        }
        for (ConsumerRecord<String, byte[]> record : consumer.poll(Duration.ofMillis(60))) {
          consumedOffset = Math.max(consumedOffset, record.offset() + 1);
          reads.add(record.key());
        }
        if (!reads.isEmpty()) {
          consumer.seekToEnd(List.of(consumedPartition));
        }
      }
      case "offset" -> {
        if (consumedOffset > 0) {
          write = "offset:" + name + ":" + consumedOffset;
          consumer.commitSync(Map.of(consumedPartition, new OffsetAndMetadata(consumedOffset)));
        }
      }
      case "wait" -> {
        if (DependencyContext.getCurrent().getDependencyCount() > 0) {
          System.out.println(id + " " + DependencyContext.getCurrent().exportWaitToken());
        }
      }
      default -> sendObjectRequest(id, kind);
    }
  }

  void sendMessages(Producer<String, byte[]> sender, String id, int count) throws Exception {
    write = "messages:" + count;
    List<Future<RecordMetadata>> replies = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      replies.add(sender.send(new ProducerRecord<>(ServerTool.TOPIC, selectSkewed(getInt("partition_count")), id + "." + index, createPayload(id, "message"))));
    }
    for (Future<RecordMetadata> reply : replies) {
      reply.get();
    }
  }

  /** The history treats a key of the compacted topic like an object. */
  void sendState(Producer<String, byte[]> sender, String id, String kind) throws Exception {
    String key = switch (kind) {
      case "update" -> "state/" + selectSkewed(getInt("hot_key_count"));
      case "create" -> "state/" + id;
      default -> ownStateKeys.pollFirst();
    };
    if (key != null) {
      write = (kind.equals("tombstone") ? "delete:" : "object:") + key;
      sender.send(new ProducerRecord<>("state", key, kind.equals("tombstone") ? null : createPayload(id, "state"))).get();
    }
    if (kind.equals("create")) {
      ownStateKeys.add(key);
    }
  }

  void sendSql(String id, String kind) throws Exception {
    int shard = selectSkewed(pools.size());
    Connection connection = pools.get(shard).take().orElse(null);
    try {
      if (connection == null) {
        PGSimpleDataSource plain = new PGSimpleDataSource();
        plain.setUrl("jdbc:postgresql://" + settings.get("databases").get(shard).asString()
            + "/postgres?user=postgres&sslmode=disable&targetServerType=primary&connectTimeout=2&socketTimeout=20&hostRecheckSeconds=1");
        connection = new TrackingDataSource(plain).getConnection();
      }
      connection.setAutoCommit(!kind.equals("rollback") && random.nextBoolean());
      if (kind.equals("select")) {
        try (PreparedStatement statement = connection.prepareStatement("SELECT writer FROM hot WHERE key = ?")) {
          statement.setInt(1, selectSkewed(200));
          for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
            reads.add(rows.getString(1) + ".0");
          }
        }
      } else {
        write = "rows:2";
        try (PreparedStatement statement = connection.prepareStatement("WITH updated AS (INSERT INTO hot VALUES (?, ?) ON CONFLICT (key) DO UPDATE SET"
            + " writer = excluded.writer) INSERT INTO ledger VALUES (?, ?), (?, ?)")) {
          statement.setInt(1, selectSkewed(200));
          statement.setString(2, id);
          for (int index = 0; index < 2; index++) {
            statement.setString(3 + 2 * index, id + "." + index);
            statement.setBytes(4 + 2 * index, createPayload(id, "row"));
          }
          statement.executeUpdate();
        }
      }
      if (kind.equals("rollback")) {
        connection.rollback();
      } else if (!connection.getAutoCommit()) {
        connection.commit();
      }
    } catch (SQLException e) {
      Connection failed = connection;
      connection = null;
      if (failed != null) {
        failed.close();
      }
      throw e;
    } finally {
      pools.get(shard).add(Optional.ofNullable(connection));
    }
  }

  void sendObjectRequest(String id, String kind) {
    String hotKey = "hot/" + selectSkewed(getInt("hot_key_count")) + "/value";
    String key = kind.equals("overwrite") ? hotKey : "new/" + name + "/" + id;
    if (kind.equals("get")) {
      try {
        reads.add(ServerTool.readWriter(s3.getObjectAsBytes(get -> get.bucket("objects").key(hotKey)).asByteArray()) + ".0");
      } catch (NoSuchKeyException _) {
        // The key has no version yet.
      }
    } else if (kind.equals("list")) {
      String prefix = "new/" + random.nextInt(getInt("process_count")) + "x" + random.nextInt(getInt("thread_count")) + "/";
      s3.listObjectsV2(list -> list.bucket("objects").prefix(prefix)).contents().forEach(object -> reads.add(object.key().substring(prefix.length()) + ".0"));
    } else if (kind.equals("delete")) {
      if (!ownKeys.isEmpty()) {
        String deletedKey = ownKeys.removeLast();
        write = "delete:" + deletedKey;
        s3.deleteObject(delete -> delete.bucket("objects").key(deletedKey));
      }
    } else {
      write = "object:" + key;
      RequestBody body = RequestBody.fromBytes(createPayload(id, "object"));
      if (kind.equals("multipart")) {
        String upload = s3.createMultipartUpload(create -> create.bucket("objects").key(key)).uploadId();
        String tag = s3.uploadPart(part -> part.bucket("objects").key(key).uploadId(upload).partNumber(1), body).eTag();
        s3.completeMultipartUpload(complete -> complete.bucket("objects").key(key).uploadId(upload)
            .multipartUpload(parts -> parts.parts(CompletedPart.builder().partNumber(1).eTag(tag).build())));
      } else {
        s3.putObject(put -> put.bucket("objects").key(key), body);
      }
      if (!kind.equals("overwrite")) {
        ownKeys.add(key);
      }
    }
  }
}
