package io.crosscut.historycheck.observer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.EpochRange;
import io.crosscut.historycheck.history.Event.Phase;
import io.crosscut.historycheck.history.Event.Restore;
import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.history.PhaseKind;
import io.crosscut.historycheck.support.InputException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutSelectorTest {
  private final CutSelector selector =
      new CutSelector(
          List.of(
              createReading(4),
              new Phase(0, "outage", PhaseKind.OTHER, List.of(), null),
              createReading(4),
              new Phase(0, "return", PhaseKind.OTHER, List.of(), null),
              createReading(8),
              new Restore(3, 3, "a,b", "", "", 0, 0)),
          new CutListing(0, 0, new EpochRange(3, 4), List.of(new EpochRange(5, 7)), List.of()));

  @Test
  void selectsNewestAnnouncedCutEvenIfListingLostIt() {
    assertThat(selector.selectEpochs("newest")).containsExactly(8L);
  }

  @Test
  void drawsAnnouncedCutsOutsideGapsAndAboveFloor() {
    assertThat(selector.selectEpochs("random:9")).containsExactlyInAnyOrder(3L, 4L, 8L);
    assertThat(selector.selectEpochs("phase:return")).containsExactly(8L);
    assertThat(selector.selectEpochs("again:2")).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"phase:outage", "random:x"})
  void refusesEmptyOrInvalidSelector(String text) {
    assertThatThrownBy(() -> selector.selectEpochs(text))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(text);
  }

  private static StatusReading createReading(long epoch) {
    return new StatusReading(0, 0, 0, 0, epoch, null, "stale", true, List.of());
  }
}
