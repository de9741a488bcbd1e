package io.crosscut.client;

import io.crosscut.client.CausalToken.Coverage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The writes that a context has seen, in at most {@link CausalToken#MAX_PROOF_COUNT} proofs. */
final class ProofSet {
  /** A set with {@link Coverage#BY_RUN} divides this many proofs among its sources. */
  private static final int SHARED_PROOF_COUNT = 48;

  private static final int MIN_PROOFS_PER_SOURCE = 2;

  /** Standbys list only the newest runs, so a proof is merged long before its run is unlisted. */
  private static final int MAX_RUN_AGE = 8;

  /** Each list is in the order of positions. */
  private final Map<String, List<WriteProof>> proofsBySource = new TreeMap<>();

  private final Map<String, List<LogRun>> runsBySource = new HashMap<>();
  private final boolean mergesRuns;
  private Coverage coverage;
  private int proofCount;

  ProofSet(Coverage coverage) {
    this.coverage = coverage;
    mergesRuns = coverage == Coverage.BY_RUN;
  }

  Coverage getCoverage() {
    return coverage;
  }

  List<WriteProof> listProofs() {
    List<WriteProof> proofs = new ArrayList<>(proofCount);
    proofsBySource.values().forEach(proofs::addAll);
    return proofs;
  }

  /** Adopts {@code limit} if it is weaker than the present coverage. */
  void limitCoverage(Coverage limit) {
    if (limit.compareTo(coverage) > 0) {
      coverage = limit;
    }
    if (coverage == Coverage.INCOMPLETE) {
      proofsBySource.clear();
      proofCount = 0;
    }
  }

  void addProof(WriteProof added) {
    if (coverage == Coverage.INCOMPLETE) {
      return;
    }
    List<WriteProof> proofs =
        proofsBySource.computeIfAbsent(added.source(), source -> new ArrayList<>());
    for (WriteProof proof : proofs) {
      if (proof.implies(added)) {
        return;
      }
    }
    proofCount -= proofs.size();
    proofs.removeIf(added::implies);
    proofs.add(added);
    proofs.sort(Comparator.comparingLong(WriteProof::position));
    if (mergesRuns) {
      mergeProofs(proofs, runsBySource.getOrDefault(added.source(), List.of()));
    }
    proofCount += proofs.size();
    if (proofCount > CausalToken.MAX_PROOF_COUNT) {
      limitCoverage(Coverage.INCOMPLETE);
    }
  }

  void setRuns(String source, List<LogRun> runs) {
    runsBySource.put(source, List.copyOf(runs));
  }

  /**
   * Removes the oldest proofs beyond the source's share, and those of old runs, but only one that a
   * remaining proof follows in the same run or in a run that continued it. So a write that a
   * rolled-back disk lacks is never removed.
   */
  private void mergeProofs(List<WriteProof> proofs, List<LogRun> runs) {
    int maxCount = Math.max(MIN_PROOFS_PER_SOURCE, SHARED_PROOF_COUNT / proofsBySource.size());
    long oldPosition =
        runs.size() > MAX_RUN_AGE ? runs.get(runs.size() - MAX_RUN_AGE - 1).endPosition() : -1;
    for (int index = 0; index < proofs.size(); index++) {
      WriteProof earlier = proofs.get(index);
      if (proofs.size() <= maxCount && earlier.position() > oldPosition) {
        return;
      }
      for (WriteProof later : proofs.subList(index + 1, proofs.size())) {
        if (later.position() > earlier.position() && continuesRun(later, earlier, runs)) {
          proofs.remove(index--);
          break;
        }
      }
    }
  }

  private static boolean continuesRun(WriteProof later, WriteProof earlier, List<LogRun> runs) {
    if (later.runId() == earlier.runId() || earlier.position() == 0) {
      return true;
    }
    boolean containsEarlier = false;
    for (LogRun run : runs) {
      if (containsEarlier && run.runId() == later.runId()) {
        return true;
      }
      containsEarlier |= run.runId() == earlier.runId() && run.endPosition() >= earlier.position();
    }
    return false;
  }
}
