package io.crosscut.admin.decision;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.DecisionProtocol.ElectWithout;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Only the leader answers an operation on the catalog log. While one is unanswered and one catalog
 * node is unreachable, this asks the other two to elect a leader among themselves.
 */
final class ElectionRequester {
  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long MIN_BACKOFF_NANOS = SECONDS.toNanos(3);

  /** If the two cannot reach each other, each request leaves the log without a leader for 5 s. */
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(48);

  private final Platform platform;
  private final List<DecisionChannel> channels;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long nextRequestAtNanos;

  ElectionRequester(Platform platform, List<DecisionChannel> channels) {
    this.platform = platform;
    this.channels = channels;
    nextRequestAtNanos = platform.clock().getMonotonicNanos();
  }

  /** Requests elections as needed until {@code operation} completes. */
  void watchOperation(CompletableFuture<?> operation) {
    scheduleCheck(operation);
    var _ =
        operation.thenRun(
            () -> {
              backoffNanos = MIN_BACKOFF_NANOS;
              nextRequestAtNanos = platform.clock().getMonotonicNanos();
            });
  }

  private void scheduleCheck(CompletableFuture<?> operation) {
    platform
        .loop()
        .schedule(
            CHECK_INTERVAL_NANOS,
            () -> {
              if (!operation.isDone()) {
                requestElection();
                scheduleCheck(operation);
              }
            });
  }

  private void requestElection() {
    long nowNanos = platform.clock().getMonotonicNanos();
    List<DecisionChannel> voters = channels.stream().filter(DecisionChannel::isConnected).toList();
    if (voters.size() != QUORUM || nowNanos - nextRequestAtNanos < 0) {
      return;
    }
    nextRequestAtNanos = nowNanos + backoffNanos;
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    for (DecisionChannel excluded : channels) {
      if (!excluded.isConnected()) {
        ElectWithout request = new ElectWithout(excluded.getName());
        voters.forEach(voter -> voter.sendOperation(request, _ -> {}));
      }
    }
  }
}
