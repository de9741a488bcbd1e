package io.crosscut.postgres.server;

import io.crosscut.platform.Clock;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.wal.UnloggedSequence;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the unlogged sequences of all databases. A value that is read after a marker's probe covers
 * every value in its cut. A database without such a sequence is only searched periodically.
 */
public final class SequenceReader implements AutoCloseable {
  /** Each takes about 40 bytes of every marker. */
  static final int MAX_SEQUENCE_COUNT = 500;

  static final String PRIVILEGE_SQL = "pg_has_role('pg_read_all_data', 'USAGE')";

  private static final Logger LOGGER = LoggerFactory.getLogger(SequenceReader.class);

  /** At most one more database is searched in this time. */
  private static final long STEP_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SEARCH_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** Also the idle timeout. DROP DATABASE waits 5 s for sessions, which is above twice this. */
  private static final Duration LOCK_CHECK_INTERVAL = Duration.ofSeconds(2);

  private static final String DATABASE_QUERY =
      "SELECT oid, datname FROM pg_database"
          + " WHERE datallowconn AND datconnlimit <> -2 AND NOT datistemplate AND "
          + PRIVILEGE_SQL;

  /** DROP DATABASE, and a rename, move or copy, hold such a lock while they wait for sessions. */
  private static final String DATABASE_LOCK_QUERY =
      """
      SELECT EXISTS (
        SELECT FROM pg_locks JOIN pg_database ON pg_database.oid = objid
        WHERE locktype = 'object' AND classid = 'pg_database'::regclass
          AND datname = current_database() AND mode IN ('ShareLock', 'AccessExclusiveLock'))\
      """;

  /** Locks no sequence. Its parameter tells whether to read pg_locks, which is expensive. */
  private static final String SEQUENCE_QUERY =
      """
      SELECT oid::regclass::text, pg_relation_filepath(oid), current_setting('block_size'),
             ?::boolean AND oid IN (
               SELECT relation FROM pg_locks JOIN pg_database ON pg_database.oid = database
               WHERE datname = current_database() AND mode = 'AccessExclusiveLock'
                 AND relation IS NOT NULL)
      FROM pg_sequence JOIN pg_class ON oid = seqrelid
      WHERE relpersistence = 'u' ORDER BY oid LIMIT %d\
      """
          .formatted(MAX_SEQUENCE_COUNT);

  private final Supplier<PostgresConfig> config;
  private final Clock clock;
  private final Map<String, Database> databasesByOid = new HashMap<>();

  /** The session's connection for which {@link #databasesByOid} was listed. */
  private @Nullable SqlConnection listedPrimary;

  private long nextStepAtNanos;

  public SequenceReader(Supplier<PostgresConfig> config, Clock clock) {
    this.config = config;
    this.clock = clock;
  }

  /** Searches every database. */
  public List<UnloggedSequence> readAllSequences(SqlConnection primary) throws IOException {
    close();
    listDatabases(primary);
    databasesByOid.values().forEach(database -> database.needsRead = true);
    return readSequences(primary, List.of());
  }

  /** Returns the present state of {@code previous}, and of the sequences found since. */
  @SuppressWarnings("ReferenceEquality") // Another session can be with another server.
  public List<UnloggedSequence> readSequences(
      SqlConnection primary, List<UnloggedSequence> previous) throws IOException {
    if (primary != listedPrimary) {
      close();
    }
    if (listedPrimary == null || clock.getMonotonicNanos() - nextStepAtNanos >= 0) {
      listDatabases(primary);
      selectDatabasesToSearch(primary);
    }
    Set<String> knownOids =
        previous.stream().map(UnloggedSequence::getDatabaseOid).collect(Collectors.toSet());
    List<UnloggedSequence> sequences = new ArrayList<>();
    for (Map.Entry<String, Database> entry : databasesByOid.entrySet()) {
      boolean isKnown = knownOids.contains(entry.getKey());
      if (isKnown || entry.getValue().needsRead) {
        sequences.addAll(entry.getValue().readSequences(primary, previous, isKnown));
      }
    }
    return sequences.stream()
        .sorted(Comparator.comparing(UnloggedSequence::path))
        .limit(MAX_SEQUENCE_COUNT)
        .toList();
  }

  @Override
  public void close() {
    databasesByOid.values().forEach(Database::closeConnection);
    databasesByOid.clear();
    listedPrimary = null;
  }

  private void listDatabases(SqlConnection primary) throws IOException {
    Map<String, String> namesByOid = new HashMap<>();
    primary.queryRows(DATABASE_QUERY).forEach(row -> namesByOid.put(row.get(0), row.get(1)));
    for (String oid : List.copyOf(databasesByOid.keySet())) {
      Database database = databasesByOid.get(oid);
      if (database != null && !database.name.equals(namesByOid.get(oid))) {
        database.closeConnection();
        databasesByOid.remove(oid);
      }
    }
    namesByOid.forEach((oid, name) -> databasesByOid.computeIfAbsent(oid, _ -> new Database(name)));
    listedPrimary = primary;
    nextStepAtNanos = clock.getMonotonicNanos() + STEP_INTERVAL_NANOS;
  }

  /** The session's own database needs no connection, so each step searches it. */
  private void selectDatabasesToSearch(SqlConnection primary) throws IOException {
    Database oldest = null;
    for (Database database : databasesByOid.values()) {
      if (database.name.equals(config.get().getDatabaseName())) {
        database.needsRead = !primary.queryRows(SEQUENCE_QUERY, "false").isEmpty();
      } else if (oldest == null || database.readAtNanos - oldest.readAtNanos < 0) {
        oldest = database;
      }
    }
    if (oldest != null && clock.getMonotonicNanos() - oldest.readAtNanos >= SEARCH_INTERVAL_NANOS) {
      oldest.needsRead = true;
    }
  }

  private final class Database {
    final String name;
    long readAtNanos = clock.getMonotonicNanos() - SEARCH_INTERVAL_NANOS;
    boolean needsRead;

    private @Nullable SqlConnection connection;
    private long lockCheckedAtNanos;
    private boolean hasLockedSequence;
    private boolean hasLoggedFailure;

    Database(String name) {
      this.name = name;
    }

    /** {@code isKnown} tells whether {@code previous} has sequences of this database. */
    List<UnloggedSequence> readSequences(
        SqlConnection primary, List<UnloggedSequence> previous, boolean isKnown)
        throws IOException {
      readAtNanos = clock.getMonotonicNanos();
      needsRead = false;
      for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
        try {
          List<UnloggedSequence> sequences =
              querySequences(getConnection(primary), previous, !isFirstAttempt);
          needsRead = !sequences.isEmpty();
          if (sequences.isEmpty()) {
            closeConnection();
          }
          return sequences;
        } catch (ServerException e) {
          closeConnection();
          if (e.isDatabaseRefused() || (!isFirstAttempt && !isKnown)) {
            logFailure(e);
            return List.of();
          }
          // A sequence was locked or dropped, or the server has ended the idle session.
          if (!isFirstAttempt) {
            throw e;
          }
        }
      }
    }

    void closeConnection() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }

    private List<UnloggedSequence> querySequences(
        SqlConnection database, List<UnloggedSequence> previous, boolean checksLocks)
        throws IOException {
      List<List<String>> rows =
          database.queryRows(SEQUENCE_QUERY, Boolean.toString(checksLocks || hasLockedSequence));
      List<UnloggedSequence> sequences = new ArrayList<>();
      List<String> queries = new ArrayList<>();
      hasLockedSequence = false;
      for (int index = 0; index < rows.size(); index++) {
        List<String> row = rows.get(index);
        if (row.get(3).equals("t")) {
          // Waiting would stop the cuts for the whole transaction of a TRUNCATE or DROP.
          hasLockedSequence = true;
          previous.stream().filter(each -> each.path().equals(row.get(1))).forEach(sequences::add);
        } else if (!row.get(1).isEmpty()) {
          queries.add("SELECT " + index + ", last_value, is_called FROM " + row.get(0));
        }
      }
      if (!queries.isEmpty()) {
        for (List<String> state : database.queryRows(String.join(" UNION ALL ", queries))) {
          List<String> row = rows.get(Integer.parseInt(state.get(0)));
          sequences.add(
              new UnloggedSequence(
                  row.get(1),
                  Integer.parseInt(row.get(2)),
                  Long.parseLong(state.get(1)),
                  state.get(2).equals("t")));
        }
      }
      return sequences;
    }

    private SqlConnection getConnection(SqlConnection primary) throws IOException {
      // The session keeps its own database open anyway.
      boolean isOwn = name.equals(config.get().getDatabaseName());
      if (!isOwn
          && connection != null
          && clock.getMonotonicNanos() - lockCheckedAtNanos > LOCK_CHECK_INTERVAL.toNanos()) {
        // A server at max_connections would refuse a new session, so keep this one if possible.
        lockCheckedAtNanos = clock.getMonotonicNanos();
        if (connection.queryRow(DATABASE_LOCK_QUERY).getFirst().equals("t")) {
          closeConnection();
        }
      }
      if (connection == null) {
        connection = ServerConnections.openSqlConnection(config.get(), primary.getAddress(), name);
        lockCheckedAtNanos = clock.getMonotonicNanos();
        connection.queryRow(
            "SELECT set_config('lock_timeout', '50ms', false),"
                + " set_config('idle_session_timeout', ?, false)",
            isOwn ? "0" : Long.toString(LOCK_CHECK_INTERVAL.toMillis()));
        // The address can lead to another server by now, which ends the session.
        primary.queryRow("SELECT 1");
      }
      return connection;
    }

    private void logFailure(ServerException failure) {
      if (!hasLoggedFailure) {
        LOGGER.warn(
            "a restore resets any unlogged sequence of database {}: {}",
            name,
            failure.getMessage());
      }
      hasLoggedFailure = true;
    }
  }
}
