package io.crosscut.connector.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class DependencySetTest {
  private final DependencySet dependencies = new DependencySet();

  @Test
  void greaterPositionReplacesOnlyAProofOfItsConnection() {
    Dependency greatest = createDependency(1, 30, 0);
    Dependency otherConnection = createDependency(2, 20, 0);
    List.of(createDependency(1, 10, 0), greatest, createDependency(1, 20, 0), otherConnection)
        .forEach(dependencies::addDependency);

    assertThat(dependencies.takeDependencies())
        .isEqualTo(new Dependencies(List.of(greatest, otherConnection), /* isComplete= */ true));
    assertThat(dependencies.takeDependencies()).isEqualTo(Dependencies.NONE);
  }

  @Test
  void fullSetIsIncompleteAndKeepsTheGreatestPositionOfEachRun() {
    int count = 2 * DependencySet.MAX_CONNECTION_COUNT;
    for (int id = 1; id <= count; id++) {
      dependencies.addDependency(createDependency(id, id, 0));
    }
    Dependency otherRun = createDependency(-1, 1, 1L << Integer.SIZE);
    dependencies.addDependency(otherRun);

    Dependencies taken = dependencies.takeDependencies();
    assertThat(taken.isComplete()).isFalse();
    assertThat(dependencies.takeDependencies()).isEqualTo(Dependencies.NONE);
    assertThat(taken.listed())
        .hasSize(DependencySet.MAX_CONNECTION_COUNT + 2)
        .contains(otherRun, createDependency(count, count, 0));
  }

  private static Dependency createDependency(long connectionId, long position, long fingerprint) {
    return new Dependency("database", connectionId, new Proof(position, fingerprint));
  }
}
