package io.crosscut.bench.link;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.LinkConfig;

/**
 * The settings of the link. Each applies to both directions.
 *
 * @param jitterMs the largest random addition to the round trip
 * @param mbitS the bandwidth that all connections share
 * @param bufferMs the capacity of the shared queue, as the time it takes to drain
 * @param up false while the link delivers nothing
 */
public record LinkSettings(
    double rttMs, double jitterMs, double mbitS, double bufferMs, boolean up) {
  private static final double DEFAULT_BUFFER_MS = 20;
  private static final double MAX_DELAY_MS = 3_600_000;
  private static final double MIN_MBIT_S = 0.001;

  public LinkSettings {
    requireDelay("rtt_ms", rttMs);
    requireDelay("jitter_ms", jitterMs);
    requireDelay("buffer_ms", bufferMs);
    if (!(mbitS >= MIN_MBIT_S)) {
      throw new UsageException("mbit_s is " + mbitS + "; set it to " + MIN_MBIT_S + " or more");
    }
  }

  public static LinkSettings fromConfig(LinkConfig config) {
    return new LinkSettings(
        config.rttMs(),
        requireNonNullElse(config.jitterMs(), 0.0),
        config.mbitS(),
        DEFAULT_BUFFER_MS,
        true);
  }

  private static void requireDelay(String key, double valueMs) {
    if (!(valueMs >= 0 && valueMs <= MAX_DELAY_MS)) {
      throw new UsageException(key + " is " + valueMs + "; set it between 0 and " + MAX_DELAY_MS);
    }
  }
}
