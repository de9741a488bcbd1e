package io.crosscut.externalclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyContext.PendingWrite;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObservationTimesTest {
  private static final long STREAM_ID = 7;
  private static final WriteDestination DATABASE = new WriteDestination(1, dependency -> false);
  private static final PositionDependency COMMIT = new PositionDependency(1, 0, 1);

  private final DependencyContext context = new DependencyContext();

  @Test
  void writeRemovesOnlyTheTimesOfObservationsBeforeItsStart() {
    observeAt(10);
    observeAt(20);
    PendingWrite write = context.startWrite(DATABASE);
    observeAt(40);
    observeAt(30);
    assertThat(listSeconds(context)).containsExactly(10L);

    write.recordAcknowledgement(COMMIT);

    assertThat(listSeconds(context)).containsExactly(30L);
    context.startWrite(DATABASE).recordAcknowledgement(COMMIT);
    assertThat(listSeconds(context)).isEmpty();
  }

  @Test
  void contextThatOnlyReadsHasOneTimeAndLosesNone() {
    for (int second = 1; second <= 1000; second++) {
      observeAt(second);
    }
    PendingWrite write = context.startWrite(DATABASE);
    observeAt(1001);
    assertThat(listSeconds(context)).containsExactly(1L);

    write.recordAcknowledgement(COMMIT);

    assertThat(listSeconds(context)).singleElement().matches(second -> second <= 1001);
  }

  @Test
  void importHasTheTimeButAWaitTokenAndAStoredTokensReaderDoNot() {
    observeAt(10);
    DependencyContext importer = new DependencyContext();
    DependencyContext reader = new DependencyContext();

    importer.importToken(context.exportToken());
    reader.addCarriedDependencies(context.startWrite().getToken(), DATABASE);

    assertThat(listSeconds(importer)).containsExactly(10L);
    assertThat(listSeconds(reader)).isEmpty();
    assertThat(WaitToken.decodeText(context.exportWaitToken()).token().dependencies()).hasSize(1);
  }

  private void observeAt(long second) {
    context.addTimedDependency(
        new PositionDependency(STREAM_ID, 0, second),
        ObservationTimes.createTime(STREAM_ID, second * 1000));
  }

  private static List<Long> listSeconds(DependencyContext context) {
    return context.startWrite(DATABASE).getToken().dependencies().stream()
        .filter(ObservationTimes::isTime)
        .map(time -> ObservationTimes.getUnixMs((PositionDependency) time) / 1000)
        .toList();
  }
}
