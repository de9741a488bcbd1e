package io.crosscut.s3.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.s3.S3Config;
import io.crosscut.s3.log.ScriptedBroker.View;
import io.crosscut.s3.log.TopicReader.TopicRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeposedLeaderTest {
  /** The former leader has no record at its end, and refuses the offsets above that. */
  @ParameterizedTest
  @ValueSource(longs = {10, 11})
  void readerFollowsTheSuccessorOfALeaderThatStillAnswers(long offset) throws Exception {
    try (ScriptedBroker former = new ScriptedBroker(0);
        ScriptedBroker successor = new ScriptedBroker(1)) {
      former.view = new View(0, List.of(former, successor), 10);
      successor.view = former.view;
      try (KafkaConnection kafka = new KafkaConnection(createConfig(former))) {
        TopicReader reader = kafka.openReader(ScriptedBroker.TOPIC);
        assertThat(reader.readEndOffset()).isEqualTo(10);

        successor.view = new View(1, List.of(successor), 20);

        assertThat(reader.readEndOffset()).isEqualTo(20);
        assertThat(reader.readBatch(offset, 20).records())
            .extracting(TopicRecord::offset)
            .startsWith(offset);
      }
    }
  }

  /** KB1403. An eligible replica can have replaced this leader, and the agent cannot reach it. */
  @Test
  void journalHasNoEndWhileItsLeaderIsTheOnlyInSyncReplica() throws Exception {
    try (ScriptedBroker leader = new ScriptedBroker(0);
        ScriptedBroker follower = new ScriptedBroker(1)) {
      leader.view = new View(0, List.of(leader), 10);
      leader.fencedReplicaIds = List.of(1);
      try (KafkaConnection kafka = new KafkaConnection(createConfig(leader))) {
        Journal journal = new Journal(kafka, ScriptedBroker.TOPIC);
        assertThatThrownBy(journal::readEndOffset).hasMessageContaining("one in-sync replica");

        leader.fencedReplicaIds = List.of();
        leader.view = new View(0, List.of(leader, follower), 10);
        follower.view = leader.view;

        assertThat(journal.readEndOffset()).isEqualTo(10);
      }
    }
  }

  /** Three of five replicas lose their controller, and the agent can reach the other two. */
  @Test
  @KnownBug(ids = "KB1403", failure = "end offset after the election")
  void journalEndsAtTheSuccessorOfAMajorityWithoutAController() throws Exception {
    try (ScriptedBroker former = new ScriptedBroker(0);
        ScriptedBroker firstFollower = new ScriptedBroker(1);
        ScriptedBroker secondFollower = new ScriptedBroker(2);
        ScriptedBroker successor = new ScriptedBroker(3);
        ScriptedBroker successorFollower = new ScriptedBroker(4)) {
      List<ScriptedBroker> majority = List.of(former, firstFollower, secondFollower);
      List<ScriptedBroker> minority = List.of(successor, successorFollower);
      for (ScriptedBroker broker : Stream.concat(majority.stream(), minority.stream()).toList()) {
        broker.view = new View(0, majority, 10);
        broker.outOfSyncReplicas = minority;
      }
      try (KafkaConnection kafka = new KafkaConnection(createConfig(former))) {
        Journal journal = new Journal(kafka, ScriptedBroker.TOPIC);
        assertThat(journal.readEndOffset()).isEqualTo(10);

        majority.forEach(broker -> broker.metadataOffset = () -> 7);
        for (ScriptedBroker broker : minority) {
          broker.outOfSyncReplicas = List.of();
          broker.fencedReplicaIds = List.of(0, 1, 2);
          broker.view = new View(2, minority, 20);
        }

        assertThat(journal.readEndOffset()).as("end offset after the election").isEqualTo(20);
      }
    }
  }

  private static S3Config createConfig(ScriptedBroker bootstrapServer) {
    return new S3Config(
        "objects",
        "127.0.0.1",
        "bucket",
        List.of(),
        "us-east-1",
        Path.of("unused"),
        /* caFile= */ null,
        List.of(bootstrapServer.getAddress()),
        /* journalPropertiesFile= */ null,
        /* requestTimeoutS= */ 20,
        /* listingIntervalS= */ null,
        /* listingVersionsPerS= */ null,
        /* maxUploadS= */ null);
  }
}
