package io.crosscut.postgresclient;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** Tracks the executions and batches of a statement of any kind. */
final class StatementProxy extends JdbcProxy<Statement> {
  private final ConnectionProxy connection;
  private final SqlCommand preparedCommand;
  private @Nullable SqlCommand batchCommand;
  private @Nullable ResultSetProxy lastRows;

  StatementProxy(
      Class<? extends Statement> type,
      Statement delegate,
      ConnectionProxy connection,
      SqlCommand preparedCommand) {
    super(type, delegate, connection.tracker);
    this.connection = connection;
    this.preparedCommand = preparedCommand;
  }

  @Override
  @Nullable Object interceptCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException {
    return switch (methodName) {
      case "getConnection" -> connection.getProxy();
      case "execute", "executeQuery", "executeUpdate", "executeLargeUpdate" ->
          wrapResult(runCommand(getCommand(arguments), true, forward));
      case "addBatch" -> {
        forward.run();
        SqlCommand command = getCommand(arguments);
        batchCommand = batchCommand == null ? command : batchCommand.appendCommand(command);
        yield null;
      }
      case "clearBatch" -> {
        batchCommand = null;
        yield forward.run();
      }
      case "executeBatch", "executeLargeBatch" -> {
        SqlCommand command = batchCommand;
        batchCommand = null;
        // The driver clears a batch even if it fails, so it cannot be repeated.
        yield command == null ? forward.run() : runCommand(command, false, forward);
      }
      default -> wrapResult(forward.run());
    };
  }

  private SqlCommand getCommand(Object[] arguments) throws SQLException {
    return arguments.length == 0 ? preparedCommand : SqlCommand.parseSql((String) arguments[0]);
  }

  private @Nullable Object runCommand(
      SqlCommand command, boolean isRepeatable, TransactionTracker.Operation operation)
      throws SQLException {
    // In autocommit mode the driver ignores the fetch size. In the tracker's transaction block it
    // would open a cursor, which the commit closes before the application has read it.
    int fetchSize = delegate.getFetchSize();
    if (fetchSize == 0 || !tracker.isAutoCommitting()) {
      return tracker.runCommand(command, isRepeatable, operation);
    }
    delegate.setFetchSize(0);
    try {
      return tracker.runCommand(command, isRepeatable, operation);
    } finally {
      if (!delegate.isClosed()) {
        delegate.setFetchSize(fetchSize);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // The same result set must get the same proxy.
  private @Nullable Object wrapResult(@Nullable Object result) throws SQLException {
    if (!(result instanceof ResultSet rows)) {
      return result;
    }
    if (lastRows == null || lastRows.delegate != rows) {
      lastRows = new ResultSetProxy(rows, getProxy(), tracker);
    }
    return lastRows.getProxy();
  }
}
