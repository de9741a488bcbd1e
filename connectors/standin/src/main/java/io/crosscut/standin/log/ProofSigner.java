package io.crosscut.standin.log;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.ProofAuthenticator;
import java.util.UUID;

/** Computes the MACs of one source's proofs. Thread-safe. */
final class ProofSigner {
  private final ProofAuthenticator authenticator;

  ProofSigner(UUID clusterId, int timeline, String source) {
    authenticator = new ProofAuthenticator(clusterId, timeline, source);
  }

  WriteProof signProof(EpochKey key, WriteProof proof, long epoch, long savedEpoch) {
    long mac =
        authenticator.computeMac(
            key, new Proof(proof.position(), proof.fingerprint(), epoch, savedEpoch, 0));
    return new WriteProof(
        proof.source(), proof.position(), proof.fingerprint(), epoch, savedEpoch, mac, 0);
  }

  /** Returns {@code signed}, a result of {@link #signProof}, as a proof of one connection. */
  WriteProof bindProof(EpochKey key, WriteProof signed, long connectionId) {
    return signed.withConnection(
        connectionId, authenticator.bindMac(key, signed.mac(), connectionId));
  }

  boolean verifyProof(EpochKey key, WriteProof proof) {
    return authenticator.verifyMac(
        key,
        new Proof(
            proof.position(), proof.fingerprint(), proof.epoch(), proof.savedEpoch(), proof.mac()),
        proof.connectionId());
  }
}
