package io.crosscut.s3;

import static io.crosscut.connector.config.KeyConstraints.require;
import static io.crosscut.connector.config.KeyConstraints.requireAtLeast;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Address;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An {@code [[s3]]} table: one versioned bucket. docs/reference/s3.md describes the keys. */
public record S3Config(
    String name,
    String host,
    String bucket,
    List<String> endpoints,
    String region,
    Path credentialsFile,
    @Nullable Path caFile,
    List<Address> journalServers,
    @Nullable Path journalPropertiesFile,
    @Nullable Integer requestTimeoutS,
    @Nullable Integer listingIntervalS,
    @Nullable Integer listingVersionsPerS,
    @Nullable Integer maxUploadS)
    implements SourceConfig {
  static final String SERVICE = "s3";

  @Override
  public String service() {
    return SERVICE;
  }

  @Override
  public List<String> streams() {
    return List.of("s3/" + name);
  }

  @Override
  public String getHost() {
    return host;
  }

  @Override
  public String describeLocation() {
    return "bucket " + bucket;
  }

  public Duration getRequestTimeout() {
    return Duration.ofSeconds(requireNonNullElse(requestTimeoutS, 5));
  }

  public Duration getListingInterval() {
    return Duration.ofSeconds(requireNonNullElse(listingIntervalS, 10));
  }

  public int getListingVersionsPerS() {
    return requireNonNullElse(listingVersionsPerS, 5_000);
  }

  public int getMaxUploadS() {
    return requireNonNullElse(maxUploadS, 900);
  }

  @Override
  public void validateKeys() {
    require(
        bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]"),
        "bucket",
        "is '%s'; set it to the bucket's name: 3 to 63 lowercase letters, digits, dots and hyphens",
        bucket);
    require(!endpoints.isEmpty(), "endpoints", "is empty; list the URL of each node");
    // The message omits the value, which may have a password.
    require(
        endpoints.stream().allMatch(S3Config::isEndpoint),
        "endpoints",
        "has an entry that is not of the form https://HOST[:PORT] or http://HOST[:PORT]");
    require(!region.isBlank(), "region", "is empty; MinIO's default is us-east-1");
    require(
        !journalServers.isEmpty(), "journal_servers", "is empty; list Kafka brokers as HOST:PORT");
    requireAtLeast("request_timeout_s", requestTimeoutS, 1);
    requireAtLeast("listing_interval_s", listingIntervalS, 1);
    requireAtLeast("listing_versions_per_s", listingVersionsPerS, 1);
    requireAtLeast("max_upload_s", maxUploadS, 1);
  }

  private static boolean isEndpoint(String text) {
    try {
      return text.matches("https?://[^/@?#]+/?") && new URI(text).getHost() != null;
    } catch (URISyntaxException e) {
      return false;
    }
  }
}
