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
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutor;
import org.postgresql.jdbc.EscapeSyntaxCallMode;
import org.postgresql.jdbc.PSQLSavepoint;

/** Tracks the commits and savepoints of a connection, and wraps its statements. */
final class ConnectionProxy extends JdbcProxy<Connection> {
  /** These return while another thread runs a statement. */
  private static final Set<String> CONCURRENT_METHOD_NAMES =
      Set.of(
          "abort",
          "close",
          "getNetworkTimeout",
          "hashCode",
          "isClosed",
          "isWrapperFor",
          "setNetworkTimeout",
          "toString");

  ConnectionProxy(Connection delegate, TransactionTracker tracker) {
    super(Connection.class, delegate, tracker);
  }

  @Override
  @Nullable Object interceptCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException {
    return CONCURRENT_METHOD_NAMES.contains(methodName)
        ? forward.run()
        : tracker.runExclusively(() -> trackCall(methodName, arguments, forward));
  }

  @Override
  @Nullable Object wrapDriverObject(Class<?> type, @Nullable Object object) {
    return type == PGConnection.class && object instanceof BaseConnection driverConnection
        ? new DriverConnectionProxy(driverConnection, this).getProxy()
        : super.wrapDriverObject(type, object);
  }

  private @Nullable Object trackCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException {
    return switch (methodName) {
      case "createStatement" -> wrapStatement(Statement.class, forward, SqlCommand.DATA, "");
      case "prepareStatement" ->
          wrapStatement(
              PreparedStatement.class,
              forward,
              SqlCommand.parseSql((String) arguments[0]),
              (String) arguments[0]);
      case "prepareCall" ->
          wrapStatement(
              CallableStatement.class,
              forward,
              parseCall((String) arguments[0]),
              (String) arguments[0]);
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
      case "rollback" -> {
        if (arguments.length > 0) {
          yield runSavepointCommand(Kind.ROLLBACK_TO_SAVEPOINT, arguments[0], forward);
        }
        forward.run();
        tracker.updateSavepoints(SqlCommand.ROLLBACK);
        yield null;
      }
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
        : SqlCommand.parseCall(sql);
  }

  private Statement wrapStatement(
      Class<? extends Statement> type,
      TransactionTracker.Operation create,
      SqlCommand command,
      String sql)
      throws SQLException {
    return new StatementProxy(
            type, (Statement) requireNonNull(create.run()), this, command, sql.contains("?"))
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
