package io.crosscut.standinclient;

import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Limits;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries in the order of their UTF-8 keys.
 *
 * @param nextKey the start key of the next page; null if this page is the last
 */
public record Page<T>(List<T> entries, @Nullable String nextKey) {
  static <T> Page<T> decode(FrameReader reply, Supplier<T> entryReader) {
    return new Page<>(reply.readList(entryReader), reply.readBoolean() ? reply.readKey() : null);
  }

  static void writeRange(FrameWriter arguments, String startKey, int maxCount) {
    Limits.checkRange("maxCount", maxCount, 1, Limits.MAX_PAGE_ENTRIES);
    arguments.writeKey(startKey).writeInt(maxCount);
  }
}
