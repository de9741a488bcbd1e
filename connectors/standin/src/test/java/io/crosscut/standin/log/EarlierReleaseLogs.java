package io.crosscut.standin.log;

import io.crosscut.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;

/** Changes a stopped service's directory into one that release 2.0.0 could have written. */
public final class EarlierReleaseLogs {
  private EarlierReleaseLogs() {}

  /** Stores the runs without {@link LogHistory.Run#countsUntrackedWrites}. */
  public static void downgradeHistory(Disk disk, Path dataDirectory) throws IOException {
    LogHistory history = LogHistory.read(disk, dataDirectory).orElseThrow();
    LogHistory.getFile(disk, dataDirectory)
        .writeValue(
            new LogHistory(
                history.runs().stream()
                    .map(run -> new LogHistory.Run(run.startPosition(), run.id()))
                    .toList(),
                history.trimPosition()));
  }
}
