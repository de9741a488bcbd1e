package io.crosscut.connector.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.codec.Hashes;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * Computes the MACs of one source's proofs. A standby flags cuts only for a proof with this MAC.
 * Thread-safe.
 */
public final class ProofAuthenticator {
  private final byte[] domain;

  public ProofAuthenticator(UUID clusterId, int timeline, String source) {
    domain =
        Hashes.createSha256()
            .digest(("proof/" + clusterId + "/" + timeline + "/" + source).getBytes(UTF_8));
  }

  /**
   * Ignores {@code proof.mac()}. All inputs have one length, which differs from that of an epoch's
   * MAC.
   */
  public long computeMac(EpochKey key, Proof proof) {
    ByteBuffer input =
        ByteBuffer.allocate(domain.length + 6 * Long.BYTES)
            .putLong(key.secretHigh())
            .putLong(key.secretLow())
            .put(domain)
            .putLong(proof.position())
            .putLong(proof.fingerprint())
            .putLong(proof.epoch())
            .putLong(proof.savedEpoch());
    return ByteBuffer.wrap(Hashes.createSha256().digest(input.array())).getLong();
  }
}
