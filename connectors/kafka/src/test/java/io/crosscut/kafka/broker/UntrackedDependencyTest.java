package io.crosscut.kafka.broker;

import static io.crosscut.kafka.broker.FakeBroker.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ObservationTimes;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.WriteDestination;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutCoverage;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LeaderHistory;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.TopicHistory;
import io.crosscut.kafka.source.KafkaSource;
import io.crosscut.knownbugs.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Writes that count as untracked, although their cuts should be closed or flagged. */
@Timeout(300)
class UntrackedDependencyTest {
  private static final long STREAM_ID = CutCoverage.computeStreamId("cluster", PARTITION);

  private final long electionMs = System.currentTimeMillis() - 3_600_000;
  private final DependencyContext context = new DependencyContext();

  @Test
  @KnownBug(ids = "KB400", failure = "missing dependencies")
  void recordThatAnUncleanElectionHasDroppedIsMissing() throws IOException {
    observeRecord(5, electionMs - 1000);

    assertThat(extendAfterElections(context).missing()).as("missing dependencies").isNotEmpty();
  }

  /** The elections have lost nothing, and the consumer has continued at its offset. */
  @Test
  @KnownBug(ids = "KB2563", failure = "untracked dependencies")
  void receiverOfAContextThatNeverWritesIsTracked() throws IOException {
    observeRecord(5, electionMs - 1000);
    observeRecord(6, System.currentTimeMillis());
    DependencyContext receiver = new DependencyContext();
    receiver.importToken(context.exportToken());

    assertThat(extendAfterElections(receiver).unverifiable())
        .as("untracked dependencies")
        .isEmpty();
  }

  /** The record is newer than the deletion, and above the end of the deleted topic. */
  @Test
  @KnownBug(ids = "KB2842", failure = "missing dependencies of the recreated topic")
  void lostRecordOfARecreatedTopicIsMissing() throws IOException {
    long nowMs = System.currentTimeMillis();
    observeRecord(11, nowMs);
    assertThat(extendAfterRollback(Map.of()).missing()).hasSize(1);

    MarkerExtension extension =
        extendAfterRollback(
            Map.of(PARTITION.topic(), new TopicHistory.Deletion(nowMs - 3_600_000, 3)));

    assertThat(extension.missing()).as("missing dependencies of the recreated topic").hasSize(1);
  }

  @Test
  @KnownBug(
      ids = {"KB1303", "KB1404"},
      failure = "dependencies after the audit record")
  void writeThatIsNotBackedUpKeepsAThousandDependencies() {
    for (long streamId = 1; streamId <= 1000; streamId++) {
      context.addDependency(new PositionDependency(streamId, 0, 1));
    }
    List<ExternalDependency> expected = context.getToken().dependencies();

    context
        .startWrite(new WriteDestination(1, _ -> false))
        .recordAcknowledgement(new PositionDependency(0, 0, 1));

    assertThat(context.startWrite(new WriteDestination(2, _ -> false)).getToken().dependencies())
        .as("dependencies after the audit record")
        .containsAll(expected);
  }

  private void observeRecord(long endOffset, long timeMs) {
    context.addTimedDependency(
        new PositionDependency(STREAM_ID, 0, endOffset),
        ObservationTimes.createTime(STREAM_ID, timeMs));
  }

  /** The last marker before the two elections has ended at offset 3, and the log now ends at 10. */
  private MarkerExtension extendAfterElections(DependencyContext writer) throws IOException {
    return extendMarker(writer, new LeaderHistory(0, 2, 3, electionMs), TopicHistory.UNKNOWN);
  }

  /** The broker has returned to the last marker's end at offset 10, in the same leader epoch. */
  private MarkerExtension extendAfterRollback(Map<String, TopicHistory.Deletion> deletionsByTopic)
      throws IOException {
    return extendMarker(
        context,
        new LeaderHistory(0, 2, 0, 0),
        new TopicHistory(1, new TreeMap<>(deletionsByTopic)));
  }

  private static MarkerExtension extendMarker(
      DependencyContext writer, LeaderHistory leaders, TopicHistory history) throws IOException {
    try (FakeBroker broker = new FakeBroker(0);
        KafkaSource source = new KafkaSource(() -> FakeBroker.createConfig(broker))) {
      broker.setView(2, broker);
      CutState empty = CutCodec.decodeMarker(source.readTail());
      CutState.Partition partition =
          new CutState.Partition(PARTITION, LogPrefix.createAt(10), 0, 0, new TreeMap<>(), leaders);
      Marker marker =
          CutCodec.encodeMarker(
              1,
              new CutState("cluster", empty.topics(), List.of(partition), List.of())
                  .withHistory(history),
              1);
      broker.highWatermark = () -> 10;
      broker.fetchHandler =
          _ ->
              broker.createFetchResponse(
                  new PartitionData()
                      .setHighWatermark(10)
                      .setLogStartOffset(0)
                      .setRecords(MemoryRecords.EMPTY));
      return source.extendMarker(
          source.placeMarkers(2, 2, marker).getFirst(),
          writer.startWrite().getToken().dependencies());
    }
  }
}
