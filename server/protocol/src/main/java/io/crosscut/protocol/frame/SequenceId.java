package io.crosscut.protocol.frame;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names either the deltas of a generation, numbered by epoch, or one layer of its bases, whose
 * parts have the form of deltas and are numbered from 1. The name of a layer determines its
 * records.
 *
 * @param generation the generation's first epoch
 * @param baseEpoch the epoch at whose marker the layer ends; 0 for the deltas
 * @param firstEpoch the first delta of an incremental layer, which applies to the state before that
 *     delta; 0 for a full layer, which has the whole state
 * @param isMerged whether an incremental layer has only the last mutation of each key, sorted.
 *     Otherwise it has the records of its deltas in their order. With a {@code firstEpoch} of 0, it
 *     marks a {@linkplain #isStub stub}, which a release without stubs thus refuses to decode
 */
public record SequenceId(
    String source,
    int timeline,
    long generation,
    long baseEpoch,
    long firstEpoch,
    boolean isMerged) {
  private static final String MERGED_SUFFIX = ".merged";
  private static final String STUB_SUFFIX = ".stub";
  private static final int MAX_SOURCE_LENGTH = 64;
  public static final int MAX_TIMELINE = 999_999_999;
  private static final Pattern SYNTAX =
      Pattern.compile(
          "([\\w-]{1,64})\\.(\\d{1,9})\\.(\\d{1,19})\\.(\\d{1,19})"
              + "(?:\\.(\\d{1,19})(\\.merged)?|(\\.stub))?");

  /** Accepts only what {@link #parse} accepts, because a received id becomes a file name. */
  public SequenceId {
    if (!isValidSource(source)
        || timeline < 0
        || timeline > MAX_TIMELINE
        || Math.min(generation, baseEpoch) < 0) {
      throw new IllegalArgumentException(
          "'%s.%d.%d.%d' is not a sequence id".formatted(source, timeline, generation, baseEpoch));
    }
    if (firstEpoch == 0
        ? isMerged && baseEpoch == 0
        : firstEpoch < Math.max(1, generation) || firstEpoch > baseEpoch) {
      throw new IllegalArgumentException(
          "firstEpoch %d is not between generation %d and baseEpoch %d"
              .formatted(firstEpoch, generation, baseEpoch));
    }
  }

  /** Names the deltas, or a full layer. */
  public SequenceId(String source, int timeline, long generation, long baseEpoch) {
    this(source, timeline, generation, baseEpoch, 0, false);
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
        Long.parseLong(matcher.group(4)),
        matcher.group(5) == null ? 0 : Long.parseLong(matcher.group(5)),
        matcher.group(6) != null || matcher.group(7) != null);
  }

  public boolean isBase() {
    return baseEpoch > 0;
  }

  public boolean isIncremental() {
    return firstEpoch > 0;
  }

  /**
   * Returns whether this layer has no records, and stands for the archive's layers of the state at
   * {@code baseEpoch} (rule 33). Like a full layer, it is the first of its chain.
   */
  public boolean isStub() {
    return isMerged && !isIncremental();
  }

  /** Returns the {@linkplain #isStub stub} at {@code epoch}. */
  public SequenceId getStubAt(long epoch) {
    return new SequenceId(source, timeline, generation, epoch, 0, true);
  }

  /** Returns whether the records of this layer are sorted by stream and key. */
  public boolean isSorted() {
    return isMerged || !isIncremental();
  }

  /** Returns the incremental layer of the deltas from {@code first} to {@code last}. */
  public SequenceId getLayer(long first, long last, boolean merged) {
    return new SequenceId(source, timeline, generation, last, first, merged);
  }

  public SequenceId getDeltas() {
    return getBaseAt(0);
  }

  /** Returns the full layer at {@code epoch}. */
  public SequenceId getBaseAt(long epoch) {
    return new SequenceId(source, timeline, generation, epoch);
  }

  /** Returns the full layer that the agent ships. */
  public SequenceId getSeedBase() {
    return getBaseAt(generation - 1);
  }

  /** Returns the number of the first delta or part. */
  public long getFirstNumber() {
    return isBase() ? 1 : generation;
  }

  /** Names delta or part {@code number} in a message. */
  public String describeDelta(long number) {
    String layer = isIncremental() ? "layer from epoch " + firstEpoch + " to " : "base at epoch ";
    return (isBase() ? "part " + number + " of the " + layer + baseEpoch : "epoch " + number)
        + " of source "
        + source;
  }

  /** Returns a form that is a valid file name. */
  @JsonValue
  @Override
  public String toString() {
    return source
        + "."
        + timeline
        + "."
        + generation
        + "."
        + baseEpoch
        + (isIncremental() ? "." + firstEpoch : "")
        + (isStub() ? STUB_SUFFIX : isMerged ? MERGED_SUFFIX : "");
  }
}
