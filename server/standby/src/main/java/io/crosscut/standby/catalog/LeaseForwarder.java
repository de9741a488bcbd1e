package io.crosscut.standby.catalog;

import io.crosscut.admin.decision.DecisionChannel;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.DecisionProtocol.Operation;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Passes the lease operations of a command that reaches only this node to the catalog's leader. */
final class LeaseForwarder {
  private final Platform platform;
  private final List<StandbyConfig> peers;
  private final Hello hello;

  /** Opened for the first operation. */
  private List<DecisionChannel> channels = List.of();

  LeaseForwarder(Platform platform, List<StandbyConfig> peers, Hello hello) {
    this.platform = platform;
    this.peers = peers;
    this.hello = hello;
  }

  /** Sends {@code operation} to both peers, of which only a leader performs it. */
  void forwardOperation(Operation operation, Consumer<Outcome> callback) {
    if (channels.isEmpty()) {
      channels =
          peers.stream().map(peer -> new DecisionChannel(platform, peer, hello, () -> 0)).toList();
    }
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    var _ = result.thenAccept(callback);
    AtomicInteger pendingCount = new AtomicInteger(channels.size());
    for (DecisionChannel channel : channels) {
      channel.sendOperation(
          operation,
          outcome -> {
            if (!(outcome instanceof Unavailable)) {
              result.complete(outcome);
            } else if (pendingCount.decrementAndGet() == 0) {
              result.complete(new Unavailable("is not the catalog's leader, and reaches none"));
            }
          });
    }
  }
}
