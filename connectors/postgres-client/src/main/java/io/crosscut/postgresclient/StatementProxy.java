package io.crosscut.postgresclient;

import io.crosscut.postgresclient.TransactionTracker.Execution;
import java.sql.BatchUpdateException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;

/** Tracks the executions and batches of a statement of any kind. */
final class StatementProxy extends JdbcProxy<Statement> {
  private final ConnectionProxy connection;
  private final SqlCommand preparedCommand;
  private final boolean hasParameters;
  private final List<SqlCommand> batchStatements = new ArrayList<>();

  /** The calls that add the batch again, unless it has parameters, which the driver discards. */
  private final List<TransactionTracker.Operation> batchAdditions = new ArrayList<>();

  private int batchSize;
  private volatile @Nullable CommitCanceler canceler;
  private @Nullable ResultSetProxy lastRows;

  StatementProxy(
      Class<? extends Statement> type,
      Statement delegate,
      ConnectionProxy connection,
      SqlCommand preparedCommand,
      boolean hasParameters) {
    super(type, delegate, connection.tracker);
    this.connection = connection;
    this.preparedCommand = preparedCommand;
    this.hasParameters = hasParameters;
  }

  @Override
  @Nullable Object interceptCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException {
    return switch (methodName) {
      case "getConnection" -> connection.getProxy();
      case "execute", "executeQuery", "executeUpdate", "executeLargeUpdate" ->
          wrapResult(runCommand(getCommand(arguments), forward, forward, false));
      case "addBatch" -> {
        forward.run();
        getCommand(arguments).appendTo(batchStatements);
        batchSize++;
        if (!hasParameters) {
          batchAdditions.add(forward);
        }
        yield null;
      }
      case "clearBatch" -> {
        clearBatch();
        yield forward.run();
      }
      case "executeBatch", "executeLargeBatch" ->
          batchSize == 0 ? forward.run() : runBatch(forward);
      // The driver also cancels a statement that another thread closes.
      case "cancel", "close" -> {
        CommitCanceler running = canceler;
        if (running != null) {
          running.requestCancellation();
        }
        yield forward.run();
      }
      default -> wrapResult(forward.run());
    };
  }

  private SqlCommand getCommand(Object[] arguments) throws SQLException {
    return arguments.length == 0 ? preparedCommand : SqlCommand.parseSql((String) arguments[0]);
  }

  private @Nullable Object runBatch(TransactionTracker.Operation forward) throws SQLException {
    SqlCommand command = SqlCommand.combineStatements(batchStatements);
    List<TransactionTracker.Operation> additions = List.copyOf(batchAdditions);
    int statementCount = batchSize;
    // The driver clears a batch even if it fails.
    clearBatch();
    TransactionTracker.Operation repetition =
        () -> {
          for (TransactionTracker.Operation addition : additions) {
            addition.run();
          }
          return forward.run();
        };
    try {
      return runCommand(command, forward, hasParameters ? null : repetition, true);
    } catch (SQLException e) {
      if (!(e instanceof PSQLException failure) || failure.getServerErrorMessage() == null) {
        throw e;
      }
      // The wrapper's COMMIT has failed, which the driver would report as the batch's error.
      int[] updateCounts = new int[statementCount];
      Arrays.fill(updateCounts, Statement.EXECUTE_FAILED);
      BatchUpdateException batchFailure =
          new BatchUpdateException(e.getMessage(), e.getSQLState(), 0, updateCounts, e);
      batchFailure.setNextException(e);
      throw batchFailure;
    }
  }

  private void clearBatch() {
    batchStatements.clear();
    batchAdditions.clear();
    batchSize = 0;
  }

  private @Nullable Object runCommand(
      SqlCommand command,
      TransactionTracker.Operation operation,
      TransactionTracker.@Nullable Operation repetition,
      boolean isBatch)
      throws SQLException {
    return tracker.runExclusively(
        () -> {
          CommitCanceler running =
              new CommitCanceler(Duration.ofSeconds(delegate.getQueryTimeout()));
          canceler = running;
          try {
            return runExecution(
                command, new Execution(operation, repetition, isBatch, running, delegate));
          } finally {
            canceler = null;
          }
        });
  }

  private @Nullable Object runExecution(SqlCommand command, Execution execution)
      throws SQLException {
    // In autocommit mode the driver ignores the fetch size. In the tracker's transaction block it
    // would open a cursor, which the commit closes before the application has read it.
    int fetchSize = delegate.getFetchSize();
    if (fetchSize == 0 || !tracker.isAutoCommitting()) {
      return tracker.runExecution(command, execution);
    }
    delegate.setFetchSize(0);
    try {
      return tracker.runExecution(command, execution);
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
