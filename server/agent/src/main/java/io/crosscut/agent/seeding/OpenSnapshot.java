package io.crosscut.agent.seeding;

import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.topology.Generation;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that waits for its generation.
 *
 * @param replacedGeneration the first epoch of the generation during which {@code cause} applied; 0
 *     for a reopened snapshot
 * @param highestEpoch at least the epoch of every record in the snapshot and of every marker so far
 */
public record OpenSnapshot(
    SourceSnapshot snapshot,
    long id,
    long replacedGeneration,
    Generation.Cause cause,
    long highestEpoch,
    int streamCount,
    long estimatedBytes) {
  /**
   * Runs on the source thread. {@code markers} are the standbys', or null after a recorded break.
   */
  public static OpenSnapshot open(
      SourceContext context,
      long id,
      long replacedGeneration,
      Generation.Cause cause,
      @Nullable List<NewestMarker> markers)
      throws IOException {
    verifyNoBreak(context, markers);
    MarkerEntry previous = markers == null ? null : context.journal().getLastEntry();
    SourceSnapshot snapshot =
        previous == null
            ? context.source().openSnapshot()
            : context.source().openSuccessorSnapshot(previous.marker());
    try {
      // Opening a snapshot accepts any loss that has occurred since the first check.
      verifyNoBreak(context, markers);
      Marker marker = SourceAdapter.readSnapshotMarker(snapshot, 0);

      long highestEpoch =
          Math.max(context.source().getHighestEpoch(), context.journal().getLastEpoch() + 1);
      context.access().clearDivergence();
      return new OpenSnapshot(
          snapshot,
          id,
          replacedGeneration,
          cause,
          highestEpoch,
          marker.positions().size(),
          snapshot.getEstimatedBytes());
    } catch (IOException e) {
      snapshot.close();
      throw e;
    }
  }

  /**
   * Runs on the source thread. Returns the base of {@code generation}, if the source still has it.
   */
  public static Optional<OpenSnapshot> reopenSnapshot(SourceAdapter source, Generation generation)
      throws IOException {
    SourceSnapshot snapshot = source.reopenSnapshot(generation.snapshotId()).orElse(null);
    if (snapshot == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new OpenSnapshot(
              snapshot,
              generation.snapshotId(),
              0,
              generation.cause(),
              generation.firstEpoch() - 1,
              SourceAdapter.readSnapshotMarker(snapshot, 0).positions().size(),
              snapshot.getEstimatedBytes()));
    } catch (IOException e) {
      snapshot.close();
      throw e;
    }
  }

  /**
   * Returns the cause for replacing {@code generation}. {@code STANDBYS_FULL} abandons unsaved
   * cuts, so it applies only to the generation for which the standbys requested it. This process
   * lacks the snapshot of any later one.
   */
  public Generation.Cause getCauseForReplacing(Generation generation) {
    return cause == Generation.Cause.STANDBYS_FULL && generation.firstEpoch() != replacedGeneration
        ? Generation.Cause.SEEDING_INTERRUPTED
        : cause;
  }

  public static void closeSnapshot(SourceAccess access, SourceSnapshot snapshot) {
    access.submitDespiteDivergence(
        () -> {
          snapshot.close();
          return true;
        },
        _ -> {},
        () -> {});
  }

  private static void verifyNoBreak(SourceContext context, @Nullable List<NewestMarker> markers)
      throws IOException {
    if (markers != null) {
      context.access().requireNoDivergence();
      context.createGuard().verifyNoBreak(markers);
    }
  }
}
