package io.crosscut.postgresclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.CachedQuery;
import org.postgresql.core.Field;
import org.postgresql.core.ParameterList;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.TransactionState;
import org.postgresql.core.Tuple;
import org.postgresql.jdbc.AutoSave;
import org.postgresql.jdbc.PgConnection;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.util.PSQLWarning;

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

    /** Returns whether a cancel request has ended the COMMIT's wait for a synchronous replica. */
    boolean hasSkippedReplication() {
      return warnings.stream()
          .anyMatch(
              warning ->
                  warning instanceof PSQLWarning serverWarning
                      && "SyncRepWaitForLSN"
                          .equals(serverWarning.getServerErrorMessage().getRoutine()));
    }

    int getRowCount() {
      return rows.size();
    }

    List<String> getFirstRow() {
      return rows.get(0);
    }

    List<String> getLastRow() throws SQLException {
      requireSuccess();
      return rows.get(rows.size() - 1);
    }

    void requireSuccess() throws SQLException {
      handleCompletion();
    }
  }

  private static final int FLAGS =
      QueryExecutor.QUERY_SUPPRESS_BEGIN | QueryExecutor.QUERY_NO_BINARY_TRANSFER;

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
    return executeWithParameter(null, statements);
  }

  /**
   * Acts like {@link #execute}, and binds {@code parameter} to the only placeholder. Planning the
   * wrapper's statements takes longer than running them, so the server prepares them from the
   * connection's {@code prepareThreshold} on, as it does the application's.
   */
  Reply executeWithParameter(byte @Nullable [] parameter, String... statements) {
    QueryExecutor executor = connection.getQueryExecutor();
    // Its savepoint would undo an error with which the wrapper keeps a transaction aborted.
    AutoSave autoSave = executor.getAutoSave();
    executor.setAutoSave(AutoSave.NEVER);
    try {
      return sendStatements(parameter, statements);
    } finally {
      executor.setAutoSave(autoSave);
    }
  }

  /** Acts like {@link #execute}, but with the connection's {@code autosave}. */
  Reply executeForApplication(String... statements) {
    return sendStatements(null, statements);
  }

  private Reply sendStatements(byte @Nullable [] parameter, String... statements) {
    Reply reply = new Reply();
    QueryExecutor executor = connection.getQueryExecutor();
    try {
      CachedQuery cached = executor.borrowQuery(String.join(";", statements));
      try {
        cached.increaseExecuteCount();
        ParameterList parameters = cached.query.createParameterList();
        if (parameter != null) {
          parameters.setBytea(1, parameter, 0, parameter.length);
        }
        executor.execute(cached.query, parameters, reply, 0, 0, selectFlags(cached));
      } finally {
        executor.releaseQuery(cached);
      }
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

  private int selectFlags(CachedQuery cached) {
    if (connection.getPreferQueryMode() == PreferQueryMode.SIMPLE) {
      return FLAGS | QueryExecutor.QUERY_ONESHOT | QueryExecutor.QUERY_EXECUTE_AS_SIMPLE;
    }
    int threshold = connection.getPrepareThreshold();
    return threshold != 0 && cached.getExecuteCount() >= threshold
        ? FLAGS
        : FLAGS | QueryExecutor.QUERY_ONESHOT;
  }
}
