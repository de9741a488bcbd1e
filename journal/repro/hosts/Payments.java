import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import software.amazon.awssdk.auth.credentials.*;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.http.apache5.*;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.*;
import tools.jackson.databind.JsonNode;

/** The content of payments, as a function of the seed, with the sizes of workloads/peak.toml. */
record Payments(long seed, int transactionCount) {
  static final String TOPIC = "settlement";
  static final int ROW_COUNT = 30;
  static final int MESSAGE_COUNT = 75;

  static Payments fromSettings(JsonNode settings) {
    return new Payments(settings.get("seed").asLong(), settings.get("transaction_count").asInt());
  }

  /** A fifth of the rows of a transaction are updates of balances. */
  int getBalanceRowCount() {
    return ROW_COUNT / transactionCount / 5;
  }

  int getLedgerRowCount() {
    return ROW_COUNT / transactionCount - getBalanceRowCount();
  }

  static String formatReceiptKey(long payment) {
    return "%02x/%d".formatted(payment % 251, payment);
  }

  byte[] createReceipt(long payment) {
    return createPayload(payment, 0, 20_000, 0.6, 0.95);
  }

  byte[] createRow(long payment, int step, int rowIndex) {
    return createPayload(payment, 100 + step * ROW_COUNT + rowIndex, 300, 0.4, 0.5);
  }

  /** Starts with {@code payment} and {@code messageIndex}. */
  byte[] createMessage(long payment, int messageIndex) {
    return ByteBuffer.wrap(createPayload(payment, 1 + messageIndex, 200, 0.4, 0.4))
        .putLong(payment).put((byte) messageIndex).array();
  }

  private byte[] createPayload(long payment, int index, int meanBytes, double sigma, double randomFraction) {
    SplittableRandom random = new SplittableRandom(seed + payment * 1024 + index);
    int size = Math.max(16, (int) (meanBytes * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2)));
    byte[] randomBytes = new byte[(int) (size * randomFraction)];
    random.nextBytes(randomBytes);
    return Arrays.copyOf(randomBytes, size);
  }

  /** Uses none of the SDK's default providers. */
  static S3ClientBuilder createS3Builder(JsonNode settings, String endpoint) {
    return S3Client.builder()
        .endpointOverride(URI.create(endpoint))
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .defaultsMode(DefaultsMode.STANDARD)
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
        .overrideConfiguration(overrides -> overrides.defaultProfileFile(ProfileFile.aggregator().build()))
        .credentialsProvider(StaticCredentialsProvider.create(
            AwsBasicCredentials.create("root", settings.get("secret_key").asString())))
        .httpClientBuilder(Apache5HttpClient.builder().maxConnections(64)
            .connectionAcquisitionTimeout(Duration.ofMinutes(1)).socketTimeout(Duration.ofMinutes(1))
            .proxyConfiguration(ProxyConfiguration.builder()
                .useEnvironmentVariableValues(false).useSystemPropertyValues(false).build()));
  }
}
