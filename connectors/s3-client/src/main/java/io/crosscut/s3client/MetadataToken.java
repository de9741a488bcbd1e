package io.crosscut.s3client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.InvalidDependencyTokenException;
import io.crosscut.externalclient.ObservationTimes;
import io.crosscut.externalclient.PositionDependency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/**
 * The token in an object's user metadata. It starts with a checksum of the bucket and key, because
 * a copy inherits the metadata, and must not pass for a tracked write.
 */
public final class MetadataToken {
  /** The metadata key, without {@code x-amz-meta-}. */
  public static final String METADATA_KEY = "crosscut-token";

  /** The token of a write whose dependencies are unknown. */
  public static final DependencyToken UNKNOWN = new DependencyToken(List.of(), false);

  /** S3's limit on all names and values. MinIO also counts the prefix of each header. */
  private static final int MAX_METADATA_BYTES = 2048;

  private static final String HEADER_PREFIX = "x-amz-meta-";

  private MetadataToken() {}

  /** Returns the token of the object at {@code key}, or else {@link #UNKNOWN}. */
  public static DependencyToken readToken(String bucket, String key, Map<String, String> metadata) {
    String prefix = computePrefix(bucket, key);
    // MinIO drops the leading slash with which a client may have written the key.
    String slashPrefix = computePrefix(bucket, "/" + key);
    for (Map.Entry<String, String> entry : metadata.entrySet()) {
      if (entry.getKey().equalsIgnoreCase(METADATA_KEY)
          && (entry.getValue().startsWith(prefix) || entry.getValue().startsWith(slashPrefix))) {
        try {
          return DependencyToken.decodeText(entry.getValue().substring(prefix.length()));
        } catch (InvalidDependencyTokenException e) {
          return UNKNOWN;
        }
      }
    }
    return UNKNOWN;
  }

  /** Returns whether {@code token} is a result of {@link #addNonce}. */
  public static boolean hasNonce(BucketNames names, DependencyToken token) {
    return token.dependencies().stream()
        .anyMatch(
            dependency ->
                dependency instanceof PositionDependency position
                    && position.streamId() == names.journalStreamId()
                    && position.history() > ObservationTimes.HISTORY);
  }

  /**
   * Makes the token of a put unique, so that a later version with the same one is known to have
   * inherited it. The nonce is the history of the journal's position 0, which every cut has.
   */
  static DependencyToken addNonce(BucketNames names, DependencyToken token) {
    List<ExternalDependency> dependencies = new ArrayList<>(token.dependencies());
    long nonce = ThreadLocalRandom.current().nextLong(ObservationTimes.HISTORY + 1, 1L << 35);
    dependencies.add(new PositionDependency(names.journalStreamId(), nonce, 0));
    return new DependencyToken(dependencies, token.isComplete());
  }

  /** Returns a copy of {@code metadata} that has no token. */
  public static Map<String, String> removeToken(Map<String, String> metadata) {
    Map<String, String> result = new HashMap<>(metadata);
    result.keySet().removeIf(METADATA_KEY::equalsIgnoreCase);
    return result;
  }

  /** Returns a copy of {@code metadata} with {@code token}, or without any if that does not fit. */
  static Map<String, String> addToken(
      String bucket, String key, Map<String, String> metadata, DependencyToken token) {
    Map<String, String> result = removeToken(metadata);
    result.put(METADATA_KEY, computePrefix(bucket, key) + token.encodeText());
    int byteCount = 0;
    for (Map.Entry<String, String> entry : result.entrySet()) {
      byteCount += (HEADER_PREFIX + entry.getKey() + entry.getValue()).getBytes(UTF_8).length;
    }
    return byteCount <= MAX_METADATA_BYTES ? result : removeToken(metadata);
  }

  private static String computePrefix(String bucket, String key) {
    CRC32C checksum = new CRC32C();
    checksum.update((bucket + "/" + key).getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue()) + ".";
  }
}
