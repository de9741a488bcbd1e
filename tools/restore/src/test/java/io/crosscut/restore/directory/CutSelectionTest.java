package io.crosscut.restore.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Without a second standby, the default cut is one that no promotion can have dropped (KB29). */
final class CutSelectionTest {
  private static final IntervalSet RESTORABLE_EPOCHS =
      IntervalSet.ofRange(10, 20).unite(IntervalSet.ofRange(30, 40));

  private final List<String> warnings = new ArrayList<>();

  @Test
  void keepsAnAnnouncedCutWithoutAWarning() {
    assertThat(limitEpoch(35, 35)).isEqualTo(35);
    assertThat(limitEpoch(15, 35)).isEqualTo(15);
    assertThat(warnings).isEmpty();
  }

  @Test
  void selectsTheAnnouncedCutAndNamesTheNewerOne() {
    assertThat(limitEpoch(36, 35)).isEqualTo(35);
    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("a promotion may have dropped it", "--cut 36");
  }

  @Test
  void selectsAnEarlierCutIfTheAnnouncedOneIsNotRestorable() {
    assertThat(limitEpoch(40, 25)).isEqualTo(20);
    assertThat(warnings).singleElement().asString().contains("--cut 40");
  }

  @Test
  void refusesIfNoAnnouncedCutIsRestorable() {
    assertThatThrownBy(() -> limitEpoch(40, 9))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("--cut 40");
    assertThat(warnings).isEmpty();
  }

  private long limitEpoch(long epoch, long announcedEpoch) {
    return CutSelection.limitToAnnouncedCut(
        epoch, announcedEpoch, RESTORABLE_EPOCHS, warnings::add);
  }
}
