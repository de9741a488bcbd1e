package io.crosscut.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.agent.source.SourceFailedException;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A connector exceeds a limit of the connector API. */
final class SourceLimitsTest {
  private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @CsvSource({"-100, SHIPPING", "1, SOURCE_FAILING"})
  void reportsOnlyARecordAboveMaxRecordBytes(int excessBytes, AgentState expectedState) {
    cluster.startAgent();
    cluster.openEpochs(4);
    ByteWriter record = new ByteWriter();
    new MutationWriter(record)
        .put(UTF_8.encode("key"), ByteBuffer.allocate(RecordSink.MAX_RECORD_BYTES + excessBytes));
    cluster.source.unreadRecords.add(Arrays.copyOf(record.getArray(), record.getSize()));

    cluster.openEpochs(2);

    assertThat(cluster.source.unreadRecords.size()).isZero();
    assertThat(cluster.getReport().state()).isEqualTo(expectedState);
  }

  @Test
  void refusesAMarkerAboveMaxPositionBytes() throws IOException {
    SourceAdapter adapter = new SourceAdapter(cluster.source);
    cluster.source.streamCount = (8 << 20) / LogPosition.BYTES;
    assertThat(adapter.placeMarkers(1, 1, null).size()).isOne();

    cluster.source.streamCount++;

    assertThatThrownBy(() -> adapter.placeMarkers(2, 2, null))
        .isInstanceOf(SourceFailedException.class)
        .hasMessageContaining("the positions of a marker");
  }
}
