package io.crosscut.standby.catalog;

import java.util.ArrayList;
import java.util.List;

/** A bounded sample of when cuts were announced, oldest first. */
record AnnouncementHistory(List<Sample> samples) {
  /** Cut {@code epoch} had been announced at catalog time {@code timeMs}. */
  record Sample(long timeMs, long epoch) {}

  static final AnnouncementHistory EMPTY = new AnnouncementHistory(List.of());

  private static final int SAMPLES_PER_RETENTION = 256;

  /** Returns the newest sampled cut that is at least {@code retentionMs} old, or 0. */
  long findFloorCandidate(long timeMs, long retentionMs) {
    return samples.stream()
        .takeWhile(sample -> timeMs - sample.timeMs() >= retentionMs)
        .mapToLong(Sample::epoch)
        .max()
        .orElse(0);
  }

  /** Adds a sample if one is due, and drops those before the floor candidate. */
  AnnouncementHistory addSample(long timeMs, long epoch, long retentionMs) {
    long candidateEpoch = findFloorCandidate(timeMs, retentionMs);
    List<Sample> retained = new ArrayList<>(samples);
    retained.removeIf(sample -> sample.epoch() < candidateEpoch);
    if (samples.isEmpty()
        || (epoch > samples.getLast().epoch()
            && timeMs - samples.getLast().timeMs() > retentionMs / SAMPLES_PER_RETENTION)) {
      retained.add(new Sample(timeMs, epoch));
    }
    return new AnnouncementHistory(List.copyOf(retained));
  }
}
