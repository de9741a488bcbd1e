package io.crosscut.standin.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standin.server.SessionOutcomes.WriteOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SessionOutcomesTest {
  /** Keeps 100 sessions, each of which has had 200,000 pending writes and now has one. */
  static final class BurstSessions {
    private BurstSessions() {}

    public static void main(String[] arguments) {
      List<SessionOutcomes> sessions = Stream.generate(SessionOutcomes::new).limit(100).toList();
      for (SessionOutcomes session : sessions) {
        for (int sequence = 0; sequence < 200_000; sequence++) {
          session.addOutcome(new WriteOutcome(sequence, 0, 0), 0);
        }
        session.addOutcome(new WriteOutcome(200_000, 0, 0), 200_000);
      }
    }
  }

  @Test
  void releasesTheMemoryOfAnAcknowledgedBurst() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                BurstSessions.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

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
