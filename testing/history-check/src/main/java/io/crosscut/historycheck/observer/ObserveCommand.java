package io.crosscut.historycheck.observer;

import io.crosscut.historycheck.history.Event.Phase;
import io.crosscut.historycheck.history.Event.Retention;
import io.crosscut.historycheck.history.EventLog;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.support.ClusterFile;
import io.crosscut.historycheck.support.Datagram.ClockQuery;
import io.crosscut.historycheck.support.Datagram.ObserverAnswer;
import io.crosscut.historycheck.support.Datagram.PhaseNotice;
import io.crosscut.historycheck.support.DatagramPort;
import io.crosscut.historycheck.support.LoopGroup;
import io.crosscut.historycheck.support.MonotonicClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Records what the backup announces, and serves the run's reference clock. */
@Command(
    name = "observe",
    description =
        "Starts a run, and records the status and the cuts that the backup announces. Run it beside"
            + " the standbys, on a machine that does not fail.",
    footer =
        "%nExample:%n  promise-check observe --config crosscut.toml --history history \\%n   "
            + " --listen 0.0.0.0:7900")
public final class ObserveCommand implements Callable<Integer> {
  private static final int WATCHER_COUNT = 2;
  private static final long WATCHER_RESTART_DELAY_MS = 500;

  @Mixin ClusterFile cluster;
  @Mixin HistoryDirectory history;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The UDP address for clock queries and phases.")
  InetSocketAddress listenAddress;

  @Option(
      names = "--duration-s",
      paramLabel = "SECONDS",
      defaultValue = "7200",
      description = "Stops after this time. A signal is safe too. Default: ${DEFAULT-VALUE}.")
  long durationSeconds;

  @Option(
      names = "--no-backup",
      description = "Records only phases, to measure the write latency of services without backup.")
  boolean withoutBackup;

  private final String runId = "pc%08x-".formatted(ThreadLocalRandom.current().nextInt());
  private @Nullable PhaseNotice currentPhase;

  @Override
  public Integer call() throws IOException {
    Long retentionSeconds = cluster.readRetentionSeconds();
    try (var port = new DatagramPort(listenAddress);
        EventLog log = history.createLog(HistoryDirectory.OBSERVER, runId)) {
      if (retentionSeconds != null) {
        log.appendEvent(new Retention(retentionSeconds));
      }
      var loops = new LoopGroup();
      loops.startLoop("datagrams", () -> answerDatagram(port, log));
      if (!withoutBackup) {
        startWatching(loops, log);
      }
      loops.runFor(durationSeconds);
    }
    return 0;
  }

  private void startWatching(LoopGroup loops, EventLog log) {
    var cli = new CrosscutCli(cluster.getPath(), /* niceness= */ 15);
    loops.startLoop("cuts", new CutRecorder(cli, log)::recordNewCuts);
    for (int index = 0; index < WATCHER_COUNT; index++) {
      int watcher = index;
      loops.startLoop(
          "watcher",
          () -> {
            Thread.sleep(WATCHER_RESTART_DELAY_MS);
            long startUs = MonotonicClock.readMicros();
            StatusWatcher.readLines(cli.startStatusWatch(), watcher, startUs, log::appendEvent);
          });
    }
  }

  private void answerDatagram(DatagramPort port, EventLog log) throws IOException {
    DatagramPort.Delivery delivery = port.receiveDatagram();
    long timeUs = MonotonicClock.readMicros();
    switch (delivery) {
      case DatagramPort.Delivery(ClockQuery query, SocketAddress sender) ->
          port.sendDatagram(new ObserverAnswer(runId, query.sentUs(), timeUs), sender);
      case DatagramPort.Delivery(PhaseNotice notice, SocketAddress sender) -> {
        if (!notice.equals(currentPhase)) {
          currentPhase = notice;
          log.appendEvent(
              new Phase(
                  timeUs,
                  notice.name(),
                  notice.kind(),
                  notice.blockedStreams(),
                  notice.brokenStreams()));
        }
        port.sendDatagram(new ObserverAnswer(runId, 0, timeUs), sender);
      }
      case null, default -> {}
    }
  }
}
