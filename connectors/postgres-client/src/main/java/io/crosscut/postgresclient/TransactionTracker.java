package io.crosscut.postgresclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyContext.PendingWrite;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.postgresclient.WalIdentity.PrecedingCommit;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.TransactionState;

/**
 * Applies rule 24 to one connection: it stores the token before each commit, and reads the WAL
 * position after each reply. See journal/postgres-wrapper.md.
 */
final class TransactionTracker {
  /** A call of the driver. */
  @FunctionalInterface
  interface Operation {
    @Nullable Object run() throws SQLException;
  }

  /** The error of a statement such as VACUUM in a transaction block. It has had no effect. */
  private static final String ACTIVE_SQL_TRANSACTION = "25001";

  /** Null in a transaction that has written nothing. */
  private static final String CURRENT_TRANSACTION_ID =
      "pg_catalog.pg_current_xact_id_if_assigned()::pg_catalog.xid";

  private static final String NO_TRANSACTION_ID = "'0'::pg_catalog.xid";
  private static final String FAILING_QUERY =
      "SELECT 'crosscut: this transaction stays aborted after its error'::int";

  private final DriverSession session;
  private final WalIdentity identity;
  private final Supplier<DependencyContext> contexts;

  /** The savepoints of the open transaction, oldest first. */
  private final List<String> savepointNames = new ArrayList<>();

  /** False after a script, which can have set or released any savepoint. */
  private boolean areSavepointsKnown = true;

  /** True while a transaction manager, and not the application, ends the transaction. */
  private volatile boolean isManaged;

  TransactionTracker(
      DriverSession session, WalIdentity identity, Supplier<DependencyContext> contexts) {
    this.session = session;
    this.identity = identity;
    this.contexts = contexts;
  }

  /**
   * Runs the application's {@code command}.
   *
   * @param isRepeatable whether {@code operation} can be called again after an error
   */
  @Nullable Object runCommand(SqlCommand command, boolean isRepeatable, Operation operation)
      throws SQLException {
    TransactionState state = session.getTransactionState();
    if (state == TransactionState.IDLE) {
      forgetSavepoints();
    } else if (state == TransactionState.FAILED) {
      // Only a rollback can succeed, and the other commands' errors reveal nothing.
      Object result = operation.run();
      updateSavepoints(command);
      return result;
    }
    return switch (command.kind()) {
      case DATA ->
          isAutoCommitting()
              ? runAndCommit(isRepeatable, operation)
              : runAndReadPosition(operation);
      case PROCEDURE ->
          isAutoCommitting()
              ? runAfterToken(NO_TRANSACTION_ID, operation)
              : runAndReadPosition(operation);
      case SETUP, SAVEPOINT, RELEASE_SAVEPOINT, ROLLBACK_TO_SAVEPOINT -> {
        Object result = runAndReadPositionOnError(operation);
        updateSavepoints(command);
        yield result;
      }
      case COMMIT -> {
        forgetSavepoints();
        yield runAfterToken(CURRENT_TRANSACTION_ID, operation);
      }
      // The transaction counts as tracked only through the token of its COMMIT PREPARED.
      case PREPARE_TRANSACTION -> runAfterToken(NO_TRANSACTION_ID, operation);
      case COMMIT_PREPARED ->
          runAfterToken(formatPreparedTransactionId(command.argument()), operation);
      case SCRIPT -> {
        areSavepointsKnown = false;
        yield runAfterToken(
            "COALESCE(" + CURRENT_TRANSACTION_ID + ", " + NO_TRANSACTION_ID + ")", operation);
      }
    };
  }

  /** Runs an operation that commits nothing, and records what its result or error reveals. */
  @Nullable Object runAndReadPosition(Operation operation) throws SQLException {
    if (session.getTransactionState() == TransactionState.FAILED) {
      return operation.run();
    }
    Object result = runAndReadPositionOnError(operation);
    recordPosition();
    return result;
  }

  /**
   * Commits the open transaction, with the token if it has written, in one round trip. The caller
   * then calls the driver, which ends a failed transaction with its usual error.
   */
  void commitTransaction() throws SQLException {
    if (session.getTransactionState() != TransactionState.OPEN || isManaged) {
      return;
    }
    forgetSavepoints();
    DependencyContext context = contexts.get();
    PendingWrite write = context.startWrite();
    DriverSession.Reply reply =
        session.executeWithParameter(
            write.getToken().encodeBytes(),
            formatTokenQuery(CURRENT_TRANSACTION_ID),
            "COMMIT",
            WalIdentity.POSITION_QUERY);
    SQLException failure = reply.getException();
    if (failure == null) {
      boolean hasStoredToken = reply.getRowCount() > 1;
      PositionDependency position =
          identity.parsePosition(
              reply.getLastRow(), hasStoredToken ? readCommitMode(reply) : PrecedingCommit.NONE);
      if (hasStoredToken) {
        write.recordAcknowledgement(position);
      } else {
        context.addDependency(position);
      }
    } else if (reply.hasCommitted()) {
      recordPositionOrOmission();
    } else {
      rollBackAndRecordPosition();
      throw failure;
    }
  }

  void setManaged(boolean isManaged) {
    this.isManaged = isManaged;
    if (isManaged && session.getTransactionState() == TransactionState.IDLE) {
      forgetSavepoints();
    }
  }

  /** Notes that the application can get replies that the wrapper does not see (rule 22). */
  void recordOmission() {
    contexts.get().recordOmission();
  }

  /** Returns whether the next statement would commit by itself. */
  boolean isAutoCommitting() throws SQLException {
    return session.getTransactionState() == TransactionState.IDLE
        && session.getConnection().getAutoCommit();
  }

  /** Gives an autocommit statement or batch a transaction block, to which the token is added. */
  private @Nullable Object runAndCommit(boolean isRepeatable, Operation operation)
      throws SQLException {
    Connection connection = session.getConnection();
    // With autocommit off, the driver sends BEGIN in the statement's round trip. On a read-only
    // connection it would add READ ONLY, which an autocommit statement does not get.
    if (connection.isReadOnly()) {
      session.execute("BEGIN").requireSuccess();
    } else {
      connection.setAutoCommit(false);
    }
    SQLException failure;
    try {
      try {
        Object result = operation.run();
        commitTransaction();
        return result;
      } catch (SQLException e) {
        failure = e;
      }
      // An error of the driver, such as for executeQuery without rows, does not undo a statement.
      if (isRepeatable && !connection.isClosed()) {
        commitTransaction();
      }
    } finally {
      if (session.getTransactionState() != TransactionState.IDLE) {
        rollBackAndRecordPosition();
      }
      if (!connection.isClosed()) {
        connection.setAutoCommit(true);
      }
    }
    if (isRepeatable && ACTIVE_SQL_TRANSACTION.equals(failure.getSQLState())) {
      return runAfterToken(NO_TRANSACTION_ID, operation);
    }
    throw failure;
  }

  /** Stores the token in a round trip of its own, for an operation that commits by itself. */
  private @Nullable Object runAfterToken(String transactionIdSql, Operation operation)
      throws SQLException {
    PendingWrite write = contexts.get().startWrite();
    DriverSession.Reply reply =
        session.executeWithParameter(
            write.getToken().encodeBytes(), formatTokenQuery(transactionIdSql));
    reply.requireSuccess();
    Object result = runAndReadPositionOnError(operation);
    if (session.getTransactionState() != TransactionState.IDLE) {
      recordPosition();
      return result;
    }
    try {
      boolean hasStoredToken = reply.getRowCount() > 0;
      // The operation can have read more after its last commit.
      PositionDependency position =
          identity.parsePosition(
              session.execute(WalIdentity.POSITION_QUERY).getLastRow(),
              hasStoredToken && readCommitMode(reply) == PrecedingCommit.ASYNCHRONOUS
                  ? PrecedingCommit.ASYNCHRONOUS
                  : PrecedingCommit.NONE);
      if (hasStoredToken) {
        write.recordAcknowledgement(position);
      } else {
        contexts.get().addDependency(position);
      }
    } catch (SQLException e) {
      recordOmission();
    }
    return result;
  }

  private @Nullable Object runAndReadPositionOnError(Operation operation) throws SQLException {
    try {
      return operation.run();
    } catch (SQLException e) {
      if (session.getTransactionState() == TransactionState.FAILED) {
        recordPositionInFailedTransaction();
      } else {
        recordPositionOrOmission();
      }
      throw e;
    }
  }

  private void recordPosition() throws SQLException {
    if (session.getTransactionState() == TransactionState.IDLE) {
      // The operation has committed, so it must not seem to have failed.
      recordPositionOrOmission();
    } else {
      // An error here aborts the transaction, so the application gets it instead of the result.
      contexts.get().addDependency(readPosition());
    }
  }

  /**
   * A failed transaction runs no query. The server has already undone its work since the newest
   * savepoint, so this rolls back to there, reads the position, and lets the transaction fail
   * again.
   */
  private void recordPositionInFailedTransaction() {
    if (!areSavepointsKnown) {
      recordOmission();
    } else if (savepointNames.isEmpty()) {
      recordPositionOrOmission("ROLLBACK");
      session.execute("BEGIN", FAILING_QUERY);
    } else {
      String name = savepointNames.get(savepointNames.size() - 1);
      recordPositionOrOmission("ROLLBACK TO SAVEPOINT \"" + name.replace("\"", "\"\"") + "\"");
      session.execute(FAILING_QUERY);
    }
  }

  private void rollBackAndRecordPosition() {
    if (session.getTransactionState() == TransactionState.IDLE) {
      recordPositionOrOmission();
    } else {
      recordPositionOrOmission("ROLLBACK");
    }
  }

  private void recordPositionOrOmission(String... precedingStatements) {
    try {
      contexts.get().addDependency(readPosition(precedingStatements));
    } catch (SQLException e) {
      recordOmission();
    }
  }

  private PositionDependency readPosition(String... precedingStatements) throws SQLException {
    List<String> statements = new ArrayList<>(List.of(precedingStatements));
    statements.add(WalIdentity.POSITION_QUERY);
    return identity.parsePosition(
        session.execute(statements.toArray(String[]::new)).getLastRow(), PrecedingCommit.NONE);
  }

  /** Requires that {@code reply} starts with a row of {@link #formatTokenQuery}. */
  private static PrecedingCommit readCommitMode(DriverSession.Reply reply) {
    return reply.getFirstRow().get(1).equals("t")
        ? PrecedingCommit.ASYNCHRONOUS
        : PrecedingCommit.SYNCHRONOUS;
  }

  /** Follows a command that has succeeded. */
  void updateSavepoints(SqlCommand command) {
    int index = savepointNames.lastIndexOf(command.argument());
    switch (command.kind()) {
      case SAVEPOINT -> savepointNames.add(command.argument());
      case RELEASE_SAVEPOINT -> truncateSavepoints(index);
      case ROLLBACK_TO_SAVEPOINT -> truncateSavepoints(index < 0 ? index : index + 1);
      case SCRIPT -> areSavepointsKnown = false;
      default -> {}
    }
  }

  private void truncateSavepoints(int count) {
    if (count < 0) {
      areSavepointsKnown = false;
    } else {
      savepointNames.subList(count, savepointNames.size()).clear();
    }
  }

  private void forgetSavepoints() {
    savepointNames.clear();
    areSavepointsKnown = true;
  }

  /**
   * Returns a query that yields a row if it has stored its parameter, the token: on a primary, and
   * unless {@code transactionIdSql} is null. Outside a transaction block the message commits by
   * itself, so that it is as durable as the write that follows.
   */
  private String formatTokenQuery(String transactionIdSql) {
    return "SELECT pg_catalog.pg_logical_emit_message("
        + (session.getTransactionState() == TransactionState.IDLE)
        + ", '"
        + PostgresTokens.MESSAGE_PREFIX
        + "', pg_catalog.xidsend(id) || ?), "
        + WalHistory.IS_ASYNCHRONOUS_SQL
        + " FROM (SELECT "
        + transactionIdSql
        + " AS id WHERE NOT pg_catalog.pg_is_in_recovery()) transaction WHERE id IS NOT NULL";
  }

  private static String formatPreparedTransactionId(String globalId) {
    return "COALESCE((SELECT transaction FROM pg_catalog.pg_prepared_xacts"
        + " WHERE gid = pg_catalog.convert_from("
        + formatBytes(globalId.getBytes(UTF_8))
        + ", 'UTF8')), "
        + NO_TRANSACTION_ID
        + ")";
  }

  private static String formatBytes(byte[] bytes) {
    return "pg_catalog.decode('" + HexFormat.of().formatHex(bytes) + "', 'hex')";
  }
}
