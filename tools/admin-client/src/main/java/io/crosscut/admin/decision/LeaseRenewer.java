package io.crosscut.admin.decision;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.LeaseGrant;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseLease;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Renews a lease on the event loop until it is released. */
public final class LeaseRenewer {
  /** Far below the lease's duration, because a follower's progress travels in the renewals. */
  private static final long RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** Short, because an unreleased lease lapses anyway. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final DecisionSession session;
  private LeaseGrant grant;
  private boolean released;
  private volatile boolean lapsed;

  LeaseRenewer(EventLoop loop, DecisionSession session, LeaseGrant grant) {
    this.loop = loop;
    this.session = session;
    this.grant = grant;
    loop.schedule(RENEWAL_INTERVAL_NANOS, this::renewLease);
  }

  /** Moves the lease to the saved cut {@code epoch}, and lets the floor advance up to it. */
  public void advanceLease(long epoch) {
    grant = new LeaseGrant(grant.id(), epoch, Math.max(grant.floorLimit(), epoch), grant.purpose());
  }

  /** Returns the epoch beyond which the lease keeps the floor from moving. */
  public long getFloorLimit() {
    return grant.floorLimit();
  }

  /** Returns whether data that the lease covered has expired. Safe to call from any thread. */
  public boolean isLapsed() {
    return lapsed;
  }

  public CompletableFuture<CatalogView> releaseLease() {
    released = true;
    return session.commitOperation(new ReleaseLease(grant.id()), RELEASE_TIMEOUT);
  }

  private void renewLease() {
    if (released) {
      return;
    }
    // Evaluated for each retry, so that a retry cannot recreate a released lease.
    var _ =
        session
            .commitLatestOperation(
                () ->
                    released
                        ? new ReleaseLease(grant.id())
                        : new PutLease(
                            grant.id(), grant.cutEpoch(), grant.floorLimit(), grant.purpose()),
                DecisionSession.LOG_TIMEOUT)
            .whenComplete(
                (_, failure) -> {
                  lapsed = failure != null && (lapsed || failure instanceof UsageException);
                  loop.schedule(RENEWAL_INTERVAL_NANOS, this::renewLease);
                });
  }
}
