package io.crosscut.standin.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StoredValue;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Answers paged scans over the client keys of a stream. */
final class KeyPages {
  /**
   * Writes the fields that follow an entry's key, and returns how many stored bytes it has read.
   */
  interface ValueWriter {
    long writeValue(FrameWriter reply, StoredValue value) throws IOException;
  }

  /** Visits the keys from a page's start in unsigned byte order. */
  interface KeyScanner {
    void scanKeys(StateStore.KeyVisitor visitor) throws IOException;
  }

  /** A page ends with the entry that reaches this size, which keeps it within the frame limit. */
  static final int TARGET_PAGE_BYTES = 1 << 20;

  private static final int MAX_READ_BYTES = 16 << 20;

  private KeyPages() {}

  static Service.Read createRead(
      StateStore store, int streamIndex, FrameReader arguments, ValueWriter valueWriter) {
    byte[] startKey = arguments.readKey().getBytes(UTF_8);
    return createRead(
        visitor -> store.scanKeys(streamIndex, startKey, visitor),
        readMaxCount(arguments),
        valueWriter);
  }

  static Service.Read createRead(KeyScanner scanner, int maxCount, ValueWriter valueWriter) {
    return reply -> {
      var page =
          new StateStore.KeyVisitor() {
            private int entryCount;
            private long readBytes;
            private @Nullable ByteBuffer nextKey;

            @Override
            public boolean visitKey(ByteBuffer key, StoredValue value) throws IOException {
              if (ReservedKey.findKind(key).isPresent()) {
                return false;
              }
              if (entryCount++ == maxCount
                  || reply.getSize() >= TARGET_PAGE_BYTES
                  || readBytes >= MAX_READ_BYTES) {
                nextKey = key;
                return false;
              }
              readBytes += valueWriter.writeValue(reply.writeBoolean(true).writeValue(key), value);
              return true;
            }
          };
      scanner.scanKeys(page);
      reply.writeBoolean(false).writeBoolean(page.nextKey != null);
      if (page.nextKey != null) {
        reply.writeValue(page.nextKey);
      }
    };
  }

  static int readMaxCount(FrameReader arguments) {
    int maxCount = arguments.readInt();
    Limits.checkRange("maxCount", maxCount, 1, Limits.MAX_PAGE_ENTRIES);
    return maxCount;
  }

  static ByteBuffer encodeKey(String key) {
    return ByteBuffer.wrap(key.getBytes(UTF_8));
  }
}
