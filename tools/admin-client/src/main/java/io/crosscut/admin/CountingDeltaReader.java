package io.crosscut.admin;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Counts successful reads. Read-ahead is bounded, so the count stops when the output blocks. */
final class CountingDeltaReader implements DeltaReader {
  private final Supplier<DeltaReader> reader;
  private final AtomicLong readCount = new AtomicLong();

  CountingDeltaReader(Supplier<DeltaReader> reader) {
    this.reader = reader;
  }

  long getReadCount() {
    return readCount.get();
  }

  @Override
  public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
    return countRead(reader.get().readDeltas(sequence, first, last));
  }

  @Override
  public List<Frame> readFrames(ReadFrames query) throws IOException {
    return countRead(reader.get().readFrames(query));
  }

  @Override
  public List<StoredLayer> resolveStub(SequenceId stub) throws IOException {
    return reader.get().resolveStub(stub);
  }

  private <T> T countRead(T result) {
    readCount.incrementAndGet();
    return result;
  }
}
