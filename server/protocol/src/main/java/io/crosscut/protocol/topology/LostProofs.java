package io.crosscut.protocol.topology;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.codec.Hashes;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists of lost writes. A proof names all writes of its run of the service up to its position, so a
 * list needs only the greatest proof of each run.
 */
public final class LostProofs {
  /** Bounds a list at about 2 KiB. An evicted proof counts as a further loss. */
  static final int MAX_PROOF_COUNT = 64;

  /**
   * The bound for an alert. It exceeds the 256 lost runs that a service remembers, together with
   * the standbys' lists. Those are reported until an alert has them, so each would evict another.
   */
  static final int MAX_ALERT_PROOF_COUNT = 512;

  private LostProofs() {}

  /**
   * Returns the proof of a log that ends at {@code tail}.
   *
   * @param forkEpoch a cut up to which the log had the backup's history
   * @param savedEpoch a cut up to which none depends on the log's unreported writes
   */
  public static Proof createTailProof(Marker tail, long forkEpoch, long savedEpoch) {
    Position position = tail.positions().getFirst();
    LogPosition logPosition =
        position.bytes().length == LogPosition.BYTES
            ? LogPosition.decode(position)
            : new LogPosition(0, Hashes.computeHash(position.bytes(), 0, position.bytes().length));
    return new Proof(logPosition.offset(), logPosition.fingerprint(), forkEpoch + 1, savedEpoch, 0);
  }

  /** Returns {@code listed} with the further writes of {@code added}. Evicts the oldest proofs. */
  public static List<Proof> mergeProofs(List<Proof> listed, List<Proof> added) {
    return mergeProofs(listed, added, MAX_PROOF_COUNT);
  }

  static List<Proof> mergeProofs(List<Proof> listed, List<Proof> added, int maxCount) {
    List<Proof> merged = new ArrayList<>(listed);
    for (Proof proof : added) {
      if (!containsWrites(merged, proof)) {
        long savedEpoch =
            merged.stream()
                .filter(earlier -> includesWrites(proof, earlier))
                .mapToLong(Proof::savedEpoch)
                .reduce(proof.savedEpoch(), Math::min);
        merged.removeIf(earlier -> includesWrites(proof, earlier));
        merged.add(new Proof(proof.position(), proof.fingerprint(), proof.epoch(), savedEpoch, 0));
      }
    }
    return List.copyOf(merged.subList(Math.max(0, merged.size() - maxCount), merged.size()));
  }

  /**
   * Returns the newest of {@code added} that {@code listed} lacks and has space for. Adding them
   * evicts and replaces no proof.
   */
  public static List<Proof> selectUnlisted(List<Proof> listed, List<Proof> added) {
    return added.reversed().stream()
        .filter(proof -> !containsWrites(listed, proof))
        .limit(Math.max(0, MAX_PROOF_COUNT - listed.size()))
        .toList();
  }

  /** Returns whether {@code listed} has {@code proof}, or a later proof of the same run. */
  public static boolean containsWrites(List<Proof> listed, Proof proof) {
    return listed.stream().anyMatch(known -> includesWrites(known, proof));
  }

  /**
   * Acts like {@link #containsWrites(List, Proof)} for proofs that were listed up to {@code
   * lastEpoch}. A snapshot with memory continues its run, so a later proof names other writes,
   * unless it has a listed position and fingerprint.
   */
  static boolean containsWrites(List<Proof> listed, long lastEpoch, Proof proof) {
    return proof.epoch() <= lastEpoch
        ? containsWrites(listed, proof)
        : listed.stream().anyMatch(known -> hasSameWrites(known, proof));
  }

  static boolean hasSameWrites(Proof first, Proof second) {
    return first.position() == second.position() && first.fingerprint() == second.fingerprint();
  }

  /** The upper half of a fingerprint identifies the run of the service. */
  private static boolean includesWrites(Proof later, Proof earlier) {
    return hasSameWrites(later, earlier)
        || (later.position() > earlier.position()
            && later.fingerprint() >>> Integer.SIZE == earlier.fingerprint() >>> Integer.SIZE);
  }
}
