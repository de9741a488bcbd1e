package io.crosscut.standby.catalog;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.consensus.GroupMember;
import io.crosscut.consensus.MemberStatus;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.LeaseGrant;
import io.crosscut.protocol.message.DecisionProtocol.LogOperation;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReadCatalog;
import io.crosscut.protocol.message.DecisionProtocol.SetArchiveRetention;
import io.crosscut.protocol.message.DecisionProtocol.SetRetention;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import io.crosscut.standby.catalog.CatalogCommand.RecoverRetention;
import io.crosscut.standby.catalog.CatalogCommand.Tick;
import io.crosscut.standby.catalog.CatalogState.RenewedLease;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Proposes commands while this member leads: operators' requests, and the ticks that expire cuts
 * and leases. At most one command is uncommitted.
 */
final class CatalogProposer {
  private record Request(LogOperation operation, Consumer<Outcome> callback) {}

  private record Proposal(Optional<Outcome> rejection, Consumer<Outcome> callback) {}

  private static final int MAX_QUEUED_REQUESTS = 1024;
  private static final int TICKS_PER_RETENTION = 16;
  private static final long MIN_TICK_INTERVAL_MS = 100;
  private static final long MAX_TICK_INTERVAL_MS = 5_000;

  /** No lease can be renewed without a leader, so a new leader waits before it removes one. */
  private static final long LEASE_GRACE_PERIOD_NANOS = SECONDS.toNanos(10);

  /** The catalog's own lease, which keeps the newest intact cut once the floor passes it. */
  private static final long INTACT_CUT_LEASE_ID = Long.MAX_VALUE;

  private static final Unavailable NOT_LEADER = new Unavailable("is not the catalog's leader");

  private final Clock clock;
  private final RandomGenerator random;
  private final CatalogHost host;
  private final ObjIntConsumer<CatalogCommand> log;
  private final CatalogClock catalogClock;
  private final ArchiveTracker archive;
  private final long startedAtNanos;
  private final Queue<Request> requests = new ArrayDeque<>();
  private final LeaseFloorLimit leaseLimit = new LeaseFloorLimit();
  private final HoldSchedule schedule = new HoldSchedule();
  private long configuredRetentionMs;
  private MemberStatus status = MemberStatus.INITIAL;
  private long statusChangedAtNanos;
  private CatalogState state = CatalogState.INITIAL;
  private long lastTickAtNanos;
  private @Nullable Proposal proposal;

  /** Creates a proposer that passes each command and its term to {@code log}. */
  CatalogProposer(
      Clock clock,
      RandomGenerator random,
      ClusterConfig config,
      ArchiveTracker archive,
      CatalogHost host,
      ObjIntConsumer<CatalogCommand> log) {
    this.clock = clock;
    this.random = random;
    this.host = host;
    this.log = log;
    this.archive = archive;
    catalogClock = new CatalogClock(clock);
    startedAtNanos = clock.getMonotonicNanos();
    lastTickAtNanos = startedAtNanos;
    updateConfig(config);
  }

  void updateConfig(ClusterConfig config) {
    configuredRetentionMs = config.getRetention().toMillis();
    schedule.updateConfig(config.schedule());
    archive.setConfiguredPeriod(
        config.archive() == null ? 0 : config.archive().getRetention().toMillis());
  }

  void submitOperation(LogOperation operation, Consumer<Outcome> callback) {
    if (!status.isLeader()) {
      callback.accept(NOT_LEADER);
    } else if (requests.size() >= MAX_QUEUED_REQUESTS) {
      callback.accept(new Unavailable("has " + requests.size() + " queued catalog requests"));
    } else {
      LogOperation loggedOperation =
          operation instanceof CommitPromotion commit
              ? new CommitPromotion(
                  commit.promotion(), commit.unreportedBreaks(), /* updatesRetention= */ true)
              : operation;
      requests.add(new Request(loggedOperation, callback));
      proposeNextCommand();
    }
  }

  void acceptChange(MemberStatus newStatus, CatalogState newState) {
    boolean hasNewCommand = newState.version() != state.version();
    state = newState;
    if (!newStatus.equals(status)) {
      status = newStatus;
      statusChangedAtNanos = clock.getMonotonicNanos();
      archive.resetObservations();
      abortRequests();
    }
    if (hasNewCommand && proposal != null) {
      // The time in its own command came from catalogClock, which therefore needs no adjustment.
      proposal.callback().accept(proposal.rejection().orElseGet(state::createView));
      proposal = null;
    } else if (hasNewCommand) {
      catalogClock.acceptCommittedTime(state.timeMs());
    }
    proposeNextCommand();
  }

  /** Proposes a tick if one is due, and otherwise the oldest request. */
  void proposeNextCommand() {
    if (!status.isLeader() || proposal != null) {
      return;
    }
    Tick tick = createTick();
    Optional<CatalogCommand> breakHold = AutomaticHolds.findBreakHold(state, host, tick.timeMs());
    Optional<CatalogCommand> scheduledCommand =
        schedule.findCommand(state, host, tick.timeMs(), clock.getWallMicros() / 1000);
    Optional<CatalogCommand.UpdateArchive> archiveUpdate =
        archive.findUpdate(state, host, tick.timeMs());
    boolean isPromotionPending = host.getTimeline() > host.getWatermark().timeline();
    if (host.getRetention().isNewerThan(state.retention())
        && !host.getRetention().mayHaveDroppedFloor(state.retention(), isPromotionPending)) {
      // A deposed leader also gets here, but cannot commit.
      proposeOwnCommand(new RecoverRetention(tick.timeMs(), host.getRetention()));
    } else if (tick.retentionMs() > state.retention().getPolicy().periodMs()) {
      proposeOwnCommand(new Execute(tick.timeMs(), new SetRetention(tick.retentionMs())));
    } else if (archiveUpdate.isPresent()) {
      proposeOwnCommand(archiveUpdate.get());
    } else if (breakHold.isPresent()) {
      proposeOwnCommand(breakHold.get());
    } else if (scheduledCommand.isPresent()) {
      proposeOwnCommand(scheduledCommand.get());
    } else if (needsIntactCutLease(tick)) {
      proposeOwnCommand(
          new Execute(
              tick.timeMs(),
              new PutLease(
                  INTACT_CUT_LEASE_ID,
                  state.retention().floorEpoch(),
                  PutLease.NO_FLOOR_LIMIT,
                  "newest intact cut")));
    } else if (isTickDue(tick)) {
      // Timed from the commit, so that ticks cannot starve requests when commits are slow.
      proposal = new Proposal(Optional.empty(), _ -> lastTickAtNanos = clock.getMonotonicNanos());
      log.accept(tick, status.term());
    } else if (!requests.isEmpty()) {
      Request request = requests.remove();
      Optional<Outcome> rejection =
          OperationValidator.findRejection(
                  request.operation(), state.createView(), host, configuredRetentionMs)
              .or(
                  () ->
                      request.operation() instanceof SetArchiveRetention change
                          ? archive.findRejection(change)
                          : Optional.empty());
      proposal = new Proposal(rejection, request.callback());
      // A rejection also waits for a commit, which proves that it was based on the newest state.
      log.accept(
          new Execute(tick.timeMs(), rejection.isEmpty() ? request.operation() : new ReadCatalog()),
          status.term());
    }
  }

  private void proposeOwnCommand(CatalogCommand command) {
    proposal = new Proposal(Optional.empty(), _ -> {});
    log.accept(command, status.term());
  }

  /**
   * The configuration can only raise the retention. An operator's {@link SetRetention} lowers it.
   */
  private long getEffectiveRetentionMs() {
    long periodMs = state.retention().getPolicy().periodMs();
    return Math.max(
        configuredRetentionMs,
        periodMs > 0 ? periodMs : requireNonNullElse(state.tickRetentionMs(), 0L));
  }

  private Tick createTick() {
    long retentionMs = getEffectiveRetentionMs();
    long announcedEpoch = host.getAnnouncedEpoch();
    long timeMs = catalogClock.getTimeMs();
    boolean leasesMayLapse =
        clock.getMonotonicNanos() - statusChangedAtNanos > LEASE_GRACE_PERIOD_NANOS;
    long candidateEpoch =
        Math.min(state.announcements().findFloorCandidate(timeMs, retentionMs), announcedEpoch);
    // Rule 33: the floor passes no cut that the archive lacks.
    candidateEpoch =
        Math.min(candidateEpoch, ArchiveRules.findFirstPendingCut(state.retention(), host) - 1);
    List<Long> lapsedLeaseIds = new ArrayList<>();
    List<LeaseGrant> leases = new ArrayList<>();
    for (RenewedLease lease : state.leasesById().values()) {
      if (leasesMayLapse
          && timeMs - lease.renewedAtMs() > DecisionProtocol.LEASE_DURATION.toMillis()) {
        if (!mayKeepNewestIntactCut(lease)) {
          lapsedLeaseIds.add(lease.grant().id());
        }
      } else {
        leases.add(lease.grant());
      }
    }
    long floorEpoch =
        selectFloor(
            leaseLimit.limitCandidate(
                state.retention().floorEpoch(),
                candidateEpoch,
                leases,
                host::isFloorRequestedByFullNode));
    int recoveryCount = GroupMember.countRecoveries(status.term());
    return new Tick(
        timeMs,
        retentionMs,
        announcedEpoch,
        lapsedLeaseIds,
        floorEpoch,
        AutomaticHolds.findProvisionalEpoch(state.retention(), floorEpoch, host),
        recoveryCount,
        recoveryCount > state.retention().getPolicy().recoveryCount()
            ? random.nextLong(1, Long.MAX_VALUE)
            : 0);
  }

  /**
   * Stops at the newest intact cut, unless a full node needs the space of the lost cuts after it.
   * The floor then first moves to that cut, so that the standbys have read it.
   */
  private long selectFloor(long candidateEpoch) {
    long limitEpoch = host.getFloorLimit();
    boolean passesLimit =
        limitEpoch > 0
            && limitEpoch < candidateEpoch
            && host.mayMoveFloorToLostCut(candidateEpoch)
            && host.isFloorRequestedByFullNode(candidateEpoch);
    if (passesLimit && limitEpoch == state.retention().floorEpoch()) {
      return candidateEpoch;
    }
    return host.selectFloor(
        state.retention(),
        Math.min(candidateEpoch, limitEpoch),
        epoch ->
            host.getWatermark().savedEpochs().contains(epoch)
                && (passesLimit || host.isCompactionCostEffective(epoch)));
  }

  /** Returns whether {@code tick} would expire the newest intact cut, which is at the floor. */
  private boolean needsIntactCutLease(Tick tick) {
    long floorEpoch = state.retention().floorEpoch();
    RenewedLease lease = state.leasesById().get(INTACT_CUT_LEASE_ID);
    return tick.floorEpoch() > floorEpoch
        && host.getFloorLimit() == floorEpoch
        && (lease == null
            || lease.grant().cutEpoch() != floorEpoch
            || tick.lapsedLeaseIds().contains(INTACT_CUT_LEASE_ID));
  }

  /** Applies to any lease, because {@link RecoverRetention} loses the ids. */
  private boolean mayKeepNewestIntactCut(RenewedLease lease) {
    long epoch = lease.grant().cutEpoch();
    return epoch < state.retention().floorEpoch() && host.findNewestIntactEpoch() <= epoch;
  }

  private boolean isTickDue(Tick tick) {
    // The interval grows with the uptime, so that members in a restart loop still commit time.
    long uptimeMs = NANOSECONDS.toMillis(lastTickAtNanos - startedAtNanos);
    long intervalMs =
        Math.clamp(
            Math.min(tick.retentionMs() / TICKS_PER_RETENTION, uptimeMs),
            MIN_TICK_INTERVAL_MS,
            MAX_TICK_INTERVAL_MS);
    return tick.floorEpoch() > state.retention().floorEpoch()
        || !tick.lapsedLeaseIds().isEmpty()
        || tick.recoveryCount() > state.retention().getPolicy().recoveryCount()
        || NANOSECONDS.toMillis(clock.getMonotonicNanos() - lastTickAtNanos) >= intervalMs;
  }

  private void abortRequests() {
    if (proposal != null) {
      proposal.callback().accept(NOT_LEADER);
      proposal = null;
    }
    requests.forEach(request -> request.callback().accept(NOT_LEADER));
    requests.clear();
  }
}
