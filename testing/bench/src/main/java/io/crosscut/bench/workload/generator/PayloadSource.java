package io.crosscut.bench.workload.generator;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.workload.Workload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Draws the sizes and fills the bytes of one entry of {@code [data]}. It is thread-safe. */
final class PayloadSource {
  /** The payload of a step without {@code data}: only the header. */
  static final Workload.DataSpec HEADER_ONLY =
      new Workload.DataSpec(Workload.Distribution.FIXED, 0.0, null, null, null, List.of(), null);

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
