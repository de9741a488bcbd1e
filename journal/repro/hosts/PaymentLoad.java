import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.s3client.S3Tracker;
import java.io.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.postgresql.ds.PGSimpleDataSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.*;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs payments with Poisson arrivals, each in its own context: a receipt, then transactions on
 * the shards of Zipf-distributed merchants one after another, then the settlement messages.
 *
 * <p>The argument is the settings in JSON. It prints "ready", and reads the start time from standard
 * input. Each line of {@code history_file} has a payment's id, its arrival time, and the time of each
 * step's acknowledgement, on the monotonic clock. A payment that failed or was dropped has fewer times.
 */
public final class PaymentLoad {
  private static final int MERCHANT_COUNT = 100_000;
  private static final int MAX_RUNNING_PAYMENTS = 1000;
  private static final String WRITE_ROWS = """
      WITH updated AS (
        INSERT INTO balance SELECT ?, slot, 1, ? FROM unnest(?::int[]) AS slot
        ON CONFLICT (merchant, slot) DO UPDATE SET update_count = balance.update_count + 1, payload = excluded.payload)
      INSERT INTO ledger SELECT ?, ?, ordinality - 1, payload FROM unnest(?::bytea[]) WITH ORDINALITY AS payload""";

  private final Payments payments;
  private final double[] cumulativeWeights = new double[MERCHANT_COUNT];
  private final List<BlockingQueue<PreparedStatement>> statementsByShard = new ArrayList<>();
  private final List<String> buckets = new ArrayList<>();
  private final List<S3Client> s3Clients = new ArrayList<>();
  private final List<Producer<byte[], byte[]>> producers = new ArrayList<>();
  private final S3Tracker tracker;

  private PaymentLoad(JsonNode settings) throws Exception {
    payments = Payments.fromSettings(settings);
    Arrays.setAll(cumulativeWeights, rank -> 1.0 / (rank + 1));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    boolean isTracked = settings.get("is_tracked").asBoolean();
    for (JsonNode address : settings.get("databases")) {
      PGSimpleDataSource plain = new PGSimpleDataSource();
      plain.setUrl("jdbc:postgresql://" + address.asString() + "/postgres?user=postgres&sslmode=disable");
      DataSource dataSource = isTracked ? new TrackingDataSource(plain) : plain;
      BlockingQueue<PreparedStatement> statements = new ArrayBlockingQueue<>(settings.get("connection_count").asInt());
      while (statements.remainingCapacity() > 0) {
        statements.add(dataSource.getConnection().prepareStatement(WRITE_ROWS));
      }
      statementsByShard.add(statements);
    }
    Map<String, Object> kafkaSettings = Map.of("bootstrap.servers", settings.get("kafka").asString());
    buckets.addAll(settings.get("buckets").propertyNames());
    tracker = isTracked ? new S3Tracker(kafkaSettings, Set.copyOf(buckets)) : null;
    for (String bucket : buckets) {
      S3ClientBuilder builder = Payments.createS3Builder(settings, settings.get("buckets").get(bucket).asString());
      s3Clients.add(isTracked ? tracker.buildClient(builder) : builder.build());
    }
    Map<String, Object> producerSettings = new HashMap<>(kafkaSettings);
    producerSettings.putAll(Map.of("key.serializer", ByteArraySerializer.class, "value.serializer", ByteArraySerializer.class,
        "batch.size", 65536, "buffer.memory", 128 << 20));
    for (int index = 0; index < 2; index++) {
      producers.add(isTracked ? new TrackedProducer<>(producerSettings) : new KafkaProducer<>(producerSettings));
      producers.getLast().partitionsFor(Payments.TOPIC);
    }
  }

  public static void main(String[] arguments) throws Exception {
    JsonNode settings = new JsonMapper().readTree(arguments[0]);
    PaymentLoad load = new PaymentLoad(settings);
    System.out.println("ready");
    load.runLoad(settings, Long.parseLong(IO.readln()));
    System.exit(0);
  }

  /** The rate rises linearly during the first two thirds of {@code warm_up_s}. */
  private void runLoad(JsonNode settings, long startNanos) throws Exception {
    double ratePerS = settings.get("rate_per_s").asDouble();
    double warmUpS = settings.get("warm_up_s").asDouble();
    double endS = warmUpS + settings.get("duration_s").asDouble();
    long payment = settings.get("first_payment").asLong();
    SplittableRandom random = new SplittableRandom(payments.seed() - payment);
    Semaphore permits = new Semaphore(MAX_RUNNING_PAYMENTS);
    try (PrintWriter history = new PrintWriter(Files.newBufferedWriter(Path.of(settings.get("history_file").asString())));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (double timeS = 0; timeS < endS; payment++) {
        long arrivalNanos = startNanos + (long) (timeS * 1e9);
        while (System.nanoTime() < arrivalNanos) {
          LockSupport.parkNanos(arrivalNanos - System.nanoTime());
        }
        StringBuilder line = new StringBuilder(payment + " " + arrivalNanos);
        long id = payment;
        SplittableRandom paymentRandom = random.split();
        if (permits.tryAcquire()) {
          executor.execute(() -> {
            try (var _ = new DependencyContext().makeCurrent()) {
              runPayment(id, paymentRandom, line);
            } catch (Exception e) {
              System.err.println("payment " + id + " failed: " + e);
            }
            history.println(line);
            permits.release();
          });
        } else {
          history.println(line);
        }
        timeS += random.nextExponential() / (ratePerS * Math.clamp(1.5 * timeS / warmUpS, 0.05, 1));
      }
    }
    if (tracker != null) {
      tracker.close();
    }
  }

  private void runPayment(long payment, SplittableRandom random, StringBuilder line) throws Exception {
    int bucketIndex = random.nextInt(buckets.size());
    s3Clients.get(bucketIndex).putObject(put -> put.bucket(buckets.get(bucketIndex)).key(Payments.formatReceiptKey(payment)),
        RequestBody.fromBytes(payments.createReceipt(payment)));
    line.append(' ').append(System.nanoTime());
    for (int step = 0; step < payments.transactionCount(); step++) {
      writeRows(payment, step, random);
      line.append(' ').append(System.nanoTime());
    }
    Producer<byte[], byte[]> producer = producers.get(random.nextInt(producers.size()));
    CompletableFuture<Long> acknowledgement = new CompletableFuture<>();
    AtomicInteger pendingCount = new AtomicInteger(Payments.MESSAGE_COUNT);
    for (int index = 0; index < Payments.MESSAGE_COUNT; index++) {
      byte[] key = ByteBuffer.allocate(4).putInt(selectMerchant(random)).array();
      producer.send(new ProducerRecord<>(Payments.TOPIC, key, payments.createMessage(payment, index)), (_, failure) -> {
        if (failure != null) {
          acknowledgement.completeExceptionally(failure);
        } else if (pendingCount.decrementAndGet() == 0) {
          acknowledgement.complete(System.nanoTime());
        }
      });
    }
    long acknowledgedNanos = acknowledgement.get();
    line.append(' ').append(acknowledgedNanos);
  }

  private void writeRows(long payment, int step, SplittableRandom random) throws Exception {
    int merchant = selectMerchant(random);
    // A balance has 64 groups of rows, or the row lock of the busiest merchant would limit the load.
    int firstSlot = random.nextInt(64) * payments.getBalanceRowCount();
    BlockingQueue<PreparedStatement> statements = statementsByShard.get(merchant % statementsByShard.size());
    PreparedStatement statement = statements.take();
    try {
      statement.setInt(1, merchant);
      statement.setBytes(2, payments.createRow(payment, step, payments.getLedgerRowCount()));
      statement.setObject(3, IntStream.range(firstSlot, firstSlot + payments.getBalanceRowCount()).toArray());
      statement.setLong(4, payment);
      statement.setInt(5, step);
      statement.setObject(6, IntStream.range(0, payments.getLedgerRowCount())
          .mapToObj(index -> payments.createRow(payment, step, index)).toArray(byte[][]::new));
      statement.executeUpdate();
    } finally {
      statements.add(statement);
    }
  }

  private int selectMerchant(SplittableRandom random) {
    int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[MERCHANT_COUNT - 1]));
    return index < 0 ? -index - 1 : index;
  }
}
