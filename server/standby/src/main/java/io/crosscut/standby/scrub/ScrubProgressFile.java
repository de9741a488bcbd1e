package io.crosscut.standby.scrub;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.standby.store.OptionalValueFile;
import io.crosscut.standby.store.StoreLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Stores what remains of a scrub pass. An outdated or absent file only repeats reads. */
final class ScrubProgressFile {
  private static final FileFormat FORMAT = new FileFormat("XSCR", 1);
  private static final long SAVE_INTERVAL_NANOS = SECONDS.toNanos(5);

  private record UncheckedEpochs(SequenceId sequence, IntervalSet epochs) {}

  private record StoredScrubProgress(List<UncheckedEpochs> sequences) {}

  private final Clock clock;
  private final Worker thread;
  private final OptionalValueFile<StoredScrubProgress> file;
  private boolean hasInterval;
  private long intervalStartNanos;
  private boolean saving;

  ScrubProgressFile(Platform platform, StoreLayout layout) {
    clock = platform.clock();
    thread = platform.loop().createWorker("scrub-progress");
    file =
        new OptionalValueFile<>(
            platform.disk(),
            layout.dataDirectory().resolve("scrub"),
            FORMAT,
            StoredScrubProgress.class);
  }

  Map<SequenceId, IntervalSet> readUncheckedEpochs() {
    Map<SequenceId, IntervalSet> epochsBySequence = new LinkedHashMap<>();
    try {
      file.readValue().stream()
          .flatMap(progress -> progress.sequences().stream())
          .forEach(unchecked -> epochsBySequence.put(unchecked.sequence(), unchecked.epochs()));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    return epochsBySequence;
  }

  /** Starts the interval with the next {@link #saveIfDue}, so that a short pass writes no file. */
  void resetInterval() {
    hasInterval = false;
  }

  void saveIfDue(Map<SequenceId, IntervalSet> uncheckedEpochs) {
    long nowNanos = clock.getMonotonicNanos();
    if (!hasInterval) {
      hasInterval = true;
      intervalStartNanos = nowNanos;
    } else if (!saving && nowNanos - intervalStartNanos >= SAVE_INTERVAL_NANOS) {
      saving = true;
      intervalStartNanos = nowNanos;
      StoredScrubProgress progress =
          new StoredScrubProgress(
              uncheckedEpochs.entrySet().stream()
                  .map(entry -> new UncheckedEpochs(entry.getKey(), entry.getValue()))
                  .toList());
      thread.submit(
          () -> {
            file.writeValue(progress);
            return true;
          },
          _ -> saving = false);
    }
  }
}
