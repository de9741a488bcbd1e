package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.run.BackgroundTasks.Task;
import io.crosscut.bench.run.BackupObserver;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The topology changes for which the runner acts as the operator. Each is tried until the load
 * ends.
 */
final class OperatorActions {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  @FunctionalInterface
  private interface Attempt {
    boolean runAttempt() throws IOException, InterruptedException;
  }

  private final FaultContext context;

  OperatorActions(FaultContext context) {
    this.context = context;
  }

  Task addPartitions(AppliedFault applied) throws IOException, InterruptedException {
    LocalCluster cluster = context.cluster();
    String prefix = "queue/" + applied.getFault().topic() + "/";
    for (int index = 0; index < requireNonNullElse(applied.getFault().count(), 1); index++) {
      String stream =
          ServiceDirectory.formatAddedStream(
              prefix,
              (int) context.streams().stream().filter(name -> name.startsWith(prefix)).count());
      cluster
          .getServices()
          .addPartition(cluster, requireNonNull(applied.getFault().topic()), stream);
      context.streams().add(stream);
    }
    return () -> {
      if (repeatAttempt(this::applyConfig)) {
        applied.markUndone();
      } else {
        context
            .skipped()
            .addItem(
                "traffic of " + applied.getFault().formatLabel(),
                "the partitions were not served by the end of load");
      }
    };
  }

  Task addGroup(AppliedFault applied) throws FaultNotApplicableException, IOException {
    if (!context.hasBackup()) {
      throw new FaultNotApplicableException("the cluster has no backup");
    }
    List<LocalNode> nodes = context.cluster().addGroup();
    applied.addNodes(nodes);
    if (context.observer() != null) {
      context.observer().updateConfig(context.cluster().getConfig());
    }
    HostEmulation.prepareHosts(
        context.effects(),
        nodes.stream().map(node -> context.cluster().getConfig().getNode(node.name())).toList(),
        context.workload());
    context.cluster().startNodes(nodes);
    return applied::markUndone;
  }

  /** The fault lasts until the target group saves the new cuts of the sources on {@code hosts}. */
  Task moveSources(AppliedFault applied, List<String> hosts)
      throws FaultNotApplicableException, IOException {
    LocalCluster cluster = context.cluster();
    int group = requireNonNull(applied.getFault().group());
    List<String> sources =
        hosts.stream().filter(host -> cluster.getConfig().findAgentOf(host).isPresent()).toList();
    if (cluster.getConfig().listStandbys(group).isEmpty()) {
      throw new FaultNotApplicableException("the cluster has no replica group " + group);
    }
    if (sources.isEmpty()) {
      throw new FaultNotApplicableException("the target is not on a source host");
    }
    for (String source : sources) {
      // The runner cannot know when the responsibility changes, so only the catalog is certainly
      // needed.
      context.nodeFaults().setRequiredGroup(source, ClusterConfig.CATALOG_GROUP);
      cluster.setGroup(source, group);
    }
    return () -> {
      if (context
          .exchange()
          .shareValue(
              "moved-" + applied.getIndex(),
              Boolean.class,
              () -> repeatAttempt(() -> advanceMoves(sources)))) {
        applied.markUndone();
      } else {
        context
            .skipped()
            .addItem(
                "end of " + applied.getFault().formatLabel(),
                "the move had not finished by the end of load");
      }
    };
  }

  /** Returns whether each of {@code sources} has reached the group that the configuration names. */
  private synchronized boolean advanceMoves(List<String> sources) throws IOException {
    List<SourceHistory> histories =
        TopologyClient.applyConfig(context.cluster().getConfig(), REQUEST_TIMEOUT)
            .after()
            .listCurrentSources()
            .stream()
            .filter(history -> sources.contains(history.getName()))
            .toList();
    if (histories.stream().anyMatch(history -> history.placement().isMoving())) {
      return false;
    }
    histories.forEach(
        history ->
            context
                .nodeFaults()
                .setRequiredGroup(history.getName(), history.placement().getGroup()));
    return true;
  }

  /** Requests a new base of {@code source} once the backup has reported it as diverged. */
  void reseedAfterDivergence(String source) throws InterruptedException {
    BackupObserver observer = context.observer();
    if (observer != null) {
      repeatAttempt(
          () ->
              observer
                      .findLatestStatus()
                      .filter(status -> status.state() == ClusterStatus.State.DIVERGED)
                      .isPresent()
                  && requestReseed(source));
    }
  }

  private synchronized boolean applyConfig() throws IOException, InterruptedException {
    ClusterConfig config = context.cluster().getConfig();
    if (context.observer() != null) {
      var _ = TopologyClient.applyConfig(config, REQUEST_TIMEOUT);
    }
    if (context.generator() != null) {
      context
          .generator()
          .addPartitions(context.cluster().getServices().readDirectory(config), REQUEST_TIMEOUT);
    }
    return true;
  }

  private boolean requestReseed(String source) throws IOException {
    TopologyClient.Result result =
        TopologyClient.commitChange(
            context.cluster().getConfig(),
            REQUEST_TIMEOUT,
            topology ->
                topology
                    .findSource(topology.timeline(), source)
                    .filter(history -> history.state() == SourceHistory.State.DIVERGED)
                    .map(TopologyChange.RequestReseed::fromHistory));
    return !result.after().equals(result.before());
  }

  /** Returns whether {@code attempt} succeeded. */
  private boolean repeatAttempt(Attempt attempt) throws InterruptedException {
    while (context.isLoadRunning()) {
      try {
        if (attempt.runAttempt()) {
          return true;
        }
      } catch (IOException _) {
        // A fault has stopped a node that the change needs.
      }
      Thread.sleep(RETRY_INTERVAL);
    }
    return false;
  }
}
