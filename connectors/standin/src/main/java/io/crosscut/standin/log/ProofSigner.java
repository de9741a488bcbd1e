package io.crosscut.standin.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.codec.Hashes;
import java.nio.ByteBuffer;
import java.util.UUID;

/** Computes the MACs of one source's proofs. Thread-safe. */
final class ProofSigner {
  private final byte[] domain;

  ProofSigner(UUID clusterId, int timeline, String source) {
    domain =
        Hashes.createSha256()
            .digest(("proof/" + clusterId + "/" + timeline + "/" + source).getBytes(UTF_8));
  }

  WriteProof signProof(EpochKey key, WriteProof proof, long epoch, long savedEpoch) {
    long mac = computeMac(key, proof.position(), proof.fingerprint(), epoch, savedEpoch);
    return new WriteProof(
        proof.source(), proof.position(), proof.fingerprint(), epoch, savedEpoch, mac, 0);
  }

  boolean verifyProof(EpochKey key, WriteProof proof) {
    return proof.mac() == signProof(key, proof, proof.epoch(), proof.savedEpoch()).mac();
  }

  /** All inputs have one length, which differs from that of the {@link EpochAuthenticator}'s. */
  private long computeMac(EpochKey key, long... fields) {
    ByteBuffer input =
        ByteBuffer.allocate(domain.length + (2 + fields.length) * Long.BYTES)
            .putLong(key.secretHigh())
            .putLong(key.secretLow())
            .put(domain);
    input.asLongBuffer().put(fields);
    return ByteBuffer.wrap(Hashes.createSha256().digest(input.array())).getLong();
  }
}
