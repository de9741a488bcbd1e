package io.crosscut.postgres.server;

import io.crosscut.postgres.PostgresConfig;
import java.io.IOException;
import java.util.List;

/** Tells whether a server has application data, without a privilege on any table. */
public final class ContentInspector {
  private static final String DATABASE_QUERY = "SELECT datname FROM pg_database WHERE datallowconn";

  /** The objects that initdb creates have lower ids. A table has no page before its first row. */
  private static final String DATA_QUERY =
      """
      SELECT EXISTS (SELECT FROM pg_class WHERE oid >= 16384 AND relkind = 'r'
                     AND relpersistence = 'p' AND pg_relation_size(oid) > 0)\
      """;

  private ContentInspector() {}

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
