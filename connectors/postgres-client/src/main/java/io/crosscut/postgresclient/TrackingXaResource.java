package io.crosscut.postgresclient;

import static java.util.Objects.requireNonNull;

import io.crosscut.postgresclient.SqlCommand.Kind;
import java.sql.SQLException;
import java.util.Base64;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** Stores a token before each phase of a distributed transaction. */
final class TrackingXaResource implements XAResource {
  @FunctionalInterface
  private interface Phase {
    int run() throws XAException;
  }

  private final XAResource delegate;
  private final TransactionTracker tracker;

  TrackingXaResource(XAResource delegate, TransactionTracker tracker) {
    this.delegate = delegate;
    this.tracker = tracker;
  }

  @Override
  public void start(Xid xid, int flags) throws XAException {
    tracker.setManaged(true);
    try {
      delegate.start(xid, flags);
    } catch (XAException e) {
      tracker.setManaged(false);
      throw e;
    }
  }

  @Override
  public void end(Xid xid, int flags) throws XAException {
    delegate.end(xid, flags);
  }

  @Override
  public int prepare(Xid xid) throws XAException {
    return runPhase(new SqlCommand(Kind.PREPARE_TRANSACTION, ""), () -> delegate.prepare(xid));
  }

  @Override
  public void commit(Xid xid, boolean isOnePhase) throws XAException {
    runPhase(
        isOnePhase
            ? new SqlCommand(Kind.COMMIT, "")
            : new SqlCommand(Kind.COMMIT_PREPARED, formatGlobalId(xid)),
        () -> {
          delegate.commit(xid, isOnePhase);
          return XA_OK;
        });
  }

  @Override
  public void rollback(Xid xid) throws XAException {
    delegate.rollback(xid);
    tracker.setManaged(false);
  }

  @Override
  public void forget(Xid xid) throws XAException {
    delegate.forget(xid);
  }

  @Override
  public Xid[] recover(int flags) throws XAException {
    return delegate.recover(flags);
  }

  @Override
  public boolean isSameRM(XAResource other) throws XAException {
    return delegate.isSameRM(
        other instanceof TrackingXaResource wrapper ? wrapper.delegate : other);
  }

  @Override
  public int getTransactionTimeout() throws XAException {
    return delegate.getTransactionTimeout();
  }

  @Override
  public boolean setTransactionTimeout(int seconds) throws XAException {
    return delegate.setTransactionTimeout(seconds);
  }

  private int runPhase(SqlCommand command, Phase phase) throws XAException {
    TransactionTracker.Operation operation =
        () -> {
          try {
            return phase.run();
          } catch (XAException e) {
            throw new SQLException(e);
          }
        };
    try {
      return (Integer) requireNonNull(tracker.runCommand(command, false, operation));
    } catch (SQLException e) {
      if (e.getCause() instanceof XAException failure) {
        throw failure;
      }
      // The token could not be stored, so the phase has not run, and the manager can repeat it.
      XAException failure = new XAException(XAException.XAER_RMFAIL);
      failure.initCause(e);
      throw failure;
    } finally {
      tracker.setManaged(false);
    }
  }

  /** Returns the identifier under which the driver prepares {@code xid}. */
  private static String formatGlobalId(Xid xid) {
    Base64.Encoder encoder = Base64.getEncoder();
    return xid.getFormatId()
        + "_"
        + encoder.encodeToString(xid.getGlobalTransactionId())
        + "_"
        + encoder.encodeToString(xid.getBranchQualifier());
  }
}
