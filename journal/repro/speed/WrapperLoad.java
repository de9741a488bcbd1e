import com.sun.management.OperatingSystemMXBean;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.s3client.S3Tracker;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.postgresql.ds.PGSimpleDataSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * One process that writes rows, messages and objects at fixed rates, with skewed keys. It prints each
 * service's achieved rate and latency, from the start of a call to its acknowledgement.
 */
public final class WrapperLoad {
  private interface Write {
    void runWrite() throws Exception;
  }

  /** "plain", or the scope of a context: "process" or "thread". */
  private static final String MODE = System.getProperty("mode");

  private static final boolean IS_PLAIN = MODE.equals("plain");
  private static final int ROWS_PER_COMMIT = Integer.getInteger("rowsPerCommit", 1);
  private static final Recorder COMMITS = new Recorder(3);
  private static final Recorder MESSAGES = new Recorder(3);
  private static final Recorder UPLOADS = new Recorder(3);
  private static final LongAdder TOKENLESS_UPLOADS = new LongAdder();
  private static final Properties SERVERS = new Properties();
  private static final List<Connection> MONITORS = new ArrayList<>();

  /** Takes the file of WrapperServers, and the commits, messages and uploads a second. */
  public static void main(String[] arguments) throws Exception {
    SERVERS.load(Files.newInputStream(Path.of(arguments[0])));
    startCommits(Integer.parseInt(arguments[1]));
    Producer<byte[], byte[]> producer = startMessages(Integer.parseInt(arguments[2]));
    startUploads(Integer.parseInt(arguments[3]));
    Thread.sleep(1000L * Integer.getInteger("warmUpS", 12));
    for (int index = 0; index < Integer.getInteger("intervalCount", 1); index++) {
      measureInterval(producer);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void measureInterval(Producer<?, ?> producer) throws Exception {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long walBytes = -readWalBytes();
    double sentBytes = -readSentBytes(producer);
    long cpuNanos = -system.getProcessCpuTime();
    List.of(COMMITS, MESSAGES, UPLOADS).forEach(Recorder::reset);
    TOKENLESS_UPLOADS.reset();
    int durationS = Integer.getInteger("durationS", 8);
    Thread.sleep(1000L * durationS);
    Histogram commits = COMMITS.getIntervalHistogram();
    Histogram messages = MESSAGES.getIntervalHistogram();
    Histogram uploads = UPLOADS.getIntervalHistogram();
    cpuNanos += system.getProcessCpuTime();
    sentBytes += readSentBytes(producer);
    walBytes += readWalBytes();
    System.out.printf("%s | pg %s %d B | kafka %s %.0f B | s3 %s %d tokenless | %.2f cores%n", MODE,
        formatLatency(commits, durationS), walBytes / Math.max(1, commits.getTotalCount()),
        formatLatency(messages, durationS), sentBytes / Math.max(1, messages.getTotalCount()),
        formatLatency(uploads, durationS), TOKENLESS_UPLOADS.sum(), cpuNanos / 1e9 / durationS);
  }

  private static void startCommits(int rate) throws SQLException {
    int shardCount = Integer.parseInt(SERVERS.getProperty("shardCount"));
    int threadsPerShard = Integer.getInteger("threadsPerShard", 1);
    for (int shard = 0; shard < shardCount; shard++) {
      String url = SERVERS.getProperty("shard" + shard);
      MONITORS.add(DriverManager.getConnection(url));
      MONITORS.getLast().createStatement().execute("TRUNCATE ledger");
      PGSimpleDataSource plain = new PGSimpleDataSource();
      plain.setUrl(url);
      DataSource source = IS_PLAIN ? plain : new TrackingDataSource(plain);
      for (int index = 0; index < threadsPerShard; index++) {
        Connection connection = source.getConnection();
        connection.setAutoCommit(!Boolean.getBoolean("callsCommit"));
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO ledger (payload) SELECT ? FROM generate_series(1, " + ROWS_PER_COMMIT + ")");
        startWriter((double) rate / shardCount / threadsPerShard, () -> {
          insert.setBytes(1, createPayload(200));
          long startNanos = System.nanoTime();
          insert.executeUpdate();
          if (!connection.getAutoCommit()) {
            connection.commit();
          }
          COMMITS.recordValue(System.nanoTime() - startNanos);
        });
      }
    }
  }

  private static Producer<byte[], byte[]> startMessages(int rate) {
    if (rate == 0) {
      return null;
    }
    Map<String, Object> configs = new HashMap<>(Map.of("bootstrap.servers", SERVERS.getProperty("kafka")));
    System.getProperties().stringPropertyNames().stream().filter(name -> name.startsWith("kafka."))
        .forEach(name -> configs.put(name.substring("kafka.".length()), System.getProperty(name)));
    ByteArraySerializer serializer = new ByteArraySerializer();
    Producer<byte[], byte[]> producer =
        IS_PLAIN ? new KafkaProducer<>(configs, serializer, serializer) : new TrackedProducer<>(configs, serializer, serializer);
    for (int index = 0; index < 16; index++) {
      startWriter(rate / 16.0, () -> {
        byte[] key = Integer.toString((int) Math.pow(1e6, ThreadLocalRandom.current().nextDouble())).getBytes();
        var record = new ProducerRecord<>("settlement", key, createPayload(200));
        long startNanos = System.nanoTime();
        producer.send(record, (_, failure) -> {
          if (failure == null) {
            MESSAGES.recordValue(System.nanoTime() - startNanos);
          } else {
            failure.printStackTrace();
          }
        });
      });
    }
    return producer;
  }

  private static void startUploads(int rate) {
    if (rate == 0) {
      return;
    }
    S3ClientBuilder builder = S3Client.builder().region(Region.US_EAST_1).forcePathStyle(true)
        .endpointOverride(URI.create(SERVERS.getProperty("endpoint")))
        .credentialsProvider(StaticCredentialsProvider.create(
            AwsBasicCredentials.create(SERVERS.getProperty("accessKey"), SERVERS.getProperty("secretKey"))))
        .overrideConfiguration(override -> override.addExecutionInterceptor(new ExecutionInterceptor() {
          @Override
          public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
            if (!IS_PLAIN && context.httpRequest().firstMatchingHeader("x-amz-meta-crosscut-token").isEmpty()) {
              TOKENLESS_UPLOADS.increment();
            }
          }
        }));
    S3Client client = IS_PLAIN
        ? builder.build()
        : new S3Tracker(Map.of("bootstrap.servers", SERVERS.getProperty("kafka")), Set.of("receipts")).buildClient(builder);
    for (int index = 0; index < 32; index++) {
      startWriter(rate / 32.0, () -> {
        RequestBody body = RequestBody.fromBytes(createPayload(20_000));
        String key = "receipt/" + UUID.randomUUID();
        long startNanos = System.nanoTime();
        client.putObject(request -> request.bucket("receipts").key(key), body);
        UPLOADS.recordValue(System.nanoTime() - startNanos);
      });
    }
  }

  /** Arrivals are a Poisson process. A writer drops the arrivals that are over 100 ms late. */
  private static void startWriter(double rate, Write write) {
    if (rate == 0) {
      return;
    }
    Thread.ofPlatform().daemon().start(() -> {
      try (var _ = (MODE.equals("thread") ? new DependencyContext() : DependencyContext.getCurrent()).makeCurrent()) {
        for (long dueNanos = System.nanoTime(); ; write.runWrite()) {
          dueNanos = Math.max(dueNanos, System.nanoTime() - 100_000_000)
              + (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / rate);
          if (dueNanos > System.nanoTime()) {
            LockSupport.parkNanos(Math.max(500_000, dueNanos - System.nanoTime()));
          }
        }
      } catch (Exception e) {
        e.printStackTrace();
        Runtime.getRuntime().halt(1);
      }
    });
  }

  private static byte[] createPayload(int byteCount) {
    byte[] payload = new byte[byteCount];
    ThreadLocalRandom.current().nextBytes(payload);
    return payload;
  }

  private static long readWalBytes() throws SQLException {
    long byteCount = 0;
    for (Connection monitor : MONITORS) {
      ResultSet row = monitor.createStatement().executeQuery("SELECT pg_current_wal_insert_lsn() - '0/0'");
      row.next();
      byteCount += row.getLong(1);
    }
    return byteCount;
  }

  private static double readSentBytes(Producer<?, ?> producer) {
    return producer == null ? 0 : producer.metrics().entrySet().stream()
        .filter(entry -> entry.getKey().name().equals("outgoing-byte-total") && entry.getKey().group().equals("producer-metrics"))
        .mapToDouble(entry -> (double) entry.getValue().metricValue()).sum();
  }

  /** Returns the rate, and the median and the 99th percentile in ms. */
  private static String formatLatency(Histogram latencies, int durationS) {
    return "%d/s %.2f %.2f".formatted(latencies.getTotalCount() / durationS,
        latencies.getValueAtPercentile(50) / 1e6, latencies.getValueAtPercentile(99) / 1e6);
  }
}
