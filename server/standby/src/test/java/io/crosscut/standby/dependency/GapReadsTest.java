package io.crosscut.standby.dependency;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Dependencies;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class GapReadsTest {
  private static final long CUT_EPOCH = 20_000;
  private static final Optional<Dependencies> RESULT =
      Optional.of(new Dependencies(List.of(), true));

  private final List<Consumer<Optional<Dependencies>>> startedReads = new ArrayList<>();
  private final List<String> finishedChecks = new ArrayList<>();
  private final GapReads reads =
      new GapReads(Runnable::run, (_, _, callback) -> startedReads.add(callback));

  @Test
  void restartedChecksShareOneRead() {
    startCheck("discarded", 5, 1);
    startCheck("during the read", 5, 1);
    startedReads.getFirst().accept(RESULT);
    startCheck("after the read", 5, 1);

    assertThat(startedReads).hasSize(1);
    assertThat(finishedChecks).containsExactly("during the read", "after the read");
  }

  @Test
  void readsAgainAfterAFailureOrAChangeOfTheDeltas() {
    startCheck("fails", 5, 1);
    startedReads.getLast().accept(Optional.empty());
    startCheck("retry", 5, 1);
    startCheck("another first epoch", 6, 1);
    startCheck("another generation", 6, 2);
    reads.retainCuts(IntervalSet.EMPTY);
    startCheck("stored again", 6, 2);

    assertThat(startedReads).hasSize(5);
  }

  private void startCheck(String name, long firstEpoch, long generation) {
    reads.readDependencies(
        firstEpoch,
        CUT_EPOCH,
        List.of(new SequenceId("db", 1, generation, 0)),
        _ -> finishedChecks.add(name));
  }
}
