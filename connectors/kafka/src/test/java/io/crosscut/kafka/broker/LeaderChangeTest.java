package io.crosscut.kafka.broker;

import static io.crosscut.kafka.KafkaClients.callBrokers;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static io.crosscut.kafka.broker.FakeBroker.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.kafka.broker.ClusterClient.OffsetKind;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.source.KafkaSource;
import io.crosscut.knownbugs.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The first broker leads with 100 records, and is the only bootstrap server. */
@Timeout(300)
class LeaderChangeTest {
  private FakeBroker first;
  private FakeBroker second;
  private FakeBroker third;
  private ClusterClient client;

  @BeforeEach
  void startBrokers() throws IOException {
    first = new FakeBroker(0);
    second = new FakeBroker(1);
    third = new FakeBroker(2);
    List.of(first, second, third).forEach(broker -> broker.setView(0, first, second, third));
    first.highWatermark = () -> 100;
    second.highWatermark = () -> 200;
    third.highWatermark = () -> 300;
    client = FakeBroker.createClient(first);
    assertThat(readEndOffset()).isEqualTo(100);
  }

  @AfterEach
  void stopBrokers() throws IOException {
    client.close();
    for (FakeBroker broker : List.of(first, second, third)) {
      broker.close();
    }
  }

  @Test
  void deposedLeaderIsOverruledByItsSuccessorAlone() throws IOException {
    second.setView(1, second);

    assertThat(readEndOffset()).isEqualTo(200);
  }

  @Test
  void successorIsConfirmedByItsOwnReplicas() throws IOException {
    first.setView(0, first, second);
    assertThat(readEndOffset()).isEqualTo(100);
    second.setView(1, second, third);
    third.setView(2, third);

    assertThat(readEndOffset()).isEqualTo(300);
  }

  @Test
  void endIsUnknownUntilEachPossibleSuccessorHasAnswered() throws IOException {
    third.isDown = true;
    assertThatThrownBy(() -> client.refreshLayout(List.of(PARTITION.topic())))
        .isInstanceOf(IOException.class);

    // The second broker has not yet heard of this.
    first.setView(0, first, second);
    assertThat(readEndOffset()).isEqualTo(100);
  }

  @Test
  void successorThatWasNotInSyncIsFoundAmongTheBootstrapServers() throws IOException {
    client.close();
    client = FakeBroker.createClient(first, second);
    List.of(first, second).forEach(broker -> broker.setView(0, first));
    assertThat(readEndOffset()).isEqualTo(100);

    second.setView(1, second);

    waitUntil("the successor's end is read", () -> readEndOffset() == 200);
  }

  @Test
  void soleInSyncReplicaIsReadOnlyWhileItReceivesMetadata() throws IOException {
    first.setView(0, first);
    first.metadataOffset = () -> 7;
    // No broker that the client knows reports this.
    second.setView(1, second, third);
    client.close();
    client = FakeBroker.createClient(first);

    assertThatThrownBy(() -> client.refreshLayout(List.of(PARTITION.topic())))
        .isInstanceOf(IOException.class);

    first.metadataOffset = new AtomicLong(7)::incrementAndGet;
    assertThat(readEndOffset()).isEqualTo(100);
  }

  @Test
  void leaderThatReachesItsControllerAgainIsAskedAgain() throws IOException {
    first.setView(0, first);
    second.setView(1, second, third);
    client.close();
    client = FakeBroker.createClient(first);
    // It answers the bootstrap request and the confirmation with its old view.
    AtomicLong answerCount = new AtomicLong();
    first.requestListener =
        key -> {
          if (key == ApiKeys.METADATA) {
            answerCount.incrementAndGet();
          } else if (answerCount.get() >= 2) {
            first.setView(1, second, third);
          }
        };

    assertThat(callBrokers(() -> client.refreshLayout(List.of(PARTITION.topic()))))
        .extracting(layout -> layout.topics().get(PARTITION.topic()).leaders().get(0).brokerId())
        .isEqualTo(1);
  }

  @Test
  void majorityOfTheReplicasNeedsNoController() throws IOException {
    first.metadataOffset = () -> 7;
    first.setView(0, first, second);

    assertThat(readEndOffset()).isEqualTo(100);
  }

  /** The two replicas list their successor as a broker, and the client can reach it. */
  @Test
  @KnownBug(ids = "KB1302", failure = "end offset after the election")
  void majorityWithoutAControllerIsOverruledByASuccessorThatWasNotInSync() throws IOException {
    for (FakeBroker broker : List.of(first, second)) {
      broker.setView(0, first, second);
      broker.otherBrokers = List.of(third);
    }
    third.setView(0, first, second);
    assertThat(readEndOffset()).isEqualTo(100);

    List.of(first, second).forEach(broker -> broker.metadataOffset = () -> 7);
    third.setView(2, third);

    assertThat(readEndOffset()).as("end offset after the election").isEqualTo(300);
  }

  @Test
  void partitionThatOnlyItsOwnLeaderKnowsIsListed() throws IOException {
    first.setView(0, first, second);
    first.otherBrokers = List.of(third);
    third.hasNewPartition = true;
    try (KafkaSource source = new KafkaSource(() -> FakeBroker.createConfig(first))) {
      assertThat(callBrokers(source::listStreamIds)).hasSize(1);

      assertThat(callBrokers(source::refreshStreamIds)).hasSize(2);
    }
  }

  @Test
  void failedBrokerWithoutAKnownPartitionFailsNoListing() throws IOException {
    first.setView(0, first, second);
    first.otherBrokers = List.of(third);
    third.isDown = true;
    try (KafkaSource source = new KafkaSource(() -> FakeBroker.createConfig(first))) {
      assertThat(callBrokers(source::refreshStreamIds)).hasSize(1);
    }
  }

  @Test
  @KnownBug(ids = "KB1307", failure = "streams after the broker's return")
  void newPartitionIsListedAfterItsOnlyBrokerHasFailedOneListing() throws IOException {
    first.setView(0, first, second);
    second.setView(0, first, second);
    first.otherBrokers = List.of(third);
    third.isDown = true;
    try (KafkaSource source = new KafkaSource(() -> FakeBroker.createConfig(first))) {
      assertThat(callBrokers(source::refreshStreamIds)).hasSize(1);

      third.hasNewPartition = true;
      third.isDown = false;

      assertThat(callBrokers(source::refreshStreamIds))
          .as("streams after the broker's return")
          .hasSize(2);
    }
  }

  @Test
  void deposedLeaderOfADeletedTopicIsNotRead() {
    second.topicId = new Uuid(3, 4);
    second.setView(0, second);

    assertThatThrownBy(this::readEndOffset).hasMessageContaining("the brokers report the ids");
  }

  /** A broker reads its high watermark, and then checks on a newer value that it has caught up. */
  @Test
  void firstEndOfANewLeaderIsDiscarded() throws IOException {
    AtomicLong highWatermark = new AtomicLong(99);
    second.highWatermark = () -> highWatermark.getAndSet(100);
    second.fetchHandler =
        _ ->
            second.createFetchResponse(
                new FetchResponseData.PartitionData()
                    .setHighWatermark(highWatermark.get())
                    .setRecords(MemoryRecords.EMPTY));
    List.of(first, second, third).forEach(broker -> broker.setView(1, second, third));
    assertThat(readEndOffset()).isEqualTo(100);

    highWatermark.set(99);
    List.of(first, second, third).forEach(broker -> broker.setView(3, second, third));
    LogReader.LogBounds bounds =
        callBrokers(
            () -> {
              var _ = client.refreshLayout(List.of(PARTITION.topic()));
              return new LogReader(client, 0)
                  .fetchBounds(Map.of(PARTITION, LogPrefix.createAt(99)));
            });
    assertThat(bounds.highWatermarks()).containsEntry(PARTITION, 100L);
  }

  private long readEndOffset() throws IOException {
    return callBrokers(
        () -> {
          var _ = client.refreshLayout(List.of(PARTITION.topic()));
          return client.readOffset(PARTITION, OffsetKind.HIGH_WATERMARK);
        });
  }
}
