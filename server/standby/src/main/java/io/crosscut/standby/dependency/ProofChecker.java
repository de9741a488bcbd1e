package io.crosscut.standby.dependency;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.frame.CommitIndex;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.standby.store.SequenceSnapshot;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Decides whether one source's share of a cut has the writes that a token's proofs name. */
public final class ProofChecker {
  private final StoreReader reader;
  private final SequenceId sequence;
  private final Marker cutMarker;

  /** The deltas from here to the cut are stored, and each continues its predecessor. */
  private final long firstEpoch;

  private final CommitIndex cutIndex;

  /** Saves the search for a proof that is near its predecessor. */
  private CommitIndex lastIndex = CommitIndex.NONE;

  private final long runTableEpoch;

  /**
   * The base from which the deltas lead to the cut. It has no part if the generation starts empty.
   */
  private final SequenceId base;

  private final long basePartCount;

  /** The runs up to the cut. Null until a proof needs them. */
  private @Nullable CommitIndex runTable;

  private SequenceId lastReadSequence;

  private long lastReadEpoch;

  public ProofChecker(
      StoreReader reader,
      SequenceId sequence,
      SequenceSnapshot content,
      DeltaManifest cut,
      SequenceId base,
      long basePartCount)
      throws IOException {
    this.reader = reader;
    this.sequence = sequence;
    this.base = base;
    this.basePartCount = basePartCount;
    lastReadSequence = sequence;
    runTableEpoch = cut.findRunTableEpoch();
    cutMarker = cut.markerEntry().marker();
    firstEpoch = content.findChainStart(cut.getEpoch());
    cutIndex =
        firstEpoch > cut.getEpoch()
            ? CommitIndex.NONE
            : reader.readCommitIndex(sequence, cut.getEpoch());
  }

  public List<Verdict> checkProofs(List<Proof> proofs) throws IOException {
    List<Verdict> verdicts = new ArrayList<>();
    for (Proof proof : proofs) {
      verdicts.add(checkProof(proof));
    }
    return verdicts;
  }

  private Verdict checkProof(Proof proof) throws IOException {
    long position = proof.position();
    // A restored service has data at position 0, and then has another fingerprint there.
    if (new LogPosition(position, proof.fingerprint()).equals(LogPosition.START)) {
      return Verdict.MATCHES;
    }
    if (position >= LogPosition.fromMarker(cutMarker).offset()) {
      return position == LogPosition.fromMarker(cutMarker).offset()
          ? compareFingerprint(
              proof, OptionalLong.of(LogPosition.fromMarker(cutMarker).fingerprint()))
          : Verdict.ABSENT;
    }
    if (!lastIndex.covers(position)) {
      lastIndex = cutIndex.covers(position) ? cutIndex : readIndexAround(position, proof.epoch());
    }
    return lastIndex.covers(position)
        ? compareFingerprint(proof, lastIndex.findFingerprint(position))
        : compareRun(proof);
  }

  /** Without the fingerprint, only the proof of another run has a verdict. */
  private Verdict compareRun(Proof proof) throws IOException {
    if (runTable == null) {
      runTable = readRunTable().extendLastRun(LogPosition.fromMarker(cutMarker));
    }
    return runTable.hasOtherRunAt(proof.position(), proof.fingerprint())
        ? Verdict.ABSENT
        : Verdict.UNKNOWN;
  }

  private CommitIndex readRunTable() throws IOException {
    if (runTableEpoch >= firstEpoch) {
      lastReadEpoch = runTableEpoch;
      return reader.readCommitIndex(sequence, runTableEpoch);
    }
    if (basePartCount == 0) {
      return CommitIndex.NONE;
    }
    lastReadSequence = base;
    lastReadEpoch = basePartCount;
    CommitIndex table = reader.readRunTable(base, basePartCount);
    lastReadSequence = sequence;
    return table;
  }

  private static Verdict compareFingerprint(Proof proof, OptionalLong fingerprint) {
    return fingerprint.equals(OptionalLong.of(proof.fingerprint()))
        ? Verdict.MATCHES
        : Verdict.ABSENT;
  }

  /**
   * Returns the index of the first stored delta whose marker is at or after {@code position}. That
   * is normally delta {@code proofEpoch}, so this is an exponential search from there.
   */
  private CommitIndex readIndexAround(long position, long proofEpoch) throws IOException {
    long lowEpoch = firstEpoch;
    long highEpoch = cutMarker.epoch();
    if (lowEpoch <= proofEpoch && proofEpoch < highEpoch && hasReached(proofEpoch, position)) {
      highEpoch = proofEpoch;
    }
    for (long step = 1; lowEpoch < highEpoch; step *= 2) {
      step = Math.min(step, (highEpoch - lowEpoch + 1) / 2);
      long epoch = highEpoch - step;
      if (hasReached(epoch, position)) {
        highEpoch = epoch;
      } else {
        lowEpoch = epoch + 1;
      }
    }
    lastReadEpoch = highEpoch;
    return highEpoch < firstEpoch
        ? CommitIndex.NONE
        : reader.readCommitIndex(sequence, highEpoch, position);
  }

  private boolean hasReached(long epoch, long position) throws IOException {
    lastReadEpoch = epoch;
    return LogPosition.fromMarker(reader.readMarker(sequence, epoch)).offset() >= position;
  }

  /** Returns the sequence of {@link #getLastReadEpoch}. */
  public SequenceId getLastReadSequence() {
    return lastReadSequence;
  }

  /** After {@link #checkProofs} has thrown, returns the delta that is damaged or has expired. */
  public long getLastReadEpoch() {
    return lastReadEpoch;
  }
}
