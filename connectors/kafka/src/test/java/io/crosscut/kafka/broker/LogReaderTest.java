package io.crosscut.kafka.broker;

import static io.crosscut.kafka.KafkaClients.callBrokers;
import static io.crosscut.kafka.broker.FakeBroker.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.kafka.cut.LogPrefix;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogReaderTest {
  private FakeBroker broker;
  private ClusterClient client;
  private LogReader reader;

  @BeforeEach
  void startBroker() throws IOException {
    broker = new FakeBroker(0);
    client = FakeBroker.createClient(broker);
    reader = new LogReader(client, 0);
    var _ = callBrokers(() -> client.refreshLayout(List.of(PARTITION.topic())));
  }

  @AfterEach
  void stopBroker() throws IOException {
    client.close();
    broker.close();
  }

  @Test
  void readWaitsForAQuotaEvenBeyondTheTimeoutOfARequest() throws IOException {
    int throttleMs = (int) ClusterClient.REQUEST_TIMEOUT.plusMillis(500).toMillis();
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    Queue<FetchResponseData> responses =
        new ConcurrentLinkedQueue<>(
            List.of(
                new FetchResponseData().setThrottleTimeMs(10),
                broker
                    .createFetchResponse(new FetchResponseData.PartitionData().setRecords(batch))
                    .setThrottleTimeMs(throttleMs)));
    broker.fetchHandler = _ -> responses.remove();
    broker.highWatermark = () -> 1;
    LogScan scan =
        new LogScan(PARTITION, LogPrefix.createAt(0), 1, LogScan.GapPolicy.FAIL, (_, _) -> {});

    reader.readAllBatches(List.of(scan));

    assertThat(scan.getPrefix().endOffset()).isEqualTo(1);
    assertThat(client.readOffset(PARTITION, ClusterClient.OffsetKind.LOG_START)).isZero();
  }

  @Test
  void unreadableOffsetIsADivergenceOnlyIfTheLogLacksIt() {
    broker.highWatermark = () -> 100;
    broker.fetchHandler =
        _ ->
            broker.createFetchResponse(
                new FetchResponseData.PartitionData()
                    .setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code())
                    .setRecords(MemoryRecords.EMPTY));

    assertThatThrownBy(() -> verifyPrefix(100, 0))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("OFFSET_OUT_OF_RANGE");
    assertThatThrownBy(() -> verifyPrefix(101, 0)).isInstanceOf(SourceDivergedException.class);
    assertThatThrownBy(() -> verifyPrefix(100, 1)).hasMessageContaining("has records of epoch 1");
  }

  private void verifyPrefix(long endOffset, int leaderEpoch) throws IOException {
    callBrokers(
        () -> {
          reader.verifyPrefixes(
              Map.of(PARTITION, new LogPrefix(endOffset, leaderEpoch, 0, List.of())));
          return null;
        });
  }
}
