package io.crosscut.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.Proof;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class DeltaDependenciesTest {
  private static final int CONNECTION_COUNT = 6;
  private static final long FORK_POSITION = 10;

  private final DeltaDependencies dependencies = new DeltaDependencies();

  @Test
  void connectionsThatMeetInOneStateShareAnEntry() {
    dependencies.addDependency(createDependency(1, 1));
    dependencies.addDependency(createDependency(2, 2));
    dependencies.addDependency(createDependency(1, 2));
    dependencies.addDependency(createDependency(2, 3));
    dependencies.addDependency(createDependency(2, 3));

    assertThat(dependencies.takeDependencies().listed()).containsExactly(createDependency(2, 3));
  }

  @Test
  void nextDeltaListsAStateAgain() {
    dependencies.addDependency(createDependency(1, 1));
    var _ = dependencies.takeDependencies();

    dependencies.addDependency(createDependency(2, 1));

    assertThat(dependencies.takeDependencies().listed()).containsExactly(createDependency(2, 1));
  }

  /** Odd connections see a copy from a memory snapshot, which has the same run id. */
  @Test
  void everyAddedStateIsInTheHistoryOfAListedOne() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      List<Dependency> added = new ArrayList<>();
      for (int count = random.nextInt(40); count >= 0; count--) {
        added.add(createDependency(random.nextInt(CONNECTION_COUNT), 1 + random.nextInt(15)));
      }
      added.forEach(dependencies::addDependency);

      List<Dependency> listed = dependencies.takeDependencies().listed();

      assertThat(added)
          .as("seed %d", seed)
          .allMatch(earlier -> listed.stream().anyMatch(later -> isInHistory(earlier, later)));
    }
  }

  private static boolean isInHistory(Dependency earlier, Dependency later) {
    return earlier.proof().position() <= later.proof().position()
        && earlier
            .proof()
            .equals(createDependency(later.connectionId(), earlier.proof().position()).proof());
  }

  private static Dependency createDependency(long connectionId, long position) {
    long branch = position > FORK_POSITION ? connectionId % 2 : 0;
    return new Dependency(
        "db", connectionId, new Proof(position, (1L << 32) + 2 * position + branch, 7, 5, 0));
  }
}
