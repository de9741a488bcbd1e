package io.crosscut.bench.run;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.link.LinkSettings;
import io.crosscut.bench.link.LinkStatus;
import io.crosscut.bench.workload.check.Interval;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Derives the report's link figures from periodic samples of the emulator's status. */
final class LinkAnalysis {
  /** The bytes that one epoch added, and when it ended on the monotonic clock. */
  record EpochLoad(long endedNanos, long compressedBytes) {}

  /**
   * The time during which the backup was behind.
   *
   * @param utilization the share of it in which the link transmitted; null if there was none
   */
  record Backlog(double seconds, @Nullable Double utilization) {}

  private final NavigableMap<Long, LinkStatus> samples = new TreeMap<>();

  synchronized void addSample(LinkStatus status) {
    samples.put(status.monotonicNanos(), status);
  }

  synchronized long getBytesToStandby() {
    return samples.lastEntry().getValue().toStandby().bytes();
  }

  /**
   * Returns the bytes that reached the standbys during {@code interval}, to the nearest samples.
   */
  synchronized long countBytes(Interval interval) {
    return getStatusAt(interval.toNanos()).toStandby().bytes()
        - getStatusAt(interval.fromNanos()).toStandby().bytes();
  }

  /** Returns the mean time by which deliveries to the standbys missed their schedule. */
  synchronized double measureLatenessMs(Interval interval) {
    LinkStatus.Counters first = getStatusAt(interval.fromNanos()).toStandby();
    LinkStatus.Counters last = getStatusAt(interval.toNanos()).toStandby();
    return (last.lateNanos() - first.lateNanos())
        / 1e6
        / Math.max(1, last.chunkCount() - first.chunkCount());
  }

  synchronized double getBytesPerS(long nanos) {
    return getSettingsAt(nanos).mbitS() * 1e6 / Byte.SIZE;
  }

  /**
   * Returns the seconds from {@code startNanos} until an ideal sender, which has delivered {@code
   * deliveredBytes} of {@code epochs} by then, has caught up with the open epoch.
   */
  synchronized double computeCatchUpS(
      Collection<EpochLoad> epochs, long startNanos, long deliveredBytes) {
    long byteCount = -deliveredBytes;
    long endNanos = startNanos;
    for (EpochLoad epoch : epochs) {
      byteCount += epoch.compressedBytes();
      endNanos = computeTransmissionEnd(startNanos, Math.max(0, byteCount));
      if (endNanos <= epoch.endedNanos()) {
        break;
      }
    }
    return (endNanos - startNanos) / 1e9;
  }

  /** Covers the sample intervals at both ends of which {@code isBehind} holds. */
  synchronized Backlog measureBacklog(long fromNanos, long toNanos, LongPredicate isBehind) {
    long behindNanos = 0;
    long busyNanos = 0;
    LinkStatus previous = null;
    for (LinkStatus sample : samples.subMap(fromNanos, true, toNanos, true).values()) {
      if (previous != null
          && previous.settings().up()
          && sample.settings().up()
          && isBehind.test(previous.monotonicNanos())
          && isBehind.test(sample.monotonicNanos())) {
        behindNanos += sample.monotonicNanos() - previous.monotonicNanos();
        busyNanos += sample.toStandby().busyNanos() - previous.toStandby().busyNanos();
      }
      previous = sample;
    }
    return new Backlog(
        behindNanos / 1e9,
        behindNanos == 0 ? null : Math.clamp((double) busyNanos / behindNanos, 0, 1));
  }

  /**
   * Returns the settings by the time from which they apply. A change happened somewhere between two
   * samples, so that interval gets the better value of each setting.
   */
  synchronized NavigableMap<Long, LinkSettings> listBestSettings() {
    NavigableMap<Long, LinkSettings> changes = new TreeMap<>();
    samples.forEach(
        (nanos, sample) -> {
          LinkSettings first = sample.settings();
          LinkSettings next = getSettingsAt(requireNonNullElse(samples.higherKey(nanos), nanos));
          LinkSettings best =
              new LinkSettings(
                  Math.min(first.rttMs(), next.rttMs()),
                  0,
                  Math.max(first.mbitS(), next.mbitS()),
                  first.bufferMs(),
                  first.up() || next.up());
          if (changes.isEmpty() || !changes.lastEntry().getValue().equals(best)) {
            changes.put(nanos, best);
          }
        });
    return changes;
  }

  /** Follows the changes of the link's rate. After the last sample, its rate continues. */
  private long computeTransmissionEnd(long startNanos, long byteCount) {
    long nowNanos = startNanos;
    double remainingBytes = (double) byteCount;
    while (true) {
      LinkSettings settings = getSettingsAt(nowNanos);
      Long nextSampleNanos = samples.higherKey(nowNanos);
      double bytesPerNano = settings.up() || nextSampleNanos == null ? settings.mbitS() / 8000 : 0;
      if (nextSampleNanos == null
          || remainingBytes <= bytesPerNano * (nextSampleNanos - nowNanos)) {
        return nowNanos + Math.round(remainingBytes / bytesPerNano);
      }
      remainingBytes -= bytesPerNano * (nextSampleNanos - nowNanos);
      nowNanos = nextSampleNanos;
    }
  }

  synchronized LinkSettings getSettingsAt(long nanos) {
    return getStatusAt(nanos).settings();
  }

  private LinkStatus getStatusAt(long nanos) {
    return requireNonNullElse(samples.floorEntry(nanos), samples.firstEntry()).getValue();
  }
}
