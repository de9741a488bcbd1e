package io.crosscut.protocol.frame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.codec.ByteWriter;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class RecordLimitTest {
  /** A standby drops the frame of such a record as damaged, in each retransmission. */
  @Test
  @KnownBug(ids = "KB188", failure = "refusal of an oversized record")
  void encoderRefusesARecordAboveMaxRecordBytes() {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record)
        .put(UTF_8.encode("key"), ByteBuffer.allocate(2 * RecordSink.MAX_RECORD_BYTES));
    DeltaEncoder encoder = new DeltaEncoder(new SequenceId("source", 1, 1, 0), 1, null);

    assertThat(
            catchThrowable(() -> encoder.acceptRecord(0, record.getArray(), 0, record.getSize())))
        .as("refusal of an oversized record")
        .isNotNull();
  }
}
