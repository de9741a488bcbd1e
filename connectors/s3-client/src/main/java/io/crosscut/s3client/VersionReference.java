package io.crosscut.s3client;

import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names an object version or a delete marker.
 *
 * @param modifiedSecond its {@code LastModified} in Unix seconds, which saves the agent a request
 *     for an old version; 0 if the reply had none
 */
public record VersionReference(String key, String versionId, long modifiedSecond) {
  /** The version id of an object that was written without versioning. */
  public static final String NULL_VERSION_ID = "null";

  /** The error codes with which a server refuses a key that no object can have. */
  public static final Set<String> INVALID_KEY_ERROR_CODES =
      Set.of("XMinioInvalidObjectName", "XMinioInvalidResourceName", "KeyTooLongError");

  private static final Pattern ITEM_ID = Pattern.compile("(\\S+) (\\d{1,12}) (.+)", Pattern.DOTALL);

  /** Creates a reference from the fields of a reply. */
  public static VersionReference createReference(
      String key, @Nullable String versionId, @Nullable Instant lastModified) {
    return new VersionReference(
        key,
        versionId == null ? NULL_VERSION_ID : versionId,
        lastModified == null ? 0 : Math.max(0, lastModified.getEpochSecond()));
  }

  /** Reads the result of {@link #formatItemId}; empty for any other text. */
  public static Optional<VersionReference> parseItemId(String itemId) {
    Matcher matcher = ITEM_ID.matcher(itemId);
    return matcher.matches()
        ? Optional.of(
            new VersionReference(
                matcher.group(3), matcher.group(1), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  /**
   * Returns the key under which MinIO stores {@code key}. It removes the leading and the repeated
   * slashes of a key that starts with one, which AWS keeps.
   */
  public static String normalizeKey(String key) {
    if (!key.startsWith("/")) {
      return key;
    }
    String normalized = key.replaceAll("/+", "/").substring(1);
    return normalized.isEmpty() ? key : normalized;
  }

  /** Returns the notation of this version in a dependency token. */
  public String formatItemId() {
    return versionId + " " + modifiedSecond + " " + key;
  }

  /**
   * Returns whether this is a key with a trailing slash and no version. MinIO overwrites and
   * deletes those in place even in a versioned bucket, so no cut can name one.
   */
  public boolean isDirectoryPlaceholder() {
    return key.endsWith("/") && versionId.equals(NULL_VERSION_ID);
  }
}
