package io.crosscut.admin.wait;

import static io.crosscut.admin.wait.EvaluationQueue.MAX_RUNNING_PROOF_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EvaluationQueueTest {
  private static final class Wait implements EvaluationQueue.Entry {
    boolean isDone;

    @Override
    public int countProofs() {
      return MAX_RUNNING_PROOF_COUNT / 2;
    }

    @Override
    public boolean isDone() {
      return isDone;
    }
  }

  private final EvaluationQueue<Wait> queue = new EvaluationQueue<>();
  private final List<Wait> waits = Stream.generate(Wait::new).limit(5).toList();

  @Test
  void startsTheNewestOpenWaitsUpToTheLimit() {
    queue.addWaits(waits);
    assertThat(queue.takeWaits()).containsExactly(waits.get(4), waits.get(3));
    assertThat(queue.takeWaits()).isEmpty();

    waits.get(2).isDone = true;
    queue.finishEvaluation(waits.get(4));
    assertThat(queue.takeWaits()).containsExactly(waits.get(1));
  }

  @Test
  void evaluatesAWaitAgainOnlyAfterItsAnswer() {
    List<Wait> first = waits.subList(0, 1);
    queue.addWaits(first);
    assertThat(queue.takeWaits()).isEqualTo(first);
    queue.addWaits(first);
    assertThat(queue.takeWaits()).isEmpty();

    queue.finishEvaluation(first.getFirst());
    queue.addWaits(first);
    assertThat(queue.takeWaits()).isEqualTo(first);
  }
}
