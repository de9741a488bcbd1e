package io.crosscut.standby.catalog;

import static io.crosscut.protocol.topology.CatalogDecisions.MAX_ACKNOWLEDGEMENT_COUNT;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.consensus.StateMachine;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.AcknowledgeBreaks;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.LeaseGrant;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReadCatalog;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseLease;
import io.crosscut.protocol.message.DecisionProtocol.SetRetention;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Retention.Policy;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import io.crosscut.standby.catalog.CatalogCommand.HoldClosedCut;
import io.crosscut.standby.catalog.CatalogCommand.RecoverRetention;
import io.crosscut.standby.catalog.CatalogCommand.Tick;
import io.crosscut.standby.catalog.CatalogState.RenewedLease;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Applies {@link CatalogCommand}s, which the leader has validated. */
final class CatalogStateMachine implements StateMachine<CatalogState> {

  private static final String GRACE_PURPOSE = "released hold";

  @Override
  public CatalogState createInitialState() {
    return CatalogState.INITIAL;
  }

  @Override
  public CatalogState applyCommand(CatalogState state, byte[] encodedCommand) throws IOException {
    CatalogCommand command = BinaryCodec.decode(encodedCommand, CatalogCommand.class);
    long version = state.version() + 1;
    Retention retention = state.retention();
    long floorEpoch = retention.floorEpoch();
    AnnouncementHistory announcements = state.announcements();
    NavigableMap<Long, Long> holdVersions = new TreeMap<>(state.holdVersions());
    NavigableMap<Long, RenewedLease> leasesById = new TreeMap<>(state.leasesById());
    List<Promotion> promotions = new ArrayList<>(state.promotions());
    Long tickRetentionMs = state.tickRetentionMs();
    List<Long> handledBreakEpochs = new ArrayList<>(state.listHandledBreakEpochs());
    long periodMs = retention.getPolicy().periodMs();
    long provisionalEpoch = retention.getPolicy().provisionalEpoch();
    NavigableSet<Long> acknowledgedEpochs =
        new TreeSet<>(retention.getPolicy().acknowledgedEpochs());
    Set<HistoryBreak> unreportedBreaks =
        new LinkedHashSet<>(retention.getPolicy().unreportedBreaks());
    int recoveryCount = retention.getPolicy().recoveryCount();
    boolean updatesRetention = false;
    switch (command) {
      case Tick tick -> {
        recoveryCount = Math.max(recoveryCount, tick.recoveryCount());
        announcements =
            announcements.addSample(tick.timeMs(), tick.announcedEpoch(), tick.retentionMs());
        tick.lapsedLeaseIds().forEach(leasesById::remove);
        floorEpoch = tick.floorEpoch();
        tickRetentionMs = tick.retentionMs();
        if (requireNonNullElse(tick.provisionalEpoch(), 0L) != provisionalEpoch) {
          holdVersions.remove(provisionalEpoch);
          provisionalEpoch = requireNonNullElse(tick.provisionalEpoch(), 0L);
          if (provisionalEpoch > 0) {
            holdVersions.put(provisionalEpoch, version);
          }
        }
      }
      case HoldClosedCut(_, long lastClosedEpoch, long heldEpoch) -> {
        handledBreakEpochs.add(lastClosedEpoch);
        if (heldEpoch > 0) {
          holdVersions.put(heldEpoch, version);
          provisionalEpoch = heldEpoch == provisionalEpoch ? 0 : provisionalEpoch;
        }
      }
      case RecoverRetention(long timeMs, Retention stored) -> {
        Retention recovered = stored.mergeWith(retention);
        recoveryCount = Math.max(recoveryCount, recovered.getPolicy().recoveryCount());
        Promotion promotion = recovered.getPolicy().promotion();
        if (promotion != null
            && promotions.stream().allMatch(known -> known.timeline() < promotion.timeline())) {
          promotions.add(promotion);
        }
        updatesRetention = true;
        version = Math.max(version, recovered.version() + 1);
        floorEpoch = recovered.floorEpoch();
        retention =
            new Retention(
                version,
                floorEpoch,
                recovered.heldEpochs(),
                recovered.leasedEpochs(),
                recovered.getPolicy());
        periodMs = recovered.getPolicy().periodMs();
        provisionalEpoch = recovered.getPolicy().provisionalEpoch();
        acknowledgedEpochs.addAll(recovered.getPolicy().acknowledgedEpochs());
        unreportedBreaks.addAll(recovered.getPolicy().unreportedBreaks());
        // The recovered state may lack the holds that this log has placed.
        handledBreakEpochs.clear();
        holdVersions.clear();
        recovered.heldEpochs().forEach(epoch -> holdVersions.put(epoch, recovered.version()));
        // The lease ids are lost. These leases lapse after their owners have renewed the real ones.
        leasesById.clear();
        long graceEndMs = timeMs + Math.min(periodMs, DecisionProtocol.MAX_GRACE_PERIOD.toMillis());
        long lastExpiringEpoch =
            Math.max(floorEpoch, announcements.findFloorCandidate(graceEndMs, periodMs));
        for (long epoch : recovered.leasedEpochs()) {
          // The purposes are lost too, and nobody renews the lease of a released hold.
          if (epoch > 0 && epoch <= lastExpiringEpoch && !holdVersions.containsKey(epoch)) {
            leasesById.put(epoch, createGraceLease(epoch, graceEndMs));
          }
          leasesById.put(
              -epoch,
              new RenewedLease(
                  new LeaseGrant(-epoch, epoch, floorEpoch, "recovered lease"), timeMs));
        }
      }
      case Execute(_, ReadCatalog _) -> {}
      case Execute(_, PlaceHold(long epoch)) -> {
        holdVersions.put(epoch, version);
        provisionalEpoch = epoch == provisionalEpoch ? 0 : provisionalEpoch;
        removeGraceLease(leasesById, epoch);
      }
      case Execute(long timeMs, ReleaseHold(long epoch, long knownVersion, Long gracePeriodMs)) -> {
        if (gracePeriodMs == null) {
          removeGraceLease(leasesById, epoch);
        }
        if (holdVersions.getOrDefault(epoch, Long.MAX_VALUE) <= knownVersion) {
          holdVersions.remove(epoch);
          provisionalEpoch = epoch == provisionalEpoch ? 0 : provisionalEpoch;
          if (gracePeriodMs != null
              && epoch
                  <= Math.max(floorEpoch, announcements.findFloorCandidate(timeMs, periodMs))) {
            leasesById.put(epoch, createGraceLease(epoch, timeMs + gracePeriodMs));
          }
        }
      }
      case Execute(_, SetRetention request) -> periodMs = request.periodMs();
      case Execute(_, AcknowledgeBreaks(long epoch)) -> {
        acknowledgedEpochs.add(epoch);
        if (acknowledgedEpochs.size() > MAX_ACKNOWLEDGEMENT_COUNT) {
          acknowledgedEpochs.removeFirst();
        }
      }
      case Execute(long timeMs, PutLease lease) ->
          leasesById.put(
              lease.id(),
              new RenewedLease(
                  new LeaseGrant(
                      lease.id(),
                      lease.cutEpoch(),
                      requireNonNullElse(lease.floorLimit(), floorEpoch),
                      lease.purpose()),
                  timeMs));
      case Execute(_, ReleaseLease release) -> leasesById.remove(release.id());
      case Execute(_, CommitPromotion commit) -> {
        Promotion promotion = commit.promotion();
        if (state.createView().findPromotion(promotion.timeline()).isEmpty()) {
          promotions.add(promotion);
          // The final cut may lack the repair that the acknowledgement of a dropped cut refers to.
          acknowledgedEpochs.tailSet(promotion.finalWatermark().epoch(), false).clear();
          unreportedBreaks.addAll(requireNonNullElse(commit.unreportedBreaks(), List.of()));
          updatesRetention = commit.updatesRetention();
          if (updatesRetention && recoveryCount > 0) {
            // A member that has returned after the fence can have added holds of dropped cuts.
            holdVersions.tailMap(promotion.finalWatermark().epoch(), false).clear();
            provisionalEpoch = holdVersions.containsKey(provisionalEpoch) ? provisionalEpoch : 0;
          }
        }
      }
    }
    List<Long> leasedEpochs =
        leasesById.values().stream()
            .map(lease -> lease.grant().cutEpoch())
            .distinct()
            .sorted()
            .toList();
    Policy policy =
        new Policy(
            periodMs,
            provisionalEpoch,
            List.copyOf(acknowledgedEpochs),
            List.copyOf(unreportedBreaks),
            promotions.isEmpty() ? null : promotions.getLast(),
            recoveryCount);
    // A promotion from a leader of protocol 3 waits for the next change, because all members must
    // compute the same retention version.
    if (updatesRetention
        || floorEpoch != retention.floorEpoch()
        || !omitPromotion(policy).equals(omitPromotion(retention.getPolicy()))
        || !holdVersions.equals(state.holdVersions())
        || !leasedEpochs.equals(retention.leasedEpochs())) {
      retention =
          new Retention(
              version, floorEpoch, List.copyOf(holdVersions.keySet()), leasedEpochs, policy);
    }
    return new CatalogState(
        version,
        command.timeMs(),
        announcements,
        retention,
        holdVersions,
        leasesById,
        promotions,
        tickRetentionMs,
        handledBreakEpochs);
  }

  private static Policy omitPromotion(Policy policy) {
    return new Policy(
        policy.periodMs(),
        policy.provisionalEpoch(),
        policy.acknowledgedEpochs(),
        policy.unreportedBreaks(),
        null,
        policy.recoveryCount());
  }

  /**
   * Returns a lease that nobody renews, that lapses at {@code endMs} and does not stop the floor.
   */
  private static RenewedLease createGraceLease(long epoch, long endMs) {
    return new RenewedLease(
        new LeaseGrant(epoch, epoch, PutLease.NO_FLOOR_LIMIT, GRACE_PURPOSE),
        endMs - DecisionProtocol.LEASE_DURATION.toMillis());
  }

  static boolean isGraceLease(LeaseGrant grant) {
    return grant.id() == grant.cutEpoch() && grant.purpose().equals(GRACE_PURPOSE);
  }

  private static void removeGraceLease(Map<Long, RenewedLease> leasesById, long epoch) {
    leasesById.computeIfPresent(epoch, (_, lease) -> isGraceLease(lease.grant()) ? null : lease);
  }

  @Override
  public byte[] encodeState(CatalogState state) {
    return BinaryCodec.encode(state, CatalogState.class);
  }

  @Override
  public CatalogState decodeState(byte[] snapshot) throws IOException {
    return BinaryCodec.decode(snapshot, CatalogState.class);
  }
}
