package io.crosscut.standby.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.standby.store.NodeState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Detects that this node may have returned to a snapshot with its memory, which restores the
 * continuity record too (rule 11). Such a node has run for less time than a peer's clock shows. See
 * journal/kb2-old-standby-disk-voted.md.
 */
public final class RollbackDetector {
  /** A peer's monotonic clock minus this process's running time, which was {@code runningNanos}. */
  private record ClockOffset(UUID bootId, long nanos, long runningNanos) {}

  private static final long TOLERANCE_NANOS = SECONDS.toNanos(1);

  /** A hypervisor can advance the clock of a restored host, so a longer interval does not count. */
  private static final long MAX_UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final Clock clock;
  private final long toleranceIntervalCount;
  private final Map<String, ClockOffset> offsetsByPeer = new HashMap<>();
  private long updatedAtNanos;
  private long runningNanos;

  public RollbackDetector(Clock clock, Duration epochInterval) {
    this.clock = clock;
    toleranceIntervalCount = Math.ceilDiv(TOLERANCE_NANOS, epochInterval.toNanos());
    updatedAtNanos = clock.getMonotonicNanos();
  }

  /** Call it several times within {@link #MAX_UPDATE_INTERVAL_NANOS}. */
  public void updateRunningTime() {
    long nowNanos = clock.getMonotonicNanos();
    runningNanos += Math.min(nowNanos - updatedAtNanos, MAX_UPDATE_INTERVAL_NANOS);
    updatedAtNanos = nowNanos;
  }

  public void recordState(String peerName, PeerState state) {
    ClockReading reading = state.clockReading();
    if (reading != null) {
      offsetsByPeer.put(peerName, computeOffset(reading));
    }
  }

  /**
   * Returns whether this node may have lost cuts that only the third node has. A rollback ends all
   * connections, so call it with the first {@code state} of each, before {@link #recordState}.
   */
  public boolean isRollbackSuspected(
      String peerName, PeerState state, NodeState ownState, boolean isThirdNodeResponsive) {
    ClockReading reading = state.clockReading();
    if (reading == null) {
      return false;
    }
    boolean isPeerDifferent =
        hasSeenNewerState(state, ownState)
            || hasMissedCuts(peerName, ownState, ownState.peerExtraIntervalCounts());
    ClockOffset previous = offsetsByPeer.get(peerName);
    if (previous == null || !previous.bootId().equals(reading.bootId())) {
      return isPeerDifferent && !isThirdNodeResponsive;
    }
    // The peer may have failed at the snapshot, and the third node saved later cuts with this one.
    // A node that lags by one long epoch of an overload is still current.
    boolean wasThirdNodeCurrent =
        ownState.peerWatermarks().keySet().stream()
            .filter(name -> !name.equals(peerName))
            .anyMatch(
                name ->
                    !hasMissedCuts(name, ownState, Map.of())
                        && !wasAbsentAt(name, previous.runningNanos()));
    return (isPeerDifferent || wasThirdNodeCurrent)
        && computeOffset(reading).nanos() - previous.nanos() > TOLERANCE_NANOS;
  }

  /** While no cuts are saved, only the age of its last state shows that a peer is absent. */
  private boolean wasAbsentAt(String peerName, long atRunningNanos) {
    ClockOffset last = offsetsByPeer.get(peerName);
    return atRunningNanos - (last == null ? 0 : last.runningNanos()) > TOLERANCE_NANOS;
  }

  private static boolean hasSeenNewerState(PeerState state, NodeState ownState) {
    // A promotion can lower the watermark.
    return state.watermark().timeline() >= ownState.watermark().timeline()
        && state.recipientWatermark() > ownState.watermark().epoch();
  }

  /**
   * Returns whether this node and the third have saved cuts without {@code peerName} for longer
   * than the tolerance. {@code extraIntervalCounts} adds the time by which overloads lengthened
   * epochs.
   */
  private boolean hasMissedCuts(
      String peerName, NodeState ownState, Map<String, Long> extraIntervalCounts) {
    long peerEpoch = ownState.peerWatermarks().getOrDefault(peerName, 0L);
    long peerExtraCount = extraIntervalCounts.getOrDefault(peerName, 0L);
    return ownState.peerWatermarks().entrySet().stream()
        .filter(other -> other.getValue() > peerEpoch)
        .anyMatch(
            other -> {
              long extraCount =
                  extraIntervalCounts.getOrDefault(other.getKey(), 0L) - peerExtraCount;
              return other.getValue() - peerEpoch + Math.max(0, extraCount)
                  > toleranceIntervalCount;
            });
  }

  private ClockOffset computeOffset(ClockReading reading) {
    updateRunningTime();
    return new ClockOffset(reading.bootId(), reading.monotonicNanos() - runningNanos, runningNanos);
  }
}
