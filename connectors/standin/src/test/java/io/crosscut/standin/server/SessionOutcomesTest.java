package io.crosscut.standin.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standin.server.SessionOutcomes.WriteOutcome;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SessionOutcomesTest {
  @Test
  void findsExactlyTheOutcomesThatTheClientCanRetry() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    SessionOutcomes session = new SessionOutcomes();
    NavigableMap<Long, WriteOutcome> expected = new TreeMap<>();
    long pendingSequence = 0;
    for (int step = 0; step < 5000; step++) {
      pendingSequence += random.nextInt(20) == 0 ? random.nextInt(40) : 0;
      WriteOutcome outcome = new WriteOutcome(pendingSequence + random.nextInt(50), step, step);
      session.addOutcome(outcome, pendingSequence);
      expected.put(outcome.sequence(), outcome);
      expected.headMap(pendingSequence).clear();
      if (step % 100 == 0) {
        session = SessionOutcomes.decode(session.encode());
      }
      long sequence = pendingSequence + random.nextInt(60);
      assertThat(session.findOutcome(new RequestIdentity(1, sequence, pendingSequence)))
          .isEqualTo(expected.get(sequence));
      assertThat(session.getCount()).isEqualTo(expected.size());
    }
  }
}
