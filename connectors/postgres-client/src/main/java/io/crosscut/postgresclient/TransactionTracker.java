package io.crosscut.postgresclient;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyContext.PendingWrite;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.WriteDestination;
import io.crosscut.postgresclient.SqlCommand.Kind;
import io.crosscut.postgresclient.WalIdentity.PrecedingCommit;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.AutoSave;
import org.postgresql.jdbc.PgStatement;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;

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

  /**
   * One call that runs the application's SQL.
   *
   * @param repetition runs it again after an error; null if that is impossible
   * @param isBatch whether its error reports all of its statements as failed
   * @param statement receives the call's warnings; null for a call of another object
   */
  record Execution(
      Operation operation,
      @Nullable Operation repetition,
      boolean isBatch,
      CommitCanceler canceler,
      @Nullable Statement statement) {}

  /** A token that the WAL has before the application's own commit. */
  private record StoredToken(PendingWrite write, boolean isAsynchronous) {
    /** Takes the reply of {@link #formatTokenQuery}. */
    static @Nullable StoredToken createIfStored(PendingWrite write, DriverSession.Reply reply) {
      return reply.getRowCount() == 0
          ? null
          : new StoredToken(write, readCommitMode(reply) == PrecedingCommit.ASYNCHRONOUS);
    }
  }

  /** The errors of VACUUM and the like, and of a procedure's COMMIT, in a transaction block. */
  private static final List<String> BLOCK_ERROR_STATES = List.of("25001", "2D000");

  /** Null in a transaction that has written nothing. */
  private static final String CURRENT_TRANSACTION_ID =
      "pg_catalog.pg_current_xact_id_if_assigned()::pg_catalog.xid";

  /** The function fails on a replica, and the planner would evaluate it before a WHERE clause. */
  private static final String ASSIGNED_TRANSACTION_ID =
      "CASE WHEN NOT pg_catalog.pg_is_in_recovery()"
          + " THEN pg_catalog.pg_current_xact_id()::pg_catalog.xid END";

  /** The driver's errors for a missing parameter, a closed statement and a wrong method. */
  private static final List<String> UNSENT_ERROR_STATES = List.of("22023", "55000", "42809");

  private static final String NO_TRANSACTION_ID = "'0'::pg_catalog.xid";

  /** Unlike a SELECT, it takes no snapshot. */
  private static final String FAILING_QUERY =
      "SHOW \"crosscut: this transaction stays aborted after its error\"";

  private final DriverSession session;
  private final WalIdentity identity;
  private final WriteDestination destination;
  private final Supplier<DependencyContext> contexts;

  /** Keeps the statements of other threads out of the wrapper's sequences of round trips. */
  private final Lock lock;

  private final OpenTransaction transaction = new OpenTransaction();

  /** True while a transaction manager, and not the application, ends the transaction. */
  private volatile boolean isManaged;

  /** The newest one that was read; null if a commit without a position can have followed it. */
  private volatile @Nullable PositionDependency lastPosition;

  TransactionTracker(
      DriverSession session,
      WalIdentity identity,
      WriteDestination destination,
      Lock lock,
      Supplier<DependencyContext> contexts) {
    this.session = session;
    this.identity = identity;
    this.destination = destination;
    this.lock = lock;
    this.contexts = contexts;
    readState();
  }

  /** Runs {@code operation} while no other thread runs a tracked call on the connection. */
  @Nullable Object runExclusively(Operation operation) throws SQLException {
    lock.lock();
    try {
      return operation.run();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Runs the application's {@code command}.
   *
   * @param isRepeatable whether {@code operation} can be called again after an error
   */
  @Nullable Object runCommand(SqlCommand command, boolean isRepeatable, Operation operation)
      throws SQLException {
    return runExclusively(
        () ->
            runExecution(
                command,
                new Execution(
                    operation,
                    isRepeatable ? operation : null,
                    /* isBatch= */ false,
                    new CommitCanceler(Duration.ZERO),
                    /* statement= */ null)));
  }

  /** Requires {@link #runExclusively}. */
  @Nullable Object runExecution(SqlCommand command, Execution execution) throws SQLException {
    Operation operation = execution.operation;
    TransactionState state = readState();
    if (command.kind() == Kind.SCRIPT) {
      return runScript(command, execution);
    }
    if (state == TransactionState.FAILED) {
      // Only a rollback can succeed, and the other commands' errors reveal nothing.
      Object result = operation.run();
      transaction.recordSuccess(command);
      return result;
    }
    return switch (command.kind()) {
      case DATA, SNAPSHOTLESS, PROCEDURE -> {
        if (!isAutoCommitting()) {
          yield command.equals(SqlCommand.FETCH) && !transaction.hasSnapshot()
              ? runHeldFetch(operation)
              : runAndRecord(command, null, operation);
        }
        yield ProcedureInspector.canCommit(session, command)
            ? runAfterToken(command, NO_TRANSACTION_ID, operation)
            : runAndCommit(command, execution, /* isFirstAttempt= */ true);
      }
      case COMMIT -> runAfterToken(command, CURRENT_TRANSACTION_ID, operation);
      // The transaction counts as tracked only through the token of its COMMIT PREPARED.
      case PREPARE_TRANSACTION -> runAfterToken(command, NO_TRANSACTION_ID, operation);
      case COMMIT_PREPARED ->
          runAfterToken(command, formatPreparedTransactionId(command.argument()), operation);
      default -> runAndReadPositionOnError(command, operation);
    };
  }

  /** Runs an operation that commits nothing, and records what its result or error reveals. */
  @Nullable Object runAndReadPosition(Operation operation) throws SQLException {
    return runExclusively(
        () ->
            readState() == TransactionState.FAILED
                ? operation.run()
                : runAndRecord(SqlCommand.DATA, null, operation));
  }

  /**
   * Commits the open transaction, with the token if it has written, in one round trip. The caller
   * then calls the driver, which ends a failed transaction with its usual error. Requires {@link
   * #runExclusively}.
   */
  void commitTransaction() throws SQLException {
    commitTransaction(new CommitCanceler(Duration.ZERO));
  }

  private void commitTransaction(CommitCanceler canceler) throws SQLException {
    if (session.getTransactionState() != TransactionState.OPEN || isManaged) {
      return;
    }
    transaction.recordEnd();
    DependencyContext context = contexts.get();
    PendingWrite write = context.startWrite(destination);
    DriverSession.Reply reply =
        canceler.runCommit(
            session.getConnection(),
            () ->
                session.executeWithParameter(
                    write.getEncodedToken(),
                    formatTokenQuery(CURRENT_TRANSACTION_ID),
                    "COMMIT",
                    WalIdentity.POSITION_QUERY));
    SQLException failure = reply.getException();
    if (failure == null) {
      boolean hasStoredToken = reply.getRowCount() > 1;
      PositionDependency position =
          parsePosition(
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

  /** Returns whether it has opened a transaction block. Requires {@link #runExclusively}. */
  boolean beginCopy(boolean isWrite) throws SQLException {
    readState();
    transaction.recordSnapshot();
    if (!isWrite || !isAutoCommitting()) {
      return false;
    }
    session.execute("BEGIN").requireSuccess();
    return true;
  }

  /** Follows the end of a COPY. Requires {@link #runExclusively}. */
  void finishCopy(boolean ownsBlock, boolean hasSucceeded) throws SQLException {
    if (ownsBlock && hasSucceeded) {
      commitTransaction();
    } else if (ownsBlock) {
      rollBackAndRecordPosition();
    } else if (hasSucceeded) {
      recordPosition();
    } else {
      recordPositionAfterError();
    }
  }

  /** Records the commit that a notification reveals. */
  void recordNotification() throws SQLException {
    runExclusively(
        () -> {
          TransactionState state = readState();
          if (state == TransactionState.IDLE
              || (state == TransactionState.OPEN && transaction.hasSnapshot())) {
            recordPositionOrOmission();
          } else {
            recordOmission();
          }
          return null;
        });
  }

  void setManaged(boolean isManaged) {
    lock.lock();
    try {
      this.isManaged = isManaged;
      lastPosition = null;
      readState();
    } finally {
      lock.unlock();
    }
  }

  DependencyContext getContext() {
    return contexts.get();
  }

  /** Notes that the application can get replies that the wrapper does not see (rule 22). */
  void recordOmission() {
    lastPosition = null;
    contexts.get().recordOmission();
  }

  /** Returns whether the next statement would commit by itself. */
  boolean isAutoCommitting() throws SQLException {
    return session.getTransactionState() == TransactionState.IDLE
        && session.getConnection().getAutoCommit();
  }

  /** Follows a command that has succeeded. Requires {@link #runExclusively}. */
  void updateSavepoints(SqlCommand command) {
    transaction.recordSuccess(command);
  }

  /** Also notes the end of a transaction that the driver has ended. */
  private TransactionState readState() {
    TransactionState state = session.getTransactionState();
    if (state == TransactionState.IDLE) {
      transaction.recordEnd();
    }
    return state;
  }

  /** Gives an autocommit statement or batch a transaction block, to which the token is added. */
  private @Nullable Object runAndCommit(
      SqlCommand command, Execution execution, boolean isFirstAttempt) throws SQLException {
    Connection connection = session.getConnection();
    // With autocommit off, the driver sends BEGIN in the statement's round trip. On a read-only
    // connection it would add READ ONLY, which an autocommit statement does not get.
    if (connection.isReadOnly()) {
      session.execute("BEGIN").requireSuccess();
    } else {
      connection.setAutoCommit(false);
    }
    Operation repetition = execution.repetition;
    SQLException failure;
    try {
      try {
        Object result = execution.operation.run();
        commitTransaction(execution.canceler);
        return result;
      } catch (SQLException e) {
        failure = e;
      }
      // An error of the driver, such as for executeQuery without rows, does not undo a statement.
      if (repetition != null && !execution.isBatch && !connection.isClosed()) {
        commitTransaction(execution.canceler);
      }
    } finally {
      if (session.getTransactionState() != TransactionState.IDLE) {
        rollBackAndRecordPosition();
      }
      if (!connection.isClosed()) {
        connection.setAutoCommit(true);
      }
    }
    if (repetition == null || failure.getSQLState() == null) {
      throw failure;
    }
    if (BLOCK_ERROR_STATES.contains(failure.getSQLState())) {
      return runAfterToken(command, NO_TRANSACTION_ID, repetition);
    }
    // The driver prepares an outdated statement again, but only outside a transaction block.
    if (isFirstAttempt
        && !execution.isBatch
        && session.getConnection().getQueryExecutor().willHealOnRetry(failure)) {
      return runAndCommit(command, execution, /* isFirstAttempt= */ false);
    }
    throw failure;
  }

  /**
   * Runs a FETCH before its transaction's first query. Its cursor is then one WITH HOLD, whose rows
   * precede any position since its commit.
   */
  private @Nullable Object runHeldFetch(Operation operation) throws SQLException {
    PositionDependency position = lastPosition;
    if (position == null && session.getTransactionState() == TransactionState.IDLE) {
      position = readPosition();
    }
    if (position == null) {
      return runAndRecord(SqlCommand.FETCH, null, operation);
    }
    contexts.get().addDependency(position);
    return runAndReadPositionOnError(SqlCommand.SNAPSHOTLESS, operation);
  }

  /** Runs several statements, some of which control the transaction. */
  private @Nullable Object runScript(SqlCommand script, Execution execution) throws SQLException {
    Operation operation = execution.operation;
    List<SqlCommand> statements = script.listStatements();
    SqlCommand first = statements.get(0);
    TransactionState state = session.getTransactionState();
    if (state == TransactionState.FAILED
        && first.kind() != Kind.ROLLBACK_TO_SAVEPOINT
        && !first.endsTransaction()) {
      return operation.run();
    }
    // A statement outside a transaction block commits by itself.
    boolean canCommit =
        script.hasStatement(SqlCommand::commitsTransaction)
            || (script.hasStatement(SqlCommand::takesSnapshot)
                && (isAutoCommitting() || script.hasStatement(SqlCommand::endsTransaction)));
    if (state == TransactionState.IDLE && beginScript(script, execution)) {
      return runAfterToken(script, ASSIGNED_TRANSACTION_ID, createBegunScript(execution));
    }
    String transactionIdSql =
        state != TransactionState.IDLE && script.commitsFirstQuery()
            ? ASSIGNED_TRANSACTION_ID
            : "COALESCE(" + CURRENT_TRANSACTION_ID + ", " + NO_TRANSACTION_ID + ")";
    // If the token's query would take the snapshot too early, the commit counts as untracked.
    if (!canCommit || !prepareForSnapshot(script, execution)) {
      return runAndRecord(script, null, operation);
    }
    if (state == TransactionState.FAILED) {
      PendingWrite write = contexts.get().startWrite(destination);
      // The script's first statement discards the same work.
      DriverSession.Reply reply =
          session.executeWithParameter(
              write.getEncodedToken(),
              formatRewind(
                  first.kind() == Kind.ROLLBACK_TO_SAVEPOINT
                      ? Optional.of(first.argument())
                      : Optional.empty()),
              formatTokenQuery(transactionIdSql));
      session.execute(FAILING_QUERY);
      return runAndRecord(script, StoredToken.createIfStored(write, reply), operation);
    }
    return runAfterToken(script, transactionIdSql, operation);
  }

  /**
   * Starts the first transaction of {@code script}, so that the token can name its id. Returns
   * false if that could change the script's effect.
   */
  private boolean beginScript(SqlCommand script, Execution execution) throws SQLException {
    BaseConnection connection = session.getConnection();
    if (execution.isBatch
        || execution.statement == null
        || !execution.statement.isWrapperFor(PgStatement.class)
        || !script.commitsFirstQuery()
        || !script.hasRepeatableSetup()
        // In this mode the driver can continue after an error, which a failed setup would prevent.
        || (connection.getPreferQueryMode() == PreferQueryMode.SIMPLE
            && script.listStatementsBeforeSnapshot().stream()
                .anyMatch(statement -> statement.kind() != Kind.BEGIN))) {
      return false;
    }
    if (!connection.getAutoCommit()) {
      session.execute(connection.hintReadOnly() ? "BEGIN READ ONLY" : "BEGIN").requireSuccess();
    } else if (script.listStatements().get(0).kind() != Kind.BEGIN
        // Within a transaction, autosave would undo a failed script.
        || connection.getQueryExecutor().getAutoSave() != AutoSave.NEVER
        // Only its warning shows that the script's own BEGIN has run.
        || script.listStatementsBeforeSnapshot().stream().anyMatch(SqlCommand::setsMessageLevel)
        || session.execute("SHOW client_min_messages").getLastRow().get(0).equals("error")) {
      return false;
    }
    runSetup(script, execution);
    return true;
  }

  /** Follows {@link #beginScript}. The result ends the transaction if the script does not start. */
  private Operation createBegunScript(Execution execution) throws SQLException {
    boolean repeatsBegin = session.getConnection().getAutoCommit();
    PgStatement statement = requireNonNull(execution.statement).unwrap(PgStatement.class);
    return () -> {
      try {
        Object result = execution.operation.run();
        if (repeatsBegin) {
          removeBeginWarning(statement);
        }
        return result;
      } catch (SQLException e) {
        boolean isUnsent =
            e instanceof PSQLException failure
                && failure.getServerErrorMessage() == null
                && UNSENT_ERROR_STATES.contains(String.valueOf(e.getSQLState()));
        // In the simple protocol, a syntax error precedes the script's BEGIN.
        if (isUnsent || (repeatsBegin && !statement.isClosed() && !removeBeginWarning(statement))) {
          session.execute("ROLLBACK");
        }
        throw e;
      }
    };
  }

  /** Returns whether {@code statement} had the warning of a BEGIN within a transaction. */
  private static boolean removeBeginWarning(PgStatement statement) throws SQLException {
    boolean isFound = false;
    SQLWarning first = statement.getWarnings();
    statement.clearWarnings();
    for (SQLWarning each = first; each != null; each = each.getNextWarning()) {
      if (each instanceof PSQLWarning warning) {
        if (!isFound
            && "BeginTransactionBlock".equals(warning.getServerErrorMessage().getRoutine())) {
          isFound = true;
        } else {
          statement.addWarning(new PSQLWarning(warning.getServerErrorMessage()));
        }
      }
    }
    return isFound;
  }

  /** Runs the statements of {@code script} that must precede its snapshot. */
  private void runSetup(SqlCommand script, Execution execution) throws SQLException {
    List<SqlCommand> setup = script.listStatementsBeforeSnapshot();
    boolean isIdle = session.getTransactionState() == TransactionState.IDLE;
    String[] texts =
        IntStream.range(0, setup.size())
            // Within a transaction, such a BEGIN would only add a warning.
            .filter(
                index ->
                    (isIdle && index == 0)
                        || setup.get(index).kind() != Kind.BEGIN
                        || setup.get(index).setsMode())
            .mapToObj(index -> setup.get(index).setupSql())
            .filter(sql -> !sql.isEmpty())
            .toArray(String[]::new);
    if (texts.length > 0) {
      execution
          .canceler
          .runCommit(session.getConnection(), () -> session.executeForApplication(texts))
          .requireSuccess();
    }
  }

  /**
   * Runs the leading LOCK and SET TRANSACTION of {@code script}, which then repeats them. Returns
   * false if a query of the wrapper would still change their effect.
   */
  private boolean prepareForSnapshot(SqlCommand script, Execution execution) throws SQLException {
    TransactionState state = session.getTransactionState();
    List<SqlCommand> setup = script.listStatementsBeforeSnapshot();
    if (state == TransactionState.IDLE || transaction.hasSnapshot() || setup.isEmpty()) {
      return true;
    }
    // After an error, only the driver's own call would clear a batch.
    if (!execution.isBatch && script.hasRepeatableSetup()) {
      runSetup(script, execution);
      return true;
    }
    if (setup.stream().anyMatch(SqlCommand::setsCharacteristics)) {
      return false;
    }
    String query = "SHOW transaction_isolation";
    if (state == TransactionState.OPEN) {
      return session.execute(query).getLastRow().get(0).startsWith("read ");
    }
    DriverSession.Reply reply =
        session.execute(formatRewind(Optional.of(setup.get(0).argument())), query);
    session.execute(FAILING_QUERY);
    return reply.getException() == null && reply.getLastRow().get(0).startsWith("read ");
  }

  /** Stores the token in a round trip of its own, for an operation that commits by itself. */
  private @Nullable Object runAfterToken(
      SqlCommand command, String transactionIdSql, Operation operation) throws SQLException {
    PendingWrite write = contexts.get().startWrite(destination);
    DriverSession.Reply reply =
        session.executeWithParameter(write.getEncodedToken(), formatTokenQuery(transactionIdSql));
    reply.requireSuccess();
    return runAndRecord(command, StoredToken.createIfStored(write, reply), operation);
  }

  /** Runs {@code operation}, which follows {@code stored}, and records what it reveals. */
  private @Nullable Object runAndRecord(
      SqlCommand command, @Nullable StoredToken stored, Operation operation) throws SQLException {
    boolean revealsData =
        transaction.hasSnapshot()
            || command.hasStatement(each -> each.takesSnapshot() || each.commitsTransaction());
    Object result = runAndReadPositionOnError(command, operation);
    TransactionState state = session.getTransactionState();
    if (state == TransactionState.IDLE && stored != null) {
      try {
        // The operation can have read more after its last commit.
        stored.write.recordAcknowledgement(
            parsePosition(
                session.execute(WalIdentity.POSITION_QUERY).getLastRow(),
                stored.isAsynchronous ? PrecedingCommit.ASYNCHRONOUS : PrecedingCommit.NONE));
      } catch (SQLException e) {
        recordOmission();
      }
    } else if (state == TransactionState.IDLE || transaction.hasSnapshot()) {
      recordPosition();
    } else if (revealsData) {
      recordPositionBeforeSnapshot(command);
    }
    return result;
  }

  private @Nullable Object runAndReadPositionOnError(SqlCommand command, Operation operation)
      throws SQLException {
    try {
      Object result = operation.run();
      transaction.recordSuccess(command);
      return result;
    } catch (SQLException e) {
      transaction.recordFailure(command);
      recordPositionAfterError();
      throw e;
    }
  }

  private void recordPositionAfterError() {
    TransactionState state = session.getTransactionState();
    boolean canContinue =
        state == TransactionState.OPEN
            || (state == TransactionState.FAILED && transaction.findNewestSavepoint().isPresent());
    if (canContinue && !transaction.hasSnapshot()) {
      // An error such as that of LOCK ... NOWAIT reveals no row, and the application can retry.
      return;
    }
    if (state == TransactionState.FAILED) {
      recordPositionInFailedTransaction();
    } else {
      recordPositionOrOmission();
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
   * Follows a command that has ended one transaction and started the next, such as COMMIT AND
   * CHAIN. An empty transaction can be replaced by another with the same characteristics.
   */
  private void recordPositionBeforeSnapshot(SqlCommand command) throws SQLException {
    List<SqlCommand> statements = command.listStatements();
    int index = statements.size() - 1;
    while (index > 0 && statements.get(index).kind() == Kind.BEGIN) {
      index--;
    }
    if (!statements.get(index).endsTransaction()) {
      recordOmission();
      return;
    }
    DriverSession.Reply reply =
        session.execute("SELECT " + CURRENT_TRANSACTION_ID, WalIdentity.POSITION_QUERY);
    contexts.get().addDependency(parsePosition(reply.getLastRow(), PrecedingCommit.NONE));
    // The server can split SQL differently, such as without standard_conforming_strings.
    if (reply.getFirstRow().get(0).isEmpty()) {
      session.execute(formatRewind(Optional.empty())).requireSuccess();
    }
  }

  /**
   * A failed transaction runs no query. The server has already undone its work since the newest
   * savepoint, so this rolls back to there, reads the position, and lets the transaction fail
   * again.
   */
  private void recordPositionInFailedTransaction() {
    if (transaction.areSavepointsKnown()) {
      recordPositionOrOmission(formatRewind(transaction.findNewestSavepoint()));
      session.execute(FAILING_QUERY);
    } else {
      recordOmission();
    }
  }

  /**
   * Returns the rollback to {@code savepointName}, or else to the start of an equal transaction.
   */
  private static String formatRewind(Optional<String> savepointName) {
    return savepointName
        .map(name -> "ROLLBACK TO SAVEPOINT \"" + name.replace("\"", "\"\"") + "\"")
        .orElse("ROLLBACK AND CHAIN");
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
    return parsePosition(
        session.execute(statements.toArray(String[]::new)).getLastRow(), PrecedingCommit.NONE);
  }

  private PositionDependency parsePosition(List<String> row, PrecedingCommit commit) {
    PositionDependency position = identity.parsePosition(row, commit);
    lastPosition = position;
    return position;
  }

  /** Requires that {@code reply} starts with a row of {@link #formatTokenQuery}. */
  private static PrecedingCommit readCommitMode(DriverSession.Reply reply) {
    return reply.getFirstRow().get(1).equals("t") || reply.hasSkippedReplication()
        ? PrecedingCommit.ASYNCHRONOUS
        : PrecedingCommit.SYNCHRONOUS;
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
