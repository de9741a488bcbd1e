package io.crosscut.standby.store;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A standby's layers by generation, so that the work for a cut does not grow with their number. */
public final class LayerIndex {
  private final Map<SequenceId, List<SequenceId>> completeLayers = new LinkedHashMap<>();
  private final Map<SequenceId, LayerChains> chains = new LinkedHashMap<>();
  private final Map<SequenceId, NewestMarker> foldedMarkers = new LinkedHashMap<>();
  private long byteCount;

  LayerIndex(Map<SequenceId, StoreSnapshot> layers, GroupView view) {
    layers.forEach(
        (layer, store) -> {
          SequenceSnapshot content = store.getSequence(layer);
          List<SequenceId> complete =
              completeLayers.computeIfAbsent(layer.getDeltas(), _ -> new ArrayList<>());
          if (content.isCompleteBase()) {
            complete.add(layer);
          }
          foldedMarkers.merge(layer.getDeltas(), content.foldedMarker(), NewestMarker::getMaximum);
          byteCount += store.byteCount();
        });
    completeLayers.forEach(
        (generation, complete) ->
            chains.put(
                generation, new LayerChains(complete, view.getShare(generation).startsEmpty())));
  }

  public LayerChains getChains(SequenceId generation) {
    return chains.getOrDefault(generation, LayerChains.NONE);
  }

  /** Includes the layers that are in no chain. */
  public List<SequenceId> listCompleteLayers(SequenceId generation) {
    return completeLayers.getOrDefault(generation, List.of());
  }

  Set<SequenceId> listGenerations() {
    return chains.keySet();
  }

  /** Returns the newest marker at which a layer of each generation ends. */
  Map<SequenceId, NewestMarker> getFoldedMarkers() {
    return foldedMarkers;
  }

  long getByteCount() {
    return byteCount;
  }
}
