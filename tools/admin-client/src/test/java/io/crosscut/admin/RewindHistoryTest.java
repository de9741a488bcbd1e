package io.crosscut.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewindHistoryTest {
  private static final Rewind FIRST = new Rewind(2, 100, 200);
  private static final Rewind UNDO = new Rewind(3, 200, 300);

  @Test
  void writesAreDroppedOnlyOnce() {
    assertThat(new RewindHistory(List.of(FIRST)).listEpochsDroppedBy(new Rewind(3, 50, 300)))
        .isEqualTo(IntervalSet.ofRange(51, 100).unite(IntervalSet.ofRange(201, 300)));
  }

  @Test
  void writesOfAnUndoneRewindCanBeDroppedAgain() {
    RewindHistory history = new RewindHistory(List.of(FIRST, UNDO));
    IntervalSet lastTimeline = IntervalSet.ofRange(301, 400);

    assertThat(history.listEpochsDroppedBy(new Rewind(4, 50, 400)))
        .isEqualTo(IntervalSet.ofRange(51, 200).unite(lastTimeline));
    assertThat(history.listEpochsDroppedBy(new Rewind(4, 250, 400)))
        .as("a return to the timeline of the first rewind")
        .isEqualTo(IntervalSet.ofRange(101, 200).unite(lastTimeline));
  }
}
