package io.crosscut.bench.emulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.ForwardingDisk.ForwardingFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * A slow or full disk. As with a page cache, a write returns at once and occupies the device, and a
 * sync waits until the device has done all earlier work. Reads are not limited.
 */
public final class LimitedDisk extends ForwardingDisk {
  /** The reason in the exception of a full disk. */
  public static final String NO_SPACE_MESSAGE = "No space left on device";

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private final EffectTable table;
  private final String host;
  private List<HostEffect.DiskLimit> limits = List.of();

  /** Infinite under a limit of 0. */
  private double busyUntilNanos;

  LimitedDisk(Disk disk, EffectTable table, String host) {
    super(disk);
    this.table = table;
    this.host = host;
  }

  @Override
  public DiskFile openForWriting(Path path) throws IOException {
    if (isFull() && !exists(path)) {
      throw createNoSpaceException(path);
    }
    return new ForwardingFile(super.openForWriting(path)) {
      @Override
      public void write(ByteBuffer source, long offset) throws IOException {
        if (isFull() && offset + source.remaining() > getSize()) {
          throw createNoSpaceException(path);
        }
        occupyDevice(source.remaining(), 0);
        super.write(source, offset);
      }

      @Override
      public void sync() throws IOException {
        awaitDevice();
        super.sync();
      }
    };
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    awaitDevice();
    super.syncDirectory(directory);
  }

  @Override
  public long getFreeBytes(Path directory) throws IOException {
    return isFull() ? 0 : super.getFreeBytes(directory);
  }

  private boolean isFull() {
    return !table.listEffects(host, HostEffect.DiskFull.class).isEmpty();
  }

  private static IOException createNoSpaceException(Path path) {
    return new FileSystemException(path.toString(), null, NO_SPACE_MESSAGE);
  }

  /** A change of the limits ends the wait. */
  private void awaitDevice() {
    List<HostEffect.DiskLimit> initialLimits = listLimits();
    double endNanos = occupyDevice(0, 1);
    while ((double) System.nanoTime() < endNanos && listLimits().equals(initialLimits)) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  /** Queues work, and returns when it ends. */
  private synchronized double occupyDevice(int byteCount, int syncCount) {
    List<HostEffect.DiskLimit> currentLimits = listLimits();
    if (!currentLimits.equals(limits)) {
      limits = currentLimits;
      busyUntilNanos = 0;
    }
    double durationS = 0;
    for (HostEffect.DiskLimit limit : limits) {
      if (limit.mibS() != null && byteCount > 0) {
        durationS = Math.max(durationS, byteCount / (limit.mibS() * (1 << 20)));
      }
      if (limit.iops() != null && syncCount > 0) {
        durationS = Math.max(durationS, syncCount / limit.iops());
      }
    }
    busyUntilNanos = Math.max(busyUntilNanos, (double) System.nanoTime()) + durationS * 1e9;
    return busyUntilNanos;
  }

  private List<HostEffect.DiskLimit> listLimits() {
    return table.listEffects(host, HostEffect.DiskLimit.class);
  }
}
