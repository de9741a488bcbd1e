package io.crosscut.postgres;

import io.crosscut.servers.ServerUser;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Changes a server with seeded statements, whose names, values and settings are at their bounds.
 */
final class RandomWorkload {
  /** They apply to the agent's sessions too. */
  private static final List<String> SESSION_SETTINGS =
      List.of(
          "array_nulls = off",
          "backslash_quote = off",
          "bytea_output = escape",
          "client_encoding = LATIN1",
          "client_min_messages = debug1",
          "DateStyle = 'German, DMY'",
          "default_transaction_deferrable = on",
          "default_transaction_isolation = serializable",
          "default_transaction_read_only = on",
          "exit_on_error = on",
          "extra_float_digits = -15",
          "idle_session_timeout = 1",
          "IntervalStyle = iso_8601",
          "max_stack_depth = 100",
          "plan_cache_mode = force_generic_plan",
          "quote_all_identifiers = on",
          "row_security = off",
          "search_path = ''",
          "standard_conforming_strings = off",
          "statement_timeout = 1",
          "synchronous_commit = off",
          "temp_file_limit = 0",
          "TimeZone = 'Pacific/Chatham'",
          "transform_null_equals = on",
          "work_mem = 64");

  /** Some need a restart. */
  private static final List<String> SERVER_SETTINGS =
      List.of(
          "bytea_output = escape",
          "default_toast_compression = pglz",
          "full_page_writes = off",
          "max_connections = 30",
          "max_connections = 300",
          "max_locks_per_transaction = 200",
          "max_prepared_transactions = 100",
          "max_replication_slots = 30",
          "max_wal_senders = 30",
          "max_worker_processes = 0",
          "max_worker_processes = 40",
          "TimeZone = 'Asia/Kathmandu'",
          "track_commit_timestamp = on",
          "track_commit_timestamp = off",
          "wal_compression = pglz",
          "wal_consistency_checking = 'sequence, heap2'",
          "wal_init_zero = off",
          "wal_level = logical",
          "wal_level = replica",
          "wal_log_hints = on",
          "wal_recycle = off");

  /** Each encoding has these characters. */
  private static final List<String> NAME_SUFFIXES =
      List.of("", " A'b", "\"\"?", "/%+&=#", "\\;--", "$$ {fn x}", "\u00a7\u00b0", "x".repeat(57));

  private static final List<String> ENCODINGS =
      List.of("UTF8", "LATIN1", "SQL_ASCII", "EUC_JP", "WIN1251");

  /** They surround a page, a WAL entry and a chunk of a file, and exceed the smallest segment. */
  private static final List<Integer> VALUE_SIZES =
      List.of(0, 1, 2032, 8191, 8192, 65_535, 65_537, 131_072, 1_100_000);

  private static final List<String> SEQUENCE_OPTIONS =
      List.of(
          "",
          "AS smallint",
          "INCREMENT -7",
          "CACHE 100",
          "START 9223372036854775000",
          "MINVALUE -9223372036854775808 INCREMENT 1000000000000000",
          "INCREMENT -1 START -9223372036854775000");

  record Relation(String database, String name) {}

  /** It has the statements so far, for the message of a failure. */
  final List<String> log = new ArrayList<>();

  final List<Relation> sequences = new ArrayList<>();

  private final PostgresServer server;
  private final Path directory;
  private final Random random;
  private final List<String> databases = new ArrayList<>(List.of("postgres"));
  private final List<String> tablespaces = new ArrayList<>(List.of("pg_default"));
  private final List<Relation> tables = new ArrayList<>();
  private final List<Relation> preparedTransactions = new ArrayList<>();

  /** Version 15 has no base backup of those together with a long path. */
  private final boolean hasInPlaceTablespaces;

  private int nameCount;

  RandomWorkload(PostgresServer server, Path directory, Random random) {
    this.server = server;
    this.directory = directory;
    this.random = random;
    hasInPlaceTablespaces = random.nextInt(3) == 0;
  }

  static Connection openConnection(PostgresServer target, String database) throws SQLException {
    PGSimpleDataSource dataSource = target.createDataSource(PostgresServer.SUPERUSER);
    dataSource.setDatabaseName(database);
    return dataSource.getConnection();
  }

  void runStep() throws IOException, SQLException {
    String database = selectFrom(databases);
    switch (random.nextInt(16)) {
      case 0 -> createDatabase();
      case 1 -> createTablespace();
      case 2 -> executeSql(database, "ALTER SYSTEM SET " + selectFrom(SERVER_SETTINGS));
      case 3 -> changeSessionSetting(database);
      case 4, 5 -> createTable(database);
      case 6, 7 -> changeTable();
      case 8, 9 -> createSequence(database);
      case 10, 11 -> changeSequence();
      case 12 ->
          executeSql(
              database,
              "SELECT lo_put(lo_create(0), %d, %s)"
                  .formatted(selectFrom(VALUE_SIZES), createValue()));
      case 13 -> changePreparedTransactions(database);
      case 14 -> changeDatabase(database);
      default ->
          executeSql(
              database,
              selectFrom(
                  List.of(
                      "CHECKPOINT",
                      "SELECT pg_switch_wal()",
                      "SELECT pg_create_restore_point('point')",
                      "VACUUM FULL pg_class",
                      "VACUUM FULL pg_database",
                      "SELECT pg_logical_emit_message(true, '', " + createValue() + ")",
                      "SELECT pg_replication_origin_create('origin" + ++nameCount + "')")));
    }
  }

  private void createDatabase() throws SQLException {
    if (databases.size() > 2) {
      return;
    }
    String name = createName();
    executeSql(
        "postgres",
        "CREATE DATABASE %s TEMPLATE template0 ENCODING '%s' STRATEGY %s TABLESPACE %s"
            .formatted(
                name,
                selectFrom(ENCODINGS),
                selectFrom(List.of("wal_log", "file_copy")),
                selectFrom(tablespaces)));
    databases.add(name.substring(1, name.length() - 1).replace("\"\"", "\""));
  }

  /** The second statement stores a name that is not UTF-8 in a catalog of all databases. */
  private void changeDatabase(String database) throws SQLException {
    if (database.equals("postgres")
        || preparedTransactions.stream().anyMatch(each -> each.database.equals(database))) {
      return;
    }
    String name = quoteName(database);
    switch (random.nextInt(4)) {
      case 0 ->
          executeSql("postgres", "ALTER DATABASE " + name + " SET default_tablespace = pg_default");
      case 1 ->
          executeSql(
              database,
              "CREATE DATABASE \"\u00a7"
                  + ++nameCount
                  + "\" TEMPLATE template0 CONNECTION LIMIT 5");
      case 2 ->
          executeSql(
              "postgres", "ALTER DATABASE " + name + " SET TABLESPACE " + createEmptyTablespace());
      default -> {
        executeSql("postgres", "DROP DATABASE " + name + " WITH (FORCE)");
        databases.remove(database);
        tables.removeIf(each -> each.database.equals(database));
        sequences.removeIf(each -> each.database.equals(database));
      }
    }
  }

  private void createTablespace() throws SQLException {
    tablespaces.add(createEmptyTablespace());
  }

  private String createEmptyTablespace() throws SQLException {
    String name = "space" + ++nameCount;
    String longSuffix = hasInPlaceTablespaces ? "" : "y".repeat(120);
    Path location = directory.resolve(name + selectFrom(List.of("", " a\\b", longSuffix)));
    try {
      ServerUser.transferOwnership(Files.createDirectory(location));
    } catch (IOException e) {
      throw new SQLException("cannot create " + location, e);
    }
    executeSql(
        "postgres",
        "SET allow_in_place_tablespaces = on",
        "CREATE TABLESPACE %s LOCATION '%s'"
            .formatted(name, hasInPlaceTablespaces && random.nextBoolean() ? "" : location));
    return name;
  }

  private void changeSessionSetting(String database) throws SQLException {
    executeSql(
        "postgres",
        "ALTER ROLE %s%s SET %s"
            .formatted(
                PostgresCluster.BACKUP_USER,
                random.nextBoolean() ? "" : " IN DATABASE " + quoteName(database),
                selectFrom(SESSION_SETTINGS)));
  }

  private void createTable(String database) throws SQLException {
    Relation table = new Relation(database, createName());
    executeSql(
        database,
        "CREATE %s TABLE %s (id bigint, content bytea, note text) WITH (fillfactor = %d) TABLESPACE %s"
            .formatted(
                selectFrom(List.of("", "", "UNLOGGED")),
                table.name,
                selectFrom(List.of(10, 100)),
                selectFrom(tablespaces)),
        formatInsert(table));
    tables.add(table);
  }

  private void changeTable() throws SQLException {
    if (tables.isEmpty()) {
      return;
    }
    Relation table = selectFrom(tables);
    String alter = "ALTER TABLE " + table.name;
    executeSql(
        table.database,
        selectFrom(
            List.of(
                formatInsert(table),
                "BEGIN; SAVEPOINT a; " + formatInsert(table) + "; ROLLBACK TO a; COMMIT",
                "UPDATE " + table.name + " SET note = note || id WHERE id % 2 = 0",
                "DELETE FROM " + table.name + " WHERE id % 3 = 0",
                "BEGIN; TRUNCATE " + table.name + "; " + formatInsert(table) + "; COMMIT",
                "VACUUM (FREEZE, ANALYZE) " + table.name,
                "VACUUM FULL " + table.name,
                "CREATE INDEX CONCURRENTLY ON %s USING %s (id)"
                    .formatted(table.name, selectFrom(List.of("btree", "hash", "brin"))),
                alter + " SET LOGGED",
                alter + " SET UNLOGGED",
                alter + " SET TABLESPACE " + selectFrom(tablespaces))));
  }

  private void createSequence(String database) throws SQLException {
    Relation sequence = new Relation(database, createName());
    executeSql(
        database,
        "CREATE %s SEQUENCE %s %s"
            .formatted(
                selectFrom(List.of("", "UNLOGGED", "UNLOGGED")),
                sequence.name,
                selectFrom(SEQUENCE_OPTIONS)),
        formatNextValues(sequence));
    sequences.add(sequence);
  }

  private void changeSequence() throws SQLException {
    if (sequences.isEmpty()) {
      return;
    }
    Relation sequence = selectFrom(sequences);
    executeSql(
        sequence.database,
        "ALTER SEQUENCE "
            + sequence.name
            + selectFrom(List.of(" RESTART", " SET LOGGED", " SET UNLOGGED", " OWNED BY NONE")),
        formatNextValues(sequence));
  }

  /** A prepared transaction would block CREATE INDEX CONCURRENTLY only on its own table. */
  private void changePreparedTransactions(String database) throws SQLException {
    if (!preparedTransactions.isEmpty() && random.nextBoolean()) {
      Relation transaction = preparedTransactions.removeFirst();
      executeSql(
          transaction.database,
          selectFrom(List.of("COMMIT", "ROLLBACK")) + " PREPARED '" + transaction.name + "'");
      return;
    }
    Relation table = new Relation(database, createName());
    String globalId = nameCount + selectFrom(List.of("", "''", "g".repeat(190)));
    executeSql(
        database,
        "CREATE TABLE " + table.name + " (id bigint, content bytea, note text)",
        "BEGIN; SAVEPOINT a; " + formatInsert(table) + "; PREPARE TRANSACTION '" + globalId + "'");
    preparedTransactions.add(new Relation(database, globalId));
  }

  private String formatInsert(Relation table) {
    return ("INSERT INTO %s SELECT id, CASE WHEN id = 1 THEN %s END, '\u00a7' || id"
            + " FROM generate_series(1, %d) id")
        .formatted(table.name, createValue(), selectFrom(List.of(1, 10, 1000)));
  }

  private String formatNextValues(Relation sequence) {
    return "SELECT nextval('%s') FROM generate_series(1, %d)"
        .formatted(sequence.name.replace("'", "''"), selectFrom(List.of(0, 1, 40)));
  }

  /** Returns the expression of a value that does not compress. */
  private String createValue() {
    return ("(SELECT substr(string_agg(sha256(int8send(%d + index)), ''), 1, %2$d)"
            + " FROM generate_series(0, %2$d / 32) index)")
        .formatted(random.nextLong(1L << 60), selectFrom(VALUE_SIZES));
  }

  private String createName() {
    return "\"name%02d%s\"".formatted(++nameCount, selectFrom(NAME_SUFFIXES));
  }

  private static String quoteName(String name) {
    return "\"" + name.replace("\"", "\"\"") + "\"";
  }

  private <T> T selectFrom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private void executeSql(String database, String... statements) throws SQLException {
    try (Connection connection = openConnection(server, database);
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (String sql : statements) {
        log.add(database + ": " + sql);
        statement.execute(sql);
      }
    }
  }
}
