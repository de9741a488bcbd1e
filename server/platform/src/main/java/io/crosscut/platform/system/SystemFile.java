package io.crosscut.platform.system;

import io.crosscut.platform.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open file of the operating system. */
final class SystemFile implements DiskFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(SystemFile.class);
  private static final AtomicBoolean HAS_WARNED_OF_CACHED_READS = new AtomicBoolean();

  private final Path path;
  private final FileChannel channel;
  private @Nullable DirectAppender appender;
  private @Nullable DirectReader reader;
  private volatile @Nullable IOException syncFailure;

  SystemFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  @Override
  public void read(ByteBuffer destination, long offset) throws IOException {
    for (long next = offset; destination.hasRemaining(); ) {
      stopBypassingCache();
      int byteCount =
          reader == null ? channel.read(destination, next) : reader.readBytes(destination, next);
      if (byteCount < 0) {
        throw new EOFException(path + " ends before offset " + next);
      }
      next += byteCount;
    }
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    checkNoSyncFailure();
    if (appender != null && offset == appender.getEndOffset()) {
      appender.appendBytes(source);
      return;
    }
    stopBypassingCache();
    for (long next = offset; source.hasRemaining(); ) {
      next += channel.write(source, next);
    }
  }

  @Override
  public long getSize() throws IOException {
    return appender == null ? channel.size() : appender.getEndOffset();
  }

  @Override
  public void truncate(long size) throws IOException {
    stopBypassingCache();
    channel.truncate(size);
  }

  @Override
  public void sync() throws IOException {
    checkNoSyncFailure();
    if (appender != null) {
      // The bytes stay in the buffer if this fails, so a later sync writes them.
      appender.flushBuffer();
    }
    try {
      channel.force(false);
    } catch (IOException e) {
      syncFailure = e;
      throw e;
    }
  }

  /** Linux reports a failed writeback once; the next fsync succeeds without writing those pages. */
  private void checkNoSyncFailure() throws IOException {
    if (syncFailure != null) {
      throw new IOException("an earlier sync of " + path + " has failed", syncFailure);
    }
  }

  @Override
  public void evictCache(long endOffset) {
    if (appender == null) {
      PageCache.evict(path, endOffset);
    }
  }

  @Override
  public void bypassCache(int bufferBytes) {
    try {
      appender = appender == null ? new DirectAppender(path, channel, bufferBytes) : appender;
    } catch (IOException | UnsupportedOperationException e) {
      LOGGER.debug(
          "{} is written through the page cache, because its file system has no direct I/O",
          path,
          e);
    }
  }

  @Override
  public void bypassReadCache(int readAheadBytes) {
    try {
      reader = reader == null ? new DirectReader(path, readAheadBytes) : reader;
    } catch (IOException | UnsupportedOperationException e) {
      // Clean pages are dropped, so the following reads fill them from the device again.
      PageCache.evict(path, /* endOffset= */ Long.MAX_VALUE);
      if (!HAS_WARNED_OF_CACHED_READS.getAndSet(true)) {
        LOGGER.warn(
            "cannot read {} with direct I/O ({}), so such files are evicted from the page cache"
                + " before they are read; 'crosscut verify' misses damage on the device if the"
                + " file system has a cache of its own",
            path,
            e.toString());
      }
    }
  }

  private void stopBypassingCache() throws IOException {
    if (appender != null) {
      DirectAppender finished = appender;
      appender = null;
      finished.close();
    }
  }

  @Override
  public void close() throws IOException {
    try (channel;
        DirectReader _ = reader) {
      stopBypassingCache();
    }
  }
}
