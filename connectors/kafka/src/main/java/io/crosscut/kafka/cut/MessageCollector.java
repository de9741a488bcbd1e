package io.crosscut.kafka.cut;

import io.crosscut.connector.audit.ChangeCollector;
import io.crosscut.connector.audit.StrandedWrite.Operation;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.kafka.broker.LogBatch;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Lists the messages of a record of {@link CutRecords}, also those of an aborted transaction. */
public final class MessageCollector extends ChangeCollector {
  /** No key is an application's: they are of the {@link CutState} and its prefixes' parts. */
  @Override
  public void put(ByteBuffer key, ByteBuffer value) {}

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) {}

  @Override
  public void delete(ByteBuffer key) {}

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
    for (LogBatch batch : LogBatch.parseBatches(value)) {
      batch.visitRecords(message -> addChange(Operation.PUBLISH, message.key(), message.offset()));
    }
  }
}
