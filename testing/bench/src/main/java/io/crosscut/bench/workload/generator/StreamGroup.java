package io.crosscut.bench.workload.generator;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The shards of the database, the partitions of the object store, or those of one topic.
 *
 * <p>A key is routed by its part before the first {@code ':'}, so {@code merchant-7:3} is on the
 * stream of {@code merchant-7}. If that part has no {@code '-'}, it is the index of the stream.
 *
 * @param members by shard or partition; partitions can be appended
 * @param routedCount the streams that {@code router} selects from
 */
record StreamGroup(List<Member> members, int routedCount, ToIntFunction<String> router) {
  /** A stream and its index in the history. */
  record Member(String name, int index) {}

  int getStreamCount() {
    return members.size();
  }

  Member getStream(int partition) {
    return members.get(partition);
  }

  /** Returns the shard or partition of {@code key}. */
  int routeKey(String key) {
    int separator = key.indexOf(':');
    if (separator < 0) {
      return hashKey(key);
    }
    String prefix = key.substring(0, separator);
    boolean isIndex =
        separator > 0 && separator < 10 && prefix.chars().allMatch(Character::isDigit);
    return isIndex ? Integer.parseInt(prefix) % getStreamCount() : hashKey(prefix);
  }

  /** The library routes no key to an appended partition, so this gives each its share. */
  private int hashKey(String key) {
    int partition = Math.floorMod(HashCommon.mix(key.hashCode()), getStreamCount());
    return partition >= routedCount ? partition : router.applyAsInt(key);
  }
}
