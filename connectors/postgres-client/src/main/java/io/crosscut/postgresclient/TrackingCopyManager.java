package io.crosscut.postgresclient;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyDual;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOperation;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;

/** Tracks COPY. The methods that take a stream call those that this class overrides. */
final class TrackingCopyManager extends CopyManager {
  private final TransactionTracker tracker;

  TrackingCopyManager(BaseConnection connection, TransactionTracker tracker) throws SQLException {
    super(connection);
    this.tracker = tracker;
  }

  @Override
  @SuppressWarnings("NullAway") // Like the driver, it returns null for another statement.
  public CopyIn copyIn(String sql) throws SQLException {
    return (CopyIn) startCopy(CopyIn.class, () -> super.copyIn(sql));
  }

  @Override
  @SuppressWarnings("NullAway") // Like the driver, it returns null for another statement.
  public CopyOut copyOut(String sql) throws SQLException {
    return (CopyOut) startCopy(CopyOut.class, () -> super.copyOut(sql));
  }

  @Override
  public CopyDual copyDual(String sql) throws SQLException {
    tracker.recordOmission();
    return super.copyDual(sql);
  }

  private @Nullable Object startCopy(
      Class<? extends CopyOperation> type, TransactionTracker.Operation start) throws SQLException {
    return tracker.runExclusively(
        () -> {
          boolean ownsBlock = tracker.beginCopy(type == CopyIn.class);
          CopyOperation copy;
          try {
            copy = (CopyOperation) start.run();
          } catch (SQLException e) {
            tracker.finishCopy(ownsBlock, /* hasSucceeded= */ false);
            throw e;
          }
          if (copy == null) {
            tracker.finishCopy(ownsBlock, /* hasSucceeded= */ true);
            return null;
          }
          return new CopyProxy(type, copy, ownsBlock, tracker).getProxy();
        });
  }

  /** Finishes the tracking with the call that ends the COPY. */
  private static final class CopyProxy extends JdbcProxy<CopyOperation> {
    private final boolean ownsBlock;
    private boolean isFinished;

    CopyProxy(
        Class<? extends CopyOperation> type,
        CopyOperation delegate,
        boolean ownsBlock,
        TransactionTracker tracker) {
      super(type, delegate, tracker);
      this.ownsBlock = ownsBlock;
    }

    @Override
    @Nullable Object interceptCall(
        String methodName, Object[] arguments, TransactionTracker.Operation forward)
        throws SQLException {
      Object result;
      try {
        result = forward.run();
      } catch (SQLException e) {
        finishIfEnded(/* hasSucceeded= */ false);
        throw e;
      }
      if (result instanceof byte[] && !isFinished) {
        // The connection can run no query while the application sees these rows.
        tracker.getContext().recordProvisionalOmission(this);
      }
      boolean isCanceled = methodName.equals("cancelCopy");
      // The driver leaves the rest of a canceled COPY TO unread, so a query would get that instead.
      isFinished |= isCanceled && delegate instanceof CopyOut;
      finishIfEnded(/* hasSucceeded= */ !isCanceled);
      return result;
    }

    private void finishIfEnded(boolean hasSucceeded) throws SQLException {
      if (isFinished || delegate.isActive()) {
        return;
      }
      isFinished = true;
      tracker.runExclusively(
          () -> {
            tracker.finishCopy(ownsBlock, hasSucceeded);
            return null;
          });
      tracker.getContext().withdrawOmission(this);
    }
  }
}
