package io.crosscut.protocol.frame;

import io.crosscut.connector.source.Marker;
import io.crosscut.platform.codec.Hashes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The hash chain of each stream of a source, over its records and markers, whatever the framing.
 */
public final class StreamChains {
  private long[] chains;

  /** Continues from the chains of an earlier manifest; an added stream starts with 0. */
  public StreamChains(long[] chains) {
    this.chains = chains.clone();
  }

  /** Returns one hash of all of a source's chains. */
  public static long combineChains(long[] chains) {
    return Arrays.stream(chains).reduce(0, Hashes::extendChain);
  }

  public void addRecord(int streamIndex, byte[] bytes, int offset, int length) {
    addRecordHash(streamIndex, Hashes.computeHash(bytes, offset, length));
  }

  /** Adds a record whose {@link Hashes#computeHash} another thread has computed. */
  public void addRecordHash(int streamIndex, long recordHash) {
    addStreams(streamIndex + 1);
    chains[streamIndex] = Hashes.extendChain(chains[streamIndex], recordHash);
  }

  public long[] copyChains() {
    return chains.clone();
  }

  /** Adds {@code marker} to every chain and returns a copy of the chains. */
  public long[] addMarker(Marker marker) {
    addStreams(marker.positions().size());
    for (int index = 0; index < marker.positions().size(); index++) {
      // Stored chains cover the first 8 bytes of each position.
      long prefix =
          ByteBuffer.wrap(Arrays.copyOf(marker.positions().get(index).bytes(), Long.BYTES))
              .getLong();
      chains[index] = Hashes.extendChain(chains[index], Hashes.extendChain(marker.epoch(), prefix));
    }
    return chains.clone();
  }

  private void addStreams(int streamCount) {
    if (streamCount > chains.length) {
      chains = Arrays.copyOf(chains, streamCount);
    }
  }
}
