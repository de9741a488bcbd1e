package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.Dependencies;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.EarlierHistory;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.standin.log.RequestIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A seeding has the fingerprint of every earlier commit, although the log is trimmed. */
final class FingerprintArchiveTest {
  private final List<LogPosition> commits = new ArrayList<>(List.of(LogPosition.START));
  private SimulatedStandin standin;

  @BeforeEach
  void startStandin() throws IOException {
    standin = new SimulatedStandin(1);
  }

  @Test
  void failedSyncOfTheArchiveLosesNoFingerprint() throws IOException {
    commitRecords(50);
    standin.host.getDisk().failSyncAfter(0);
    trimTo(50);

    commitRecords(50);
    trimTo(100);

    assertSeedingHasAllCommits();
  }

  @Test
  void trimOnAFullDiskLosesNoFingerprint() throws IOException {
    commitRecords(4_200);
    standin.host.getDisk().setCapacityBytes(standin.host.getDisk().getUsedBytes());

    trimTo(4_200);
    trimTo(4_200);

    assertSeedingHasAllCommits();
  }

  @Test
  void damagedDependenciesFileLosesNoDependency() throws IOException {
    Dependency dependency = new Dependency("other", 1, new Proof(100, 7, 0, 0, 0));
    standin.source.admitStreams(2, 1);
    standin.source.confirmHistory();
    standin.log.serveStreams(2, /* hasAgent= */ true);
    standin.log.addDependencies(new Dependencies(List.of(dependency), /* isComplete= */ true));
    commitRecords(50);
    trimTo(50);

    for (int offset = 12; offset < 20; offset++) {
      standin.host.getDisk().flipDurableBit(standin.directory.resolve("dependencies"), offset);
    }
    standin.rebootHost();

    assertThat(readEarlierHistory().dependencies())
        .extracting(Dependency::source)
        .containsExactly("other");
  }

  private void commitRecords(int commitCount) throws IOException {
    for (int index = 0; index < commitCount; index++) {
      assertThat(standin.log.tryBeginWrites()).isTrue();
      standin.log.appendRecord(
          0,
          HybridTimestamp.ZERO,
          RequestIdentity.NONE,
          0,
          ModelState.encodePut("key", new UUID(0, commits.size())).asByteBuffer());
      standin.log.commitRecords(standin.state);
      WriteProof proof = standin.log.readProof();
      commits.add(new LogPosition(proof.position(), proof.fingerprint()));
    }
    standin.state.flushState();
  }

  private void trimTo(int commitIndex) throws IOException {
    standin.log.raiseTrimPosition(commits.get(commitIndex).offset());
    standin.log.deleteTrimmedSegments();
  }

  private void assertSeedingHasAllCommits() throws IOException {
    List<LogPosition> seededCommits = readEarlierHistory().commits();
    assertThat(seededCommits.size()).as("fingerprints of the seeding").isEqualTo(commits.size());
    assertThat(seededCommits).isEqualTo(commits);
  }

  private EarlierHistory readEarlierHistory() throws IOException {
    try (SourceSnapshot snapshot = standin.source.openSnapshot()) {
      return standin
          .source
          .openCursor(snapshot.getMarker(1))
          .readEarlierHistory(Integer.MAX_VALUE)
          .orElseThrow();
    }
  }
}
