package io.crosscut.protocol.topology;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.crosscut.connector.source.Position;
import io.crosscut.platform.codec.Hashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source's loss of acknowledged writes. Later cuts can contain writes that depend on lost ones.
 *
 * @param generation the first epoch of the generation that the loss ended; 0 if {@link #isFromCopy}
 * @param lastClosedEpoch the newest cut whose markers were all certainly placed before the loss
 * @param copyReportEpoch the epoch in which a copy's writes were last reported; null for any other
 *     loss
 * @param copyTailHash the {@link #hashTail} of the copy's log at that report; 0 if it is unknown
 * @param earlierTailHashes the {@link #hashTail} of some tails that the same log had until then
 */
public record HistoryBreak(
    String source,
    long generation,
    long lastClosedEpoch,
    String detail,
    @Nullable Long copyReportEpoch,
    @JsonIgnore long copyTailHash,
    @JsonIgnore List<Long> earlierTailHashes) {
  /** Bounds {@code earlierTailHashes} at about 1.2 KiB. */
  public static final int MAX_EARLIER_TAIL_COUNT = 120;

  /** A break that is read from a JSON report has no {@code earlierTailHashes}. */
  public HistoryBreak {
    earlierTailHashes = requireNonNullElse(earlierTailHashes, List.of());
  }

  /** Creates the break that ends {@code generation}. */
  public HistoryBreak(String source, long generation, long lastClosedEpoch, String detail) {
    this(source, generation, lastClosedEpoch, detail, null, 0, List.of());
  }

  public static HistoryBreak createFromCopy(
      String source, long reportEpoch, long lastClosedEpoch, String detail) {
    return new HistoryBreak(source, 0, lastClosedEpoch, detail, reportEpoch, 0, List.of());
  }

  public static long hashTail(Position tail) {
    return Hashes.computeHash(tail.bytes(), 0, tail.bytes().length) | 1;
  }

  /**
   * Returns whether this break has reported every write of a copy whose log ends at {@code tail}.
   */
  public boolean coversTail(Position tail) {
    return copyTailHash == hashTail(tail);
  }

  /** Returns whether {@code tail} is known to end a prefix of the reported log. */
  public boolean coversEarlierTail(Position tail) {
    return earlierTailHashes.contains(hashTail(tail));
  }

  /**
   * Returns the {@code detail} that identifies the first break of the copy on {@code location}, and
   * starts those of later ones.
   */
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
