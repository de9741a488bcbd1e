package io.crosscut.standinclient;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.standinclient.wire.Limits;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The servers of a cluster, and the routing of keys to their streams. Immutable.
 *
 * <p>The database, the object store and each topic are a group of streams with a common name
 * prefix. Keys hash over the streams named PREFIX + N, whose number never changes. Later ones are
 * named PREFIX + "added/" + N and are addressed by index, so all directories agree on every key.
 */
public final class ServiceDirectory {
  private static final String DATABASE_PREFIX = "db/";
  private static final String OBJECTS_PREFIX = "objects/";
  private static final String ADDED_INFIX = "added/";
  private static final Pattern STREAM_NAME =
      Pattern.compile(
          "(db/|objects/|queue/[A-Za-z0-9._-]{1,200}/)(" + ADDED_INFIX + ")?(0|[1-9][0-9]{0,5})");

  private final UUID clusterId;
  private final int timeline;
  private final Map<String, InetSocketAddress> addressesByStream;
  private final Map<String, Integer> hashedCountsByPrefix;
  private final Map<String, Integer> hashedCountsByStream = new HashMap<>();
  private final List<String> shards;
  private final List<String> objectPartitions;
  private final Map<String, List<String>> partitionsByTopic = new HashMap<>();

  /**
   * Creates a directory of the streams {@code db/N}, {@code queue/TOPIC/N} and {@code objects/N}.
   *
   * @throws IllegalArgumentException if a name has another form, or numbers do not count from 0
   */
  public ServiceDirectory(
      UUID clusterId, int timeline, Map<String, InetSocketAddress> addressesByStream) {
    this.clusterId = clusterId;
    this.timeline = timeline;
    this.addressesByStream = new HashMap<>(addressesByStream);
    hashedCountsByPrefix = countHashedStreams(addressesByStream.keySet());
    Optional<String> missingStream = findMissingStream(addressesByStream.keySet());
    if (missingStream.isPresent()) {
      throw new IllegalArgumentException(describeMissingStream(missingStream.get()));
    }
    Map<String, List<String>> streamsByPrefix = listExpectedStreams(addressesByStream.keySet());
    streamsByPrefix.forEach(
        (prefix, streams) ->
            streams.forEach(
                stream ->
                    hashedCountsByStream.put(
                        stream, hashedCountsByPrefix.getOrDefault(prefix, 1))));
    shards = List.copyOf(requireNonNullElse(streamsByPrefix.remove(DATABASE_PREFIX), List.of()));
    objectPartitions =
        List.copyOf(requireNonNullElse(streamsByPrefix.remove(OBJECTS_PREFIX), List.of()));
    streamsByPrefix.forEach(
        (prefix, streams) ->
            partitionsByTopic.put(
                prefix.substring(prefix.indexOf('/') + 1, prefix.length() - 1),
                List.copyOf(streams)));
  }

  /** Returns the first stream that is needed to number each group of {@code streams} from 0. */
  public static Optional<String> findMissingStream(Set<String> streams) {
    return listExpectedStreams(streams).values().stream()
        .flatMap(List::stream)
        .filter(stream -> !streams.contains(stream))
        .findFirst();
  }

  /** Returns the error message for a result of {@link #findMissingStream}. */
  public static String describeMissingStream(String stream) {
    return "stream '" + stream + "' is missing; number the streams from 0 without gaps";
  }

  /** Returns, by prefix and in order, the names that {@code streams} have if they have no gap. */
  private static Map<String, List<String>> listExpectedStreams(Set<String> streams) {
    Map<String, Integer> hashedCounts = countHashedStreams(streams);
    Map<String, List<String>> streamsByPrefix = new TreeMap<>();
    for (String stream : streams) {
      String prefix = getPrefix(stream);
      List<String> group = streamsByPrefix.computeIfAbsent(prefix, key -> new ArrayList<>());
      group.add(
          group.size() < hashedCounts.getOrDefault(prefix, 1)
              ? prefix + group.size()
              : formatAddedStream(prefix, group.size()));
    }
    return streamsByPrefix;
  }

  /** Returns the name of a stream that is added to a group, such as {@code db/added/40}. */
  public static String formatAddedStream(String prefix, int index) {
    return prefix + ADDED_INFIX + index;
  }

  /**
   * Returns the prefix of a stream's group: {@code db/}, {@code objects/} or {@code queue/TOPIC/}.
   */
  public static String getPrefix(String stream) {
    return parseStream(stream).group(1);
  }

  /** Returns, by prefix, the number of {@code streams} over which keys are hashed. */
  public static Map<String, Integer> countHashedStreams(Collection<String> streams) {
    Map<String, Integer> counts = new TreeMap<>();
    for (String stream : streams) {
      Matcher matcher = parseStream(stream);
      if (matcher.group(2) == null) {
        counts.merge(matcher.group(1), 1, Integer::sum);
      }
    }
    return counts;
  }

  private static Matcher parseStream(String stream) {
    Matcher matcher = STREAM_NAME.matcher(stream);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "stream name '"
              + stream
              + "' is invalid; use db/N, queue/TOPIC/N or objects/N, with letters, digits, '.', '_'"
              + " and '-' in TOPIC, and added/N for a stream that is added later");
    }
    return matcher;
  }

  /**
   * Throws {@link IllegalArgumentException} if a group's hashed count differs from the given one.
   */
  public void checkRouting(Map<String, Integer> previousCountsByPrefix) {
    previousCountsByPrefix.forEach(
        (prefix, previousCount) -> {
          int hashedCount = hashedCountsByPrefix.getOrDefault(prefix, previousCount);
          if (hashedCount != previousCount) {
            throw new IllegalArgumentException(
                "existing keys are hashed over "
                    + previousCount
                    + " streams "
                    + prefix
                    + "N, not "
                    + hashedCount
                    + "; keep those, and name further ones from "
                    + formatAddedStream(prefix, previousCount));
          }
        });
  }

  /** Throws {@link IllegalArgumentException} if {@code extended} moves a key or a stream. */
  public void checkExtension(ServiceDirectory extended) {
    if (!extended.clusterId.equals(clusterId) || extended.timeline != timeline) {
      throw new IllegalArgumentException(
          "the cluster or timeline has changed; create a new client");
    }
    addressesByStream.forEach(
        (stream, address) -> {
          if (!address.equals(extended.addressesByStream.get(stream))) {
            throw new IllegalArgumentException(
                "stream '" + stream + "' is no longer at " + address + "; create a new client");
          }
        });
    extended.checkRouting(hashedCountsByPrefix);
  }

  public Set<String> getStreams() {
    return Collections.unmodifiableSet(addressesByStream.keySet());
  }

  /** Returns the number of streams over which keys are hashed in the group of {@code stream}. */
  public int getHashedCount(String stream) {
    return requireNonNull(hashedCountsByStream.get(stream), stream);
  }

  public UUID getClusterId() {
    return clusterId;
  }

  public int getTimeline() {
    return timeline;
  }

  /** Returns the database's stream names, indexed by shard. */
  public List<String> getShardStreams() {
    return shards;
  }

  /** Returns the object store's stream names, indexed by partition. */
  public List<String> getObjectStreams() {
    return objectPartitions;
  }

  public Set<String> getTopics() {
    return new TreeSet<>(partitionsByTopic.keySet());
  }

  /** Returns a topic's stream names, indexed by partition. */
  public List<String> getTopicStreams(String topic) {
    List<String> streams = partitionsByTopic.get(topic);
    if (streams == null) {
      throw new IllegalArgumentException(
          "topic '" + topic + "' does not exist; use one of " + getTopics());
    }
    return streams;
  }

  public InetSocketAddress getAddress(String stream) {
    InetSocketAddress address = addressesByStream.get(stream);
    if (address == null) {
      throw new IllegalArgumentException("stream '" + stream + "' does not exist");
    }
    return address;
  }

  /** Returns the index in {@code streams} of the stream that {@code key} routes to. */
  int routeKey(String key, List<String> streams) {
    if (streams.isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster has no stream of this service; add a [[standin]] for it");
    }
    // String.hashCode is specified; the MurmurHash3 finalizer spreads keys that differ in one
    // digit.
    int hash = key.hashCode();
    hash = (hash ^ (hash >>> 16)) * 0x85EBCA6B;
    hash = (hash ^ (hash >>> 13)) * 0xC2B2AE35;
    return Math.floorMod(hash ^ (hash >>> 16), getHashedCount(streams.get(0)));
  }

  static String selectStream(List<String> streams, int index) {
    Limits.checkRange("shard or partition", index, 0, streams.size() - 1);
    return streams.get(index);
  }
}
