package io.crosscut.postgres.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.audit.RecoverySupport.Recovery;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.TimelineHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Replays the WAL of a drill's copy, and scans every table of every database.
 *
 * @param cutLsn the end of the cut's last WAL record
 * @param searchPath directories for the program {@code postgres}, in the form of {@code PATH}
 */
public record PostgresRecovery(Path dataDirectory, long cutLsn, String searchPath)
    implements Recovery {
  private static final String LIST_DATABASES =
      """
      SELECT encode(textsend(datname), 'hex') FROM pg_database
        WHERE datallowconn AND datconnlimit <> -2 ORDER BY datname
      """;

  /**
   * Also scans the catalogs and TOAST tables, but counts only the rows of users' tables. It only
   * inserts, because a publication of all tables refuses an update without a key.
   */
  private static final String SCAN_TABLES =
      """
      SET enable_indexscan = off; SET enable_indexonlyscan = off; SET enable_bitmapscan = off;
      CREATE SCHEMA crosscut_drill;
      CREATE TABLE crosscut_drill.result (table_count bigint, row_count bigint);

      DO $$ DECLARE relation record; scanned bigint; tables bigint := 0; total bigint := 0; BEGIN
        FOR relation IN SELECT oid::regclass::text AS name, oid >= 16384 AND relkind <> 't' AS is_counted
            FROM pg_class WHERE relkind IN ('r', 'm', 't') AND relispopulated AND relpersistence = 'p'
            AND relnamespace <> 'crosscut_drill'::regnamespace LOOP
          EXECUTE 'SELECT count(*) FROM ONLY ' || relation.name INTO scanned;
          IF relation.is_counted THEN tables := tables + 1; total := total + scanned; END IF;
          COMMIT;
        END LOOP;
        INSERT INTO crosscut_drill.result VALUES (tables, total);
      END $$
      """;

  @Override
  public String verifyRecovery() throws IOException, InterruptedException {
    SingleUserServer server = new SingleUserServer(dataDirectory, searchPath);
    List<String> encodedNames = server.runQuery("template1", "SELECT", LIST_DATABASES);
    // PostgreSQL takes an invalid record for the end of the WAL, and reports no error.
    long recoveredLsn = readForkLsn();
    if (recoveredLsn != cutLsn) {
      throw new IOException(
          "the replay ended at %s, but the cut ends at %s"
              .formatted(Lsn.formatLsn(recoveredLsn), Lsn.formatLsn(cutLsn)));
    }
    long tableCount = 0;
    long rowCount = 0;
    for (String encodedName : encodedNames) {
      String database = new String(HexFormat.of().parseHex(encodedName), UTF_8);
      String[] counts =
          server
              .runQuery(database, SCAN_TABLES, "TABLE crosscut_drill.result")
              .getFirst()
              .split("\t", -1);
      tableCount += Long.parseLong(counts[0]);
      rowCount += Long.parseLong(counts[1]);
    }
    return String.format(
        Locale.ROOT,
        "replayed the WAL up to the cut at %s, read %,d rows of %,d tables, and committed a write"
            + " in each of %,d databases",
        Lsn.formatLsn(cutLsn),
        rowCount,
        tableCount,
        encodedNames.size());
  }

  /** Returns where the timeline starts that the recovery has created. */
  private long readForkLsn() throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory.resolve("pg_wal"))) {
      Path newestFile =
          files
              .filter(file -> file.toString().endsWith(".history"))
              .max(Comparator.naturalOrder())
              .orElseThrow(() -> new IOException("the recovery has started no timeline"));
      return TimelineHistory.parseFile(0, Files.readString(newestFile)).forks().getLast().lsn();
    }
  }
}
