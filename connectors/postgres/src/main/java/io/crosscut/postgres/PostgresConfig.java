package io.crosscut.postgres;

import static io.crosscut.connector.config.KeyConstraints.require;

import io.crosscut.connector.config.KeyConstraints;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@code [[postgres]]} table: a primary and its replicas. See docs/reference/postgres.md. */
public record PostgresConfig(
    String name,
    String host,
    List<Address> addresses,
    String user,
    @Nullable Path passwordFile,
    Path spoolDirectory,
    @Nullable String database,
    @Nullable String sslMode,
    @Nullable Path sslRootCertificateFile,
    @Nullable Path sslCertificateFile,
    @Nullable Path sslKeyFile,
    @Nullable Integer timeoutMs,
    @Nullable Long newBaseWalBytes)
    implements SourceConfig {
  public static final String SERVICE = "postgres";

  private static final int DEFAULT_TIMEOUT_MS = 2000;
  private static final long MIN_DEFAULT_WAL_BYTES = 1L << 30;

  /** So base backups add a quarter to the link's bytes, and a restore replays four times one. */
  private static final long DEFAULT_WAL_BYTES_PER_BASE_BYTE = 4;

  private static final List<String> SSL_MODES =
      List.of("verify-full", "verify-ca", "require", "prefer", "disable");
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("localhost|127(\\.\\d{1,3}){3}|\\[::1]");

  @Override
  public String service() {
    return SERVICE;
  }

  @Override
  public List<String> streams() {
    return List.of(SERVICE + "/" + name);
  }

  @Override
  public String getHost() {
    return host;
  }

  /** Names no address, because the list changes with the replicas. Markers identify the server. */
  @Override
  public String describeLocation() {
    return "PostgreSQL source " + name;
  }

  @Override
  public void validateKeys() {
    require(
        !addresses.isEmpty(), "addresses", "is empty; list the primary and each of its replicas");
    require(
        Set.copyOf(addresses).size() == addresses.size(),
        "addresses",
        "repeats an address; list each server once");
    require(
        sslMode == null || SSL_MODES.contains(sslMode),
        "ssl_mode",
        "is '%s'; use one of %s",
        String.valueOf(sslMode),
        SSL_MODES);
    require(
        (sslCertificateFile == null) == (sslKeyFile == null),
        sslKeyFile == null ? "ssl_certificate_file" : "ssl_key_file",
        "is set alone; set both ssl_certificate_file and ssl_key_file, or neither");
    KeyConstraints.requireAtLeast("timeout_ms", timeoutMs, 100);
    KeyConstraints.requireAtLeast(
        "new_base_wal_bytes", newBaseWalBytes, KeyConstraints.MIN_LIMIT_BYTES);
  }

  public String getDatabaseName() {
    return Objects.requireNonNullElse(database, "postgres");
  }

  public String selectSslMode(Address address) {
    return Objects.requireNonNullElse(
        sslMode, LOOPBACK_HOST.matcher(address.host()).matches() ? "prefer" : "verify-full");
  }

  /** Returns how much WAL after a base backup of {@code baseBytes} makes the next one due. */
  public long computeNewBaseWalBytes(long baseBytes) {
    return Objects.requireNonNullElse(
        newBaseWalBytes,
        Math.max(MIN_DEFAULT_WAL_BYTES, DEFAULT_WAL_BYTES_PER_BASE_BYTE * baseBytes));
  }

  public Duration getTimeout() {
    return Duration.ofMillis(Objects.requireNonNullElse(timeoutMs, DEFAULT_TIMEOUT_MS));
  }
}
