package io.crosscut.admin.decision;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.message.DecisionProtocol.Operation;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.Refused;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Repeats an operation at every standby until {@code requiredCount} of them have performed it. */
final class QuorumCall<T extends Outcome> {
  static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(25);

  private final EventLoop loop;
  private final List<DecisionChannel> channels;
  private final Supplier<Operation> operationSupplier;
  private final Class<T> outcomeType;
  private final int requiredCount;
  private final List<T> outcomes = new ArrayList<>();
  private final Map<String, String> stateByNode = new TreeMap<>();
  private final Set<String> unreachableNodes = new HashSet<>();
  private final CompletableFuture<List<T>> result = new CompletableFuture<>();

  QuorumCall(
      EventLoop loop,
      List<DecisionChannel> channels,
      Supplier<Operation> operationSupplier,
      Class<T> outcomeType,
      int requiredCount) {
    this.loop = loop;
    this.channels = channels;
    this.operationSupplier = operationSupplier;
    this.outcomeType = outcomeType;
    this.requiredCount = requiredCount;
  }

  /**
   * Returns the outcomes. Fails with a {@link UsageException} on a refusal, and with a {@link
   * CatalogUnavailableException} after {@code timeout} or as soon as no quorum is reachable.
   */
  CompletableFuture<List<T>> collectOutcomes(Duration timeout) {
    for (DecisionChannel channel : channels) {
      stateByNode.put(channel.getName(), "no answer");
      sendOperation(channel);
    }
    loop.schedule(
        timeout.toNanos(),
        () ->
            failCall(
                "the standbys did not complete the request within " + timeout.toSeconds() + " s"));
    return result;
  }

  private void sendOperation(DecisionChannel channel) {
    if (!result.isDone()) {
      Operation operation = operationSupplier.get();
      boolean needsForwarding =
          operation.isLeaseOperation()
              && channels.stream().allMatch(other -> other.isConnected() == other.equals(channel));
      // Two unreachable nodes end a lease operation only after the third has tried to forward it.
      boolean mayAwaitForwarding = operation.isLeaseOperation() && !needsForwarding;
      channel.sendOperation(
          operation,
          needsForwarding,
          outcome -> acceptOutcome(channel, outcome, mayAwaitForwarding));
    }
  }

  private void acceptOutcome(DecisionChannel channel, Outcome outcome, boolean mayAwaitForwarding) {
    if (channel.isUnreachable()) {
      unreachableNodes.add(channel.getName());
    } else {
      unreachableNodes.remove(channel.getName());
    }
    switch (outcome) {
      case Refused(String reason) -> result.completeExceptionally(new UsageException(reason));
      case Unavailable(String reason) -> {
        stateByNode.put(channel.getName(), reason);
        loop.schedule(RETRY_DELAY_NANOS, () -> sendOperation(channel));
        if (unreachableNodes.size()
            >= (mayAwaitForwarding ? channels.size() : Math.min(QUORUM, channels.size()))) {
          failCall("the catalog needs two running standbys");
        }
      }
      default -> {
        stateByNode.put(channel.getName(), "done");
        outcomes.add(outcomeType.cast(outcome));
        if (outcomes.size() == requiredCount) {
          result.complete(List.copyOf(outcomes));
        }
      }
    }
  }

  private void failCall(String cause) {
    if (!result.isDone()) {
      result.completeExceptionally(
          new CatalogUnavailableException(
              stateByNode.entrySet().stream()
                  .map(node -> node.getKey() + ": " + node.getValue())
                  .collect(Collectors.joining("; ", cause + " (", ")"))));
    }
  }
}
