package io.crosscut.connector.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.codec.Hashes;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.UUID;

/**
 * Computes the MACs of one source's proofs. A standby flags cuts only for a proof with this MAC.
 * Thread-safe.
 */
public final class ProofAuthenticator {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Hashes::createSha256);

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
    return hashInput(input.array());
  }

  /**
   * Extends {@code mac}, a result of {@link #computeMac}, to the connection that carries its proof.
   * A later proof of a connection replaces an earlier one, so its holder must be unable to change
   * {@code connectionId}. {@code mac} covers the source, so the input fits one block of SHA-256.
   */
  public long bindMac(EpochKey key, long mac, long connectionId) {
    ByteBuffer input =
        ByteBuffer.allocate(4 * Long.BYTES)
            .putLong(key.secretHigh())
            .putLong(key.secretLow())
            .putLong(mac)
            .putLong(connectionId);
    return hashInput(input.array());
  }

  /**
   * Returns whether the source has issued {@code proof} on connection {@code connectionId}, or to a
   * client of release 2.0.0, which tells its server no connection id.
   */
  public boolean verifyMac(EpochKey key, Proof proof, long connectionId) {
    long mac = computeMac(key, proof);
    return proof.mac() == mac || proof.mac() == bindMac(key, mac, connectionId);
  }

  private static long hashInput(byte[] input) {
    return ByteBuffer.wrap(SHA_256.get().digest(input)).getLong();
  }
}
