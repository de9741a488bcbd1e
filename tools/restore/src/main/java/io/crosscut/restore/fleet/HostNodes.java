package io.crosscut.restore.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.process.Launcher;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.NodeSupervisor;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Futures;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.HostPlacement;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supervises the services, agents and coordinators of one host. They outlive a crash of this
 * process, and its successor adopts them. Thread-safe.
 */
final class HostNodes implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostNodes.class);
  private static final long POLL_INTERVAL_MS = 100;
  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(10);

  /** The backup's nodes start after the services, so that they do not delay the first write. */
  private static final Duration MAX_BACKUP_DELAY = Duration.ofSeconds(3);

  private final HostConfig host;
  private final Launcher launcher = new Launcher(Launcher.Lifetime.DETACHED);
  private final PrestartedNodes prestarted;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("supervisor").daemon().factory());
  private volatile @Nullable Timeline timeline;

  /** The nodes of one timeline directory. */
  private final class Timeline extends NodeSupervisor {
    final HostPlacement placement;
    final long createdAtNanos = System.nanoTime();
    final Map<LocalNode, Long> startedAtNanosByNode = new HashMap<>();
    volatile boolean areServicesReady;

    Timeline(Promotion promotion) throws IOException {
      super(host.getTimelineDirectory(promotion.timeline()), launcher);
      placement = requireNonNull(promotion.placement());
    }

    /** A source that was added after the promotion runs on the host whose table lists it. */
    @Override
    public boolean isOwnNode(LocalNode node) {
      String name = getPlacedName(getConfig(), node);
      return placement.findAddress(name).isPresent()
          ? placement.listNodeNames(host.name()).contains(name)
          : getConfig().getHost(host.name()).ports().containsKey(name);
    }

    void startStoppedNodes() throws IOException {
      boolean startsBackup =
          areServicesReady || System.nanoTime() - createdAtNanos > MAX_BACKUP_DELAY.toNanos();
      for (LocalNode node : startsBackup ? listNodes() : listSourceNodes()) {
        if (isOwnNode(node) && prestarted.releaseProcess(this, node)) {
          startedAtNanosByNode.put(node, System.nanoTime());
        }
        Long startedAtNanos = startedAtNanosByNode.get(node);
        if (isOwnNode(node)
            && findProcess(node).isEmpty()
            && (startedAtNanos == null
                || System.nanoTime() - startedAtNanos > RESTART_INTERVAL.toNanos())) {
          if (startedAtNanos != null) {
            LOGGER.warn("restarting a node: {}", describeCrash(node));
          }
          startedAtNanosByNode.put(node, System.nanoTime());
          startNodes(List.of(node));
        }
      }
    }
  }

  HostNodes(HostConfig host, Path hostConfigFile) {
    this.host = host;
    prestarted = new PrestartedNodes(host, hostConfigFile, launcher);
    var _ = thread.scheduleWithFixedDelay(this::superviseNodes, 0, POLL_INTERVAL_MS, MILLISECONDS);
  }

  private void superviseNodes() {
    Timeline current = timeline;
    try {
      if (current != null) {
        current.startStoppedNodes();
      }
    } catch (IOException | RuntimeException e) {
      // The executor would silently end the supervision.
      LOGGER.error("cannot start a node: {}", e.getMessage());
    }
  }

  /** See {@link HostMachine#prestartNodes}. Follows all earlier calls. */
  void prestartNodes(ClusterConfig production, int nextTimeline, Set<String> nodeNames) {
    thread.execute(
        () -> {
          try {
            prestarted.updateProcesses(
                nextTimeline,
                LocalNode.listNodes(production).stream()
                    .filter(node -> nodeNames.contains(getPlacedName(production, node)))
                    .toList());
          } catch (IOException e) {
            LOGGER.warn(
                "cannot prestart the nodes of timeline {}: {}", nextTimeline, e.getMessage());
          }
        });
  }

  /** An agent runs with its source. */
  private static String getPlacedName(ClusterConfig config, LocalNode node) {
    return node.role() == Role.AGENT ? config.getAgent(node.name()).source() : node.name();
  }

  /** Returns whether this object runs the node {@code name}. */
  boolean runsNode(String name) {
    Timeline current = timeline;
    return current != null && current.placement.listNodeNames(host.name()).contains(name);
  }

  /** Supervises the nodes of {@code promotion} from now on. Follows all earlier calls. */
  Future<?> startNodes(Promotion promotion) {
    return thread.submit(
        () -> {
          Timeline current = timeline;
          if (current == null || current.getConfig().getTimeline() != promotion.timeline()) {
            current = new Timeline(promotion);
            timeline = current;
          }
          current.startStoppedNodes();
          return null;
        });
  }

  /** Returns when this host's services accept requests, and fails if one exits before. */
  void awaitServices() throws IOException {
    Timeline current = timeline;
    if (current == null) {
      throw new IOException("the timeline has ended");
    }
    for (SourceConfig source : current.getConfig().sources()) {
      if (current.placement.listNodeNames(host.name()).contains(source.name())) {
        awaitService(current, source);
      }
    }
    current.areServicesReady = true;
    thread.execute(this::superviseNodes);
  }

  private static void awaitService(Timeline nodes, SourceConfig source) throws IOException {
    while (true) {
      try {
        Connectors.getByConfig(source).awaitService(nodes.getConfig(), source.name());
        return;
      } catch (IOException e) {
        LocalNode node =
            nodes.listSourceNodes().stream()
                .filter(other -> other.name().equals(source.name()))
                .findFirst()
                .orElseThrow(() -> e);
        if (nodes.findProcess(node).isEmpty()) {
          throw new IOException(nodes.describeCrash(node), e);
        }
        Futures.sleepFor(CONNECT_INTERVAL);
      }
    }
  }

  /** Stops the nodes of the timelines below {@code firstTimeline}. Follows all earlier calls. */
  Future<?> stopNodesBefore(int firstTimeline) {
    return thread.submit(
        () -> {
          Timeline current = timeline;
          if (current != null && current.getConfig().getTimeline() < firstTimeline) {
            timeline = null;
          }
          for (int ended = 2; ended < firstTimeline; ended++) {
            stopNodes(host.getTimelineDirectory(ended));
          }
        });
  }

  private void stopNodes(Path directory) {
    if (!Files.exists(directory.resolve(ConfigFiles.FILE_NAME))) {
      return;
    }
    try {
      NodeSupervisor nodes = new NodeSupervisor(directory, launcher);
      nodes.stopNodes(nodes.listNodes());
      nodes.deleteControlBlocks();
    } catch (IOException | RuntimeException e) {
      LOGGER.error("cannot stop the nodes in {}: {}", directory, e.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Stops the supervised nodes. */
  @Override
  public void close() {
    thread.close();
    Timeline current = timeline;
    if (current != null) {
      stopNodes(current.getDirectory());
    }
    launcher.close();
  }
}
