package io.crosscut.bench.workload.generator;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Writes the entries that follow the header of a payload with {@code format = "json"}, in any
 * number of chunks. It adds fields while they fit, and then pads with spaces to the exact size.
 */
final class LedgerWriter implements Consumer<ByteBuffer> {
  /** The header ends with this. */
  static final String OPENING = ",\"entries\":[{";

  static final String CLOSING = "}]}";

  private static final List<String> FIELDS =
      List.of("account", "amount_cents", "booked_at", "entry_id", "currency", "status");
  private static final List<String> CURRENCIES = List.of("USD", "EUR", "GBP", "JPY", "CHF", "SEK");
  private static final List<String> STATUSES = List.of("settled", "pending", "reversed");
  private static final Instant TIME_ZERO = Instant.parse("2025-01-01T12:00:00Z");
  private static final double LOG_ACCOUNT_COUNT = Math.log(1e6);
  private static final double MEAN_BOOKING_AGE_MS = 60_000;

  private final SplittableRandom random;
  private final long timeMs;
  private final StringBuilder text = new StringBuilder();
  private int writtenCharCount;
  private long remainingBytes;
  private long fieldCount;

  /**
   * @param byteCount the bytes after the header, at least those of {@link #CLOSING}
   * @param timeS the time since the start of load, which the entries precede
   */
  LedgerWriter(long byteCount, double timeS, SplittableRandom random) {
    this.random = random;
    remainingBytes = byteCount;
    timeMs = 1000 * (long) Math.max(0, timeS);
  }

  /** Fills the rest of {@code chunk}. */
  @Override
  public void accept(ByteBuffer chunk) {
    while (chunk.hasRemaining()) {
      if (writtenCharCount == text.length()) {
        formatNextText();
      }
      chunk.put((byte) text.charAt(writtenCharCount++));
    }
  }

  private void formatNextText() {
    text.setLength(0);
    writtenCharCount = 0;
    int field = (int) (fieldCount % FIELDS.size());
    text.append(fieldCount == 0 ? "\"" : field == 0 ? "},{\"" : ",\"")
        .append(FIELDS.get(field))
        .append("\":");
    fieldCount++;
    appendValue(FIELDS.get(field));
    if (text.length() + CLOSING.length() > remainingBytes) {
      text.setLength(0);
      text.repeat(' ', (int) remainingBytes - CLOSING.length()).append(CLOSING);
    }
    remainingBytes -= text.length();
  }

  /** Accounts are log-uniform, which is Zipf's law with exponent 1. Amounts are lognormal. */
  private void appendValue(String field) {
    if (field.equals("amount_cents")) {
      text.append(Math.round(Math.exp(random.nextGaussian(8, 1.5))));
      return;
    }
    text.append('"')
        .append(
            switch (field) {
              case "account" -> "acct-" + (long) Math.exp(random.nextDouble(LOG_ACCOUNT_COUNT));
              case "booked_at" ->
                  TIME_ZERO.plusMillis(
                      timeMs - (long) (MEAN_BOOKING_AGE_MS * random.nextExponential()));
              case "entry_id" -> new UUID(random.nextLong(), random.nextLong());
              case "currency" -> drawSkewed(CURRENCIES);
              default -> drawSkewed(STATUSES);
            })
        .append('"');
  }

  private String drawSkewed(List<String> values) {
    return values.get(Math.min(values.size() - 1, (int) random.nextExponential()));
  }
}
