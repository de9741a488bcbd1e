package io.crosscut.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.postgres.RandomWorkload.Relation;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores a cut of a {@link RandomWorkload}, and compares the copy with production through {@code
 * pg_dumpall}. For a longer run, set {@code roundTrip.firstSeed} and {@code roundTrip.seedCount}.
 */
class RoundTripTest {
  private static final int STEP_COUNT = 20;

  private static final String PREPARED_QUERY =
      "SELECT array_agg((transaction, gid, owner) ORDER BY gid) FROM pg_prepared_xacts";

  /** {@code nextValue} is negated for a descending sequence. */
  private record SequenceState(long nextValue, boolean isUnlogged) {}

  @TempDir Path directory;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("roundTrip.firstSeed", 11);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("roundTrip.seedCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void copyEqualsProduction(long seed) throws Exception {
    Random random = new Random(new Random(seed).nextLong());
    try (PostgresCluster cluster = PostgresCluster.startServer(directory, "autovacuum = off");
        TestBackup backup = new TestBackup(cluster, directory)) {
      RandomWorkload workload = new RandomWorkload(cluster.getPrimary(), directory, random);
      try {
        runRoundTrip(cluster.getPrimary(), backup, workload, random);
      } catch (IOException | SQLException | RuntimeException | AssertionError e) {
        throw new AssertionError(
            "seed %d: %s, after:%n%s".formatted(seed, e, String.join("\n", workload.log)), e);
      }
    }
  }

  private void runRoundTrip(
      PostgresServer server, TestBackup backup, RandomWorkload workload, Random random)
      throws IOException, SQLException {
    changeStorageFormat(server, workload, random);
    for (int step = 0; step < STEP_COUNT; step++) {
      workload.runStep();
    }
    workload.log.add("seeding");
    backup.seedSource();
    for (int step = 0; step < STEP_COUNT; step++) {
      workload.runStep();
      int event = random.nextInt(20);
      if (event < 4) {
        saveCut(backup, workload);
      } else if (event == 4) {
        workload.log.add("takeover");
        backup.replaceAgent();
      } else if (event == 5) {
        restartServer(server, workload, random.nextBoolean());
        backup.source.reconnect();
      }
    }
    Marker cut = saveCut(backup, workload);
    List<String> expectedDump = dumpServer(server);
    String expectedTransactions = server.queryValue(PREPARED_QUERY);
    Map<Relation, SequenceState> expectedSequences = new HashMap<>();
    for (Relation sequence : workload.sequences) {
      expectedSequences.put(sequence, readSequence(server, sequence));
    }

    try (PostgresServer copy = backup.startCopy(cut)) {
      List<String> dump = dumpServer(copy);
      for (int index = 0; index < Math.min(dump.size(), expectedDump.size()); index++) {
        assertThat(dump.get(index)).as("line %d", index).isEqualTo(expectedDump.get(index));
      }
      assertThat(dump.size()).isEqualTo(expectedDump.size());
      assertThat(copy.queryValue(PREPARED_QUERY)).isEqualTo(expectedTransactions);
      for (Map.Entry<Relation, SequenceState> expected : expectedSequences.entrySet()) {
        SequenceState actual = readSequence(copy, expected.getKey());
        assertThat(actual.isUnlogged).isEqualTo(expected.getValue().isUnlogged);
        assertThat(actual.nextValue)
            .as("next value of %s", expected.getKey())
            .isGreaterThanOrEqualTo(expected.getValue().nextValue);
      }
      assertThat(copy.runProgram("pg_amcheck", "--install-missing", "--heapallindexed")).isEmpty();
    }
  }

  private static void changeStorageFormat(
      PostgresServer server, RandomWorkload workload, Random random) throws IOException {
    String dataDirectory = server.getDataDirectory().toString();
    String segmentSize = "--wal-segsize=" + List.of(1, 2, 16, 32).get(random.nextInt(4));
    server.stop();
    workload.log.add(segmentSize);
    server.runProgram("pg_resetwal", segmentSize, "--epoch=" + random.nextInt(2), dataDirectory);
    if (random.nextBoolean()) {
      workload.log.add("no data_checksums");
      server.runProgram("pg_checksums", "--disable", "--no-sync", dataDirectory);
    }
    server.start();
  }

  private static void restartServer(PostgresServer server, RandomWorkload workload, boolean isCrash)
      throws IOException {
    workload.log.add(isCrash ? "crash" : "restart");
    if (isCrash) {
      server.close();
    } else {
      server.stop();
    }
    server.start();
  }

  private static Marker saveCut(TestBackup backup, RandomWorkload workload) throws IOException {
    workload.log.add("cut");
    try {
      return backup.saveCut();
    } catch (SourceTrimmedException e) {
      assertThat(e).hasMessageContaining("creates a tablespace");
      workload.log.add("seeding");
      return backup.seedWithoutLoss();
    }
  }

  /** Omits what differs by design: the rows of unlogged tables, paths, and sequences' values. */
  private List<String> dumpServer(PostgresServer server) throws IOException {
    Path file = directory.resolve("dump.sql");
    // The copy does not have production's server settings, so the format is fixed here.
    server.runProgram(
        "pg_dumpall",
        "--dbname=options='-c bytea_output=hex -c TimeZone=UTC'",
        "--no-unlogged-table-data",
        "--no-sync",
        "--file=" + file);
    List<String> lines = new ArrayList<>(Files.readAllLines(file, ISO_8859_1));
    lines.removeIf(line -> line.matches("(\\\\(un)?restrict |SELECT pg_catalog.setval).*"));
    lines.replaceAll(line -> line.replaceFirst("^(CREATE TABLESPACE .*) LOCATION .*", "$1"));
    return lines;
  }

  private static SequenceState readSequence(PostgresServer server, Relation sequence)
      throws SQLException {
    try (Connection connection = RandomWorkload.openConnection(server, sequence.database());
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                """
                SELECT (last_value + is_called::int * seqincrement) * sign(seqincrement::numeric),
                       relpersistence = 'u'
                FROM %s sequence, pg_sequence JOIN pg_class ON oid = seqrelid
                WHERE seqrelid = sequence.tableoid\
                """
                    .formatted(sequence.name()))) {
      assertThat(row.next()).isTrue();
      return new SequenceState(row.getLong(1), row.getBoolean(2));
    }
  }
}
