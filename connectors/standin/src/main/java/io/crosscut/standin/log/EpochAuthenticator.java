package io.crosscut.standin.log;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.codec.Hashes;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Puts a MAC of (cluster, timeline, epoch) into each reply's clock, and verifies it in a token
 * whose epoch the service has not reached. Thread-safe.
 *
 * <p>As with a SYN cookie, the MAC occupies bits that every client already returns: the low 8 bits
 * of {@code physicalMicros} and the 31 bits of {@code logicalCounter}. See
 * journal/epoch-authentication.md.
 */
final class EpochAuthenticator {
  /** {@code key} is null if {@code mac} was copied from a token without verification. */
  private record CachedMac(@Nullable EpochKey key, long epoch, long mac) {}

  private static final int LOGICAL_BITS = Integer.SIZE - 1;
  private static final int PHYSICAL_BITS = 8;
  private static final long PHYSICAL_MASK = (1L << PHYSICAL_BITS) - 1;

  /** Without an enforced key, this leaves the coordinators room to skip any accepted epoch. */
  private static final long MAX_UNVERIFIED_EPOCH = 3L << 61;

  private static final int CACHE_SIZE = 4;

  private final UUID clusterId;
  private final int timeline;
  private final EpochKeyStore keys;
  private final AtomicReferenceArray<@Nullable CachedMac> macsByEpoch =
      new AtomicReferenceArray<>(CACHE_SIZE);

  EpochAuthenticator(UUID clusterId, int timeline, EpochKeyStore keys) {
    this.clusterId = clusterId;
    this.timeline = timeline;
    this.keys = keys;
    // Links the code of a cache miss and of a cache hit, for which no request should wait.
    var _ = getMac(new EpochKey(0, 0, 0), 0) + getMac(new EpochKey(0, 0, 0), 0);
  }

  /** Returns whether the service may adopt the epoch of {@code token}, which exceeds its own. */
  boolean verifyEpoch(HybridTimestamp token) {
    EpochKey key = keys.findKey();
    long mac = extractMac(token);
    if (key == null) {
      copyMac(token);
    } else if (token.epoch() >= key.firstEnforcedEpoch()) {
      return mac == getMac(key, token.epoch());
    }
    return token.epoch() <= MAX_UNVERIFIED_EPOCH;
  }

  /**
   * Makes a service without the key repeat the MAC of {@code timestamp} in that epoch, because the
   * other services may have the key.
   */
  void copyMac(HybridTimestamp timestamp) {
    macsByEpoch.set(
        getCacheIndex(timestamp.epoch()),
        new CachedMac(null, timestamp.epoch(), extractMac(timestamp)));
  }

  boolean isKeyEnforced() {
    EpochKey key = keys.findKey();
    return key != null && key.isEnforced();
  }

  private static long extractMac(HybridTimestamp timestamp) {
    return (timestamp.physicalMicros() & PHYSICAL_MASK) << LOGICAL_BITS
        | timestamp.logicalCounter();
  }

  /** Returns the least timestamp that is at least {@code clock} and has its epoch's MAC. */
  HybridTimestamp attachMac(HybridTimestamp clock) {
    EpochKey key = keys.findKey();
    if (key != null) {
      return roundUpToMac(clock, getMac(key, clock.epoch()));
    }
    return attachCopiedMac(clock);
  }

  /** Acts like {@link #attachMac}, but only with a MAC from {@link #copyMac}. */
  HybridTimestamp attachCopiedMac(HybridTimestamp clock) {
    CachedMac copied = findCachedMac(null, clock.epoch());
    return copied == null ? clock : roundUpToMac(clock, copied.mac());
  }

  private static HybridTimestamp roundUpToMac(HybridTimestamp clock, long mac) {
    long physicalMicros = (clock.physicalMicros() & ~PHYSICAL_MASK) | (mac >>> LOGICAL_BITS);
    int logicalCounter = (int) mac & Integer.MAX_VALUE;
    HybridTimestamp near = new HybridTimestamp(clock.epoch(), physicalMicros, logicalCounter);
    return near.compareTo(clock) >= 0
        ? near
        : new HybridTimestamp(clock.epoch(), physicalMicros + PHYSICAL_MASK + 1, logicalCounter);
  }

  private long getMac(EpochKey key, long epoch) {
    CachedMac cached = findCachedMac(key, epoch);
    if (cached == null) {
      cached = new CachedMac(key, epoch, computeMac(key, epoch));
      macsByEpoch.set(getCacheIndex(epoch), cached);
    }
    return cached.mac();
  }

  private @Nullable CachedMac findCachedMac(@Nullable EpochKey key, long epoch) {
    CachedMac cached = macsByEpoch.get(getCacheIndex(epoch));
    return cached != null && cached.epoch() == epoch && Objects.equals(cached.key(), key)
        ? cached
        : null;
  }

  private static int getCacheIndex(long epoch) {
    return (int) (epoch % CACHE_SIZE);
  }

  /** SHA-256 with a secret prefix is a MAC here, because all inputs have the same length. */
  private long computeMac(EpochKey key, long epoch) {
    ByteBuffer input =
        ByteBuffer.allocate(5 * Long.BYTES + Integer.BYTES)
            .putLong(key.secretHigh())
            .putLong(key.secretLow())
            .putLong(clusterId.getMostSignificantBits())
            .putLong(clusterId.getLeastSignificantBits())
            .putInt(timeline)
            .putLong(epoch);
    return ByteBuffer.wrap(Hashes.createSha256().digest(input.array())).getLong()
        >>> (Long.SIZE - PHYSICAL_BITS - LOGICAL_BITS);
  }
}
