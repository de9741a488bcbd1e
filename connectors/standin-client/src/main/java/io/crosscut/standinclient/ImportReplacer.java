package io.crosscut.standinclient;

import io.crosscut.client.CausalContext;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.net.ClientThreads;
import io.crosscut.standinclient.wire.Reply.TokenRefusal;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * Lets a process continue after a service has refused an import of its context. The forged
 * timestamp can hide authentic ones, also those of its exporter, and only the present clocks of all
 * sources bound those.
 *
 * @param sessions a concurrent view, with one session for each server
 */
record ImportReplacer(
    ServiceDirectory directory, CausalContext context, Collection<ServerSession> sessions) {
  private static final long TIMEOUT_MS = 5_000;

  /** Fails, and keeps the imports, unless every source answers. */
  CompletableFuture<?> replaceImports(TokenRefusal refusal) {
    return context.replaceImports(refusal.token(), () -> readClocks(refusal.sources()));
  }

  private CompletableFuture<HybridTimestamp> readClocks(List<String> sources) {
    CausalContext replies = new CausalContext(directory.getClusterId(), directory.getTimeline());
    CompletableFuture<Void> checks =
        CompletableFuture.allOf(
            sessions.stream()
                .map(session -> session.checkProofs(replies, List.of()))
                .toArray(CompletableFuture<?>[]::new));
    ClientThreads.scheduleTimeout(
        checks, TIMEOUT_MS, () -> checks.completeExceptionally(new TimeoutException()));
    return checks.thenApply(
        unused -> {
          Set<String> unreadSources = new HashSet<>(sources);
          replies.listProofs().forEach(proof -> unreadSources.remove(proof.source()));
          if (!unreadSources.isEmpty()) {
            throw new IllegalStateException("no clock was read of " + unreadSources);
          }
          return replies.getTimestamp();
        });
  }
}
