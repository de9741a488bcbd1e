package io.crosscut.postgres.source;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.postgres.base.BaseChanges.Mutations;
import java.io.IOException;

/** Encodes the records of a source's only stream. */
final class RecordEncoder {
  private final ByteWriter buffer = new ByteWriter();
  private final MutationWriter writer = new MutationWriter(buffer);

  /** Returns the record's size. */
  int writeRecord(Mutations mutations, RecordSink sink) throws IOException {
    buffer.clear();
    mutations.visitMutations(writer);
    sink.acceptRecord(0, buffer.getArray(), 0, buffer.getSize());
    return buffer.getSize();
  }
}
