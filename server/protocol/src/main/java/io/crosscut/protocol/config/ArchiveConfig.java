package io.crosscut.protocol.config;

import static io.crosscut.connector.config.KeyConstraints.require;
import static io.crosscut.connector.config.KeyConstraints.validateRetention;
import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [archive]} table. It has either {@code directory} or {@code url}, and the three keys
 * after {@code url} apply only to that.
 */
public record ArchiveConfig(
    @Nullable Path directory,
    @Nullable String url,
    @Nullable String region,
    @Nullable Path credentialsFile,
    @Nullable Path caFile,
    Path keyFile,
    @Nullable Double retentionS,
    @Nullable Boolean objectLock) {
  public static final String URL_FORM = "https://HOST[:PORT]/BUCKET[/PREFIX]";

  /** Creates a table without {@code object_lock}. */
  public ArchiveConfig(
      @Nullable Path directory,
      @Nullable String url,
      @Nullable String region,
      @Nullable Path credentialsFile,
      @Nullable Path caFile,
      Path keyFile,
      @Nullable Double retentionS) {
    this(directory, url, region, credentialsFile, caFile, keyFile, retentionS, null);
  }

  public static ArchiveConfig forDirectory(Path directory, Path keyFile) {
    return new ArchiveConfig(directory, null, null, null, null, keyFile, null);
  }

  /** Returns whether {@code text} has {@link #URL_FORM}, or that form with {@code http}. */
  public static boolean isValidUrl(String text) {
    try {
      return text.matches("https?://[^/@?#]+/[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](/[^/?#]+)*/?")
          && new URI(text).getHost() != null;
    } catch (URISyntaxException e) {
      return false;
    }
  }

  public String getRegion() {
    return requireNonNullElse(region, "us-east-1");
  }

  /** Returns the time for which an archived cut stays restorable at least. */
  public Duration getRetention() {
    return retentionS == null
        ? Duration.ofDays(35)
        : Duration.ofMillis(Math.round(retentionS * 1000));
  }

  public boolean usesObjectLock() {
    return requireNonNullElse(objectLock, false);
  }

  public String describeLocation() {
    return String.valueOf(directory == null ? url : directory);
  }

  void validateKeys(ClusterConfig cluster) {
    require(
        (directory == null) != (url == null),
        "archive",
        "needs either directory or url; set exactly one");
    // The message omits the value, which may have a password.
    require(url == null || isValidUrl(url), "archive.url", "is not of the form " + URL_FORM);
    require(
        !getRegion().isBlank(),
        "archive.region",
        "is empty; remove it, or name the bucket's region");
    validateRetention("archive.retention_s", retentionS);
    if (directory != null) {
      require(!usesObjectLock(), "archive.object_lock", "needs a url; a directory has no locks");
      require(
          !keyFile.startsWith(directory),
          "archive.key_file",
          "is inside the archive; keep the key elsewhere");
      for (NodeConfig.StandbyConfig standby : cluster.standbys()) {
        require(
            !directory.startsWith(standby.dataDirectory()),
            "archive.directory",
            "is inside the data directory of %s; choose a directory that outlasts it",
            standby.name());
      }
    }
  }
}
