package io.crosscut.protocol.frame;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names either the deltas of a generation, numbered by epoch, or one of its bases, whose parts have
 * the form of deltas and are numbered from 1.
 *
 * @param generation the generation's first epoch
 * @param baseEpoch the epoch at whose marker the base was taken; 0 for the deltas
 */
public record SequenceId(String source, int timeline, long generation, long baseEpoch) {
  private static final int MAX_SOURCE_LENGTH = 64;
  public static final int MAX_TIMELINE = 999_999_999;
  private static final Pattern SYNTAX =
      Pattern.compile("([\\w-]{1,64})\\.(\\d{1,9})\\.(\\d{1,19})\\.(\\d{1,19})");

  /** Accepts only what {@link #parse} accepts, because a received id becomes a file name. */
  public SequenceId {
    if (!isValidSource(source)
        || timeline < 0
        || timeline > MAX_TIMELINE
        || Math.min(generation, baseEpoch) < 0) {
      throw new IllegalArgumentException(
          "'%s.%d.%d.%d' is not a sequence id".formatted(source, timeline, generation, baseEpoch));
    }
  }

  private static boolean isValidSource(String source) {
    for (int index = 0; index < source.length(); index++) {
      char next = source.charAt(index);
      if (next > 'z' || !(Character.isLetterOrDigit(next) || next == '_' || next == '-')) {
        return false;
      }
    }
    return !source.isEmpty() && source.length() <= MAX_SOURCE_LENGTH;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static SequenceId parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a sequence id");
    }
    return new SequenceId(
        matcher.group(1),
        Integer.parseInt(matcher.group(2)),
        Long.parseLong(matcher.group(3)),
        Long.parseLong(matcher.group(4)));
  }

  public boolean isBase() {
    return baseEpoch > 0;
  }

  public SequenceId getDeltas() {
    return getBaseAt(0);
  }

  public SequenceId getBaseAt(long epoch) {
    return new SequenceId(source, timeline, generation, epoch);
  }

  /** Returns the base that the agent ships. */
  public SequenceId getSeedBase() {
    return getBaseAt(generation - 1);
  }

  /** Returns the number of the first delta or part. */
  public long getFirstNumber() {
    return isBase() ? 1 : generation;
  }

  /** Names delta or part {@code number} in a message. */
  public String describeDelta(long number) {
    return (isBase() ? "part " + number + " of the base at epoch " + baseEpoch : "epoch " + number)
        + " of source "
        + source;
  }

  /** Returns a form that is a valid file name. */
  @JsonValue
  @Override
  public String toString() {
    return source + "." + timeline + "." + generation + "." + baseEpoch;
  }
}
