package io.crosscut.s3.cut;

import io.crosscut.platform.codec.Hashes;
import io.crosscut.s3.bucket.ObjectVersion;
import org.jspecify.annotations.Nullable;

/**
 * Digests the state that a bucket had at {@code endSecond}, from a listing of its versions. It
 * ignores deleted keys and older versions, so the expiry of those does not change it.
 */
final class StateDigest {
  private final long endSecond;
  private @Nullable String lastSelectedKey;
  private long sum;

  StateDigest(long endSecond) {
    this.endSecond = endSecond;
  }

  /** Returns what {@code version} adds to the sum. */
  long addVersion(ObjectVersion version) {
    long part = 0;
    if (version.modifiedSecond() < endSecond && !version.key().equals(lastSelectedKey)) {
      lastSelectedKey = version.key();
      if (!version.isDeleteMarker()) {
        part = Hashes.extendChain(version.computeFingerprint(), version.modifiedSecond());
      }
    }
    sum += part;
    return part;
  }

  /** Adds results of {@link #addVersion} from another listing with this {@code endSecond}. */
  void addParts(long parts) {
    sum += parts;
  }

  /** Never returns 0, which stands for an unknown digest. */
  long getDigest() {
    return sum == 0 ? 1 : sum;
  }
}
