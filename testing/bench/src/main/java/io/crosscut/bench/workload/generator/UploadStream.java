package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.StepSpec;
import io.crosscut.bench.workload.history.Payloads;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/**
 * Generates the content of a streamed object chunk by chunk, paces it, and abandons it if so
 * configured.
 */
final class UploadStream extends InputStream {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int UNPACED_BUFFERED_BYTES = 2 << 20;
  private static final int PACED_READS_PER_S = 20;

  /** Ends an upload at {@code abandon_after_fraction}. */
  static final class AbandonedException extends IOException {
    AbandonedException() {
      super("the upload reached abandon_after_fraction");
    }
  }

  private final StepPlan plan;
  private final long size;
  private final long abandonAtBytes;
  private final int maxReadBytes;
  private final Consumer<ByteBuffer> filler;
  private final Future<?> termination;
  private final IntConsumer onRead;
  private final IntConsumer onCompleted;
  private final ByteBuffer chunk;
  private final CRC32C crc = new CRC32C();
  private final long startNanos = System.nanoTime();
  private long sentBytes;

  /**
   * Creates {@code size} bytes that start with {@code header}; {@code onRead} receives the size of
   * each read, and {@code onCompleted} the checksum.
   */
  UploadStream(
      StepPlan plan,
      byte[] header,
      long size,
      Consumer<ByteBuffer> filler,
      Future<?> termination,
      IntConsumer onRead,
      IntConsumer onCompleted) {
    this.plan = plan;
    this.size = size;
    this.termination = termination;
    this.onRead = onRead;
    this.onCompleted = onCompleted;
    Double fraction = plan.spec().abandonAfterFraction();
    abandonAtBytes = fraction == null ? Long.MAX_VALUE : Math.round(size * fraction);
    Double bytesPerS = plan.spec().uploadBytesS();
    maxReadBytes =
        bytesPerS == null
            ? CHUNK_BYTES
            : Math.clamp(Math.round(bytesPerS / PACED_READS_PER_S), 1, CHUNK_BYTES);
    this.filler = filler;
    chunk = ByteBuffer.allocate((int) Math.min(size, CHUNK_BYTES)).put(header);
    fillChunk();
  }

  /** Returns how long {@code upload_bytes_s} makes {@code byteCount} bytes take; 0 without it. */
  static long computePacingNanos(StepSpec spec, long byteCount) {
    Double bytesPerS = spec.uploadBytesS();
    return bytesPerS == null ? 0 : Math.round(Math.min(1e17, byteCount * 1e9 / bytesPerS));
  }

  static long estimateBufferedBytes(StepSpec spec, long size) {
    return Math.min(size, spec.uploadBytesS() == null ? UNPACED_BUFFERED_BYTES : CHUNK_BYTES);
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] destination, int offset, int length) throws IOException {
    if (termination.isDone()) {
      throw new InterruptedIOException("the load has stopped");
    }
    if (sentBytes >= abandonAtBytes) {
      throw new AbandonedException();
    }
    if (sentBytes == size) {
      onCompleted.accept(Payloads.finishChecksum(crc, size));
      return -1;
    }
    if (!chunk.hasRemaining()) {
      chunk.clear().limit((int) Math.min(size - sentBytes, CHUNK_BYTES));
      fillChunk();
    }
    int byteCount =
        (int)
            Math.min(
                Math.min(length, maxReadBytes),
                Math.min(chunk.remaining(), abandonAtBytes - sentBytes));
    chunk.get(destination, offset, byteCount);
    sentBytes += byteCount;
    onRead.accept(byteCount);
    LockSupport.parkNanos(
        startNanos + computePacingNanos(plan.spec(), sentBytes) - System.nanoTime());
    return byteCount;
  }

  private void fillChunk() {
    filler.accept(chunk);
    crc.update(chunk.array(), 0, chunk.flip().limit());
  }
}
