package io.crosscut.standby.store;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.Worker;
import io.crosscut.platform.codec.Hashes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a standby running on a full file system. A write that fails for lack of space is repeated
 * after a part of a reserve file has been freed, so that the node can still persist its metadata,
 * repair frames and delete data. The parts are small, because another program may take them.
 */
public final class ReserveDisk extends ForwardingDisk {
  /** Called on the writing thread when a write lacks space and the reserve file is empty. */
  @FunctionalInterface
  public interface ExhaustionHandler {
    /** Returns when the write should be repeated, or throws {@code failure}. */
    void handleExhaustion(IOException failure) throws IOException;
  }

  /** {@code minBytes} is the size of the reserve file of a node that stores little. */
  public record Options(long minBytes, ExhaustionHandler exhaustionHandler) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ReserveDisk.class);
  private static final long REFILL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_BYTES = 256 << 20;
  private static final long STORED_BYTES_PER_RESERVE_BYTE = 64;
  private static final int STEPS_PER_MIN_BYTES = 16;

  private final Path file;
  private final StoreLayout layout;
  private final ExhaustionHandler exhaustionHandler;
  private final int stepBytes;
  private long targetBytes;
  private volatile long missingBytes;
  private boolean hasLoggedFailure;

  public ReserveDisk(Disk disk, StoreLayout layout, Options options) {
    super(disk);
    this.layout = layout;
    file = layout.dataDirectory().resolve("reserve");
    exhaustionHandler = options.exhaustionHandler();
    targetBytes = options.minBytes();
    stepBytes = Math.toIntExact(options.minBytes() / STEPS_PER_MIN_BYTES);
  }

  /** Returns whether the file system or the user's quota had no space for the failed operation. */
  public static boolean isOutOfSpace(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.endsWith("No space left on device") || message.endsWith("Disk quota exceeded");
  }

  /**
   * Keeps extending the reserve file to the size for {@code storedBytes}, as far as space allows.
   * The data directory must be locked.
   */
  public void startRefills(EventLoop loop, LongSupplier storedBytes) {
    runRefills(loop, loop.createWorker("disk-reserve"), storedBytes);
  }

  private void runRefills(EventLoop loop, Worker thread, LongSupplier storedBytes) {
    long byteCount = storedBytes.getAsLong();
    thread.submit(
        () -> {
          refillReserve(byteCount);
          return true;
        },
        _ -> loop.schedule(REFILL_INTERVAL_NANOS, () -> runRefills(loop, thread, storedBytes)));
  }

  private void refillReserve(long storedBytes) throws IOException {
    while (tryExtendReserve(storedBytes)) {
      // Each step releases the lock, so that no writer waits for the whole refill.
    }
  }

  /** Excludes the free bytes that the reserve file lacks. */
  @Override
  public long getFreeBytes(Path directory) throws IOException {
    return Math.max(0, super.getFreeBytes(directory) - missingBytes);
  }

  @Override
  public DiskFile openForWriting(Path path) throws IOException {
    if (path.startsWith(layout.getScratchDirectory()) || !path.startsWith(layout.dataDirectory())) {
      // Compaction handles the failure of its temporary files, and shared memory has no reserve.
      return super.openForWriting(path);
    }
    return new ForwardingFile(runWithReserve(() -> super.openForWriting(path))) {
      @Override
      public void write(ByteBuffer source, long offset) throws IOException {
        long bufferOffset = offset - source.position();
        runWithReserve(
            () -> {
              // A failed write has consumed only the bytes that the file has taken.
              super.write(source, bufferOffset + source.position());
              return true;
            });
      }

      @Override
      public void sync() throws IOException {
        // Only the write of buffered bytes is repeated: a failed fsync fails each later call with
        // another message.
        runWithReserve(
            () -> {
              super.sync();
              return true;
            });
      }
    };
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    runWithReserve(
        () -> {
          super.createDirectories(directory);
          return true;
        });
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    runWithReserve(
        () -> {
          super.rename(source, target);
          return true;
        });
  }

  private <T> T runWithReserve(Worker.Task<T> operation) throws IOException {
    while (true) {
      try {
        return operation.run();
      } catch (IOException failure) {
        if (!isOutOfSpace(failure)) {
          throw failure;
        }
        if (!tryShrinkReserve(failure)) {
          exhaustionHandler.handleExhaustion(failure);
        }
      }
    }
  }

  private synchronized boolean tryShrinkReserve(IOException failure) throws IOException {
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LOGGER.error(
          "the file system of {} is full ({}); writes use the reserve file, and then wait until"
              + " space is freed",
          layout.dataDirectory(),
          failure.getMessage());
    }
    if (!exists(file)) {
      return false;
    }
    try (DiskFile reserve = super.openForWriting(file)) {
      long byteCount = reserve.getSize();
      reserve.truncate(Math.max(0, byteCount - stepBytes));
      missingBytes = Math.max(0, targetBytes - reserve.getSize());
      return byteCount > 0;
    }
  }

  private synchronized boolean tryExtendReserve(long storedBytes) throws IOException {
    targetBytes = Math.clamp(storedBytes / STORED_BYTES_PER_RESERVE_BYTE, targetBytes, MAX_BYTES);
    try (DiskFile reserve = super.openForWriting(file)) {
      long byteCount = reserve.getSize();
      missingBytes = Math.max(0, targetBytes - byteCount);
      hasLoggedFailure &= missingBytes >= stepBytes;
      // The second step stays free for the write that has just caused its release.
      if (missingBytes < stepBytes || super.getFreeBytes(layout.dataDirectory()) < 2L * stepBytes) {
        return false;
      }
      reserve.write(createIncompressibleBytes(byteCount), byteCount);
      return true;
    } catch (IOException failure) {
      if (!isOutOfSpace(failure)) {
        throw failure;
      }
      return false;
    }
  }

  /** A file system that compresses or deduplicates would allocate no blocks for zeros. */
  private ByteBuffer createIncompressibleBytes(long offset) {
    ByteBuffer bytes = ByteBuffer.allocate(stepBytes);
    while (bytes.remaining() >= Long.BYTES) {
      bytes.putLong(Hashes.extendChain(offset, bytes.position()));
    }
    return bytes.clear();
  }
}
