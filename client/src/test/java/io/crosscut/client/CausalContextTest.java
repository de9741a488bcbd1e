package io.crosscut.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CausalContextTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final HybridTimestamp TIMESTAMP =
      new HybridTimestamp(7, 1_800_000_000_000_000L, 3);
  private static final HybridTimestamp FORGED = new HybridTimestamp(1_000_000_000, 0, 0);
  private static final String VERSION_1_TOKEN =
      "AQAAAAAAAAABAAAAAAAAAAIAAAACAAAAAAAAAAcABmUXKJiAAAAAAANq_xHT";

  private final CausalContext context = new CausalContext(CLUSTER_ID, 2);

  @Test
  void keepsGreatestTimestampOfAllThreads() {
    IntStream.rangeClosed(1, 100_000)
        .parallel()
        .forEach(epoch -> context.observeTimestamp(new HybridTimestamp(epoch, 100_000 - epoch, 0)));
    assertThat(context.getTimestamp()).isEqualTo(new HybridTimestamp(100_000, 0, 0));
  }

  @Test
  void exportedTokenCarriesTimestampInHeaderSafeText() {
    CausalContext exporter = new CausalContext(CLUSTER_ID, 2);
    exporter.observeReply(TIMESTAMP, createProof(1, 100, 1));
    context.importToken(exporter.exportToken());

    assertThat(exporter.exportToken()).matches("[A-Za-z0-9_-]{102}");
    assertThat(context.getTimestamp()).isEqualTo(TIMESTAMP);
    assertThat(listProofs(context)).containsExactly(createProof(1, 100, 1));
  }

  @Test
  void replacingAForgedImportKeepsTheImportsThatFollowTheStartOfTheClockRead() {
    HybridTimestamp later = new HybridTimestamp(8, 0, 0);
    context.importToken(encodeToken(FORGED));
    CompletableFuture<HybridTimestamp> clock = new CompletableFuture<>();
    CompletableFuture<?> replacement = context.replaceImports(FORGED, () -> clock);
    context.importToken(encodeToken(later));
    assertThat(context.getTimestamp()).isEqualTo(FORGED);

    clock.complete(TIMESTAMP);
    assertThat(replacement).isCompleted();
    assertThat(context.getTimestamp()).isEqualTo(later);
    context.replaceImports(later, () -> clock).join();
    assertThat(context.getTimestamp()).isEqualTo(TIMESTAMP);
  }

  @Test
  void refusedImportStaysInAScopeAndAfterAFailedClockRead() {
    CausalContext scope = context.createScope();
    scope.importToken(encodeToken(FORGED));
    scope.replaceImports(FORGED, () -> CompletableFuture.completedFuture(TIMESTAMP)).join();
    assertThat(scope.getTimestamp()).isEqualTo(FORGED);

    context.importToken(encodeToken(FORGED));
    assertThat(
            context.replaceImports(
                FORGED, () -> CompletableFuture.failedFuture(new IllegalStateException())))
        .isCompletedExceptionally();
    assertThat(context.createScope().getTimestamp()).isEqualTo(FORGED);
  }

  @Test
  void importsOfOtherScopesDoNotChangeAToken() {
    for (int index = 0; index < 2_000; index++) {
      context.createScope().importOrdering(encodeToken(new HybridTimestamp(1_000 + index, 0, 0)));
    }
    CausalContext payment = context.createScope();
    payment.importToken(encodeToken(TIMESTAMP));

    assertThat(exportToken(payment).timestamp()).isEqualTo(TIMESTAMP);
    assertThat(context.getTimestamp()).isEqualTo(HybridTimestamp.ZERO);
  }

  private static String encodeToken(HybridTimestamp timestamp) {
    return new CausalToken(CLUSTER_ID, 2, timestamp).encode();
  }

  @Test
  void refusesEveryTruncationAndEveryChangedCharacter() {
    String token =
        new CausalToken(
                CLUSTER_ID, 2, TIMESTAMP, /* isComplete= */ true, List.of(createProof(1, 100, 1)))
            .encode();
    for (int index = 0; index < token.length(); index++) {
      String prefix = token.substring(0, index);
      String suffix = token.substring(index + 1);
      for (String corrupt :
          List.of(
              prefix,
              prefix + "=" + suffix,
              prefix + (token.charAt(index) == 'A' ? 'B' : 'A') + suffix)) {
        assertThatThrownBy(() -> context.importToken(corrupt))
            .isInstanceOf(InvalidTokenException.class)
            .hasMessageContaining("corrupt");
      }
    }
    assertThat(context.getTimestamp()).isEqualTo(HybridTimestamp.ZERO);
  }

  @Test
  void refusesForeignClusterAndEveryOtherTimeline() {
    assertThatThrownBy(
            () -> context.importToken(new CausalToken(new UUID(1, 3), 2, TIMESTAMP).encode()))
        .hasMessageContaining("belongs to cluster");
    assertThatThrownBy(
            () -> context.importToken(new CausalToken(CLUSTER_ID, 3, TIMESTAMP).encode()))
        .hasMessageContaining("timeline 3");
    String endedToken = new CausalToken(CLUSTER_ID, 1, TIMESTAMP).encode();
    assertThatThrownBy(() -> context.importToken(endedToken))
        .isInstanceOf(EndedTimelineException.class);
    context.importOrdering(endedToken);
    assertThat(context.getTimestamp()).isEqualTo(HybridTimestamp.ZERO);
  }

  @Test
  void tokenOfFirstReleaseOrdersWritesButProvesNone() {
    CausalContext scope = context.createScope();
    scope.importOrdering(VERSION_1_TOKEN);
    assertThat(scope.getTimestamp()).isEqualTo(TIMESTAMP);
    assertThat(exportToken(scope).isComplete()).isTrue();

    scope.importToken(VERSION_1_TOKEN);
    assertThat(exportToken(scope).isComplete()).isFalse();
    assertThat(exportToken(context).isComplete()).isFalse();
    assertThat(exportToken(context.createScope()).isComplete()).isTrue();
  }

  @Test
  void orderingImportIsADependencyThatNoTokenNames() {
    CausalContext exporter = new CausalContext(CLUSTER_ID, 2);
    exporter.observeReply(TIMESTAMP, createProof(1, 100, 1));
    String earlierToken = exporter.exportToken();
    exporter.observeReply(TIMESTAMP, createProof(1, 150, 1));
    long version = context.getProofVersion();

    context.createScope().importOrdering(exporter.exportToken());
    context.createScope().importOrdering(earlierToken);

    assertThat(context.listDependencies()).containsExactly(createProof(1, 150, 1));
    assertThat(context.getProofVersion()).isGreaterThan(version);
    assertThat(listProofs(context)).isEmpty();
  }

  @Test
  void replyIsADependencyAlthoughImportsHaveFilledTheContext() {
    importConnections(ProofSet.MAX_PROOF_COUNT);
    long version = context.getProofVersion();

    context.observeReply(TIMESTAMP, createProof(1, 5_000, -1));

    assertThat(context.listDependencies()).contains(createProof(1, 5_000, -1));
    assertThat(context.getProofVersion()).isGreaterThan(version);
  }

  @Test
  void importIntoAFullContextIsPresentedUntilItsServiceHasIt() {
    int count = 3 * ProofSet.MAX_PROOF_COUNT;
    WriteProof last = createProof(1, count, count);

    importConnections(count);

    assertThat(context.listProofs()).hasSize(2 * ProofSet.MAX_PROOF_COUNT).contains(last);
    assertThat(context.listDependencies()).contains(last);
    context.replaceProofs(Set.of(last), TIMESTAMP, createProof(1, count + 1, -1));
    assertThat(context.listProofs()).doesNotContain(last);
  }

  @Test
  void fullContextKeepsEveryImportUntilItsNextWriteOrReportsTheDrop() {
    int keptCount = 2 * ProofSet.MAX_PROOF_COUNT;

    importConnections(keptCount);
    assertThat(context.listDependencies().stream().distinct()).hasSize(keptCount);
    assertThat(context.findDropVersion()).isZero();

    importConnections(keptCount + 1);
    assertThat(context.findDropVersion()).isPositive().isEqualTo(context.getProofVersion());
  }

  @Test
  void importOfALogStateThatAnEarlierReplyNamedAddsNoProof() {
    context.observeReply(TIMESTAMP, createProof(1, 100, 1));
    context.observeReply(TIMESTAMP, createProof(1, 150, 1));
    WriteProof unseen = createProof(1, 120, 3);
    WriteProof forked = new WriteProof("db", 100, (1L << 32) + 99, 7, 5, -1, 4);

    for (WriteProof imported : List.of(createProof(1, 100, 2), unseen, forked)) {
      context.importToken(
          new CausalToken(CLUSTER_ID, 2, TIMESTAMP, true, List.of(imported)).encode());
    }

    assertThat(context.listDependencies()).containsExactly(createProof(1, 150, 1), unseen, forked);
  }

  @Test
  void listsOnlyTheDependenciesThatAreNewSinceAVersion() {
    context.observeReply(TIMESTAMP, createProof(1, 100, 1));
    context.observeReply(TIMESTAMP, createProof(2, 100, 2));
    long version = context.getProofVersion();
    CausalContext scope = context.createScope();

    scope.observeReply(TIMESTAMP, createProof(2, 150, 2));
    scope.importToken(
        new CausalToken(CLUSTER_ID, 2, TIMESTAMP, true, List.of(createProof(3, 9, 3))).encode());
    scope.importOrdering(
        new CausalToken(CLUSTER_ID, 2, TIMESTAMP, true, List.of(createProof(4, 9, 4))).encode());

    assertThat(scope.listDependenciesAfter(version))
        .containsExactlyInAnyOrder(
            createProof(2, 150, 2), createProof(3, 9, 3), createProof(4, 9, 4));
    assertThat(context.listDependenciesAfter(0))
        .containsExactlyInAnyOrderElementsOf(context.listDependencies());
    assertThat(context.listDependenciesAfter(context.getProofVersion())).isEmpty();
  }

  @Test
  void laterProofReplacesOnlyOneOfItsOwnConnection() {
    context.observeReply(TIMESTAMP, createProof(1, 100, 1));
    context.observeReply(TIMESTAMP, createProof(1, 150, 1));
    context.observeReply(TIMESTAMP, createProof(1, 120, 1));
    // A memory snapshot continues run 1 on another connection.
    context.observeReply(TIMESTAMP, createProof(1, 200, 2));
    context.observeReply(TIMESTAMP, createProof(1, 200, 3));

    assertThat(listProofs(context)).containsExactly(createProof(1, 150, 1), createProof(1, 200, 2));
  }

  @Test
  void scopeNamesOnlyItsOwnWritesAndItsParentNamesAll() {
    context.observeReply(TIMESTAMP, createProof(1, 100, 1));
    CausalContext scope = context.createScope();
    assertThat(scope.getTimestamp()).isEqualTo(TIMESTAMP);
    scope.observeReply(TIMESTAMP, createProof(2, 200, 2));

    assertThat(listProofs(scope)).containsExactly(createProof(2, 200, 2));
    assertThat(listProofs(context)).containsExactly(createProof(1, 100, 1), createProof(2, 200, 2));
  }

  @Test
  void fullScopeBecomesIncompleteInsteadOfDroppingProof() {
    CausalContext scope = context.createScope();
    for (int index = 1; index <= CausalToken.MAX_PROOF_COUNT; index++) {
      scope.observeReply(TIMESTAMP, createProof(1, index, index));
    }
    assertThat(listProofs(scope)).hasSize(CausalToken.MAX_PROOF_COUNT);

    scope.observeReply(TIMESTAMP, createProof(1, 1_000, 1_000));
    assertThat(exportToken(scope).isComplete()).isFalse();
  }

  @Test
  void processTokenNamesAWriteThatAMemorySnapshotLostOrIsIncomplete() {
    WriteProof lost = createProof(1, 150, -1);
    context.observeReply(TIMESTAMP, lost);
    for (int index = 1; index <= 2_000; index++) {
      context.observeReply(TIMESTAMP, createProof(1, 150 + index, index));

      CausalToken token = exportToken(context);
      assertThat(token.proofs().contains(lost)).isEqualTo(token.isComplete());
    }
    assertThat(context.listProofs()).hasSize(ProofSet.MAX_PROOF_COUNT).contains(lost);
  }

  @Test
  void serviceReplacesOnlyTheProofsThatItsLogContains() {
    for (int index = 1; index <= 200; index++) {
      context.observeReply(TIMESTAMP, createProof(1, index, index));
    }
    assertThat(context.needsFewerProofs()).as("before any export").isFalse();
    assertThat(exportToken(context).isComplete()).isFalse();
    assertThat(context.needsFewerProofs()).isTrue();
    Set<WriteProof> contained = Set.copyOf(context.listProofs().subList(1, 200));
    // Arrives after the check on a checked connection, and is lost.
    context.observeReply(TIMESTAMP, createProof(1, 250, 200));
    HybridTimestamp later = new HybridTimestamp(9, 0, 0);

    context.replaceProofs(contained, later, createProof(1, 300, 300));

    assertThat(listProofs(context))
        .containsExactly(createProof(1, 1, 1), createProof(1, 250, 200), createProof(1, 300, 300));
    assertThat(context.getTimestamp()).isEqualTo(later);
  }

  @Test
  void largestTokenOfAProcessFitsAHeaderAfterYearsAtThePeak() {
    for (int index = 0; index < 128; index++) {
      context.observeReply(
          TIMESTAMP,
          new WriteProof(
              "source-" + index % 24, (1L << 48) + index, -1, 1L << 33, 1L << 33, -1, index));
    }

    assertThat(listProofs(context)).hasSize(128).isEqualTo(context.listProofs());
    assertThat(context.exportToken()).hasSizeLessThan(8_000);
  }

  private static WriteProof createProof(long runId, long position, long connectionId) {
    return new WriteProof("db", position, (runId << 32) + position, 7, 5, ~position, connectionId);
  }

  private static CausalToken exportToken(CausalContext exporter) {
    return CausalToken.parse(exporter.exportToken());
  }

  private static List<WriteProof> listProofs(CausalContext exporter) {
    return exportToken(exporter).proofs();
  }

  /** Imports one proof of each of {@code count} connections, each into a new scope. */
  private void importConnections(int count) {
    for (int index = 1; index <= count; index++) {
      CausalContext exporter = new CausalContext(CLUSTER_ID, 2);
      exporter.observeReply(TIMESTAMP, createProof(1, index, index));
      context.createScope().importToken(exporter.exportToken());
    }
  }
}
