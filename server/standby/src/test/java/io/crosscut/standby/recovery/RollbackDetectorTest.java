package io.crosscut.standby.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.system.SystemClock;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.ReplicationProtocol.FloorProposal;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.standby.store.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A restarted node meets a peer that lacks its last three cuts, and the third node is silent. */
class RollbackDetectorTest {
  @Test
  void trustsAPeerThatHasMissedThreeRegularEpochs() {
    assertThat(isRollbackSuspected(Map.of())).isFalse();
    assertThat(isRollbackSuspected(Map.of("peer", 500L, "third", 500L))).isFalse();
  }

  @Test
  void suspectsARollbackIfThePeerHasMissedThreeEpochsOfAnOverload() {
    assertThat(isRollbackSuspected(Map.of("third", 57L))).isTrue();
    assertThat(isRollbackSuspected(Map.of("peer", 500L, "third", 557L))).isTrue();
  }

  private static boolean isRollbackSuspected(Map<String, Long> extraIntervalCounts) {
    NodeState ownState =
        new NodeState(
            1,
            new Watermark(1, IntervalSet.ofRange(1, 103), null),
            false,
            Map.of("peer", 100L, "third", 103L),
            false,
            extraIntervalCounts);
    PeerState peerState =
        new PeerState(
            1,
            1,
            new Watermark(1, IntervalSet.ofRange(1, 100), null),
            List.of(),
            100,
            List.of(),
            false,
            Retention.NONE,
            0,
            0,
            0,
            false,
            false,
            new FloorProposal(0, 0, null),
            new ClockReading("peer", new UUID(0, 1), 0));
    return new RollbackDetector(new SystemClock(), Duration.ofMillis(100))
        .isRollbackSuspected("peer", peerState, ownState, false);
  }
}
