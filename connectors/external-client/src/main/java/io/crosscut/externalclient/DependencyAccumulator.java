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

  /** Removes exactly {@code dependency}. A higher position of its log stays. */
  void removeDependency(ExternalDependency dependency) {
    boolean isRemoved =
        dependency instanceof PositionDependency position
            ? positionsByLog.remove(getLogId(position), position)
            : items.remove(dependency);
    if (isRemoved) {
      maxEncodedBytes -= computeGrowthBytes(dependency);
    }
  }

  /** Returns by how much adding {@code dependency} would raise {@link #getMaxEncodedBytes}. */
  int computeGrowthBytes(ExternalDependency dependency) {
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
    List<ExternalDependency> dependencies = new ArrayList<>(positionsByLog.values());
    dependencies.addAll(items);
    dependencies.sort(DependencyAccumulator::compareDependencies);
    return List.copyOf(dependencies);
  }

  /** Returns whether {@link #listDependencies} would return {@code dependencies} unchanged. */
  static boolean isCanonical(List<ExternalDependency> dependencies) {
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
        : Arrays.compareUnsigned(
            ((ItemDependency) left).itemId().getBytes(UTF_8),
            ((ItemDependency) right).itemId().getBytes(UTF_8));
  }

  private static LogId getLogId(PositionDependency dependency) {
    return new LogId(dependency.streamId(), dependency.history());
  }
}
