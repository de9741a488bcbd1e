package io.crosscut.standby.dependency;

import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.topology.MissingDependency;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each source of this group, a loss that its writer must report. Memory suffices, because the
 * {@link DependencyChecker} repeats its query until the topology has the break.
 */
public final class MissingDependencies {
  private record SourceKey(int timeline, String name) {}

  private final Map<SourceKey, MissingDependency> dependencies = new HashMap<>();

  /** Returns the absent proof of {@code query} with the oldest saved epoch that needs a break. */
  static Optional<MissingDependency> selectUnrecorded(
      CheckProofs query, List<Verdict> verdicts, SourceHistory source, long acknowledgedEpoch) {
    return IntStream.range(0, verdicts.size())
        .filter(index -> verdicts.get(index) == Verdict.ABSENT)
        .mapToObj(index -> new MissingDependency(query.epoch(), query.proofs().get(index)))
        .filter(missing -> !missing.isRecordedIn(source, acknowledgedEpoch))
        .min(Comparator.comparingLong(missing -> missing.proof().savedEpoch()));
  }

  public void recordVerdicts(
      CheckProofs query, List<Verdict> verdicts, SourceHistory source, long acknowledgedEpoch) {
    if (findUnrecorded(source, acknowledgedEpoch) == null) {
      selectUnrecorded(query, verdicts, source, acknowledgedEpoch)
          .ifPresent(missing -> dependencies.put(createKey(source), missing));
    }
  }

  public @Nullable MissingDependency findUnrecorded(SourceHistory source, long acknowledgedEpoch) {
    return dependencies.computeIfPresent(
        createKey(source),
        (_, missing) -> missing.isRecordedIn(source, acknowledgedEpoch) ? null : missing);
  }

  private static SourceKey createKey(SourceHistory source) {
    return new SourceKey(source.timeline(), source.getName());
  }
}
