package io.crosscut.bench.workload.generator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.history.JsonHeader;
import io.crosscut.bench.workload.history.Payloads;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Draws the sizes and fills the bytes of one entry of {@code [data]}. It is thread-safe. */
final class PayloadSource {
  /** The payload of a step without {@code data}: only the header. */
  static final Workload.DataSpec HEADER_ONLY =
      new Workload.DataSpec(
          Workload.Distribution.FIXED, 0.0, null, null, null, List.of(), null, null);

  private static final int TEMPLATE_BYTES = 4096;
  private static final byte[] TEMPLATE = createTemplate();

  private final Workload.DataSpec spec;
  private final long maxBytes;
  private final SplittableRandom deckRandom;
  private final long[] remainingCardCounts;
  private long remainingDeckSize;

  PayloadSource(Workload.DataSpec spec, SplittableRandom deckRandom) {
    this.spec = spec;
    this.deckRandom = deckRandom;
    maxBytes = spec.getMaxBytes();
    remainingCardCounts = new long[spec.cards().size()];
  }

  long drawSize(SplittableRandom random) {
    return switch (spec.dist()) {
      case FIXED -> maxBytes;
      case LOGNORMAL -> {
        double sigma = requireNonNull(spec.sigma());
        yield Math.min(
            maxBytes,
            Math.round(
                requireNonNull(spec.mean())
                    * Math.exp(sigma * (random.nextGaussian() - sigma / 2))));
      }
      case DECK -> drawCard();
    };
  }

  /** Returns the start of a write's payload, with the {@code amount} of a transfer's row. */
  byte[] createHeader(
      int runId, long writeId, List<Payloads.Reference> references, @Nullable Long amount) {
    if (spec.format() == Workload.Format.JSON) {
      StringBuilder text = JsonHeader.formatHeader(runId, writeId, references);
      if (amount != null) {
        text.append(",\"amount_cents\":").append(amount);
      }
      return text.append(LedgerWriter.OPENING).toString().getBytes(UTF_8);
    }
    ByteBuffer header =
        ByteBuffer.allocate(
            Payloads.getHeaderBytes(references) + (amount == null ? 0 : Long.BYTES));
    Payloads.writeHeader(header, runId, writeId, references);
    return (amount == null ? header : header.putLong(amount)).array();
  }

  /** Returns {@code drawnSize}, or the size that {@code header} needs if that is more. */
  long computeSize(long drawnSize, byte[] header) {
    return Math.max(
        drawnSize,
        header.length
            + (spec.format() == Workload.Format.JSON ? LedgerWriter.CLOSING.length() : 0));
  }

  /** Returns what fills the successive chunks of the {@code byteCount} bytes after a header. */
  Consumer<ByteBuffer> createFiller(long byteCount, double timeS, SplittableRandom random) {
    return spec.format() == Workload.Format.JSON
        ? new LedgerWriter(byteCount, timeS, random)
        : chunk -> fillBytes(chunk, random);
  }

  /**
   * Fills the rest of {@code payload}. A {@code random_fraction} of its whole length is random,
   * counting the header before its position; the remainder repeats the template.
   */
  void fillBytes(ByteBuffer payload, SplittableRandom random) {
    long randomEnd = Math.round(payload.limit() * spec.getRandomFraction());
    while (payload.position() + Long.BYTES <= randomEnd) {
      payload.putLong(random.nextLong());
    }
    for (long bits = random.nextLong(); payload.position() < randomEnd; bits >>>= Byte.SIZE) {
      payload.put((byte) bits);
    }
    while (payload.hasRemaining()) {
      payload.put(TEMPLATE, 0, Math.min(TEMPLATE_BYTES, payload.remaining()));
    }
  }

  private synchronized long drawCard() {
    if (remainingDeckSize == 0) {
      Arrays.setAll(remainingCardCounts, card -> spec.cards().get(card).get(1).longValue());
      remainingDeckSize = Arrays.stream(remainingCardCounts).sum();
    }
    long rank = deckRandom.nextLong(remainingDeckSize--);
    int card = 0;
    for (; rank >= remainingCardCounts[card]; card++) {
      rank -= remainingCardCounts[card];
    }
    remainingCardCounts[card]--;
    return Math.round(spec.cards().get(card).getFirst());
  }

  /** Returns text that is the same in every payload but does not repeat within itself. */
  private static byte[] createTemplate() {
    SplittableRandom random = new SplittableRandom(TEMPLATE_BYTES);
    byte[] template = new byte[TEMPLATE_BYTES];
    for (int index = 0; index < template.length; index++) {
      template[index] = (byte) random.nextInt('a', 'z' + 1);
    }
    return template;
  }
}
