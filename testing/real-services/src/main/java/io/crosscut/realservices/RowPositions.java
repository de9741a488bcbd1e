package io.crosscut.realservices;

import io.crosscut.bench.workload.history.History;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgres.wal.TimelineHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Corrects the upper bounds of the rows that PostgreSQL acknowledged just before a failover. */
final class RowPositions {
  private RowPositions() {}

  /** Returns where the primary in {@code dataDirectory} has left each earlier timeline. */
  static NavigableSet<Long> readForkLsns(Path dataDirectory) throws IOException {
    Path walDirectory = dataDirectory.resolve("pg_wal");
    String newestFile =
        new SystemDisk()
            .listNames(walDirectory).stream()
                .filter(name -> name.endsWith(".history"))
                .max(String::compareTo)
                .orElse(null);
    NavigableSet<Long> forkLsns = new TreeSet<>();
    if (newestFile != null) {
      TimelineHistory.parseFile(0, Files.readString(walDirectory.resolve(newestFile)))
          .forks()
          .forEach(fork -> forkLsns.add(fork.lsn()));
    }
    return forkLsns;
  }

  /**
   * The position after a commit can include other sessions' WAL that the failover discarded. An
   * acknowledged commit must precede the fork, so every marker of the next timeline must have it.
   */
  static void limitToForks(History history, NavigableSet<Long> forkLsns) {
    for (int write = 0; write < history.getWriteCount(); write++) {
      if (history.isAcknowledged(write) && !history.getOperation(write).isOnObjects()) {
        // The two bounds of a message or an offset commit are equal.
        Long forkLsn = forkLsns.higher(history.getPosition(write));
        if (forkLsn != null && forkLsn < history.getMaxPosition(write)) {
          history.setPositions(write, history.getPosition(write), forkLsn);
        }
      }
    }
  }
}
