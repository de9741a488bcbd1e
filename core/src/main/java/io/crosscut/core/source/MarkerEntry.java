package io.crosscut.core.source;

import io.crosscut.core.codec.Cbor;
import io.crosscut.core.codec.Hashes;
import io.crosscut.core.protocol.EpochRecord;
import org.jspecify.annotations.Nullable;

/**
 * A marker as the agent journals and ships it.
 *
 * @param generation the first epoch of the marker's generation
 * @param nextEpoch the record that opened {@code marker.epoch() + 1}; null if no coordinator still
 *     had it when the marker was placed
 * @param placedBeforeMicros the source host's wall clock after the marker was placed
 */
public record MarkerEntry(
    long generation, Marker marker, @Nullable EpochRecord nextEpoch, long placedBeforeMicros) {
  public long getEpoch() {
    return marker.epoch();
  }

  public long computeHash() {
    byte[] bytes = Cbor.encode(this);
    return Hashes.computeHash(bytes, 0, bytes.length);
  }
}
