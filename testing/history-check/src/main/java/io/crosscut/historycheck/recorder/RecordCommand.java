package io.crosscut.historycheck.recorder;

import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.historycheck.history.Event.ClockProbe;
import io.crosscut.historycheck.history.Event.Confirmation;
import io.crosscut.historycheck.history.EventLog;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.support.ClusterFile;
import io.crosscut.historycheck.support.Datagram.ClockQuery;
import io.crosscut.historycheck.support.Datagram.Handoff;
import io.crosscut.historycheck.support.Datagram.ObserverAnswer;
import io.crosscut.historycheck.support.DatagramPort;
import io.crosscut.historycheck.support.InputException;
import io.crosscut.historycheck.support.LoopGroup;
import io.crosscut.historycheck.support.MonotonicClock;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the recording clients of one machine. */
@Command(
    name = "record",
    description =
        "Sends causal chains to the three services, and records each request and reply. Run it on"
            + " several machines of the primary region.",
    footer =
        "%nExample:%n  promise-check record --config crosscut.toml --history history --name a \\%n "
            + "   --observer dr-0:7900 --listen 0.0.0.0:7901 --peer app-1:7901")
public final class RecordCommand implements Callable<Integer> {
  private static final int PAYER_COUNT = 4;
  private static final int AUDITOR_COUNT = 2;
  private static final int RECEIVER_COUNT = 2;
  private static final long CLOCK_PROBE_INTERVAL_MS = 200;

  /** Outlasts an outage, so that the tokens of lost writes get a verdict. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  private static final double CONSUMER_POLLS_PER_SECOND = 200;

  @Mixin ClusterFile cluster;
  @Mixin HistoryDirectory history;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Letters and digits that no other recorder of the run uses.")
  String name;

  @Option(
      names = "--observer",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The observer's UDP address.")
  InetSocketAddress observer;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The UDP address for token hand-offs and the observer's answers.")
  InetSocketAddress listenAddress;

  @Option(
      names = "--peer",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The recorders that receive this one's tokens.")
  List<InetSocketAddress> peers;

  @Option(
      names = "--rate",
      paramLabel = "COUNT",
      defaultValue = "20",
      description = "Payments a second, each of about 20 operations. Default: ${DEFAULT-VALUE}.")
  double rate;

  @Option(
      names = "--duration-s",
      paramLabel = "SECONDS",
      defaultValue = "3600",
      description = "Stops after this time. A signal is safe too. Default: ${DEFAULT-VALUE}.")
  long durationSeconds;

  @Option(
      names = "--trust",
      paramLabel = "FILE",
      description =
          "The cluster's trust.pem. With it, each chain's token is awaited at the standbys'"
              + " wait_address.")
  @Nullable Path trustFile;

  private final LoopGroup loops = new LoopGroup();
  private final BlockingQueue<Handoff> handoffs = new ArrayBlockingQueue<>(64);
  private final List<StandinClient> clients = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (!name.matches("[A-Za-z0-9]{1,32}")) {
      throw new InputException("--name '" + name + "' is invalid; use 1 to 32 letters and digits");
    }
    if (!(rate > 0)) {
      throw new InputException("--rate " + rate + " is invalid; use a positive number");
    }
    ServiceDirectory directory = cluster.readServiceDirectory();
    SavedCutClient backup = trustFile == null ? null : cluster.createSavedCutClient(trustFile);
    try (var port = new DatagramPort(listenAddress)) {
      String runId =
          port.callObserver(new ClockQuery(MonotonicClock.readMicros()), observer).runId();
      try (EventLog log = history.createLog(HistoryDirectory.RECORDER_PREFIX + name, runId)) {
        loops.startLoop("datagrams", () -> handleDatagram(port, log, runId));
        loops.startLoop(
            "clock",
            () -> {
              port.sendDatagram(new ClockQuery(MonotonicClock.readMicros()), observer);
              Thread.sleep(CLOCK_PROBE_INTERVAL_MS);
            });
        startSessions(
            new CausalChains(
                runId,
                directory,
                session -> {
                  if (backup != null) {
                    startWait(backup, session, log);
                  }
                }),
            handoff -> port.sendDatagram(handoff, peers.get(CausalChains.drawIndex(peers.size()))),
            () -> {
              clients.add(new StandinClient(directory));
              return new RecordingSession(
                  clients.getLast(), log, runId, name + "-" + clients.size());
            });
        loops.runFor(durationSeconds);
      } finally {
        clients.forEach(StandinClient::close);
      }
    }
    return 0;
  }

  private void handleDatagram(DatagramPort port, EventLog log, String runId) throws IOException {
    switch (port.receiveDatagram()) {
      case DatagramPort.Delivery(ObserverAnswer answer, _) when answer.runId().equals(runId) ->
          log.appendEvent(
              new ClockProbe(answer.sentUs(), answer.observerUs(), MonotonicClock.readMicros()));
      case DatagramPort.Delivery(Handoff handoff, _) when handoff.runId().equals(runId) ->
          handoffs.offer(handoff);
      case null, default -> {}
    }
  }

  /** Records only a confirmation, because a failed wait promises nothing. */
  private static void startWait(SavedCutClient backup, RecordingSession session, EventLog log) {
    Handoff handoff = session.exportHandoff();
    List<String> namedIds = session.getChainOperationIds();
    var _ =
        backup
            .awaitSavedAsync(handoff.token(), WAIT_TIMEOUT)
            .thenAccept(
                cut ->
                    log.appendEvent(
                        new Confirmation(
                            handoff.operationId(),
                            MonotonicClock.readMicros(),
                            cut.epoch(),
                            namedIds)));
  }

  private void startSessions(
      CausalChains chains,
      Consumer<Handoff> handoffSender,
      Supplier<RecordingSession> sessionFactory) {
    for (int index = 0; index < PAYER_COUNT; index++) {
      RecordingSession session = sessionFactory.get();
      startChain(rate / PAYER_COUNT, () -> chains.runPayment(session, handoffSender));
    }
    for (int index = 0; index < AUDITOR_COUNT; index++) {
      RecordingSession session = sessionFactory.get();
      startChain(rate / AUDITOR_COUNT, () -> chains.runAudit(session));
    }
    for (int index = 0; index < RECEIVER_COUNT; index++) {
      RecordingSession session = sessionFactory.get();
      startChain(Double.POSITIVE_INFINITY, () -> chains.continuePayment(session, handoffs.take()));
    }
    for (int partition : chains.getPartitions()) {
      startChain(CONSUMER_POLLS_PER_SECOND, chains.createConsumer(sessionFactory.get(), partition));
    }
  }

  /** Repeats {@code chain} at random intervals, so that it has no fixed phase within an epoch. */
  private void startChain(double chainsPerSecond, LoopGroup.Task chain) {
    loops.startLoop(
        "session",
        () -> {
          long nextStartUs =
              MonotonicClock.readMicros()
                  + (long) (ThreadLocalRandom.current().nextDouble(2e6) / chainsPerSecond);
          try {
            chain.runOnce();
          } catch (RecordingSession.ChainAbortedException exception) {
            System.err.println("promise-check: chain aborted by " + exception.getCause());
          }
          TimeUnit.MICROSECONDS.sleep(nextStartUs - MonotonicClock.readMicros());
        });
  }
}
