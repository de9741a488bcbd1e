package io.crosscut.kafka.broker;

import static io.crosscut.kafka.broker.FakeBroker.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutCoverage;
import io.crosscut.kafka.source.KafkaSource;
import io.crosscut.kafkaclient.KafkaDependencies;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The log has an open transaction, whose producer no broker lists. */
@Timeout(300)
class UnlistedTransactionTest {
  private static final ExternalDependency COMMIT =
      KafkaDependencies.createCommitDependency(
          CutCoverage.computeStreamId("cluster", PARTITION), 0);

  private FakeBroker leader;
  private FakeBroker follower;
  private KafkaSource source;
  private Marker start;

  @BeforeEach
  void openTransaction() throws IOException {
    leader = new FakeBroker(0);
    follower = new FakeBroker(1);
    List.of(leader, follower).forEach(broker -> broker.setView(0, leader, follower));
    leader.fetchHandler =
        request ->
            leader.createFetchResponse(
                new PartitionData()
                    .setHighWatermark(leader.highWatermark.getAsLong())
                    .setLogStartOffset(0)
                    .setRecords(
                        request.data().topics().getFirst().partitions().getFirst().fetchOffset()
                                < leader.highWatermark.getAsLong()
                            ? MemoryRecords.withTransactionalRecords(
                                Compression.NONE, 7, (short) 0, 0, new SimpleRecord(new byte[1]))
                            : MemoryRecords.EMPTY));
    source = new KafkaSource(() -> FakeBroker.createConfig(leader));
    start = source.openSnapshot().getMarker(0);
    leader.highWatermark = () -> 1;
    leader.leadsTransactionLog = index -> index < 25;
  }

  @AfterEach
  void stopBrokers() throws IOException {
    source.close();
    leader.close();
    follower.close();
  }

  @Test
  void itsOutcomeIsUnknownWhileACoordinatorIsDown() {
    follower.leadsTransactionLog = index -> index >= 25 && index != 37;

    assertThatThrownBy(() -> source.placeMarkers(1, 1, start))
        .hasMessageContaining("__transaction_state has no leader");
    assertThatThrownBy(() -> source.extendMarker(start, List.of(COMMIT)))
        .hasMessageContaining("__transaction_state has no leader");
  }

  @Test
  void hangingTransactionStopsNoCut() throws IOException {
    follower.leadsTransactionLog = index -> index >= 25;

    Marker proposed = source.placeMarkers(1, 1, start).getFirst();
    follower.leadsTransactionLog = _ -> false;

    assertThat(CutCodec.decodeMarker(proposed).partitions().getFirst().prefix().listUndecided())
        .hasSize(1);
    assertThat(source.extendMarker(proposed, List.of(COMMIT)).missing()).containsExactly(COMMIT);
  }
}
