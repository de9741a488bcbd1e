package io.crosscut.historycheck.observer;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.EventLog;
import io.crosscut.historycheck.support.MonotonicClock;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;

/** Moves sources between replica groups, and records when they have arrived. */
@Command(
    name = "move",
    description =
        "Runs 'topology apply', and waits until each source is in the replica group that --config"
            + " assigns to it. Exits 1 if no source moves, or after --timeout-s.",
    footer = "%nExample:%n  promise-check move --config crosscut.toml --history history")
public final class MoveCommand extends OperatorCommand {
  private static final long POLL_INTERVAL_MS = 500;

  @Override
  int recordOperations(CrosscutCli cli, List<Event> events, EventLog log)
      throws IOException, InterruptedException {
    long startUs = MonotonicClock.readMicros();
    Set<String> sources = new TreeSet<>();
    while (MonotonicClock.readMicros() - startUs < TimeUnit.SECONDS.toMicros(timeoutSeconds)) {
      try {
        List<String> movingSources = cli.applyTopology();
        if (movingSources.isEmpty()) {
          reportEvent(
              log,
              new Event.Move(List.copyOf(sources), (MonotonicClock.readMicros() - startUs) / 1000));
          return sources.isEmpty() ? 1 : 0;
        }
        sources.addAll(movingSources);
      } catch (CrosscutCli.CommandFailedException exception) {
        System.err.println("promise-check: " + exception.getMessage());
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
    System.err.printf(
        "promise-check: sources %s are still moving after --timeout-s %d%n",
        sources, timeoutSeconds);
    return 1;
  }
}
