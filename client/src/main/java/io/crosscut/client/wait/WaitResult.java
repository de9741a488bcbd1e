package io.crosscut.client.wait;

import io.crosscut.client.CausalToken;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A standby's answer about one causal token, and its form in HTTP. Applications use {@link
 * SavedCutClient} instead.
 *
 * @param state the verdict
 * @param epoch the newest announced cut of the token's timeline; 0 if none is known
 * @param flagged see {@link SavedCut#flagged}
 * @param detail the cause and the remedy, which is also the response body
 */
public record WaitResult(State state, long epoch, boolean flagged, String detail) {
  /**
   * Takes a GET with {@link #TOKEN_QUERY}, or a POST with one token on each line. The response to a
   * POST has a {@linkplain #formatLine line} for each token.
   */
  public static final String PATH = "/v1/wait";

  /** Precedes the encoded token of a GET, which needs no escaping. */
  public static final String TOKEN_QUERY = "?token=";

  /** The largest body of a POST. */
  public static final int MAX_BATCH_BYTES = 256 << 10;

  /** A shorter line counts as this long. That bounds the number of lines, and so the response. */
  public static final int MIN_LINE_BYTES = 60;

  /** The response header with {@link #epoch}. */
  public static final String EPOCH_HEADER = "Crosscut-Epoch";

  /** The response header with {@link #flagged}. */
  public static final String FLAGGED_HEADER = "Crosscut-Flagged";

  /** The time after which a standby answers with {@link State#PENDING}. */
  public static final Duration POLL_DURATION = Duration.ofSeconds(2);

  /**
   * Base64url that starts with 0xd0 or 0xd1, and an optional time. A causal token starts with A.
   */
  private static final Pattern DEPENDENCY_TOKEN = Pattern.compile("0[0-9A-Za-z_.-]*");

  /** The verdicts. Only {@link #SAVED} has a successful HTTP status. */
  public enum State {
    /** An announced cut contains every write that the token covers. */
    SAVED(200),
    /** No such cut is confirmed yet. */
    PENDING(503),
    /** See {@link NotSavedException.Reason#LOST}. */
    LOST(410),
    /** See {@link NotSavedException.Reason#UNPROVEN}. */
    UNPROVEN(412),
    /** See {@link NotSavedException.Reason#HISTORY_BREAK}. */
    HISTORY_BREAK(409),
    /** The token is corrupt or empty, or this backup does not cover its cluster or timeline. */
    INVALID(422);

    private final int httpStatus;

    State(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    /** {@return the status code of the response} */
    public int getHttpStatus() {
      return httpStatus;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * Creates an answer that names no cut.
   *
   * @param state the verdict
   * @param detail the cause and the remedy
   */
  public WaitResult(State state, String detail) {
    this(state, 0, false, detail);
  }

  /**
   * {@return whether {@code text} has the form of a token of PostgreSQL, Kafka or S3} Only a
   * standby decodes one.
   *
   * @param text a token of any kind
   */
  public static boolean isDependencyToken(String text) {
    return text.length() <= CausalToken.MAX_ENCODED_LENGTH
        && DEPENDENCY_TOKEN.matcher(text).matches();
  }

  /** {@return the state, the epoch, the flag and the detail, separated by spaces} */
  public String formatLine() {
    return state + " " + epoch + " " + flagged + " " + detail.replaceAll("\\R", " ");
  }

  static WaitResult parseLine(String line) {
    String[] fields = line.split(" ", 4);
    return new WaitResult(
        State.valueOf(fields[0].toUpperCase(Locale.ROOT)),
        Long.parseLong(fields[1]),
        Boolean.parseBoolean(fields[2]),
        fields[3]);
  }
}
