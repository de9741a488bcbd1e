package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.InvalidTokenException;
import io.crosscut.client.WriteProof;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens that other contexts export before a service has verified the import of a scope. */
final class ScopeImportTokenTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final HybridTimestamp REPLY = new HybridTimestamp(3, 0, 0);
  private static final HybridTimestamp IMPORTED =
      new HybridTimestamp(5_000, 1_800_000_000_000_000L, Integer.MAX_VALUE);
  private static final WriteProof PROOF = new WriteProof("db", 100, -1, 3, 2, -1, 1);

  private final CausalContext exporter = new CausalContext(CLUSTER_ID, 1);
  private final CausalContext importer = new CausalContext(CLUSTER_ID, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokenOfTheProcessCarriesTheImportOfItsScope(boolean isComplete) {
    exporter
        .createScope()
        .importToken(new CausalToken(CLUSTER_ID, 1, IMPORTED, isComplete, List.of(PROOF)).encode());
    CausalContext relay = new CausalContext(CLUSTER_ID, 1).createScope();

    relay.importToken(exporter.exportToken());
    importer.importToken(relay.exportToken());

    assertImporterIsOrdered();
    assertThat(importer.listProofs()).containsExactly(PROOF);
  }

  @Test
  void forgedImportNeitherHidesAnAuthenticOneNorChangesTheTimestampOfAnotherScope() {
    CausalContext payment = exporter.createScope();
    payment.observeReply(REPLY, PROOF);
    importIntoNewScope(IMPORTED);
    importIntoNewScope(new HybridTimestamp(1_000_000_000, 0, 0));

    importer.importOrdering(payment.exportToken());

    assertImporterIsOrdered();
    assertThat(importer.getTimestamp()).isEqualTo(REPLY);
  }

  @Test
  void greatestImportIsKeptBeyondTheLimit() {
    exporter.observeReply(REPLY, PROOF);
    for (int epoch = 0; epoch < 2 * CausalContext.MAX_SCOPE_IMPORT_COUNT; epoch++) {
      importIntoNewScope(new HybridTimestamp(epoch, 0, 0));
    }
    importIntoNewScope(IMPORTED);

    importer.importToken(exporter.exportToken());

    assertThat(exporter.listScopeImports())
        .hasSize(CausalContext.MAX_SCOPE_IMPORT_COUNT)
        .contains(IMPORTED);
    assertImporterIsOrdered();
  }

  @Test
  void largestTokenOfAProcessFitsAHeaderWithForgedImports() {
    for (int index = 0; index < 128; index++) {
      exporter.observeReply(
          REPLY,
          new WriteProof(
              "source-" + index % 24, (1L << 48) + index, -1, 1L << 33, 1L << 33, -1, index));
      importIntoNewScope(new HybridTimestamp(Long.MAX_VALUE, Long.MAX_VALUE, index));
    }

    assertThat(exporter.exportToken()).hasSizeLessThan(8_000);
  }

  @Test
  void importOrdersOtherScopesDespiteSevenForgedOnesInAFullContext() {
    for (int epoch = 1; epoch <= CausalContext.MAX_SCOPE_IMPORT_COUNT; epoch++) {
      importIntoNewScope(new HybridTimestamp(epoch, 0, 0));
    }
    for (int index = 0; index < 7; index++) {
      importIntoNewScope(new HybridTimestamp(1_000_000_000 + index, 0, 0));
    }

    importIntoNewScope(IMPORTED);

    assertThat(exporter.listScopeImports())
        .as("the next request presents the authentic import")
        .contains(IMPORTED);
  }

  @Test
  void fullTokenOfAnotherScopeCarriesAnImportInsteadOfItsProofs() {
    CausalContext scope = exporter.createScope();
    for (int index = 0; index < CausalToken.MAX_PROOF_COUNT; index++) {
      scope.observeReply(REPLY, new WriteProof("db", index, -1, 3, 2, -1, index));
    }
    importIntoNewScope(IMPORTED);

    importer.createScope().importToken(scope.exportToken());

    assertImporterIsOrdered();
    assertThat(CausalToken.parse(scope.exportToken()).isComplete()).isFalse();
  }

  /** Release dffd5f36 keeps the entry of an empty token's import as a proof of the source "/". */
  @Test
  void importThatAnEarlierLibraryHasRelayedIsNoProof() {
    WriteProof entry =
        new WriteProof(
            "/", 0, 0, IMPORTED.epoch(), IMPORTED.physicalMicros(), 0x58494D50_7FFFFFFFL, 0);

    importer.importToken(
        new CausalToken(CLUSTER_ID, 1, REPLY, /* isComplete= */ true, List.of(PROOF, entry))
            .encode());

    assertImporterIsOrdered();
    assertThat(importer.listProofs()).containsExactly(PROOF);
  }

  @Test
  void emptyTokenOfAnotherScopeCarriesAnImportBeforeItsVerification() {
    exporter.createScope().importToken(new CausalToken(CLUSTER_ID, 1, IMPORTED).encode());

    String token = exporter.createScope().exportToken();

    importer.createScope().importToken(token);

    assertImporterIsOrdered();
    assertThat(CausalToken.parse(importer.exportToken()).isComplete()).isTrue();
    assertThatExceptionOfType(InvalidTokenException.class)
        .isThrownBy(() -> CausalToken.parse(token).requireWrites());
  }

  private void importIntoNewScope(HybridTimestamp timestamp) {
    exporter.createScope().importOrdering(new CausalToken(CLUSTER_ID, 1, timestamp).encode());
  }

  private void assertImporterIsOrdered() {
    assertThat(importer.listScopeImports())
        .as("timestamps that order the importer")
        .contains(IMPORTED);
  }
}
