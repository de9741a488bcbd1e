package io.crosscut.admin.decision;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.LeaseGrant;
import io.crosscut.protocol.message.DecisionProtocol.LogOperation;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseLease;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Renews a lease on the event loop until it is released. That loop also runs while the owner's disk
 * hangs, so the lease of an owner without progress stops limiting the floor.
 */
public final class LeaseRenewer {
  /** Far below the lease's duration, because a follower's progress travels in the renewals. */
  private static final long RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** Short, because an unreleased lease lapses anyway. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);

  private final Clock clock;
  private final EventLoop loop;
  private final DecisionSession session;
  private LeaseGrant grant;
  private LongSupplier progressCounter = () -> 0;
  private long progressCount;
  private long progressAtNanos;
  private boolean watchesProgress;
  private boolean hasAdvanced;
  private boolean hasStalled;
  private boolean released;
  private volatile boolean lapsed;

  LeaseRenewer(Platform platform, DecisionSession session, LeaseGrant grant) {
    clock = platform.clock();
    loop = platform.loop();
    this.session = session;
    this.grant = grant;
    loop.schedule(RENEWAL_INTERVAL_NANOS, this::renewLease);
  }

  /** Moves the lease to the saved cut {@code epoch}, and lets the floor advance up to it. */
  public void advanceLease(long epoch) {
    grant = new LeaseGrant(grant.id(), epoch, Math.max(grant.floorLimit(), epoch), grant.purpose());
    boolean isFirstAdvance = !hasAdvanced;
    hasAdvanced = true;
    recordProgress();
    if (isFirstAdvance && !released) {
      // This registers a follower, which may stop before the next renewal. A renewal repeats it.
      var _ = session.commitLatestOperation(this::createOperation, DecisionSession.LOG_TIMEOUT);
    }
  }

  /** Counts each change of {@code counter} as progress, like {@link #advanceLease}. */
  public void watchProgress(LongSupplier counter) {
    progressCounter = counter;
    recordProgress();
  }

  private void recordProgress() {
    watchesProgress = true;
    progressCount = progressCounter.getAsLong();
    progressAtNanos = clock.getMonotonicNanos();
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
            .commitLatestOperation(this::createOperation, DecisionSession.LOG_TIMEOUT)
            .whenComplete(
                (_, failure) -> {
                  lapsed = failure != null && (lapsed || failure instanceof UsageException);
                  if (lapsed && hasAdvanced) {
                    moveLeaseToFloor();
                  }
                  loop.schedule(RENEWAL_INTERVAL_NANOS, this::renewLease);
                });
  }

  /** A follower whose cut has expired copies the bases at the present floor. */
  private void moveLeaseToFloor() {
    LeaseGrant refusedGrant = grant;
    var _ =
        session
            .readCatalog()
            .thenCompose(
                view -> {
                  long floorEpoch = view.retention().floorEpoch();
                  if (grant.equals(refusedGrant)) {
                    grant = new LeaseGrant(grant.id(), floorEpoch, floorEpoch, grant.purpose());
                  }
                  return session.commitLatestOperation(
                      this::createOperation, DecisionSession.LOG_TIMEOUT);
                });
  }

  /**
   * A stalled follower needs only later deltas, so it gives up its lease until it continues. Any
   * other owner keeps its cut, like a hold, and reads a newer base if the floor has moved.
   */
  private LogOperation createOperation() {
    if (progressCounter.getAsLong() != progressCount) {
      recordProgress();
    }
    boolean isStalled =
        watchesProgress
            && clock.getMonotonicNanos() - progressAtNanos
                > DecisionProtocol.LEASE_DURATION.toNanos();
    hasStalled |= isStalled;
    if (released || (isStalled && hasAdvanced)) {
      return new ReleaseLease(grant.id());
    }
    return new PutLease(
        grant.id(),
        grant.cutEpoch(),
        hasStalled && !hasAdvanced ? PutLease.NO_FLOOR_LIMIT : grant.floorLimit(),
        grant.purpose());
  }
}
