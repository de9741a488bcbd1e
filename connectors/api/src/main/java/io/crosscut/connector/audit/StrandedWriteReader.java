package io.crosscut.connector.audit;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTopology;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lists what one connector's services committed after the final cut, without changing them. The
 * default methods suit services without transactions across streams.
 */
public interface StrandedWriteReader extends Closeable {
  /**
   * What the backup knows about the end of one source's share of the final cut.
   *
   * @param excludesSource the cut is known to contain nothing of the source
   * @param marker the cut's marker; null if neither a standby nor the agent's journal has it
   * @param lastMarker the last marker in the agent's journal, which the log must contain
   * @param mayPrecedeTimeline whether {@code epoch} may be that of the promoted cut with which the
   *     source started, and {@code marker} of a separate backup's cut with the same epoch
   */
  record FinalMarkers(
      long epoch,
      boolean excludesSource,
      @Nullable Marker marker,
      @Nullable Marker lastMarker,
      boolean mayPrecedeTimeline) {
    public FinalMarkers(
        long epoch, boolean excludesSource, @Nullable Marker marker, @Nullable Marker lastMarker) {
      this(epoch, excludesSource, marker, lastMarker, false);
    }
  }

  /** The number of transactions that have two outcomes. */
  record TransactionCount(
      StrandedWrite.Outcome production, StrandedWrite.Outcome promotion, long count) {}

  /** Receives saved records in the form that {@link WriteDecoding} decodes. */
  @FunctionalInterface
  interface RecordVisitor {
    void visitRecord(int streamIndex, byte[] bytes, int offset, int length) throws IOException;
  }

  /** The records that the final cut has, and the promoted cut lacks because of a rewind. */
  @FunctionalInterface
  interface DroppedRecords {
    DroppedRecords NONE = (_, _) -> true;

    /** Visits those of {@code sourceName}, and returns false if some have expired. */
    boolean scanRecords(String sourceName, RecordVisitor visitor) throws IOException;
  }

  /** Returns a source with the state {@code ABSENT} if this host does not have the log. */
  WriteSource openLog(SourceTopology source, FinalMarkers markers) throws IOException;

  /**
   * Returns the problems that the standbys' markers reveal in {@code coverage}, which can come from
   * another host that did not know them.
   *
   * @param marker that of the final cut
   * @param shippedMarker a later one, which the log must contain
   */
  List<String> compareMarkers(
      Coverage coverage, @Nullable Marker marker, @Nullable Marker shippedMarker);

  /** Is called for every source of this connector, before any write is classified. */
  default void indexWrites(SourceTopology source, WriteSource writes) throws IOException {}

  /** Is called for every source of this connector, after all calls of {@link #indexWrites}. */
  default void indexDroppedRecords(SourceTopology source, DroppedRecords records)
      throws IOException {}

  /** Returns {@code write} with its effect and outcomes, or empty if the list should omit it. */
  default Optional<StrandedWrite> classifyWrite(StrandedWrite write) throws IOException {
    return Optional.of(write);
  }

  /**
   * Returns what is missing apart from the problems of single sources, after all writes are
   * classified.
   */
  default List<String> listProblems() {
    return List.of();
  }

  default List<TransactionCount> countOutcomes() throws IOException {
    return List.of();
  }
}
