package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.TOPIC;
import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.UnverifiedImportException;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Forged imports displace no authentic one. The database is in epoch 5,000 and the queue in epoch
 * 1. The other two servers have no key.
 */
@Timeout(60)
final class ImportLimitTest {
  private static final long DATABASE_EPOCH = 5_000;
  private static final long FORGED_EPOCH = 1_000_000_000;

  @TempDir Path directory;
  private TestCluster cluster;

  /** Has no proof, whose check would also give a client the database's clock. */
  private String authenticToken;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory).startServers();
    for (String name : List.of("db-0", "queue")) {
      StandinSource source = cluster.openSource(name);
      waitUntil(() -> source.installEpochKey(new EpochKey(11, 12, 1)));
    }
    cluster.admitStreams("db-0", 2, DATABASE_EPOCH);
    StandinClient reader = cluster.createClient();
    reader.getDatabase().get(0, "key").join();
    authenticToken = encodeToken(reader.getCausalContext().getTimestamp());
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  /** KB123. The importer's only server verifies the import, so the token must carry it. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7, 50})
  void tokenOfAnotherScopeOrdersItsImporterDespiteForgedImports(int forgedCount) throws Exception {
    CausalContext exporter = cluster.createClient().getCausalContext();
    exporter.createScope().importOrdering(authenticToken);
    importForgedTokens(exporter, FORGED_EPOCH, forgedCount);

    try (StandinClient importer = createQueueClient()) {
      importer.createScope().getCausalContext().importToken(exporter.createScope().exportToken());

      assertMessageFollowsTheImport(importer);
    }
  }

  /** KB123. Neither process can verify an import, so the last token has only forged ones. */
  @Test
  void tokenThatHasOmittedAnImportOrdersItsImporter() throws IOException {
    CausalContext relay = new CausalContext(cluster.config.clusterId(), 1);
    relay.createScope().importToken(exportFullToken());
    StandinClient importer = cluster.createClient();

    importer.createScope().getCausalContext().importToken(relay.createScope().exportToken());

    assertMessageFollowsTheImport(importer);
  }

  @Test
  void tokenThatHasOmittedAnImportIsRefusedWithoutTheClockOfEverySource() throws Exception {
    try (StandinClient importer = createQueueClient()) {
      CausalContext context = importer.getCausalContext();
      String earlierToken = context.exportToken();

      assertThatThrownBy(() -> context.createScope().importToken(exportFullToken()))
          .isInstanceOf(UnverifiedImportException.class)
          .hasMessageContaining("[db-0, db-1, objects]");

      assertThat(context.exportToken()).isEqualTo(earlierToken);
      importer.createScope().getQueue().publish(TOPIC, 0, "key", new byte[1]).get();
    }
  }

  @Test
  void fullTokenWithAnAuthenticImportNeedsOnlyOneServer() throws IOException {
    CausalContext gateway = new CausalContext(cluster.config.clusterId(), 1);
    importForgedTokens(gateway, 10, 20);
    gateway.createScope().importOrdering(authenticToken);

    try (StandinClient importer = createQueueClient()) {
      importer.createScope().getCausalContext().importToken(gateway.exportToken());

      assertMessageFollowsTheImport(importer);
    }
  }

  /** KB203. */
  @Test
  void importBetweenManyForgedOnesOrdersOtherScopes() throws IOException {
    try (StandinClient client = createQueueClient()) {
      importForgedTokens(client.getCausalContext(), 10, CausalContext.MAX_SCOPE_IMPORT_COUNT);
      importForgedTokens(client.getCausalContext(), FORGED_EPOCH, 7);

      client.createScope().getCausalContext().importOrdering(authenticToken);

      assertMessageFollowsTheImport(client);
    }
  }

  /** KB203. */
  @Test
  void importIntoAFullContextIsRefusedUntilAServerAnswers() throws Exception {
    cluster.stopServer("queue");
    try (StandinClient client = createQueueClient()) {
      CausalContext context = client.getCausalContext();
      importForgedTokens(context, 10, CausalContext.MAX_SCOPE_IMPORT_COUNT - 8);
      importForgedTokens(context, FORGED_EPOCH, 7);

      assertThatThrownBy(() -> context.createScope().importOrdering(authenticToken))
          .isInstanceOf(UnverifiedImportException.class)
          .hasMessageContaining("any stand-in");

      cluster.startServers("queue");
      waitUntil(
          () -> catchThrowable(() -> context.createScope().importOrdering(authenticToken)) == null);
      assertMessageFollowsTheImport(client);
    }
  }

  @Test
  void importsOfOneEpochCountOnce() {
    HybridTimestamp first = CausalToken.parse(authenticToken).timestamp();
    CausalContext context = new CausalContext(cluster.config.clusterId(), 1);

    for (int index = 0; index < 100; index++) {
      // The low byte of the physical time belongs to the MAC.
      HybridTimestamp later =
          new HybridTimestamp(
              first.epoch(), first.physicalMicros() + 256L * index, first.logicalCounter());
      context.createScope().importOrdering(encodeToken(later));
    }

    assertThat(CausalToken.parse(context.exportToken()).unverifiedImports()).containsExactly(first);
  }

  @Test
  void callbackOfARequestCanWaitForAVerification() throws Exception {
    StandinClient client = cluster.createClient();
    cluster.stopServer("queue");
    var importing =
        client
            .getQueue()
            .fetchOffset(TOPIC, 0, "group")
            .thenRun(() -> client.createScope().getCausalContext().importToken(exportFullToken()));

    cluster.startServers("queue");

    importing.get();
    assertMessageFollowsTheImport(client);
  }

  private String exportFullToken() {
    CausalContext gateway = new CausalContext(cluster.config.clusterId(), 1);
    gateway.createScope().importOrdering(authenticToken);
    importForgedTokens(gateway, FORGED_EPOCH, 7);
    return gateway.createScope().exportToken();
  }

  private void importForgedTokens(CausalContext context, long firstEpoch, int count) {
    for (int index = 0; index < count; index++) {
      context
          .createScope()
          .importOrdering(encodeToken(new HybridTimestamp(firstEpoch + index, 0, 0)));
    }
  }

  private StandinClient createQueueClient() {
    return new StandinClient(
        ServiceDirectories.fromConfig(
            cluster.config.withSources(
                List.of(cluster.config.getSource("queue", StandinConfig.class)))));
  }

  private void assertMessageFollowsTheImport(StandinClient client) throws IOException {
    client.createScope().getQueue().publish(TOPIC, 0, "key", new byte[1]).join();
    assertThat(cluster.openSource("queue").getHighestEpoch()).isEqualTo(DATABASE_EPOCH);
  }

  private String encodeToken(HybridTimestamp timestamp) {
    return new CausalToken(
            cluster.config.clusterId(), 1, timestamp, /* isComplete= */ true, List.of())
        .encode();
  }
}
