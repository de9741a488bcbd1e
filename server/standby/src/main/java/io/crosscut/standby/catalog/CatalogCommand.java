package io.crosscut.standby.catalog;

import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.LogOperation;
import io.crosscut.protocol.message.Retention;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the catalog log. The leader proposes one at a time, so a command applies to the state
 * against which it was validated.
 */
sealed interface CatalogCommand {
  /** Returns the {@link CatalogClock} time of the proposal. */
  long timeMs();

  /** Applies an operator's valid request. */
  record Execute(long timeMs, LogOperation operation) implements CatalogCommand {}

  /** Reinstates a committed state that the stores still have, after two members have lost it. */
  record RecoverRetention(long timeMs, Retention retention) implements CatalogCommand {}

  /**
   * Notes that the breaks with {@code lastClosedEpoch} are handled, so that a release is final.
   *
   * @param heldEpoch the cut to hold, or 0
   */
  record HoldClosedCut(long timeMs, long lastClosedEpoch, long heldEpoch)
      implements CatalogCommand {}

  /**
   * Records the day that the saved cuts have reached.
   *
   * @param day see {@link CatalogState#scheduleDay}
   * @param hold on the cut at the end of the preceding day, if the schedule keeps it
   */
  record AdvanceSchedule(long timeMs, long day, DecisionProtocol.@Nullable PlaceHold hold)
      implements CatalogCommand {}

  /** Attaches an archive, or replaces its state except for the held and leased cuts. */
  record UpdateArchive(long timeMs, ArchiveState archive) implements CatalogCommand {}

  /**
   * Records the newest announced cut, removes lapsed leases and sets the floor.
   *
   * @param provisionalEpoch see {@link Retention.Policy}; absent in the logs of version 1.0.0
   * @param recoveryCount see {@link Retention.Policy}
   * @param recoveryId random if the tick raises {@code recoveryCount}, and otherwise 0
   */
  record Tick(
      long timeMs,
      long retentionMs,
      long announcedEpoch,
      List<Long> lapsedLeaseIds,
      long floorEpoch,
      @Nullable Long provisionalEpoch,
      int recoveryCount,
      long recoveryId)
      implements CatalogCommand {}
}
