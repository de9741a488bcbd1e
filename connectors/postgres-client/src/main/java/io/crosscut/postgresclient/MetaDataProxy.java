package io.crosscut.postgresclient;

import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Tracks the catalog queries of {@link DatabaseMetaData}. */
final class MetaDataProxy extends JdbcProxy<DatabaseMetaData> {
  private final ConnectionProxy connection;

  MetaDataProxy(DatabaseMetaData delegate, ConnectionProxy connection) {
    super(DatabaseMetaData.class, delegate, connection.tracker);
    this.connection = connection;
  }

  @Override
  @Nullable Object interceptCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException {
    if (methodName.equals("getConnection")) {
      return connection.getProxy();
    }
    Object result = tracker.runExclusively(forward);
    if (result instanceof ResultSet rows) {
      tracker.runAndReadPosition(() -> rows);
      return new ResultSetProxy(rows, null, tracker).getProxy();
    }
    return result;
  }
}
