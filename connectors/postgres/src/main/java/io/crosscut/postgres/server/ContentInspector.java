package io.crosscut.postgres.server;

import io.crosscut.postgres.PostgresConfig;
import java.io.IOException;
import java.util.List;

/** Tells whether a server has application data, and how much, without a privilege on any table. */
public final class ContentInspector {
  private static final String DATABASE_QUERY = "SELECT datname FROM pg_database WHERE datallowconn";

  /** The objects that initdb creates have lower ids. A table has no page before its first row. */
  private static final String DATA_QUERY =
      """
      SELECT EXISTS (SELECT FROM pg_class WHERE oid >= 16384 AND relkind = 'r'
                     AND relpersistence = 'p' AND pg_relation_size(oid) > 0)\
      """;

  /** A base backup omits unlogged and temporary tables. */
  private static final String SIZE_QUERY =
      """
      SELECT pg_database_size(current_database()) - COALESCE(sum(pg_total_relation_size(oid)), 0)
      FROM pg_class WHERE relpersistence <> 'p' AND relkind IN ('r', 'S')\
      """;

  private ContentInspector() {}

  /**
   * Returns a lower bound on a base backup's size, which omits the databases that it cannot read.
   */
  static long estimateBackupBytes(PostgresConfig config, SqlConnection primary) throws IOException {
    long totalBytes = 0;
    for (List<String> row : primary.queryRows(DATABASE_QUERY)) {
      try (SqlConnection database =
          ServerConnections.openSqlConnection(config, primary.getAddress(), row.getFirst())) {
        database.queryRow("SELECT set_config('lock_timeout', '100ms', false)");
        totalBytes += Math.max(0, Long.parseLong(database.queryRow(SIZE_QUERY).getFirst()));
      } catch (ServerException _) {
        // The base backup reports the exact size after its checkpoint.
      }
    }
    return totalBytes;
  }

  /** Throws if it finds no data, but cannot read every database (rule 19). */
  public static boolean hasTableData(PostgresConfig config, SqlConnection primary)
      throws IOException {
    IOException failure = null;
    for (List<String> row : primary.queryRows(DATABASE_QUERY)) {
      try (SqlConnection database =
          ServerConnections.openSqlConnection(config, primary.getAddress(), row.getFirst())) {
        if (database.queryRow(DATA_QUERY).getFirst().equals("t")) {
          return true;
        }
      } catch (ServerException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return false;
  }
}
