package io.crosscut.historycheck.observer;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.EventLog;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.support.ClusterFile;
import io.crosscut.historycheck.support.InputException;
import io.crosscut.historycheck.support.Json;
import io.crosscut.historycheck.support.MonotonicClock;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A command that operates the backup from the observer's machine, and adds a log to its history.
 */
abstract class OperatorCommand implements Callable<Integer> {
  @Mixin ClusterFile cluster;
  @Mixin HistoryDirectory history;

  @Option(
      names = "--timeout-s",
      paramLabel = "SECONDS",
      defaultValue = "1800",
      description =
          "A restore, dump or move that takes longer has failed. Default: ${DEFAULT-VALUE}.")
  long timeoutSeconds;

  /** Returns the exit code. {@code events} is the observer's history so far. */
  abstract int recordOperations(CrosscutCli cli, List<Event> events, EventLog log)
      throws IOException, InterruptedException, ExecutionException;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (timeoutSeconds < 1) {
      throw new InputException("--timeout-s " + timeoutSeconds + " must be at least 1");
    }
    List<Event> events = history.readObservations();
    try (EventLog log =
        history.createLog(
            HistoryDirectory.OPERATOR_PREFIX + MonotonicClock.readMicros(),
            HistoryDirectory.getRunId(events))) {
      return recordOperations(new CrosscutCli(cluster.getPath(), /* niceness= */ 7), events, log);
    }
  }

  static Event reportEvent(EventLog log, Event event) {
    log.appendEvent(event);
    System.out.println(Json.MAPPER.writeValueAsString(event));
    return event;
  }
}
