package io.crosscut.postgresclient;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** Tracks the later fetches of a cursor, and the statements of an updatable result set. */
final class ResultSetProxy extends JdbcProxy<ResultSet> {
  private final @Nullable Statement statement;

  /** The rows that the driver has fetched and not yet returned; negative without a cursor. */
  private long bufferedRowCount;

  /** Set by calls after which the driver can fetch at another row than the counted one. */
  private boolean canFetchAtAnyRow;

  ResultSetProxy(ResultSet delegate, @Nullable Statement statement, TransactionTracker tracker)
      throws SQLException {
    super(ResultSet.class, delegate, tracker);
    this.statement = statement;
    bufferedRowCount = delegate.getFetchSize() == 0 ? -1 : delegate.getFetchSize();
  }

  @Override
  @Nullable Object interceptCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException {
    return switch (methodName) {
      case "getStatement" -> statement;
      case "insertRow", "updateRow", "deleteRow", "refreshRow" ->
          tracker.runCommand(SqlCommand.DATA, true, forward);
      case "getBlob", "getClob", "getObject" -> wrapValue(forward.run());
      case "next" -> {
        // FOR UPDATE and volatile functions can return rows that are newer than the first fetch.
        if (bufferedRowCount-- != 0 && !canFetchAtAnyRow) {
          yield forward.run();
        }
        Object hasRow = tracker.runAndReadPosition(forward);
        bufferedRowCount = delegate.getFetchSize() - 1L;
        yield hasRow;
      }
      case "isLast" -> {
        canFetchAtAnyRow |= bufferedRowCount == 0;
        yield canFetchAtAnyRow ? tracker.runAndReadPosition(forward) : forward.run();
      }
      default -> forward.run();
    };
  }

  private @Nullable Object wrapValue(@Nullable Object value) throws SQLException {
    if (value instanceof ResultSet rows) {
      // The driver has just fetched the rows of a refcursor.
      tracker.runAndReadPosition(() -> rows);
      return new ResultSetProxy(rows, statement, tracker).getProxy();
    }
    return LargeObjectProxy.wrapValue(value, tracker);
  }
}
