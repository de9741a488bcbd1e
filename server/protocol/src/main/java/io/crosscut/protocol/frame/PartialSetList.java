package io.crosscut.protocol.frame;

import io.crosscut.protocol.message.ShippingProtocol.PartialSet;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of partial sets that shares its unchanged chunks with the previous one. An
 * epoch can have 300,000 uploads, so neither a snapshot nor a comparison may visit each set.
 */
public final class PartialSetList extends AbstractList<PartialSet> {
  /** Keeps the sets in the order of their first {@link #putSet}. */
  public static final class Builder {
    private static final int MAX_CHUNK_SETS = 512;

    private static final class Chunk {
      final Map<FrameSetId, PartialSet> sets = new LinkedHashMap<>();
      @Nullable List<PartialSet> snapshot;
    }

    private final List<Chunk> chunks = new ArrayList<>();
    private final Map<FrameSetId, Chunk> chunksBySet = new HashMap<>();

    public void putSet(FrameSetId set, IntervalSet indexes) {
      Chunk chunk = chunksBySet.computeIfAbsent(set, _ -> getOpenChunk());
      chunk.sets.put(set, new PartialSet(set, indexes));
      chunk.snapshot = null;
    }

    public void removeSet(FrameSetId set) {
      Chunk chunk = chunksBySet.remove(set);
      if (chunk != null) {
        chunk.sets.remove(set);
        chunk.snapshot = null;
      }
    }

    public PartialSetList createSnapshot() {
      chunks.removeIf(chunk -> chunk.sets.isEmpty());
      List<List<PartialSet>> snapshots = new ArrayList<>(chunks.size());
      for (Chunk chunk : chunks) {
        if (chunk.snapshot == null) {
          chunk.snapshot = List.copyOf(chunk.sets.values());
        }
        snapshots.add(chunk.snapshot);
      }
      return new PartialSetList(snapshots);
    }

    private Chunk getOpenChunk() {
      if (chunks.isEmpty() || chunks.getLast().sets.size() >= MAX_CHUNK_SETS) {
        chunks.add(new Chunk());
      }
      return chunks.getLast();
    }
  }

  private final List<List<PartialSet>> chunks;

  /** The index of each chunk's first set, and then the size. */
  private final int[] startIndexes;

  private PartialSetList(List<List<PartialSet>> chunks) {
    this.chunks = chunks;
    startIndexes = new int[chunks.size() + 1];
    for (int index = 0; index < chunks.size(); index++) {
      startIndexes[index + 1] = startIndexes[index] + chunks.get(index).size();
    }
  }

  /** Returns the sets of {@code sets}, without those in a chunk that {@code other} shares. */
  static List<PartialSet> listUnsharedSets(List<PartialSet> sets, List<PartialSet> other) {
    if (!(sets instanceof PartialSetList own && other instanceof PartialSetList others)) {
      return sets;
    }
    Set<List<PartialSet>> shared = Collections.newSetFromMap(new IdentityHashMap<>());
    shared.addAll(others.chunks);
    return own.chunks.stream()
        .filter(chunk -> !shared.contains(chunk))
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public PartialSet get(int index) {
    int found = Arrays.binarySearch(startIndexes, Objects.checkIndex(index, size()));
    int chunkIndex = found >= 0 ? found : -found - 2;
    return chunks.get(chunkIndex).get(index - startIndexes[chunkIndex]);
  }

  @Override
  public int size() {
    return startIndexes[chunks.size()];
  }
}
