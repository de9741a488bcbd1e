package io.crosscut.standby.dependency;

import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.topology.LostProofs;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.UnclosedCuts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each source of this group, the dependencies that cuts lack and that no break lists. The
 * source's writer reports them. Memory suffices, because the {@link DependencyChecker} repeats its
 * query until a break flags the cut.
 */
public final class MissingDependencies {
  private record SourceKey(int timeline, String name) {}

  /** Exceeds the cuts that can be checked while one of them waits for its break. */
  private static final int MAX_CUT_COUNT = 256;

  private final Map<SourceKey, NavigableMap<Long, List<Proof>>> proofsByCut = new HashMap<>();

  /** Returns the proofs of {@code query} that its cut lacks. */
  public static List<Proof> listAbsentProofs(CheckProofs query, List<Verdict> verdicts) {
    return IntStream.range(0, verdicts.size())
        .filter(index -> verdicts.get(index) == Verdict.ABSENT)
        .mapToObj(query.proofs()::get)
        .toList();
  }

  /**
   * Records that cut {@code cutEpoch} depends on {@code proofs} of {@code source}, and lacks them.
   */
  public void recordMissingProofs(SourceHistory source, long cutEpoch, List<Proof> proofs) {
    List<Proof> unlisted = selectUnlisted(source, cutEpoch, proofs);
    if (!unlisted.isEmpty()) {
      NavigableMap<Long, List<Proof>> cuts = getCuts(source);
      cuts.put(cutEpoch, LostProofs.mergeProofs(cuts.getOrDefault(cutEpoch, List.of()), unlisted));
      if (cuts.size() > MAX_CUT_COUNT) {
        cuts.pollLastEntry();
      }
    }
  }

  /**
   * Returns what the writer of {@code source} must report.
   *
   * @param acknowledgedEpoch the newest cut that an operator has acknowledged, or 0
   */
  public @Nullable UnclosedCuts findUnclosedCuts(SourceHistory source, long acknowledgedEpoch) {
    NavigableMap<Long, List<Proof>> cuts = getCuts(source);
    cuts.headMap(acknowledgedEpoch, true).clear();
    cuts.replaceAll((epoch, proofs) -> selectUnlisted(source, epoch, proofs));
    cuts.values().removeIf(List::isEmpty);
    return cuts.entrySet().stream()
        .map(cut -> new UnclosedCuts(cut.getKey(), cut.getKey(), cut.getValue()))
        .reduce(UnclosedCuts::unite)
        .orElse(null);
  }

  private NavigableMap<Long, List<Proof>> getCuts(SourceHistory source) {
    return proofsByCut.computeIfAbsent(
        new SourceKey(source.timeline(), source.getName()), _ -> new TreeMap<>());
  }

  private static List<Proof> selectUnlisted(
      SourceHistory source, long cutEpoch, List<Proof> proofs) {
    return proofs.stream().filter(proof -> !source.listsDependency(proof, cutEpoch)).toList();
  }
}
