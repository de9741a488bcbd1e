import io.crosscut.externalclient.DependencyContext;
import io.crosscut.s3client.S3Tracker;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import software.amazon.awssdk.auth.credentials.*;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.*;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.*;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/**
 * Writes to the bucket "receipts" at a fixed rate, and prints the number of writes and the seconds.
 * Arguments: endpoint, secret key, Kafka servers, key pattern, writes a second, count, object bytes, key prefix.
 */
public class UploadLoad {
  static final String BUCKET = "receipts";
  static final int THREAD_COUNT = 96;

  public static void main(String[] arguments) throws Exception {
    String pattern = arguments[3];
    int ratePerS = Integer.parseInt(arguments[4]);
    int count = Integer.parseInt(arguments[5]);
    int size = Integer.parseInt(arguments[6]);
    String prefix = arguments[7];
    S3ClientBuilder builder = S3Client.builder().endpointOverride(URI.create(arguments[0])).forcePathStyle(true)
        .region(Region.US_EAST_1).defaultsMode(DefaultsMode.STANDARD)
        .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
        .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("root", arguments[1])))
        .httpClientBuilder(Apache5HttpClient.builder().maxConnections(THREAD_COUNT).socketTimeout(Duration.ofMinutes(3))
            .proxyConfiguration(ProxyConfiguration.builder().useEnvironmentVariableValues(false).useSystemPropertyValues(false).build()));
    try (S3Tracker tracker = new S3Tracker(Map.of("bootstrap.servers", arguments[2]), Set.of(BUCKET))) {
      S3Client client = pattern.equals("unwrapped") ? builder.build() : tracker.buildClient(builder);
      if (pattern.equals("batch_delete")) {
        // Every hundredth key, so that no listing covers two of them.
        List<ObjectIdentifier> keys = IntStream.range(0, count)
            .mapToObj(index -> ObjectIdentifier.builder().key(prefix + "%08d".formatted(100 * index)).build()).toList();
        try (var _ = new DependencyContext().makeCurrent()) {
          System.out.println(client.deleteObjects(r -> r.bucket(BUCKET).delete(batch -> batch.objects(keys))).deleted().size() + " 0");
        }
        return;
      }
      byte[] randomBytes = new byte[size + (256 << 20)];
      new SplittableRandom().nextBytes(randomBytes);
      AtomicInteger nextIndex = new AtomicInteger();
      long startNanos = System.nanoTime();
      Callable<Object> worker = () -> {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        for (int index; (index = nextIndex.getAndIncrement()) < count; ) {
          LockSupport.parkNanos(startNanos + index * 1_000_000_000L / ratePerS - System.nanoTime());
          // Skewed: 10% overwrite one of 1,000 keys, with a log-uniform rank, and 5% delete an earlier key.
          int percentile = pattern.equals("skewed") ? random.nextInt(100) : 100;
          boolean isDeletion = percentile >= 10 && percentile < 15 && index > 1000;
          String key = percentile < 10 ? "hot/" + (int) Math.pow(1000, random.nextDouble())
              : prefix + "%08d".formatted(isDeletion ? random.nextInt(index - 1000) : index);
          int offset = random.nextInt(256 << 20);
          try (var _ = new DependencyContext().makeCurrent()) {
            if (isDeletion) {
              client.deleteObject(r -> r.bucket(BUCKET).key(key));
            } else {
              client.putObject(r -> r.bucket(BUCKET).key(key), RequestBody.fromContentProvider(
                  () -> new ByteArrayInputStream(randomBytes, offset, size), size, "application/pdf"));
            }
          }
        }
        return null;
      };
      try (ExecutorService executor = Executors.newCachedThreadPool()) {
        for (Future<Object> result : executor.invokeAll(Collections.nCopies(THREAD_COUNT, worker))) {
          result.get();
        }
      }
      System.out.println(count + " " + (System.nanoTime() - startNanos) / 1e9);
    }
  }
}
