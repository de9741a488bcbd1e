package io.crosscut.kafka.broker;

import static io.crosscut.kafka.broker.FakeBroker.PARTITION;
import static org.apache.kafka.common.protocol.ApiKeys.FETCH;
import static org.apache.kafka.common.protocol.ApiKeys.LIST_OFFSETS;
import static org.apache.kafka.common.protocol.ApiKeys.METADATA;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutCoverage;
import io.crosscut.kafka.source.KafkaSource;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The steps of a closure. The bootstrap server is a follower, so the leader gets no poll. */
@Timeout(300)
class ClosureRequestsTest {
  private final Queue<ApiKeys> leaderRequests = new ConcurrentLinkedQueue<>();
  private final AtomicInteger settingsReadCount = new AtomicInteger();
  private FakeBroker leader;
  private FakeBroker follower;
  private KafkaSource source;
  private Marker marker;

  @BeforeEach
  void closeFirstCut() throws IOException {
    leader = new FakeBroker(0);
    follower = new FakeBroker(1);
    for (FakeBroker broker : List.of(leader, follower)) {
      broker.hasOffsetsLog = true;
      broker.setView(0, leader, follower);
      broker.fetchHandler = request -> answerFetch(broker, request);
    }
    source = new KafkaSource(() -> FakeBroker.createConfig(follower));
    marker = source.openSnapshot().getMarker(0);
    var _ = source.observeEnds();
    marker = proposeMarker();
    follower.requestListener =
        key -> settingsReadCount.addAndGet(key == ApiKeys.DESCRIBE_CONFIGS ? 1 : 0);
  }

  @AfterEach
  void stopBrokers() throws IOException {
    source.close();
    leader.close();
    follower.close();
  }

  @Test
  void observationTakesOneRoundTrip() throws IOException {
    answerRequestsInPairs();

    var _ = source.observeEnds();

    assertThat(leaderRequests).containsExactlyInAnyOrder(METADATA, LIST_OFFSETS);
  }

  @Test
  void proposalWithoutNewCommitsOnlyFetches() throws IOException {
    var _ = source.observeEnds();
    leader.highWatermark = () -> 3;
    leader.requestListener = this::recordRequest;

    assertThat(getEndOffset(proposeMarker())).isEqualTo(3);
    assertThat(leaderRequests).containsExactly(FETCH);
  }

  @Test
  void extensionTakesOneRoundTrip() throws IOException {
    leader.highWatermark = () -> 3;
    answerRequestsInPairs();

    assertThat(getEndOffset(extendMarker(3).marker())).isEqualTo(3);
    assertThat(leaderRequests).containsExactlyInAnyOrder(METADATA, FETCH);
  }

  @Test
  void observationOfADeposedLeaderIsRepeated() throws IOException {
    electFollower();
    follower.offsetsLogEnd = 7;

    assertThat(source.observeEnds().bytes()).endsWith(7);
  }

  /** The election can have fallen between the confirmation and an observed commit. */
  @Test
  void proposalAfterANewCommitConfirmsTheLeadersAgain() throws IOException {
    leader.offsetsLogEnd = 1;
    follower.offsetsLogEnd = 1;
    var _ = source.observeEnds();
    electFollower();

    assertThat(getEndOffset(proposeMarker())).isEqualTo(5);
  }

  @Test
  void dependencyThatADeposedLeaderLacksIsNotMissing() throws IOException {
    electFollower();

    MarkerExtension extension = extendMarker(5);

    assertThat(extension.missing()).isEmpty();
    assertThat(getEndOffset(extension.marker())).isEqualTo(5);
  }

  @Test
  void refusalOfAFormerLeaderIsNoFailure() throws IOException {
    electFollower();
    leader.fetchHandler =
        _ ->
            leader.createFetchResponse(
                new PartitionData()
                    .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                    .setRecords(MemoryRecords.EMPTY));

    assertThat(getEndOffset(proposeMarker())).isEqualTo(5);
  }

  /** The former leader does not hear of it. */
  private void electFollower() {
    follower.setView(1, follower);
    follower.highWatermark = () -> 5;
  }

  /** A request that waits for another one's response then times out. */
  private void answerRequestsInPairs() {
    Phaser pair = new Phaser(2);
    leader.requestListener =
        key -> {
          if (recordRequest(key)) {
            pair.arriveAndAwaitAdvance();
          }
        };
  }

  /** Ignores the settings, which are read once a second, and one metadata offset after them. */
  private boolean recordRequest(ApiKeys key) {
    if (key == ApiKeys.DESCRIBE_CONFIGS) {
      settingsReadCount.incrementAndGet();
      return false;
    }
    return (key != ApiKeys.API_VERSIONS || settingsReadCount.getAndSet(0) == 0)
        && leaderRequests.add(key);
  }

  private Marker proposeMarker() throws IOException {
    return source.placeMarkers(marker.epoch() + 1, marker.epoch() + 1, marker).getFirst();
  }

  private MarkerExtension extendMarker(long endOffset) throws IOException {
    long streamId = CutCoverage.computeStreamId("cluster", PARTITION);
    return source.extendMarker(marker, List.of(new PositionDependency(streamId, 0, endOffset)));
  }

  private static long getEndOffset(Marker end) throws IOException {
    return CutCodec.decodeMarker(end).partitions().getFirst().prefix().endOffset();
  }

  /** Returns the rest of each log in one batch. In the offsets log, the keys are of no commit. */
  private static FetchResponseData answerFetch(FakeBroker broker, FetchRequest request) {
    FetchResponseData response = new FetchResponseData();
    for (var topic : request.data().topics()) {
      long startOffset = topic.partitions().getFirst().fetchOffset();
      long endOffset =
          topic.topicId().equals(broker.topicId)
              ? broker.highWatermark.getAsLong()
              : broker.offsetsLogEnd;
      SimpleRecord[] records = new SimpleRecord[(int) Math.max(0, endOffset - startOffset)];
      Arrays.fill(records, new SimpleRecord(new byte[] {0, 2}, new byte[0]));
      PartitionData answer =
          new PartitionData()
              .setHighWatermark(endOffset)
              .setLogStartOffset(0)
              .setRecords(MemoryRecords.withRecords(startOffset, Compression.NONE, records));
      response
          .responses()
          .add(
              new FetchableTopicResponse()
                  .setTopicId(topic.topicId())
                  .setPartitions(List.of(answer)));
    }
    return response;
  }
}
