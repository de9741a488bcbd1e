package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.backlog.ObsoleteBlob;
import io.crosscut.standin.backlog.TrimmableState;
import io.crosscut.standin.backlog.Trimmer;
import io.crosscut.standin.log.ClientEvidence;
import io.crosscut.standin.log.CommitLog;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Admits streams and trims the log of one run of a {@link ModelService}, with the production code.
 */
final class ServiceMaintenance implements TrimmableState {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final Platform platform;
  private final StandinConfig standin;
  private final CommitLog log;
  private final ClientEvidence evidence;
  private final Supplier<FlushedState> visibleState;
  private final BooleanSupplier hasAgent;
  private final ExpectedSource source;
  private final Trimmer trimmer;
  private final Worker thread;
  private final Worker checkThread;
  private FlushedState flushedState;

  ServiceMaintenance(
      Platform platform,
      StandinConfig standin,
      CommitLog log,
      ClientEvidence evidence,
      FlushedState flushedState,
      Supplier<FlushedState> visibleState,
      BooleanSupplier hasAgent,
      ExpectedSource source,
      Worker checkThread) {
    this.source = source;
    this.checkThread = checkThread;
    this.platform = platform;
    this.standin = standin;
    this.log = log;
    this.evidence = evidence;
    this.flushedState = flushedState;
    this.visibleState = visibleState;
    this.hasAgent = hasAgent;
    trimmer = new Trimmer(platform.clock(), platform.disk(), standin.dataDirectory(), log, this);
    thread = platform.loop().createWorker("maintenance");
  }

  void runRepeatedly() {
    boolean backedUp = hasAgent.getAsBoolean();
    thread.submit(
        () -> {
          log.serveStreams(
              backedUp ? standin.streams().size() : ClusterLayout.ONE_GROUP.streamsPerSource(),
              backedUp);
          trimmer.trimBacklog(backedUp, standin.getBacklogLimitBytes());
          evidence.storeSavedEpoch();
          return true;
        },
        _ -> repairLostWritesFile());
  }

  /**
   * Uses the thread of the clients' checks. Simulated threads share one of the JVM, so the monitor
   * of {@link ClientEvidence} would not exclude them.
   */
  private void repairLostWritesFile() {
    Runnable scheduleNextRun = () -> platform.loop().schedule(INTERVAL_NANOS, this::runRepeatedly);
    if (!source.receivesEvidence) {
      scheduleNextRun.run();
      return;
    }
    checkThread.submit(
        () -> {
          evidence.repairLostWritesFile();
          return true;
        },
        _ -> scheduleNextRun.run());
  }

  @Override
  public long readDurablePosition() {
    return flushedState.checkpoint().position();
  }

  @Override
  public void flushState() throws IOException {
    FlushedState state = visibleState.get();
    state.write(platform.disk(), standin.dataDirectory());
    flushedState = state;
  }

  /** The trimmer calls this whenever it measures the backlog from {@code position}. */
  @Override
  public long readObsoleteBytes(long position) {
    if (log.getCheckpoint().position() - position > standin.getBacklogLimitBytes()) {
      source.allowCause(Generation.Cause.BACKLOG_DROPPED);
      // A log that is trimmed before the first marker looks like existing data.
      source.allowCause(Generation.Cause.EXISTING_DATA);
    }
    return 0;
  }

  @Override
  public void scanObsoleteBlobs(
      long startPosition, long endPosition, ObsoleteBlob.Visitor visitor) {}

  @Override
  public void removeObsoleteBlob(ObsoleteBlob blob) {}
}
