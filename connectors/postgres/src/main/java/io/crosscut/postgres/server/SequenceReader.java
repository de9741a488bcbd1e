package io.crosscut.postgres.server;

import io.crosscut.platform.Clock;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.wal.UnloggedSequence;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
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
 * every value in its cut. No cut waits for a lock or a free connection: a sequence that cannot be
 * read gets its {@link UnloggedSequence#toEstimate estimate}. A database without such a sequence is
 * searched on request, and periodically.
 */
public final class SequenceReader implements AutoCloseable {
  /** Each takes about 50 bytes of every marker. */
  static final int MAX_SEQUENCE_COUNT = 500;

  static final String PRIVILEGE_SQL = "pg_has_role('pg_read_all_data', 'USAGE')";

  private static final Logger LOGGER = LoggerFactory.getLogger(SequenceReader.class);

  /** At most one more database is searched in this time. */
  private static final long STEP_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SEARCH_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MAX_EXTRA_SEARCHES_PER_CUT = 8;
  private static final int MAX_EXTRA_SEARCH_BURST = 64;
  private static final double EXTRA_SEARCHES_PER_NANOSECOND = 2e-9;

  /** The server logs each refused connection. */
  private static final long DENIED_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** Also the idle timeout. DROP DATABASE waits 5 s for sessions, which is above twice this. */
  private static final Duration LOCK_CHECK_INTERVAL = Duration.ofSeconds(2);

  private static final String DATABASE_QUERY =
      "SELECT oid, datname, datallowconn AND NOT datistemplate FROM pg_database"
          + " WHERE datconnlimit <> -2";

  /**
   * DROP DATABASE, and a rename, move or copy, hold such a lock while they wait for sessions. A new
   * session waits for it.
   */
  private static final String DATABASE_LOCK_QUERY =
      """
      SELECT EXISTS (
        SELECT FROM pg_locks
        WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND objid = ?::oid
          AND mode IN ('ShareLock', 'AccessExclusiveLock'))\
      """;

  /**
   * Yields a {@link CatalogRow}, and locks no sequence. Its parameter tells whether to read
   * pg_locks, which is expensive.
   */
  private static final String SEQUENCE_QUERY =
      """
      SELECT oid::regclass::text, pg_relation_filepath(oid), current_setting('block_size'),
             ?::boolean AND oid IN (
               SELECT relation FROM pg_locks JOIN pg_database ON pg_database.oid = database
               WHERE datname = current_database() AND mode = 'AccessExclusiveLock'
                 AND relation IS NOT NULL),
             has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE'),
             seqstart, seqincrement, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END
      FROM pg_sequence JOIN pg_class ON oid = seqrelid
      WHERE relpersistence = 'u' ORDER BY oid LIMIT %d\
      """
          .formatted(MAX_SEQUENCE_COUNT);

  private record CatalogRow(
      String name,
      String path,
      int pageBytes,
      boolean isLocked,
      boolean isPermitted,
      long startValue,
      long increment,
      long limit) {
    static CatalogRow parseRow(List<String> row) {
      return new CatalogRow(
          row.get(0),
          row.get(1),
          Integer.parseInt(row.get(2)),
          row.get(3).equals("t"),
          row.get(4).equals("t"),
          Long.parseLong(row.get(5)),
          Long.parseLong(row.get(6)),
          Long.parseLong(row.get(7)));
    }

    UnloggedSequence createSequence(long lastValue, boolean isCalled) {
      return new UnloggedSequence(
          path,
          pageBytes,
          lastValue,
          isCalled,
          UnloggedSequence.computeFallbackValue(lastValue, increment, limit),
          /* isEstimated= */ false);
    }
  }

  private final Supplier<PostgresConfig> config;
  private final Clock clock;
  private final Map<String, Database> databasesByOid = new HashMap<>();

  /** The session's connection for which {@link #databasesByOid} was listed. */
  private @Nullable SqlConnection listedPrimary;

  private long nextStepAtNanos;

  /** How many databases {@link #selectExtraDatabases} may still select. */
  private double extraSearchCount = MAX_EXTRA_SEARCH_BURST;

  private long extraSearchedAtNanos;

  public SequenceReader(Supplier<PostgresConfig> config, Clock clock) {
    this.config = config;
    this.clock = clock;
    extraSearchedAtNanos = clock.getMonotonicNanos();
  }

  /** Searches every database. */
  public List<UnloggedSequence> readAllSequences(SqlConnection primary) throws IOException {
    close();
    listDatabases(primary);
    databasesByOid.values().forEach(database -> database.needsRead = true);
    return readSequences(primary, List.of());
  }

  /**
   * Returns the present state of {@code previous}, and of the sequences found since.
   *
   * @param searchedOids the databases that are known to have a new sequence; null if any can have
   *     one
   */
  @SuppressWarnings("ReferenceEquality") // Another session can be with another server.
  public List<UnloggedSequence> readSequences(
      SqlConnection primary, List<UnloggedSequence> previous, @Nullable Set<String> searchedOids)
      throws IOException {
    if (primary != listedPrimary) {
      close();
    }
    if (listedPrimary == null || clock.getMonotonicNanos() - nextStepAtNanos >= 0) {
      listDatabases(primary);
      selectDatabasesToSearch(primary);
    } else if (searchedOids == null || !databasesByOid.keySet().containsAll(searchedOids)) {
      listDatabases(primary);
    }
    if (searchedOids == null) {
      selectExtraDatabases(primary);
    }
    Map<String, List<UnloggedSequence>> previousByOid =
        previous.stream().collect(Collectors.groupingBy(UnloggedSequence::getDatabaseOid));
    List<UnloggedSequence> sequences = new ArrayList<>();
    for (Database database : databasesByOid.values()) {
      database.hasNewSequence |= searchedOids != null && searchedOids.contains(database.oid);
      List<UnloggedSequence> known = previousByOid.getOrDefault(database.oid, List.of());
      if (!known.isEmpty() || database.needsRead || database.hasNewSequence) {
        sequences.addAll(database.readSequences(primary, known));
      }
    }
    return sequences.stream()
        .sorted(Comparator.comparing(UnloggedSequence::path))
        .limit(MAX_SEQUENCE_COUNT)
        .toList();
  }

  public List<UnloggedSequence> readSequences(
      SqlConnection primary, List<UnloggedSequence> previous) throws IOException {
    return readSequences(primary, previous, Set.of());
  }

  @Override
  public void close() {
    databasesByOid.values().forEach(Database::closeConnection);
    databasesByOid.clear();
    listedPrimary = null;
  }

  private void listDatabases(SqlConnection primary) throws IOException {
    Map<String, String> namesByOid = new HashMap<>();
    Set<String> openOids = new HashSet<>();
    for (List<String> row : primary.queryRows(DATABASE_QUERY)) {
      namesByOid.put(row.get(0), row.get(1));
      if (row.get(2).equals("t")) {
        openOids.add(row.get(0));
      }
    }
    for (String oid : List.copyOf(databasesByOid.keySet())) {
      Database database = databasesByOid.get(oid);
      if (database != null && !database.name.equals(namesByOid.get(oid))) {
        database.closeConnection();
        databasesByOid.remove(oid);
      }
    }
    namesByOid.forEach(
        (oid, name) -> databasesByOid.computeIfAbsent(oid, _ -> new Database(oid, name)));
    databasesByOid.values().forEach(database -> database.isOpen = openOids.contains(database.oid));
    listedPrimary = primary;
    nextStepAtNanos = clock.getMonotonicNanos() + STEP_INTERVAL_NANOS;
  }

  /** The session's own database needs no connection, so each step searches it. */
  private void selectDatabasesToSearch(SqlConnection primary) throws IOException {
    Database oldest = null;
    for (Database database : databasesByOid.values()) {
      if (database.name.equals(config.get().getDatabaseName())) {
        database.needsRead = !primary.queryRows(SEQUENCE_QUERY, "false").isEmpty();
      } else if (database.isOpen
          && !database.needsRead
          && (oldest == null || database.readAtNanos - oldest.readAtNanos < 0)) {
        oldest = database;
      }
    }
    if (oldest != null && clock.getMonotonicNanos() - oldest.readAtNanos >= SEARCH_INTERVAL_NANOS) {
      oldest.needsRead = true;
    }
  }

  /** Under heavy writes each cut calls this, so the rate of new connections is limited. */
  private void selectExtraDatabases(SqlConnection primary) throws IOException {
    long nowNanos = clock.getMonotonicNanos();
    extraSearchCount =
        Math.min(
            MAX_EXTRA_SEARCH_BURST,
            extraSearchCount + (nowNanos - extraSearchedAtNanos) * EXTRA_SEARCHES_PER_NANOSECOND);
    extraSearchedAtNanos = nowNanos;
    for (Database database :
        databasesByOid.values().stream()
            .filter(each -> each.isOpen && !each.needsRead)
            .sorted(Comparator.comparingLong(each -> each.readAtNanos - nowNanos))
            .limit(MAX_EXTRA_SEARCHES_PER_CUT)
            .toList()) {
      if (database.isOwn()) {
        database.needsRead = !primary.queryRows(SEQUENCE_QUERY, "false").isEmpty();
        database.readAtNanos = nowNanos;
      } else if (extraSearchCount >= 1) {
        extraSearchCount--;
        database.needsRead = true;
      }
    }
  }

  private final class Database {
    final String oid;
    final String name;
    long readAtNanos = clock.getMonotonicNanos() - SEARCH_INTERVAL_NANOS;
    boolean needsRead;

    /** False if it allows no connection, or is a template, whose copying a session would block. */
    boolean isOpen;

    /** Unlike {@link #needsRead}, it stays true after a failed read. */
    boolean hasNewSequence;

    private @Nullable SqlConnection connection;
    private long nextAttemptAtNanos = clock.getMonotonicNanos();
    private long lockCheckedAtNanos;
    private boolean hasLockedSequence;
    private boolean hasLoggedFailure;

    /** The paths in the catalog at the last read; null before the first. */
    private @Nullable Set<String> lastPaths;

    Database(String oid, String name) {
      this.oid = oid;
      this.name = name;
    }

    /** {@code previous} has only sequences of this database. */
    List<UnloggedSequence> readSequences(SqlConnection primary, List<UnloggedSequence> previous)
        throws IOException {
      if (!isOpen) {
        closeConnection();
      }
      for (boolean isFirstAttempt = true;
          isOpen && clock.getMonotonicNanos() - nextAttemptAtNanos >= 0;
          isFirstAttempt = false) {
        readAtNanos = clock.getMonotonicNanos();
        needsRead = false;
        closeConnectionIfLocked(primary);
        if (connection == null && !isOwn() && isLocked(primary)) {
          postponeRead(STEP_INTERVAL_NANOS);
          break;
        }
        boolean hasConnected = false;
        try {
          SqlConnection database = getConnection(primary);
          hasConnected = true;
          List<UnloggedSequence> sequences = querySequences(database, previous, !isFirstAttempt);
          needsRead = !sequences.isEmpty();
          hasNewSequence = false;
          return sequences;
        } catch (ServerException e) {
          closeConnection();
          // A sequence was locked or dropped, or the server has ended the idle session.
          if (!hasConnected || !isFirstAttempt) {
            // Throws if the server has failed, and not only this database.
            primary.queryRow("SELECT 1");
            logFailure(e);
            postponeRead(selectRetryIntervalNanos(e));
          }
        }
      }
      return previous.stream().map(UnloggedSequence::toEstimate).toList();
    }

    void closeConnection() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }

    private void postponeRead(long delayNanos) {
      nextAttemptAtNanos = clock.getMonotonicNanos() + delayNanos;
    }

    /** A connection that has timed out has delayed a cut, so it is not repeated at once. */
    private long selectRetryIntervalNanos(ServerException failure) {
      if (failure.isAccessDenied()) {
        return DENIED_INTERVAL_NANOS;
      }
      long elapsedNanos = clock.getMonotonicNanos() - readAtNanos;
      return Math.clamp(20 * elapsedNanos, STEP_INTERVAL_NANOS, DENIED_INTERVAL_NANOS);
    }

    private List<UnloggedSequence> querySequences(
        SqlConnection database, List<UnloggedSequence> previous, boolean checksLocks)
        throws IOException {
      List<CatalogRow> rows =
          database
              .queryRows(SEQUENCE_QUERY, Boolean.toString(checksLocks || hasLockedSequence))
              .stream()
              .map(CatalogRow::parseRow)
              .filter(row -> !row.path.isEmpty())
              .toList();
      hasLockedSequence = rows.stream().anyMatch(CatalogRow::isLocked);
      Map<String, UnloggedSequence> sequencesByPath = new HashMap<>();
      Set<String> paths = rows.stream().map(CatalogRow::path).collect(Collectors.toSet());
      for (UnloggedSequence sequence : previous) {
        // A file that has just been dropped or replaced can still be in the cut.
        if (paths.contains(sequence.path())
            || lastPaths == null
            || lastPaths.contains(sequence.path())) {
          sequencesByPath.put(sequence.path(), sequence.toEstimate());
        }
      }
      List<String> queries = new ArrayList<>();
      for (int index = 0; index < rows.size(); index++) {
        CatalogRow row = rows.get(index);
        if (row.isPermitted && !row.isLocked) {
          queries.add("SELECT " + index + ", last_value, is_called FROM " + row.name);
        } else {
          sequencesByPath.putIfAbsent(
              row.path, row.createSequence(row.startValue, /* isCalled= */ true).toEstimate());
        }
      }
      if (!queries.isEmpty()) {
        for (List<String> state : database.queryRows(String.join(" UNION ALL ", queries))) {
          CatalogRow row = rows.get(Integer.parseInt(state.get(0)));
          sequencesByPath.put(
              row.path, row.createSequence(Long.parseLong(state.get(1)), state.get(2).equals("t")));
        }
      }
      lastPaths = paths;
      if (rows.stream().noneMatch(CatalogRow::isPermitted)) {
        closeConnection();
        postponeRead(rows.isEmpty() ? 0 : SEARCH_INTERVAL_NANOS);
      }
      return List.copyOf(sequencesByPath.values());
    }

    /** The session keeps its own database open anyway. */
    private boolean isOwn() {
      return name.equals(config.get().getDatabaseName());
    }

    private boolean isLocked(SqlConnection primary) throws IOException {
      lockCheckedAtNanos = clock.getMonotonicNanos();
      return primary.queryRow(DATABASE_LOCK_QUERY, oid).getFirst().equals("t");
    }

    /** A server at max_connections would refuse a new session, so this keeps it if possible. */
    private void closeConnectionIfLocked(SqlConnection primary) throws IOException {
      if (!isOwn()
          && connection != null
          && clock.getMonotonicNanos() - lockCheckedAtNanos > LOCK_CHECK_INTERVAL.toNanos()
          && isLocked(primary)) {
        closeConnection();
      }
    }

    private SqlConnection getConnection(SqlConnection primary) throws IOException {
      if (connection == null) {
        connection = ServerConnections.openSqlConnection(config.get(), primary.getAddress(), name);
        connection.queryRow(
            "SELECT set_config('lock_timeout', '50ms', false),"
                + " set_config('idle_session_timeout', ?, false)",
            isOwn() ? "0" : Long.toString(LOCK_CHECK_INTERVAL.toMillis()));
        // The address can lead to another server by now, which ends the session.
        primary.queryRow("SELECT 1");
      }
      return connection;
    }

    private void logFailure(ServerException failure) {
      if (!hasLoggedFailure) {
        LOGGER.warn(
            "cannot read the unlogged sequences of database {}: {}", name, failure.getMessage());
      }
      hasLoggedFailure = true;
    }
  }
}
