package io.crosscut.standby.catalog;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.consensus.StateMachine;
import io.crosscut.core.codec.Cbor;
import io.crosscut.core.protocol.DecisionProtocol.CommitPromotion;
import io.crosscut.core.protocol.DecisionProtocol.LeaseGrant;
import io.crosscut.core.protocol.DecisionProtocol.PlaceHold;
import io.crosscut.core.protocol.DecisionProtocol.Promotion;
import io.crosscut.core.protocol.DecisionProtocol.PutLease;
import io.crosscut.core.protocol.DecisionProtocol.ReadCatalog;
import io.crosscut.core.protocol.DecisionProtocol.ReleaseHold;
import io.crosscut.core.protocol.DecisionProtocol.ReleaseLease;
import io.crosscut.core.protocol.Retention;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import io.crosscut.standby.catalog.CatalogCommand.RecoverRetention;
import io.crosscut.standby.catalog.CatalogCommand.Tick;
import io.crosscut.standby.catalog.CatalogState.RenewedLease;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Applies {@link CatalogCommand}s, which the leader has validated. */
final class CatalogStateMachine implements StateMachine<CatalogState> {
  @Override
  public CatalogState createInitialState() {
    return CatalogState.INITIAL;
  }

  @Override
  public CatalogState applyCommand(CatalogState state, byte[] encodedCommand) throws IOException {
    CatalogCommand command = Cbor.decode(encodedCommand, CatalogCommand.class);
    long version = state.version() + 1;
    Retention retention = state.retention();
    long floorEpoch = retention.floorEpoch();
    AnnouncementHistory announcements = state.announcements();
    NavigableMap<Long, Long> holdVersions = new TreeMap<>(state.holdVersions());
    NavigableMap<Long, RenewedLease> leasesById = new TreeMap<>(state.leasesById());
    List<Promotion> promotions = new ArrayList<>(state.promotions());
    switch (command) {
      case Tick tick -> {
        announcements =
            announcements.addSample(tick.timeMs(), tick.announcedEpoch(), tick.retentionMs());
        tick.lapsedLeaseIds().forEach(leasesById::remove);
        floorEpoch = tick.floorEpoch();
      }
      case RecoverRetention(long timeMs, Retention recovered) -> {
        version = Math.max(version, recovered.version() + 1);
        floorEpoch = recovered.floorEpoch();
        retention =
            new Retention(version, floorEpoch, recovered.heldEpochs(), recovered.leasedEpochs());
        holdVersions.clear();
        recovered.heldEpochs().forEach(epoch -> holdVersions.put(epoch, recovered.version()));
        // The lease ids are lost. These leases lapse after their owners have renewed the real ones.
        leasesById.clear();
        for (long epoch : recovered.leasedEpochs()) {
          leasesById.put(
              epoch,
              new RenewedLease(
                  new LeaseGrant(epoch, epoch, floorEpoch, "recovered lease"), timeMs));
        }
      }
      case Execute(_, ReadCatalog _) -> {}
      case Execute(_, PlaceHold hold) -> holdVersions.put(hold.epoch(), version);
      case Execute(_, ReleaseHold release) ->
          holdVersions.computeIfPresent(
              release.epoch(),
              (_, holdVersion) -> holdVersion > release.version() ? holdVersion : null);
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
      case Execute(_, CommitPromotion(Promotion promotion)) -> {
        if (state.createView().findPromotion(promotion.timeline()).isEmpty()) {
          promotions.add(promotion);
        }
      }
    }
    List<Long> leasedEpochs =
        leasesById.values().stream()
            .map(lease -> lease.grant().cutEpoch())
            .distinct()
            .sorted()
            .toList();
    if (floorEpoch != retention.floorEpoch()
        || !holdVersions.equals(state.holdVersions())
        || !leasedEpochs.equals(retention.leasedEpochs())) {
      retention =
          new Retention(version, floorEpoch, List.copyOf(holdVersions.keySet()), leasedEpochs);
    }
    return new CatalogState(
        version, command.timeMs(), announcements, retention, holdVersions, leasesById, promotions);
  }

  @Override
  public byte[] encodeState(CatalogState state) {
    return Cbor.encode(state);
  }

  @Override
  public CatalogState decodeState(byte[] snapshot) throws IOException {
    return Cbor.decode(snapshot, CatalogState.class);
  }
}
