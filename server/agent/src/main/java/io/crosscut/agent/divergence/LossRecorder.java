package io.crosscut.agent.divergence;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.WriterProtocol.JournalEnd;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.topology.KnownLosses;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.RecordLosses;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Copies the losses that this host knows of to {@link SourceHistory#knownLosses}. */
public final class LossRecorder {
  /** Each request costs a change of the topology. */
  private static final long MIN_REQUEST_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Clock clock;
  private List<LostWrites> pendingLosses = List.of();
  private long nextRequestAtNanos;

  public LossRecorder(Clock clock) {
    this.clock = clock;
    nextRequestAtNanos = clock.getMonotonicNanos();
  }

  /** Takes an earlier writer whose tail the log lacks. Its clients may present no proof. */
  public void addLostTail(LastWriter writer) {
    LogPosition tail = LogPosition.fromMarker(writer.tail());
    JournalEnd journalEnd = writer.journalEnd();
    long openEpoch = 1 + (journalEnd == null ? writer.savedEpoch() : journalEnd.epoch());
    addLoss(
        new LostWrites(
            writer.savedEpoch(), openEpoch, openEpoch, tail.offset(), tail.fingerprint()));
  }

  /**
   * Takes the authentic {@code proofs} that a cut lacks. Those from within a break need no check by
   * the service, which can be down until the break is acknowledged.
   */
  public void addAbsentProofs(List<Proof> proofs, long detectionEpoch, SourceHistory history) {
    for (Proof proof : proofs) {
      if (KnownLosses.isWithinBreak(history, proof)) {
        addLoss(
            new LostWrites(
                proof.savedEpoch(),
                proof.epoch(),
                detectionEpoch,
                proof.position(),
                proof.fingerprint()));
      }
    }
  }

  private void addLoss(LostWrites loss) {
    pendingLosses = KnownLosses.mergeLosses(pendingLosses, List.of(loss));
  }

  /** Returns a request if one is due. Call it only in a writer: an old image lacks saved writes. */
  public Optional<RecordLosses> pollChange(List<LostWrites> provenLosses, SourceHistory history) {
    List<LostWrites> losses = Stream.concat(pendingLosses.stream(), provenLosses.stream()).toList();
    if (losses.isEmpty() || clock.getMonotonicNanos() - nextRequestAtNanos < 0) {
      return Optional.empty();
    }
    nextRequestAtNanos = clock.getMonotonicNanos() + MIN_REQUEST_INTERVAL_NANOS;
    List<LostWrites> added =
        KnownLosses.mergeLosses(history.knownLosses(), losses).stream()
            .filter(loss -> !history.knownLosses().contains(loss))
            .toList();
    return added.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new RecordLosses(history.getName(), history.getCurrentSequence().generation(), added));
  }
}
