package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Platform;

/** Lets each running process reread its configuration at its own time after an edit. */
final class ConfigDistribution {
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

  private int editCount;
  private boolean suspended;

  /** Runs {@code reader} on the event loop of {@code platform} after each edit. */
  void addReader(Platform platform, Runnable reader) {
    int readEditCount = editCount;
    platform
        .loop()
        .schedule(
            platform.random().nextLong(POLL_INTERVAL_NANOS),
            () -> {
              if (editCount > readEditCount) {
                reader.run();
              }
              addReader(platform, reader);
            });
  }

  void announceEdit() {
    editCount += suspended ? 0 : 1;
  }

  /** Hides edits from running processes while {@code value} is true. */
  void setSuspended(boolean value) {
    suspended = value;
    announceEdit();
  }
}
