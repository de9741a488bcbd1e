package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.knownbugs.KnownBug;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class ScopeImportTokenTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  /** A token has one timestamp, so it cannot also carry an import that may be forged. */
  @Test
  @KnownBug(ids = "KB123", failure = "timestamps that order the importer")
  void tokenOfAnotherScopeCarriesAnImportBeforeItsVerification() {
    HybridTimestamp timestamp = new HybridTimestamp(7, 0, 0);
    CausalContext exporter = new CausalContext(CLUSTER_ID, 1);
    exporter.createScope().importToken(new CausalToken(CLUSTER_ID, 1, timestamp).encode());
    CausalContext importer = new CausalContext(CLUSTER_ID, 1).createScope();

    importer.importToken(exporter.createScope().exportToken());

    assertThat(importer.listScopeImports())
        .as("timestamps that order the importer")
        .contains(timestamp);
  }
}
