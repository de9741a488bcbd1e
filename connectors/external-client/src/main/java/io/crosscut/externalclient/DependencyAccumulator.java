package io.crosscut.externalclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A mutable set of dependencies, without those that another one implies. Not thread-safe. */
public final class DependencyAccumulator {
  private record LogId(long streamId, long history) {}

  /** Upper bounds: a stream id and two varints; a stream id and a length. */
  private static final int POSITION_BYTES = 8 + 9 + 9;

  private static final int ITEM_HEADER_BYTES = 8 + 2;

  private final Map<LogId, PositionDependency> positionsByLog = new HashMap<>();
  private final Set<ItemDependency> items = new HashSet<>();
  private long maxEncodedBytes;

  /** Adds {@code dependency}, and returns false if the set already implied it. */
  public boolean addDependency(ExternalDependency dependency) {
    if (impliesDependency(dependency)) {
      return false;
    }
    maxEncodedBytes += computeGrowthBytes(dependency);
    if (dependency instanceof PositionDependency position) {
      positionsByLog.put(getLogId(position), position);
    } else {
      items.add((ItemDependency) dependency);
    }
    return true;
  }

  public boolean impliesDependency(ExternalDependency dependency) {
    if (dependency instanceof PositionDependency position) {
      PositionDependency highest = positionsByLog.get(getLogId(position));
      return highest != null && highest.position() >= position.position();
    }
    return items.contains(dependency);
  }

  /** Returns by how much adding {@code dependency} would raise {@link #getMaxEncodedBytes}. */
  private int computeGrowthBytes(ExternalDependency dependency) {
    boolean isKnown =
        dependency instanceof PositionDependency position
            ? positionsByLog.containsKey(getLogId(position))
            : items.contains(dependency);
    return isKnown ? 0 : computeMaxBytes(dependency);
  }

  /** Returns an upper bound on the bytes that {@code dependency} takes in a token. */
  static int computeMaxBytes(ExternalDependency dependency) {
    return dependency instanceof ItemDependency item
        ? ITEM_HEADER_BYTES + item.itemId().getBytes(UTF_8).length
        : POSITION_BYTES;
  }

  /** Returns an upper bound on the bytes that the dependencies take in a token. */
  public long getMaxEncodedBytes() {
    return maxEncodedBytes;
  }

  /** Returns the positions and then the items, each in the order of a token's encoding. */
  public List<ExternalDependency> listDependencies() {
    List<ExternalDependency> dependencies = new ArrayList<>();
    copyDependencies(dependencies);
    return sortDependencies(dependencies);
  }

  /** Appends the dependencies to {@code destination}, in no order. */
  void copyDependencies(List<ExternalDependency> destination) {
    destination.addAll(positionsByLog.values());
    destination.addAll(items);
  }

  /** Returns what {@link #listDependencies} would for an accumulator with {@code dependencies}. */
  static List<ExternalDependency> sortDependencies(List<ExternalDependency> dependencies) {
    if (isCanonical(dependencies)) {
      return List.copyOf(dependencies);
    }
    ExternalDependency[] sorted = dependencies.toArray(new ExternalDependency[0]);
    Arrays.sort(sorted, DependencyAccumulator::compareDependencies);
    int count = 0;
    for (ExternalDependency dependency : sorted) {
      if (count == 0 || compareDependencies(sorted[count - 1], dependency) != 0) {
        sorted[count++] = dependency;
      } else if (dependency instanceof PositionDependency position
          && position.position() > ((PositionDependency) sorted[count - 1]).position()) {
        sorted[count - 1] = position;
      }
    }
    return List.of(Arrays.copyOf(sorted, count));
  }

  /** Returns whether {@link #listDependencies} would return {@code dependencies} unchanged. */
  private static boolean isCanonical(List<ExternalDependency> dependencies) {
    ExternalDependency previous = null;
    for (ExternalDependency dependency : dependencies) {
      if (previous != null && compareDependencies(previous, dependency) >= 0) {
        return false;
      }
      previous = dependency;
    }
    return true;
  }

  /** Two positions of one log are equal. */
  private static int compareDependencies(ExternalDependency left, ExternalDependency right) {
    int order = Boolean.compare(left instanceof ItemDependency, right instanceof ItemDependency);
    if (order == 0) {
      order = Long.compareUnsigned(left.streamId(), right.streamId());
    }
    if (order != 0) {
      return order;
    }
    return left instanceof PositionDependency position
        ? Long.compare(position.history(), ((PositionDependency) right).history())
        : compareItemIds(((ItemDependency) left).itemId(), ((ItemDependency) right).itemId());
  }

  /** Compares the UTF-8 bytes, whose order is that of the characters below the surrogates. */
  private static int compareItemIds(String left, String right) {
    int length = Math.min(left.length(), right.length());
    int index = 0;
    while (index < length && left.charAt(index) == right.charAt(index)) {
      index++;
    }
    return index < length
            && Math.max(left.charAt(index), right.charAt(index)) < Character.MIN_SURROGATE
        ? left.charAt(index) - right.charAt(index)
        : Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));
  }

  private static LogId getLogId(PositionDependency dependency) {
    return new LogId(dependency.streamId(), dependency.history());
  }
}
