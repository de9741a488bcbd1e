package io.crosscut.s3.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.codec.Hashes;
import io.crosscut.s3client.VersionReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A version or delete marker, as the server describes it.
 *
 * @param modifiedSecond {@code LastModified} in Unix seconds, on the server's clock
 */
public record ObjectVersion(
    String key, String versionId, long modifiedSecond, long size, boolean isDeleteMarker) {
  /** Orders keys as listings and snapshots do. */
  public static int compareKeys(String left, String right) {
    return Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));
  }

  public static long computeFingerprint(String key, String versionId) {
    byte[] bytes = (versionId + " " + key).getBytes(UTF_8);
    return Hashes.computeHash(bytes, 0, bytes.length);
  }

  /** Returns {@code later}, which was seen after {@code earlier}, unless its second is lower. */
  public static ObjectVersion selectNewer(@Nullable ObjectVersion earlier, ObjectVersion later) {
    return earlier != null && earlier.modifiedSecond > later.modifiedSecond ? earlier : later;
  }

  public long computeFingerprint() {
    return computeFingerprint(key, versionId);
  }

  /** Returns whether the id is that of every unversioned write of the key. */
  public boolean hasNullId() {
    return versionId.equals(VersionReference.NULL_VERSION_ID);
  }

  public VersionReference toReference() {
    return new VersionReference(key, versionId, modifiedSecond);
  }

  public String describeVersion() {
    return "version " + versionId + " of '" + key + "'";
  }
}
