package io.crosscut.postgresclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Field;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.TransactionState;
import org.postgresql.core.Tuple;
import org.postgresql.jdbc.PgConnection;

/**
 * Runs the wrapper's own statements. It uses the driver's executor, because JDBC neither shows the
 * state of the transaction, nor tells whether a COMMIT succeeded if a later statement of the same
 * round trip failed.
 */
final class DriverSession {
  /** The results of the statements of one round trip, up to the first error. */
  static final class Reply extends ResultHandlerBase {
    private final List<List<String>> rows = new ArrayList<>();
    private final List<SQLWarning> warnings = new ArrayList<>();
    private boolean hasCommitted;

    @Override
    public void handleWarning(SQLWarning warning) {
      warnings.add(warning);
    }

    @Override
    public void handleResultRows(
        Query query, Field[] fields, List<Tuple> tuples, @Nullable ResultCursor cursor) {
      for (Tuple tuple : tuples) {
        List<String> row = new ArrayList<>();
        for (int index = 0; index < tuple.fieldCount(); index++) {
          byte[] value = tuple.get(index);
          row.add(value == null ? "" : new String(value, UTF_8));
        }
        rows.add(row);
      }
    }

    @Override
    public void handleCommandStatus(String status, long updateCount, long insertOid) {
      hasCommitted |= status.equals("COMMIT");
    }

    boolean hasCommitted() {
      return hasCommitted;
    }

    int getRowCount() {
      return rows.size();
    }

    List<String> getLastRow() throws SQLException {
      requireSuccess();
      return rows.get(rows.size() - 1);
    }

    void requireSuccess() throws SQLException {
      handleCompletion();
    }
  }

  /** Unnamed statements also work through a pooler such as PgBouncer. */
  private static final int FLAGS =
      QueryExecutor.QUERY_ONESHOT
          | QueryExecutor.QUERY_SUPPRESS_BEGIN
          | QueryExecutor.QUERY_NO_BINARY_TRANSFER;

  private final BaseConnection connection;

  DriverSession(BaseConnection connection) {
    this.connection = connection;
  }

  BaseConnection getConnection() {
    return connection;
  }

  TransactionState getTransactionState() {
    return connection.getTransactionState();
  }

  /** Sends {@code statements} in one round trip, without starting a transaction block. */
  Reply execute(String... statements) {
    Reply reply = new Reply();
    QueryExecutor executor = connection.getQueryExecutor();
    int flags =
        switch (connection.getPreferQueryMode()) {
          case SIMPLE -> FLAGS | QueryExecutor.QUERY_EXECUTE_AS_SIMPLE;
          default -> FLAGS;
        };
    try {
      executor.execute(
          executor.createSimpleQuery(String.join(";", statements)), null, reply, 0, 0, flags);
    } catch (SQLException e) {
      if (reply.getException() == null) {
        reply.handleError(e);
      }
    }
    if (connection instanceof PgConnection driverConnection) {
      reply.warnings.forEach(driverConnection::addWarning);
    }
    return reply;
  }
}
