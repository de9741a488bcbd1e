package io.crosscut.standinclient;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;

import io.crosscut.client.CausalContext;
import io.crosscut.client.WriteProof;
import java.io.Closeable;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Presents the proofs of a process's context to their servers, also while the application is idle.
 * The proofs that a log contains are replaced by the end of that log. One that it lacks stays in
 * the context, and is evidence of lost writes for the server. See journal/client-evidence.md.
 */
final class ProofRefresher implements Closeable {
  private static final long TICK_INTERVAL_MS = 25;
  private static final int TICKS_PER_REFRESH = 40;

  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread thread = new Thread(task, "standin-client-proofs");
            thread.setDaemon(true);
            return thread;
          });

  private final ServiceDirectory directory;
  private final CausalContext context;
  private final Collection<ServerSession> sessions;
  private final Set<ServerSession> busySessions = ConcurrentHashMap.newKeySet();
  private final Future<?> ticks;
  private long tickCount;

  /** {@code sessions} is a concurrent view, with one session for each server. */
  ProofRefresher(
      ServiceDirectory directory, CausalContext context, Collection<ServerSession> sessions) {
    this.directory = directory;
    this.context = context;
    this.sessions = sessions;
    ticks =
        TIMER.scheduleWithFixedDelay(
            this::runTick, TICK_INTERVAL_MS, TICK_INTERVAL_MS, MILLISECONDS);
  }

  private void runTick() {
    RunningClock.PROCESS.recordTick();
    try {
      refreshDueProofs();
    } catch (RuntimeException | Error e) {
      // TIMER would cancel all later ticks, which also stops the clock of every timeout.
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }

  private void refreshDueProofs() {
    boolean isDue = ++tickCount % TICKS_PER_REFRESH == 0;
    if (!isDue && !context.needsFewerProofs()) {
      return;
    }
    Map<String, List<WriteProof>> proofsBySource =
        context.listProofs().stream().collect(groupingBy(WriteProof::source));
    Set<String> unlocatedSources = new HashSet<>(proofsBySource.keySet());
    sessions.forEach(session -> unlocatedSources.remove(session.findSource()));
    for (ServerSession session : sessions) {
      String source = session.findSource();
      List<WriteProof> proofs = proofsBySource.getOrDefault(source, List.of());
      // An imported proof can name a server that this client has not used. Any reply has its name.
      if (source == null ? !unlocatedSources.isEmpty() : proofs.size() > (isDue ? 0 : 1)) {
        refreshProofs(session, proofs);
      }
    }
  }

  /** After a failure the proofs stay in the context, so a later tick presents them again. */
  private void refreshProofs(ServerSession session, List<WriteProof> proofs) {
    if (!busySessions.add(session)) {
      return;
    }
    CausalContext reply = new CausalContext(directory.getClusterId(), directory.getTimeline());
    CompletableFuture<?> unused =
        CompletableFuture.completedFuture(proofs)
            // An exception of checkProofs must also release the session.
            .thenCompose(presented -> session.checkProofs(reply, presented))
            .thenAccept(
                contained ->
                    reply
                        .listProofs()
                        .forEach(
                            end -> context.replaceProofs(contained, reply.getTimestamp(), end)))
            .whenComplete((result, failure) -> busySessions.remove(session));
  }

  @Override
  public void close() {
    ticks.cancel(false);
  }
}
