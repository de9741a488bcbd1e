package io.crosscut.protocol.topology;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * A source's loss of acknowledged writes. Later cuts can contain writes that depend on lost ones.
 *
 * @param generation the first epoch of the generation that the loss ended; 0 if {@link #isFromCopy}
 * @param lastClosedEpoch the newest cut whose markers were all certainly placed before the loss
 * @param copyReportEpoch the epoch in which a copy's writes were last reported; null for any other
 *     loss
 */
public record HistoryBreak(
    String source,
    long generation,
    long lastClosedEpoch,
    String detail,
    @Nullable Long copyReportEpoch) {
  /** Creates the break that ends {@code generation}. */
  public HistoryBreak(String source, long generation, long lastClosedEpoch, String detail) {
    this(source, generation, lastClosedEpoch, detail, null);
  }

  public static HistoryBreak createFromCopy(
      String source, long reportEpoch, long lastClosedEpoch, String detail) {
    return new HistoryBreak(source, 0, lastClosedEpoch, detail, reportEpoch);
  }

  /** Returns the {@code detail} that identifies the break of the copy on {@code location}. */
  public static String describeCopyWrites(String location) {
    return "a copy of it on " + location + " has accepted writes that the backup lacks";
  }

  /** Returns the {@code detail} that identifies a break which a client's proof has shown. */
  public static String describeSeenWrites(long lastClosedEpoch) {
    return "a client has seen writes after cut "
        + lastClosedEpoch
        + " that it lacks, so it was rolled back or cloned";
  }

  /**
   * Returns whether a refused copy of the source has accepted the writes. That ends no generation.
   */
  public boolean isFromCopy() {
    return copyReportEpoch != null;
  }

  /** Returns {@code copyReportEpoch} of a break that {@link #isFromCopy}. */
  public long getReportEpoch() {
    return requireNonNull(copyReportEpoch);
  }
}
