package io.crosscut.consensus;

import io.crosscut.consensus.Envelope.OfferSnapshot;
import io.crosscut.consensus.Envelope.RequestSnapshot;
import io.crosscut.consensus.Envelope.SnapshotPart;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Copies a snapshot from the leader to a follower in parts, one at a time.
 *
 * <p>The leader repeats its {@link OfferSnapshot} as a heartbeat. The follower answers each offer
 * and each part with the offset that it needs next. Messages arrive in order, so a part was lost
 * exactly if a later offer is answered with that part's offset.
 */
final class SnapshotTransfer {
  /** Leaves room for heartbeats in the queue of {@link PeerTransport}. */
  private static final int PART_BYTES = 512 << 10;

  /** The leader's side, for all followers. */
  static final class Sender {
    private record SentPart(int term, long index, int offset, long precedingOfferSequence) {}

    private final Map<String, Long> offerSequences = new HashMap<>();
    private final Map<String, SentPart> sentParts = new HashMap<>();

    void recordOffer(String peer, OfferSnapshot offer) {
      offerSequences.put(peer, offer.flowSequence());
    }

    /** Returns empty if the part is on its way, or if {@code snapshot} is not the requested one. */
    Optional<SnapshotPart> createPart(String peer, RequestSnapshot request, Entry snapshot) {
      byte[] content = snapshot.content();
      int offset = request.offset();
      SentPart sent = sentParts.get(peer);
      if (request.index() != snapshot.index()
          || offset < 0
          || offset >= content.length
          || (sent != null
              && sent.term == request.term()
              && sent.index == request.index()
              && sent.offset == offset
              && sent.precedingOfferSequence >= request.flowSequence())) {
        return Optional.empty();
      }
      sentParts.put(
          peer,
          new SentPart(
              request.term(), request.index(), offset, offerSequences.getOrDefault(peer, 0L)));
      int endOffset = offset + Math.min(PART_BYTES, content.length - offset);
      return Optional.of(
          new SnapshotPart(
              request.term(),
              request.index(),
              offset,
              Arrays.copyOfRange(content, offset, endOffset),
              endOffset == content.length));
    }
  }

  /** The follower's side, for the snapshot of one leader. */
  static final class Receiver {
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();
    private OfferSnapshot offer;

    private Receiver(OfferSnapshot offer) {
      this.offer = offer;
    }

    /** Returns {@code current} if {@code offer} names its snapshot, or else a new receiver. */
    static Receiver acceptOffer(@Nullable Receiver current, OfferSnapshot offer) {
      if (current == null
          || current.offer.term() != offer.term()
          || !current.offer.position().equals(offer.position())) {
        return new Receiver(offer);
      }
      current.offer = offer;
      return current;
    }

    OfferSnapshot getOffer() {
      return offer;
    }

    /** Returns false without a change unless {@code part} is the next one. */
    boolean tryAppendPart(SnapshotPart part) {
      boolean isNext =
          part.term() == offer.term()
              && part.index() == offer.position().index()
              && part.offset() == content.size();
      if (isNext) {
        content.writeBytes(part.content());
      }
      return isNext;
    }

    RequestSnapshot createRequest() {
      return new RequestSnapshot(
          offer.term(), offer.position().index(), content.size(), offer.flowSequence());
    }

    Entry createSnapshot() {
      return new Entry(offer.position().term(), offer.position().index(), content.toByteArray());
    }
  }

  private SnapshotTransfer() {}
}
