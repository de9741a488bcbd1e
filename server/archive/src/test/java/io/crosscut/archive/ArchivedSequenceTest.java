package io.crosscut.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What the archive keeps for the stubs on the standbys (rule 33). */
final class ArchivedSequenceTest {
  private static final SequenceId ID = new SequenceId("objects", 1, 1, 0);
  private static final SequenceId FIRST = ID.getLayer(1, 10, false);
  private static final SequenceId SECOND = ID.getLayer(11, 20, false);

  private final ArchivedSequence evicted =
      new ArchivedSequence(ID, IntervalSet.ofRange(1, 30), List.of())
          .putStart(new ArchivedStart(10, List.of(FIRST), null))
          .addStub(10);

  @Test
  void keepsTheLayersOfAStubAcrossWhichAnotherNodeHasMerged() {
    ArchivedSequence retained = evictAndExpire(List.of(ID.getBaseAt(20)));

    assertThat(retained.findLayersThrough(10)).contains(List.of(FIRST));
    assertThat(retained.deltaEpochs())
        .isEqualTo(IntervalSet.ofRange(1, 10).unite(IntervalSet.ofRange(21, 30)));
  }

  @Test
  void resolvesAnOlderStubInTheChainThatExtendsIt() {
    ArchivedSequence retained = evictAndExpire(List.of(FIRST, SECOND));

    assertThat(retained.starts()).extracting(ArchivedStart::epoch).containsExactly(20L);
    assertThat(retained.findLayersThrough(10)).contains(List.of(FIRST));
    assertThat(retained.findLayersThrough(15)).isEmpty();
  }

  @Test
  void keepsNothingOnceTheGenerationHasNoRetainedCut() {
    ArchivedSequence retained = evicted.retainCuts(IntervalSet.EMPTY, Set.of(FIRST));

    assertThat(retained).isEqualTo(new ArchivedSequence(ID, IntervalSet.EMPTY, List.of()));
  }

  /** Evicts {@code layers}, which end at epoch 20, and retains only cut 30. */
  private ArchivedSequence evictAndExpire(List<SequenceId> layers) {
    return evicted
        .putStart(new ArchivedStart(20, layers, null))
        .addStub(20)
        .retainCuts(IntervalSet.ofRange(30, 30), Set.of(FIRST));
  }
}
