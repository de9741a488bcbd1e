package io.crosscut.externaltests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.platform.ResourceStack;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Backs up two PostgreSQL sources. Each payment in one follows its receipt in the other. */
class PostgresBackupTest {
  private static final String COUNT_QUERY = "SELECT count(*) FROM item";

  private record ItemCounts(int receiptCount, int paymentCount) {}

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final DependencyContext context = new DependencyContext();
  private PostgresCluster receipts;
  private PostgresCluster ledger;
  private BackupCluster backup;
  private int paymentCount;

  @AfterEach
  void stopProcesses() throws IOException {
    resources.close();
  }

  @Test
  void cutsAreClosedAndContinueThroughAnAgentRestartAndAFailover() throws Exception {
    ServerUser.transferOwnership(directory);
    receipts = resources.add(PostgresCluster.startServer(directory.resolve("receipts")));
    ledger =
        resources.add(
            PostgresCluster.startCluster(
                directory.resolve("ledger"), 1, PostgresCluster.Replication.SYNCHRONOUS));
    receipts.getPrimary().executeSql("CREATE TABLE item (id int PRIMARY KEY)");
    ledger.getPrimary().executeSql("CREATE TABLE item (id int PRIMARY KEY)");
    writePayments(10);
    backup =
        resources.add(
            new BackupCluster(
                directory,
                formatTable("receipts", receipts) + formatTable("ledger", ledger),
                "receipts",
                "ledger"));
    backup.startNodes();
    long firstEpoch = awaitSavedPayments();

    requireClosureOfALateProposal(firstEpoch);
    String laterToken = context.exportWaitToken();
    ledger.getPrimary().executeSql("CREATE TABLE untracked AS SELECT 1 AS id");
    awaitSavedPayments();
    assertThat(
            listCutsAfter(firstEpoch)
                .valueStream()
                .mapToLong(cut -> cut.get("untracked_write_count").asLong())
                .sum())
        .isOne();

    backup.getAgent("ledger").kill();
    writePayments(10);
    backup.startAgent("ledger");
    awaitSavedPayments();
    writePayments(10);
    ledger.getPrimary().getProcess().kill();
    ledger.promoteReplica().changeSetting("synchronous_standby_names", "");
    writePayments(10);
    long lastEpoch = awaitSavedPayments();

    JsonNode cuts = backup.runJsonCommand("cuts", "list");
    assertThat(cuts.get("breaks")).isEmpty();
    assertThat(cuts.get("restorable")).as("ranges of cuts").hasSize(1);
    assertThat(backup.runCommand("cuts", "show", lastEpoch)).contains("on timeline 2");
    assertThat(countItems(restoreCut(firstEpoch))).isEqualTo(new ItemCounts(10, 10));

    assertThat(countItems(restoreCut(lastEpoch)))
        .isEqualTo(new ItemCounts(paymentCount, paymentCount));
    // The ledger's WAL has two timelines, and it also has the table "untracked".
    assertThat(backup.runDrill("--cut", lastEpoch))
        .containsPattern("ledger: [^;]* read " + (paymentCount + 1) + " rows of 2 tables")
        .containsPattern("receipts: [^;]* read " + paymentCount + " rows of 1 tables");

    backup.runCommand("wait", "--token", laterToken);
    Path promoted = directory.resolve("promoted");
    assertThat(backup.runCommand("promote", "--cut", firstEpoch, "--output", promoted))
        .contains("No server was started", "pg_ctl start --pgdata " + promoted.resolve("ledger"))
        .doesNotContain("accept writes");
    assertThat(countItems(promoted)).isEqualTo(new ItemCounts(10, 10));
    assertThatThrownBy(() -> backup.runCommand("wait", "--token", laterToken))
        .hasMessageContaining("ended the timeline at cut " + firstEpoch);
  }

  /** The receipts' agent proposes its marker before some payments, and the ledger's after them. */
  private void requireClosureOfALateProposal(long savedEpoch) throws Exception {
    int earlierCount = paymentCount;
    backup.getAgent("ledger").pause();
    Thread.sleep(1000);
    Instant writtenAt = Instant.now();
    writePayments(10);
    backup.getAgent("ledger").resume();
    awaitSavedPayments();

    for (JsonNode cut : listCutsAfter(savedEpoch)) {
      if (Instant.parse(cut.get("ended_at").asString()).isAfter(writtenAt)) {
        ItemCounts counts = countItems(restoreCut(cut.get("epoch").asLong()));
        if (counts.paymentCount > earlierCount) {
          assertThat(counts).isEqualTo(new ItemCounts(paymentCount, paymentCount));
          return;
        }
      }
    }
    throw new AssertionError("no cut has the payments after " + writtenAt);
  }

  private JsonNode listCutsAfter(long epoch) throws IOException {
    return backup
        .runJsonCommand("cuts", "list", "--from", epoch + 1, "--limit", 10_000)
        .get("cuts");
  }

  private void writePayments(int count) throws SQLException {
    try (Connection receiptConnection = openConnection(receipts);
        Connection ledgerConnection = openConnection(ledger);
        Statement receiptStatement = receiptConnection.createStatement();
        Statement ledgerStatement = ledgerConnection.createStatement()) {
      for (int index = 0; index < count; index++) {
        String insert = "INSERT INTO item VALUES (" + ++paymentCount + ")";
        receiptStatement.execute(insert);
        ledgerStatement.execute(insert);
      }
    }
  }

  private Connection openConnection(PostgresCluster cluster) throws SQLException {
    return new TrackingDataSource(
            cluster.getPrimary().createDataSource(PostgresServer.SUPERUSER), () -> context)
        .getConnection();
  }

  /** Returns a saved cut that has every payment so far. */
  private long awaitSavedPayments() throws Exception {
    return backup.awaitNewCut().get("epoch").asLong();
  }

  private Path restoreCut(long epoch) throws IOException {
    Path output = directory.resolve("restored-" + epoch);
    backup.runCommand("restore", "--cut", epoch, "--output", output, "--read-back");
    return output;
  }

  private ItemCounts countItems(Path output) throws Exception {
    ServerUser.transferOwnership(output);
    try (PostgresServer receiptCopy = receipts.startCopy(output.resolve("receipts"));
        PostgresServer ledgerCopy = ledger.startCopy(output.resolve("ledger"))) {
      return new ItemCounts(
          Integer.parseInt(receiptCopy.queryValue(COUNT_QUERY)),
          Integer.parseInt(ledgerCopy.queryValue(COUNT_QUERY)));
    }
  }

  static String formatTable(String name, PostgresCluster cluster) {
    return """
    [[postgres]]
    name = "%s"
    host = "%s"
    addresses = [%s]
    user = "%s"
    password_file = "%s"
    spool_directory = "spool"
    """
        .formatted(
            name,
            cluster.getPrimary().getAddress().host(),
            cluster.listAddresses().stream()
                .map(address -> "\"" + address + "\"")
                .collect(joining(", ")),
            PostgresCluster.BACKUP_USER,
            cluster.getPasswordFile());
  }
}
