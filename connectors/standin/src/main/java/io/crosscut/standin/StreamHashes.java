package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.standinclient.ServiceDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** Lets a service compare its configuration with the topology through one control block field. */
final class StreamHashes {
  private StreamHashes() {}

  /** Returns, by stream prefix, the number of hashed streams in the service of {@code source}. */
  static Map<String, Integer> computeRouting(
      SourceTopology source, List<SourceTopology> clusterSources) {
    return ServiceDirectory.countHashedStreams(
        clusterSources.stream()
            .filter(other -> other.service().equals(source.service()))
            .flatMap(other -> other.streams().stream())
            .toList());
  }

  /** Returns the hash of all streams of {@code source}, for a result of {@link #computeRouting}. */
  static long hashCommittedStreams(SourceTopology source, Map<String, Integer> routing) {
    return hashPrefixes(
            source.streams(),
            stream -> requireNonNull(routing.get(ServiceDirectory.getPrefix(stream))))
        .getLast();
  }

  /**
   * Returns, for each non-empty prefix of {@code streams}, a hash of its names and of their {@code
   * hashedCounts}.
   */
  static List<Long> hashPrefixes(List<String> streams, ToIntFunction<String> hashedCounts) {
    List<Long> hashes = new ArrayList<>();
    long hash = 0;
    for (String stream : streams) {
      byte[] name = stream.getBytes(UTF_8);
      hash = Hashes.extendChain(hash, Hashes.computeHash(name, 0, name.length));
      hash = Hashes.extendChain(hash, hashedCounts.applyAsInt(stream));
      hashes.add(hash);
    }
    return hashes;
  }
}
