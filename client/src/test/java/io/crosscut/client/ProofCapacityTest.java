package io.crosscut.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A process's context has the proofs of many connections. */
final class ProofCapacityTest {
  private final CausalContext process = new CausalContext(new UUID(1, 1), 1);

  @Test
  void importsOfOneSourceDoNotDisplaceTheEvidenceOfAnother() {
    for (int index = 1; index <= ProofSet.MAX_PROOF_COUNT; index++) {
      importProof(createProof("objects", index));
    }
    WriteProof rowProof = createProof("database", 1);

    process.createScope().observeReply(HybridTimestamp.ZERO, rowProof);

    assertThat(process.listProofs().stream().filter(proof -> proof.source().equals("database")))
        .as("proofs that the process presents to the database")
        .containsExactly(rowProof);
  }

  @Test
  void importsOfTheSameSourceDoNotDisplaceTheProofOfAReply() {
    for (int index = 2; index <= 2 * ProofSet.MAX_PROOF_COUNT; index++) {
      importProof(createProof("database", index));
    }
    WriteProof rowProof = createProof("database", 1);

    process.createScope().observeReply(HybridTimestamp.ZERO, rowProof);

    assertThat(process.listProofs()).contains(rowProof);
  }

  @Test
  void forgedImportWithTheSameConnectionIdDoesNotDisplaceTheProofOfAReply() {
    WriteProof rowProof = createProof("database", 1);
    process.createScope().observeReply(HybridTimestamp.ZERO, rowProof);

    importProof(new WriteProof("database", 1L << 40, 7, 0, 0, 0, rowProof.connectionId()));

    assertThat(process.listProofs()).contains(rowProof);
  }

  @Test
  void importsOfOneSourceDoNotDisplaceAnImportOfAnother() {
    for (int index = 1; index <= 5 * ProofSet.MAX_PROOF_COUNT; index++) {
      importProof(createProof("objects", index));
    }

    importProof(createProof("database", 1));

    assertThat(process.listProofs())
        .contains(createProof("database", 1))
        .hasSize(2 * ProofSet.MAX_PROOF_COUNT + 1);
  }

  @Test
  void incompleteTokenCarriesItsProofsToTheWritesOfItsImporter() {
    process.observeTimestamp(HybridTimestamp.ZERO);
    process.observeReply(HybridTimestamp.ZERO, createProof("database", 1));

    assertThat(listDependenciesOfImporter()).containsExactly(createProof("database", 1));
  }

  @Test
  void tokenWithTooManyProofsCarriesTheNewest() {
    WriteProof newest = new WriteProof("database", 1, 1, 5, 0, 0, 1);
    process.observeReply(HybridTimestamp.ZERO, newest);
    for (int index = 1; index <= 200; index++) {
      importProof(createProof("objects", index));
    }

    assertThat(listDependenciesOfImporter()).hasSize(128).contains(newest);
  }

  private List<WriteProof> listDependenciesOfImporter() {
    CausalContext importer = new CausalContext(new UUID(1, 1), 1);
    importer.createScope().importToken(process.exportToken());
    assertThat(CausalToken.parse(importer.exportToken()).isComplete()).isFalse();
    return importer.listDependencies();
  }

  private void importProof(WriteProof proof) {
    CausalContext sender = new CausalContext(new UUID(1, 1), 1);
    sender.observeReply(HybridTimestamp.ZERO, proof);
    process.createScope().importToken(sender.exportToken());
  }

  private static WriteProof createProof(String source, long connectionId) {
    return new WriteProof(source, 100 * connectionId, -connectionId, 0, 0, 0, connectionId);
  }
}
