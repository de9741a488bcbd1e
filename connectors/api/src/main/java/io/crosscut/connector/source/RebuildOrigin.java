package io.crosscut.connector.source;

import static java.util.Objects.requireNonNullElse;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What {@code crosscut restore --source} stores with a source's data. It is the operator's decision
 * that this data replaces the lost history of {@code generation}, so it has no effect on a later
 * one.
 *
 * @param generation the first epoch of the source's newest generation at the time of the restore
 * @param savedEpoch the newest saved cut at that time. No cut up to it depends on a later write to
 *     the rebuilt source
 * @param restoredEpoch the marker up to which the data was restored
 * @param storedEpoch the newest marker that the backup had at that time, if it exceeds {@code
 *     savedEpoch}
 */
public record RebuildOrigin(
    int timeline, long generation, long savedEpoch, long restoredEpoch, long storedEpoch) {
  private static final Pattern FORMAT =
      Pattern.compile("v1:(\\d{1,9}):(\\d{1,18}):(\\d{1,18}):(\\d{1,18})(?::(\\d{1,18}))?");

  /** Returns the first result of {@link #formatText} in {@code text}. */
  public static Optional<RebuildOrigin> findIn(String text) {
    return FORMAT
        .matcher(text)
        .results()
        .findFirst()
        .map(
            match ->
                new RebuildOrigin(
                    Integer.parseInt(match.group(1)),
                    Long.parseLong(match.group(2)),
                    Long.parseLong(match.group(3)),
                    Long.parseLong(match.group(4)),
                    Long.parseLong(requireNonNullElse(match.group(5), match.group(4)))));
  }

  public String formatText() {
    return "v1:"
        + timeline
        + ":"
        + generation
        + ":"
        + savedEpoch
        + ":"
        + restoredEpoch
        + ":"
        + storedEpoch;
  }

  /**
   * Returns whether the saved cut {@code cutEpoch} has data that the source has shipped after the
   * rebuild. The operator has not decided to replace that.
   */
  public boolean isOutdatedBy(long cutEpoch) {
    return cutEpoch > Math.max(savedEpoch, storedEpoch);
  }

  public boolean replacesGeneration(int sourceTimeline, long sourceGeneration) {
    return timeline == sourceTimeline && generation == sourceGeneration;
  }
}
