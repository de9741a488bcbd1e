package io.crosscut.externaltests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.ResourceStack;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs pgbench beside much other WAL, which only new base backups let the standbys free. */
class PostgresExpiryTest {
  private static final int MESSAGE_BYTES = 8 << 20;
  private static final int MAX_BACKLOG_BYTES = 4 * MESSAGE_BYTES;
  private static final String HISTORY_QUERY = "SELECT count(*) FROM pgbench_history";
  private static final String BACKLOG_QUERY =
      "SELECT pg_current_wal_lsn() - restart_lsn < %d FROM pg_replication_slots"
          .formatted(MAX_BACKLOG_BYTES - MESSAGE_BYTES);
  private static final String BALANCE_QUERY =
      """
      SELECT count(DISTINCT total) FROM (
        SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(bbalance) FROM pgbench_branches
        UNION ALL SELECT COALESCE(sum(delta), 0) FROM pgbench_history) totals (total)
      """;

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final Map<Long, Long> minRowCountsByEpoch = new TreeMap<>();
  private PostgresCluster cluster;
  private PostgresServer server;
  private BackupCluster backup;
  private long incompressibleWalBytes;

  @AfterEach
  void stopProcesses() throws IOException {
    resources.close();
  }

  @Test
  void walIsFreedWithoutAGapAndTheRetainedCutsRestore() throws Exception {
    startProcesses();
    holdNewCut();
    String topology = backup.runCommand("topology", "show");

    writeWalUntil("a new base backup has started", this::hasUnfinishedBase);
    backup.getAgent("ledger").kill();
    backup.startAgent("ledger");
    writeWalUntil(
        "a standby has less than half of the WAL",
        () -> measureStandbyBytes() < (incompressibleWalBytes - MAX_BACKLOG_BYTES) / 2);
    holdNewCut();
    minRowCountsByEpoch.putIfAbsent(holdOldestCut(), 1L);

    JsonNode cuts = backup.runJsonCommand("cuts", "list");
    assertThat(cuts.get("gaps")).isEmpty();
    assertThat(cuts.get("breaks")).isEmpty();
    assertThat(backup.runCommand("topology", "show")).isEqualTo(topology);
    for (Map.Entry<Long, Long> cut : minRowCountsByEpoch.entrySet()) {
      requireIntactCopy(cut.getKey(), cut.getValue());
    }
  }

  private void startProcesses() throws Exception {
    ServerUser.transferOwnership(directory);
    cluster = resources.add(PostgresCluster.startServer(directory.resolve("ledger")));
    server = cluster.getPrimary();
    server.runProgram("pgbench", "--initialize", "--quiet");
    server.executeSql(
        "CREATE TABLE noise AS SELECT string_agg(sha256(int4send(n)), '') AS content"
            + " FROM generate_series(1, %d) n".formatted(MESSAGE_BYTES / 32));
    resources.add(
        ServerProcess.startServer(
            "pgbench",
            server.createCommand("pgbench", "--no-vacuum", "--rate=50", "--time=3600"),
            directory.resolve("pgbench.log")));
    String tables =
        "retention = \"2s\"\n"
            + PostgresBackupTest.formatTable("ledger", cluster)
            + "new_base_wal_bytes = 1_000_000\n";
    backup = resources.add(new BackupCluster(directory, tables, "ledger"));
    backup.startNodes();
  }

  private void writeWalUntil(String description, Callable<Boolean> condition) throws Exception {
    backup.waitUntil(
        description,
        () -> {
          // An immediate checkpoint also ends the delays of a spread one.
          server.executeSql("CHECKPOINT");
          if (!hasUnfinishedBase() && server.queryValue(BACKLOG_QUERY).equals("t")) {
            server.executeSql("SELECT pg_logical_emit_message(true, 'noise', content) FROM noise");
            incompressibleWalBytes += MESSAGE_BYTES;
          }
          return condition.call();
        });
  }

  private boolean hasUnfinishedBase() {
    return Stream.of(Objects.requireNonNull(directory.resolve("spool").toFile().list()))
        .anyMatch(name -> name.startsWith("crosscut-next."));
  }

  private long measureStandbyBytes() throws IOException {
    return measureBytes(directory.resolve("data/standby-0").toFile());
  }

  /** A file that is deleted meanwhile counts as empty. */
  private static long measureBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(PostgresExpiryTest::measureBytes).sum();
  }

  private void holdNewCut() throws Exception {
    long rowCount = Long.parseLong(server.queryValue(HISTORY_QUERY));
    backup.awaitNewCut();
    minRowCountsByEpoch.put(
        backup.runJsonCommand("cuts", "hold", "latest").get("epoch").asLong(), rowCount);
  }

  private long holdOldestCut() throws Exception {
    long[] epoch = {0};
    backup.waitUntil(
        "the cut at the floor is held",
        () -> {
          epoch[0] = backup.runJsonCommand("cuts", "list").get("floor_epoch").asLong();
          backup.runCommand("cuts", "hold", epoch[0]);
          return true;
        });
    return epoch[0];
  }

  private void requireIntactCopy(long epoch, long minRowCount) throws Exception {
    Path output = directory.resolve("restored-" + epoch);
    backup.runCommand("restore", "--cut", epoch, "--output", output, "--read-back");
    ServerUser.transferOwnership(output);
    try (PostgresServer copy = cluster.startCopy(output.resolve("ledger"))) {
      assertThat(copy.queryValue(BALANCE_QUERY)).isEqualTo("1");
      assertThat(Long.parseLong(copy.queryValue(HISTORY_QUERY)))
          .isGreaterThanOrEqualTo(minRowCount);
      assertThat(copy.runProgram("pg_amcheck", "--install-missing", "--heapallindexed")).isEmpty();
    }
  }
}
