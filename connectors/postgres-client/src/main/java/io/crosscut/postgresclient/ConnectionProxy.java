package io.crosscut.postgresclient;

import static java.util.Objects.requireNonNull;

import io.crosscut.postgresclient.SqlCommand.Kind;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutor;
import org.postgresql.jdbc.EscapeSyntaxCallMode;
import org.postgresql.jdbc.PSQLSavepoint;

/** Tracks the commits and savepoints of a connection, and wraps its statements. */
final class ConnectionProxy extends JdbcProxy<Connection> {
  ConnectionProxy(Connection delegate, TransactionTracker tracker) {
    super(Connection.class, delegate, tracker);
  }

  @Override
  @Nullable Object interceptCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException {
    return switch (methodName) {
      case "createStatement" -> wrapStatement(Statement.class, forward, SqlCommand.DATA);
      case "prepareStatement" ->
          wrapStatement(
              PreparedStatement.class, forward, SqlCommand.parseSql((String) arguments[0]));
      case "prepareCall" ->
          wrapStatement(CallableStatement.class, forward, parseCall((String) arguments[0]));
      case "getMetaData" ->
          new MetaDataProxy((DatabaseMetaData) requireNonNull(forward.run()), this).getProxy();
      case "commit", "setAutoCommit" -> {
        boolean isCommit = arguments.length == 0 || (Boolean) arguments[0];
        if (isCommit && !delegate.getAutoCommit()) {
          tracker.commitTransaction();
        }
        yield forward.run();
      }
      case "setSavepoint" -> {
        Savepoint savepoint =
            (Savepoint) requireNonNull(tracker.runCommand(SqlCommand.SETUP, false, forward));
        tracker.updateSavepoints(new SqlCommand(Kind.SAVEPOINT, getName(savepoint)));
        yield savepoint;
      }
      case "releaseSavepoint" -> runSavepointCommand(Kind.RELEASE_SAVEPOINT, arguments[0], forward);
      case "rollback" ->
          arguments.length == 0
              ? forward.run()
              : runSavepointCommand(Kind.ROLLBACK_TO_SAVEPOINT, arguments[0], forward);
      default -> forward.run();
    };
  }

  /** By default the driver turns the JDBC escape for a call into a SELECT, which cannot commit. */
  private SqlCommand parseCall(String sql) throws SQLException {
    if (!sql.stripLeading().startsWith("{")) {
      return SqlCommand.parseSql(sql);
    }
    QueryExecutor executor = delegate.unwrap(BaseConnection.class).getQueryExecutor();
    return executor.getEscapeSyntaxCallMode() == EscapeSyntaxCallMode.SELECT
        ? SqlCommand.DATA
        : SqlCommand.PROCEDURE;
  }

  private Statement wrapStatement(
      Class<? extends Statement> type, TransactionTracker.Operation create, SqlCommand command)
      throws SQLException {
    return new StatementProxy(type, (Statement) requireNonNull(create.run()), this, command)
        .getProxy();
  }

  private @Nullable Object runSavepointCommand(
      Kind kind, Object savepoint, TransactionTracker.Operation operation) throws SQLException {
    return tracker.runCommand(
        new SqlCommand(kind, getName((Savepoint) savepoint)), false, operation);
  }

  private static String getName(Savepoint savepoint) throws SQLException {
    String identifier = ((PSQLSavepoint) savepoint).getPGName();
    return identifier.startsWith("\"")
        ? savepoint.getSavepointName()
        : identifier.toLowerCase(Locale.ROOT);
  }
}
