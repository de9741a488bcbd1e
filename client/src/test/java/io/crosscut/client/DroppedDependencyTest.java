package io.crosscut.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 22: a context keeps each dependency until a service has logged it, or reports its drop. */
final class DroppedDependencyTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final HybridTimestamp ZERO = HybridTimestamp.ZERO;

  private final CausalContext process = new CausalContext(CLUSTER_ID, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incompleteTokenIsADropUntilALaterWriteIsLogged(boolean isOrderingOnly) {
    String token = new CausalToken(CLUSTER_ID, 1, ZERO).encode();
    long earlierVersion = process.getProofVersion();
    CausalContext scope = process.createScope();

    if (isOrderingOnly) {
      scope.importOrdering(token);
    } else {
      scope.importToken(token);
    }

    process.createScope().confirmDependencies(earlierVersion);
    assertThat(process.findDropVersion()).isGreaterThan(earlierVersion);
    process.createScope().confirmDependencies(process.getProofVersion());
    assertThat(process.findDropVersion()).isZero();
  }

  @Test
  void replyWithoutAProofIsADrop() {
    process.createScope().observeTimestamp(ZERO);

    assertThat(process.findDropVersion()).isPositive();
  }

  @Test
  void replyBeyondTheLimitIsADrop() {
    for (int index = 1; index <= ProofSet.MAX_PROOF_COUNT; index++) {
      process.createScope().observeReply(ZERO, createProof(1, index, index));
    }
    assertThat(process.findDropVersion()).isZero();

    process.createScope().observeReply(ZERO, createProof(1, 5_000, -1));

    assertThat(process.findDropVersion()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictedOrderingImportIsADropUnlessItWasLogged(boolean isLogged) {
    process.createScope().importOrdering(encodeToken(createProof(1, 1, -1)));
    if (isLogged) {
      process.createScope().confirmDependencies(process.getProofVersion());
    }

    for (int index = 1; index <= ProofSet.MAX_PROOF_COUNT; index++) {
      process.createScope().importOrdering(encodeToken(createProof(1, index, index)));
    }

    assertThat(process.findDropVersion() == 0).isEqualTo(isLogged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokenReportsAnOrderingImportThatNoWriteOfItsScopeHasLogged(boolean hasWritten) {
    CausalContext scope = process.createScope();
    scope.importOrdering(encodeToken(createProof(1, 100, 1)));
    CausalContext writer = hasWritten ? scope : process.createScope();
    writer.observeReply(ZERO, createProof(2, 200, 2));
    writer.confirmDependencies(process.getProofVersion());
    CausalContext relay = new CausalContext(CLUSTER_ID, 1).createScope();
    CausalContext importer = new CausalContext(CLUSTER_ID, 1);

    relay.importToken(scope.exportToken());
    importer.importToken(relay.exportToken());

    assertThat(importer.findDropVersion() == 0).isEqualTo(hasWritten);
    assertThat(CausalToken.parse(importer.exportToken()).isComplete()).isTrue();
    assertThat(CausalToken.parse(process.exportToken()).hasUnnamedDependencies()).isFalse();
  }

  /** A context cannot verify a MAC, so a caller can change a proof's connection id. */
  @Test
  void importWithTheConnectionIdOfAReplyDoesNotReplaceItInAToken() {
    WriteProof lost = createProof(1, 100, 1);
    CausalContext scope = process.createScope();
    scope.observeReply(ZERO, lost);

    scope.importToken(encodeToken(createProof(1, 200, 1)));

    assertThat(CausalToken.parse(scope.exportToken()).proofs()).contains(lost);
    assertThat(CausalToken.parse(process.exportToken()).proofs()).contains(lost);
  }

  @Test
  void importOfAnotherRunDoesNotReplaceAnImportWithItsConnectionId() {
    WriteProof lost = createProof(1, 100, 1);
    WriteProof lostOrdering = createProof(1, 110, 2);
    process.createScope().importToken(encodeToken(lost));
    process.createScope().importOrdering(encodeToken(lostOrdering));

    process.createScope().importToken(encodeToken(createProof(2, 200, 1)));
    process.createScope().importOrdering(encodeToken(createProof(2, 200, 2)));

    assertThat(process.listDependencies()).contains(lost, lostOrdering);
    assertThat(CausalToken.parse(process.exportToken()).proofs()).contains(lost);
  }

  /** The backup accepts an unsigned proof with any connection id, and refuses a wrong MAC. */
  @Test
  void unsignedImportDoesNotReplaceASignedOneWithItsConnectionId() {
    WriteProof lost = createProof(1, 100, 1).withConnection(1, 77);
    WriteProof lostOrdering = createProof(1, 110, 2).withConnection(2, 78);
    process.createScope().importToken(encodeToken(lost));
    process.createScope().importOrdering(encodeToken(lostOrdering));

    process.createScope().importToken(encodeToken(createProof(1, 200, 1)));
    process.createScope().importOrdering(encodeToken(createProof(1, 200, 2)));

    assertThat(process.listDependencies()).contains(lost, lostOrdering);
    assertThat(CausalToken.parse(process.exportToken()).proofs()).contains(lost);
  }

  private static String encodeToken(WriteProof proof) {
    return new CausalToken(CLUSTER_ID, 1, ZERO, /* isComplete= */ true, List.of(proof)).encode();
  }

  private static WriteProof createProof(long runId, long position, long connectionId) {
    return new WriteProof("db", position, (runId << 32) + position, 0, 0, 0, connectionId);
  }
}
