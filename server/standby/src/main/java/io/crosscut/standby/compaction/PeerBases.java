package io.crosscut.standby.compaction;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.EventLoop;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.ReadStart;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.DurableState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds the bases that a full node can fetch for the generations whose floor it cannot reproduce.
 * It deletes its older data only with that evidence, because until a peer has completed its base,
 * that data may be the only intact copy.
 */
public final class PeerBases {
  /** Sends a query to each peer. */
  @FunctionalInterface
  public interface StartReader {
    /** Passes each answer to {@code callback}. A peer may never answer. */
    void readStarts(ReadStart query, Consumer<StoredStart> callback);
  }

  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final DiskBudget budget;
  private final Supplier<Map<SequenceId, Map<SequenceId, Long>>> peerLayers;
  private Map<SequenceId, Long> epochsByGeneration = Map.of();

  /** {@code peerLayers} returns {@link PeerLayers#listLayers}. */
  public PeerBases(
      EventLoop loop,
      StoreWriter writer,
      DiskBudget budget,
      StartReader peers,
      Supplier<Map<SequenceId, Map<SequenceId, Long>>> peerLayers) {
    this.budget = budget;
    this.peerLayers = peerLayers;
    loop.scheduleRepeatedly(
        INTERVAL_NANOS,
        () ->
            epochsByGeneration =
                budget.isFull() ? queryPeers(writer.getDurableState(), peers) : Map.of());
  }

  /** Returns a view with the epoch of each such base, from queries of the last second. */
  PeerView createView() {
    return new PeerView(
        epochsByGeneration, peerLayers.get(), budget.getSpareBytes(), budget.isShortOfSpace());
  }

  /** Returns a map that the answers fill. */
  private static Map<SequenceId, Long> queryPeers(DurableState durableState, StartReader peers) {
    Map<SequenceId, Long> epochs = new HashMap<>();
    long floorEpoch = durableState.getRetention().floorEpoch();
    for (SequenceId generation : durableState.listGenerations()) {
      if (!durableState.view().getShare(generation).epochs().contains(floorEpoch)
          || durableState.findStartEpoch(generation, floorEpoch).isPresent()) {
        continue;
      }
      if (durableState.view().getShare(generation).assignedEpochs().isEmpty()) {
        // The target of a move has only a copy, and fetches the base from the responsible group.
        epochs.put(generation, floorEpoch);
      } else {
        peers.readStarts(
            new ReadStart(generation, floorEpoch),
            start -> {
              if (start.found() && !start.layers().isEmpty()) {
                epochs.merge(generation, Math.min(start.epoch(), floorEpoch), Math::max);
              }
            });
      }
    }
    return epochs;
  }
}
