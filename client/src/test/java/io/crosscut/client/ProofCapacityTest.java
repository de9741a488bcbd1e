package io.crosscut.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A process's context has the proofs of many connections. */
final class ProofCapacityTest {
  private final CausalContext process = new CausalContext(new UUID(1, 1), 1);

  @Test
  @KnownBug(ids = "KB165", failure = "proofs that the process presents")
  void importsOfOneSourceDoNotDisplaceTheEvidenceOfAnother() {
    for (int index = 1; index <= ProofSet.MAX_PROOF_COUNT; index++) {
      CausalContext sender = new CausalContext(new UUID(1, 1), 1);
      sender.observeReply(HybridTimestamp.ZERO, createProof("objects", index));
      process.createScope().importToken(sender.exportToken());
    }
    WriteProof rowProof = createProof("database", 1);

    process.createScope().observeReply(HybridTimestamp.ZERO, rowProof);

    assertThat(process.listProofs().stream().filter(proof -> proof.source().equals("database")))
        .as("proofs that the process presents to the database")
        .containsExactly(rowProof);
  }

  private static WriteProof createProof(String source, long connectionId) {
    return new WriteProof(source, 100 * connectionId, -connectionId, 0, 0, 0, connectionId);
  }
}
