package io.crosscut.bench.workload.check;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** A histogram of microseconds in HdrHistogram's encoding, for another host to merge. */
@SuppressWarnings("ArrayRecordComponent") // It is neither compared nor changed.
public record LatencyHistogram(byte[] encoding) {
  public static LatencyHistogram encode(Histogram micros) {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int byteCount = micros.encodeIntoByteBuffer(buffer);
    return new LatencyHistogram(Arrays.copyOf(buffer.array(), byteCount));
  }

  public static Percentiles mergePercentiles(Stream<LatencyHistogram> parts) {
    Histogram total = new Histogram(3);
    parts.forEach(
        part -> total.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(part.encoding), 0)));
    return Percentiles.fromMicros(total);
  }
}
