package io.crosscut.standby.store;

import io.crosscut.protocol.frame.SequenceId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The bases that some complete layers of one generation form. A base is a chain of layers, each of
 * which starts where the previous one ends. The same layers give the same chains on every node.
 */
public final class LayerChains {

  /** Of the layers that end at one epoch, a stub comes first, then the most merged (rule 32). */
  private static final Comparator<SequenceId> ORDER =
      Comparator.comparingLong(SequenceId::baseEpoch)
          .thenComparingLong(SequenceId::firstEpoch)
          .thenComparing(layer -> !layer.isMerged());

  static final LayerChains NONE = new LayerChains(List.of(), false);

  private final NavigableMap<Long, SequenceId> lastLayersByEpoch = new TreeMap<>();

  /** {@code startsEmpty} tells whether the generation's first delta applies to the empty state. */
  public LayerChains(Collection<SequenceId> layers, boolean startsEmpty) {
    for (SequenceId layer : layers.stream().sorted(ORDER).toList()) {
      if (!layer.isIncremental()
          || (startsEmpty && layer.firstEpoch() == layer.generation())
          || lastLayersByEpoch.containsKey(layer.firstEpoch() - 1)) {
        lastLayersByEpoch.putIfAbsent(layer.baseEpoch(), layer);
      }
    }
  }

  /** Returns the epochs at which a chain ends. */
  public NavigableSet<Long> listEpochs() {
    return Collections.unmodifiableNavigableSet(lastLayersByEpoch.navigableKeySet());
  }

  /** Returns the layers of the base at {@code epoch}, oldest first; none if there is no base. */
  public List<SequenceId> listChain(long epoch) {
    List<SequenceId> chain = new ArrayList<>();
    for (SequenceId layer = findLastLayer(epoch); layer != null; layer = findParent(layer)) {
      chain.add(layer);
    }
    return chain.reversed();
  }

  /** Returns the layers of the bases at all of {@code epochs}. */
  public Set<SequenceId> listLayers(Collection<Long> epochs) {
    Set<SequenceId> layers = new HashSet<>();
    for (long epoch : epochs) {
      SequenceId layer = findLastLayer(epoch);
      while (layer != null && layers.add(layer)) {
        layer = findParent(layer);
      }
    }
    return layers;
  }

  public @Nullable SequenceId findLastLayer(long epoch) {
    return lastLayersByEpoch.get(epoch);
  }

  private @Nullable SequenceId findParent(SequenceId layer) {
    return layer.isIncremental() ? findLastLayer(layer.firstEpoch() - 1) : null;
  }
}
