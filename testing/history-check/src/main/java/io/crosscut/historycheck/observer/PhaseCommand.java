package io.crosscut.historycheck.observer;

import io.crosscut.historycheck.history.PhaseKind;
import io.crosscut.historycheck.support.Datagram.PhaseNotice;
import io.crosscut.historycheck.support.DatagramPort;
import io.crosscut.historycheck.support.InputException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Tells the observer which faults are being injected. */
@Command(
    name = "phase",
    description =
        "Starts a phase of the run, which lasts until the next one. Its kind decides which"
            + " freshness and latency checks apply.",
    footer = "%nExample:%n  promise-check phase --observer dr-0:7900 backup_fault kill-leader")
public final class PhaseCommand implements Callable<Integer> {
  @Option(
      names = "--observer",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The observer's UDP address.")
  InetSocketAddress observer;

  @Option(
      names = "--blocked",
      split = ",",
      paramLabel = "STREAM",
      description =
          "Streams whose host is down or cut off for the whole phase. Status must name them.")
  List<String> blockedStreams = new ArrayList<>();

  @Option(
      names = "--broken",
      split = ",",
      paramLabel = "STREAM",
      description = "For source_break: all streams of the source that loses writes.")
  List<String> brokenStreams = new ArrayList<>();

  @Parameters(
      index = "0",
      paramLabel = "KIND",
      description =
          "normal, backup_fault, service_fault, backup_outage, quorum_loss, source_break or other.")
  PhaseKind kind;

  @Parameters(index = "1", paramLabel = "NAME", description = "The phase's label in the verdict.")
  String name;

  @Override
  public Integer call() throws IOException {
    if (brokenStreams.isEmpty() == (kind == PhaseKind.SOURCE_BREAK)) {
      throw new InputException(
          "--broken is required for KIND source_break, and invalid for others");
    }
    try (var port = new DatagramPort(new InetSocketAddress(0))) {
      port.callObserver(new PhaseNotice(name, kind, blockedStreams, brokenStreams), observer);
    }
    return 0;
  }
}
