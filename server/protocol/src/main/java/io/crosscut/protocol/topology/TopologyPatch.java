package io.crosscut.protocol.topology;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The difference between two versions of one timeline's topology. Every node stores the whole
 * topology, so sending that for each change would take time quadratic in the number of sources.
 *
 * @param sources those that were changed or added
 */
public record TopologyPatch(TopologyVersion base, long epoch, List<SourceHistory> sources) {
  /**
   * Returns the patch from {@code earlier} to {@code later}, if one can describe the difference.
   */
  public static Optional<TopologyPatch> compareTopologies(Topology earlier, Topology later) {
    Set<SourceHistory> unchanged = new HashSet<>(earlier.sources());
    TopologyPatch patch =
        new TopologyPatch(
            earlier.getVersion(),
            later.epoch(),
            later.sources().stream().filter(source -> !unchanged.contains(source)).toList());
    return Optional.of(patch).filter(_ -> patch.applyTo(earlier).equals(later));
  }

  /** Returns the later topology. {@code earlier} must have the version {@link #base}. */
  public Topology applyTo(Topology earlier) {
    Map<Map.Entry<Integer, String>, SourceHistory> merged = new LinkedHashMap<>();
    Stream.concat(earlier.sources().stream(), sources.stream())
        .forEach(source -> merged.put(Map.entry(source.timeline(), source.getName()), source));
    return new Topology(
        base.timeline(),
        epoch,
        List.copyOf(merged.values()),
        earlier.decisions(),
        earlier.skippedCuts());
  }
}
