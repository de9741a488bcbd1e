package io.crosscut.protocol.epoch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Futures;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.ChangeDeferred;
import io.crosscut.protocol.message.TopologyProtocol.ChangeRefused;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.transport.SystemEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request of an operator to the coordinators' leader, repeated until it is committed. */
public final class TopologyClient {
  /** The topology when the leader first answered, and once it contains the change. */
  public record Result(Topology before, Topology after) {}

  /** Derives a change from the present topology, or throws {@link UsageException}. */
  @FunctionalInterface
  public interface ChangeFactory {
    Optional<TopologyChange> createChange(Topology topology);
  }

  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final ChangeFactory factory;
  private final Map<String, Dialer> dialersByCoordinator = new LinkedHashMap<>();

  /**
   * The epoch of each coordinator's latest topology. It can decrease, because the loss of all
   * coordinator disks also loses a topology that no agent has stored.
   */
  private final Map<String, Long> topologyEpochsByCoordinator = new HashMap<>();

  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private Topology initialTopology = Topology.NONE;
  private @Nullable TopologyChange change;
  private List<String> absentAgents = List.of();

  private TopologyClient(ChangeFactory factory) {
    this.factory = factory;
  }

  /** Adds the sources and appended streams of {@code config}. See {@link #commitChange}. */
  public static Result applyConfig(ClusterConfig config, Duration timeout) throws IOException {
    return commitChange(config, timeout, _ -> Optional.of(DefineSources.fromConfig(config)));
  }

  /**
   * Blocks until the change is committed, or without a change until the leader has answered.
   *
   * @throws UsageException if the change is invalid
   * @throws IOException after {@code timeout}; the change may have been committed
   */
  public static Result commitChange(ClusterConfig config, Duration timeout, ChangeFactory factory)
      throws IOException {
    try (SystemEventLoop loop = new SystemEventLoop()) {
      Platform platform = loop.createOperatorPlatform(config);
      return Futures.awaitResult(
          CompletableFuture.completedFuture(factory)
              .thenComposeAsync(_ -> submitChange(platform, config, timeout, factory), loop));
    }
  }

  /** Starts {@link #commitChange} without blocking. Call it on the event loop. */
  public static CompletableFuture<Result> submitChange(
      Platform platform, ClusterConfig config, Duration timeout, ChangeFactory factory) {
    TopologyClient client = new TopologyClient(factory);
    for (CoordinatorConfig coordinator : config.coordinators()) {
      client.dialersByCoordinator.put(
          coordinator.name(),
          new Dialer(
              platform,
              Endpoint.ofCoordinator(coordinator.name(), coordinator.address()),
              Hello.createOperator(config),
              message -> client.handleMessage(coordinator.name(), message)));
    }
    client.repeatChange(platform.loop());
    platform
        .loop()
        .schedule(
            timeout.toNanos(),
            () ->
                client.result.completeExceptionally(
                    new IOException(client.describeTimeout(timeout))));
    return client.result.whenComplete(
        (_, _) -> client.dialersByCoordinator.values().forEach(Dialer::close));
  }

  private void repeatChange(EventLoop loop) {
    if (change != null) {
      for (Map.Entry<String, Dialer> entry : dialersByCoordinator.entrySet()) {
        long topologyEpoch =
            topologyEpochsByCoordinator.getOrDefault(entry.getKey(), initialTopology.epoch());
        TopologyChange request =
            change instanceof DefineSources definition
                ? new DefineSources(definition.sources(), topologyEpoch)
                : change;
        entry.getValue().send(new ChangeTopology(request));
      }
    }
    if (!result.isDone()) {
      loop.schedule(RETRY_INTERVAL_NANOS, () -> repeatChange(loop));
    }
  }

  private void handleMessage(String coordinator, Message message) {
    try {
      switch (message) {
        case TopologyUpdate(Topology topology) -> handleTopology(coordinator, topology);
        case ChangeDeferred(List<String> agents) -> absentAgents = agents;
        case ChangeRefused(String reason) -> throw new UsageException(reason);
        default -> {}
      }
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private void handleTopology(String coordinator, Topology topology) {
    topologyEpochsByCoordinator.put(coordinator, topology.epoch());
    if (initialTopology.equals(Topology.NONE)) {
      initialTopology = topology;
      change = factory.createChange(topology).orElse(null);
    }
    if (change == null
        || topology
            .applyChange(change, topology.timeline(), topology.epoch() + 1)
            .equals(topology)) {
      result.complete(new Result(initialTopology, topology));
    }
  }

  private String describeTimeout(Duration timeout) {
    if (!absentAgents.isEmpty()) {
      return "the new agents "
          + absentAgents
          + " did not connect within "
          + timeout.toMillis()
          + " ms; start them and their stand-ins, then repeat the command";
    }
    return "no coordinator confirmed the request within "
        + timeout.toMillis()
        + " ms; "
        + dialersByCoordinator.values().stream()
            .flatMap(dialer -> dialer.getRefusal().stream())
            .findFirst()
            .map(reason -> "one refuses the connection, because " + reason)
            .orElse(
                "check with 'crosscut status' that two coordinators and all agents run, then repeat"
                    + " the command");
  }
}
