package io.crosscut.standby.catalog;

import static io.crosscut.protocol.topology.CatalogDecisions.MAX_ACKNOWLEDGEMENT_COUNT;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.consensus.StateMachine;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.AcknowledgeBreaks;
import io.crosscut.protocol.message.DecisionProtocol.ActivateHost;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.FinalizePlacement;
import io.crosscut.protocol.message.DecisionProtocol.LeaseGrant;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReadCatalog;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseLease;
import io.crosscut.protocol.message.DecisionProtocol.RemoveFollower;
import io.crosscut.protocol.message.DecisionProtocol.ReplacePlacement;
import io.crosscut.protocol.message.DecisionProtocol.SetArchiveRetention;
import io.crosscut.protocol.message.DecisionProtocol.SetRetention;
import io.crosscut.protocol.message.HostPlacement;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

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
    HoldTable holds = new HoldTable(state);
    long scheduleDay = state.scheduleDay();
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
    NavigableSet<Long> recoveryIds = new TreeSet<>(retention.getPolicy().recoveryIds());
    ArchiveState archive = retention.getPolicy().archive();
    AnnouncementHistory archiveAnnouncements = state.archiveAnnouncements();
    boolean updatesRetention = false;
    PlaceHold placedHold = null;
    switch (command) {
      case Tick tick -> {
        recoveryCount = Math.max(recoveryCount, tick.recoveryCount());
        if (tick.recoveryId() != 0) {
          recoveryIds.add(tick.recoveryId());
        }
        announcements =
            announcements.addSample(tick.timeMs(), tick.announcedEpoch(), tick.retentionMs());
        if (archive != null) {
          archiveAnnouncements =
              requireNonNullElse(archiveAnnouncements, announcements)
                  .addSample(tick.timeMs(), tick.announcedEpoch(), archive.periodMs());
        }
        tick.lapsedLeaseIds().forEach(leasesById::remove);
        floorEpoch = tick.floorEpoch();
        tickRetentionMs = tick.retentionMs();
        if (requireNonNullElse(tick.provisionalEpoch(), 0L) != provisionalEpoch) {
          holds.removeHold(provisionalEpoch);
          provisionalEpoch = requireNonNullElse(tick.provisionalEpoch(), 0L);
          if (provisionalEpoch > 0) {
            holds.placeAutomaticHold(provisionalEpoch, version);
          }
        }
      }
      case HoldClosedCut(_, long lastClosedEpoch, long heldEpoch) -> {
        handledBreakEpochs.add(lastClosedEpoch);
        if (heldEpoch > 0) {
          holds.placeAutomaticHold(heldEpoch, version);
          provisionalEpoch = heldEpoch == provisionalEpoch ? 0 : provisionalEpoch;
        }
      }
      case RecoverRetention(long timeMs, Retention stored) -> {
        Retention recovered = stored.mergeWith(retention);
        recoveryCount = Math.max(recoveryCount, recovered.getPolicy().recoveryCount());
        recoveryIds.addAll(recovered.getPolicy().recoveryIds());
        Promotion promotion = recovered.getPolicy().promotion();
        if (promotion != null
            && promotions.stream().allMatch(known -> known.timeline() < promotion.timeline())) {
          promotions.add(promotion);
        } else if (promotion != null) {
          updatePlacement(
              promotions, promotion.timeline(), known -> known.selectNewer(promotion.placement()));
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
        archive = recovered.getPolicy().archive();
        provisionalEpoch = recovered.getPolicy().provisionalEpoch();
        acknowledgedEpochs.addAll(recovered.getPolicy().acknowledgedEpochs());
        unreportedBreaks.addAll(recovered.getPolicy().unreportedBreaks());
        // The recovered state may lack the holds that this log has placed.
        handledBreakEpochs.clear();
        holds.replaceHolds(recovered, timeMs);
        // The lease ids are lost. These leases lapse after their owners have renewed the real ones.
        leasesById.clear();
        long graceEndMs = timeMs + Math.min(periodMs, DecisionProtocol.MAX_GRACE_PERIOD.toMillis());
        long lastExpiringEpoch =
            Math.max(floorEpoch, announcements.findFloorCandidate(graceEndMs, periodMs));
        for (long epoch : recovered.listLeases()) {
          // The purposes are lost too, and nobody renews the lease of a released hold.
          if (epoch > 0 && epoch <= lastExpiringEpoch && !holds.isHeld(epoch)) {
            leasesById.put(epoch, createGraceLease(epoch, graceEndMs));
          }
          leasesById.put(
              -epoch,
              new RenewedLease(
                  new LeaseGrant(-epoch, epoch, floorEpoch, "recovered lease"), timeMs));
        }
      }
      case Execute(_, ReadCatalog _), Execute(_, RemoveFollower _) -> {}
      case Execute(_, PlaceHold hold) -> placedHold = hold;
      case CatalogCommand.AdvanceSchedule advance -> {
        scheduleDay = advance.day();
        placedHold = advance.hold();
      }
      case Execute(long timeMs, ReleaseHold(long epoch, long knownVersion, Long gracePeriodMs)) -> {
        if (gracePeriodMs == null) {
          removeGraceLease(leasesById, epoch);
        }
        if (holds.isHeldSince(epoch, knownVersion)) {
          holds.removeHold(epoch);
          provisionalEpoch = epoch == provisionalEpoch ? 0 : provisionalEpoch;
          if (gracePeriodMs != null
              && epoch
                  <= Math.max(floorEpoch, announcements.findFloorCandidate(timeMs, periodMs))) {
            leasesById.put(epoch, createGraceLease(epoch, timeMs + gracePeriodMs));
          }
        }
      }
      case CatalogCommand.UpdateArchive update -> archive = update.archive();
      case Execute(_, SetArchiveRetention(long archivePeriodMs, _)) when archivePeriodMs > 0 ->
          archive = archive == null ? null : archive.withPeriod(archivePeriodMs);
      case Execute(_, SetArchiveRetention _) -> {
        if (archive != null) {
          List<Long> archivedLeases = archive.leasedEpochs();
          archive.heldEpochs().forEach(holds::removeHold);
          leasesById.values().removeIf(lease -> archivedLeases.contains(lease.grant().cutEpoch()));
        }
        archive = null;
        archiveAnnouncements = null;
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
                      requireNonNullElse(
                          lease.floorLimit(),
                          retention.isOnStandbys(lease.cutEpoch())
                              ? floorEpoch
                              : PutLease.NO_FLOOR_LIMIT),
                      lease.purpose()),
                  timeMs));
      case Execute(_, ReleaseLease release) -> leasesById.remove(release.id());
      case Execute(_, ReplacePlacement(int timeline, HostPlacement successor)) -> {
        updatePlacement(promotions, timeline, placement -> placement.replaceWith(successor));
        updatesRetention = true;
      }
      case Execute(_, FinalizePlacement(int timeline, int number)) -> {
        updatePlacement(promotions, timeline, placement -> placement.finalizeNumber(number));
        updatesRetention = true;
      }
      case Execute(_, ActivateHost(int timeline, String hostName)) -> {
        updatePlacement(promotions, timeline, placement -> placement.activateHost(hostName));
        updatesRetention = true;
      }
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
            holds.removeHoldsAfter(promotion.finalWatermark().epoch());
            provisionalEpoch = holds.isHeld(provisionalEpoch) ? provisionalEpoch : 0;
          }
        }
      }
    }
    if (placedHold != null) {
      holds.placeHold(placedHold, version, command.timeMs());
      provisionalEpoch = placedHold.epoch() == provisionalEpoch ? 0 : provisionalEpoch;
      removeGraceLease(leasesById, placedHold.epoch());
    }
    List<Long> leasedEpochs =
        Stream.concat(
                leasesById.values().stream().map(lease -> lease.grant().cutEpoch()),
                findContinuedCut(promotions, retention, command).stream())
            .distinct()
            .sorted()
            .toList();
    List<Long> heldEpochs = List.copyOf(holds.getVersions().keySet());
    if (archive != null) {
      for (Promotion promotion : promotions) {
        archive =
            archive.withContent(
                archive
                    .content()
                    .moveToTimeline(promotion.timeline(), promotion.finalWatermark().epoch()));
      }
      archive =
          ArchiveRules.takeOverCuts(
              archive, retention, floorEpoch, holds, leasedEpochs, handledBreakEpochs);
      heldEpochs = omitEpochs(heldEpochs, archive.heldEpochs());
      leasedEpochs = omitEpochs(leasedEpochs, archive.leasedEpochs());
    }
    Policy policy =
        new Policy(
            periodMs,
            provisionalEpoch,
            List.copyOf(acknowledgedEpochs),
            List.copyOf(unreportedBreaks),
            promotions.isEmpty() ? null : promotions.getLast(),
            recoveryCount,
            holds.listTerms(),
            archive,
            List.copyOf(recoveryIds));
    // A promotion from a leader of protocol 3 waits for the next change, because all members must
    // compute the same retention version.
    if (updatesRetention
        || floorEpoch != retention.floorEpoch()
        || !omitPromotion(policy).equals(omitPromotion(retention.getPolicy()))
        || !holds.getVersions().equals(state.holdVersions())
        || !leasedEpochs.equals(retention.leasedEpochs())) {
      retention = new Retention(version, floorEpoch, heldEpochs, leasedEpochs, policy);
    }
    return new CatalogState(
        version,
        command.timeMs(),
        announcements,
        retention,
        holds.getVersions(),
        leasesById,
        promotions,
        tickRetentionMs,
        handledBreakEpochs,
        scheduleDay,
        archiveAnnouncements,
        state.getFollowers().applyCommand(command, promotions));
  }

  /**
   * Returns the cut of a rewind from its commit until its timeline has a saved cut. It is the only
   * backup of production in that time, so it must not expire (rule 14).
   *
   * @param retention the state before {@code command}
   */
  private static Optional<Long> findContinuedCut(
      List<Promotion> promotions, Retention retention, CatalogCommand command) {
    if (promotions.isEmpty() || !promotions.getLast().isRewind()) {
      return Optional.empty();
    }
    Promotion rewind = promotions.getLast();
    boolean isKept =
        command instanceof Execute(_, CommitPromotion _)
            || retention.listLeases().contains(rewind.getEpoch());
    boolean hasLaterCut =
        command instanceof Tick tick && tick.announcedEpoch() > rewind.finalWatermark().epoch();
    return isKept && !hasLaterCut ? Optional.of(rewind.getEpoch()) : Optional.empty();
  }

  private static List<Long> omitEpochs(List<Long> epochs, List<Long> omittedEpochs) {
    return epochs.stream().filter(epoch -> !omittedEpochs.contains(epoch)).toList();
  }

  /** Changes the placement of the newest promotion, if that has started {@code timeline}. */
  private static void updatePlacement(
      List<Promotion> promotions, int timeline, UnaryOperator<HostPlacement> update) {
    Promotion newest = promotions.isEmpty() ? null : promotions.getLast();
    if (newest != null && newest.timeline() == timeline && newest.placement() != null) {
      promotions.set(promotions.size() - 1, newest.withPlacement(update.apply(newest.placement())));
    }
  }

  private static Policy omitPromotion(Policy policy) {
    return new Policy(
        policy.periodMs(),
        policy.provisionalEpoch(),
        policy.acknowledgedEpochs(),
        policy.unreportedBreaks(),
        null,
        policy.recoveryCount(),
        policy.holdTerms(),
        policy.archive(),
        policy.recoveryIds());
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
