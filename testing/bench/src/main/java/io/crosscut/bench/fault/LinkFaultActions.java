package io.crosscut.bench.fault;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.emulation.HostEffect;
import io.crosscut.bench.link.LinkRequest;
import io.crosscut.bench.link.LinkSettings;
import io.crosscut.bench.run.BackgroundTasks.Task;
import io.crosscut.bench.run.SkippedItems;
import io.crosscut.bench.workload.Schedule.Fault;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.LinkConfig;
import io.crosscut.protocol.config.NodeConfig;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The faults of the link. Where they overlap, the latest that sets a key decides it. Thread-safe.
 */
final class LinkFaultActions {
  private final FaultContext context;
  private final Map<AppliedFault, LinkRequest> activeChanges = new LinkedHashMap<>();

  LinkFaultActions(FaultContext context) {
    this.context = context;
  }

  Task changeLink(AppliedFault applied) throws FaultNotApplicableException, IOException {
    Fault fault = applied.getFault();
    // A rate of 0 and total loss both mean that nothing crosses.
    boolean takesDown =
        Objects.equals(fault.mbitS(), 0.0) || Objects.equals(fault.lossPercent(), 100.0);
    if (takesDown && context.hasBackup() && context.cluster().getConfig().link() == null) {
      return partitionRegions(applied);
    }
    requireLink();
    context
        .skipped()
        .addPacketSettings(
            fault.lossPercent(),
            fault.mtu(),
            fault.reorderPercent(),
            key -> key + " of " + fault.formatLabel());
    Boolean up = (fault.mbitS() == null && fault.lossPercent() == null) ? null : !takesDown;
    addChange(
        applied,
        new LinkRequest(
            fault.rttMs(), fault.jitterMs(), takesDown ? null : fault.mbitS(), null, up, null));
    return applied.scheduleUndo(context.clock(), () -> removeChange(applied));
  }

  Task resetConnections(AppliedFault applied) throws FaultNotApplicableException, IOException {
    requireLink();
    sendRequest(LinkRequest.RESET_CONNECTIONS);
    return applied::markUndone;
  }

  synchronized void addChange(AppliedFault applied, LinkRequest change) throws IOException {
    activeChanges.put(applied, change);
    sendRequest(change);
  }

  synchronized void removeChange(AppliedFault applied) throws IOException {
    activeChanges.remove(applied);
    LinkConfig config = context.cluster().getConfig().link();
    if (config != null) {
      LinkSettings settings = LinkSettings.fromConfig(config);
      for (LinkRequest change : activeChanges.values()) {
        settings = change.applyTo(settings);
      }
      sendRequest(LinkRequest.fromSettings(settings));
    }
  }

  /** Does nothing unless the link emulator runs on this host. */
  void sendRequest(LinkRequest request) throws IOException {
    if (context.link() != null) {
      context.link().sendRequest(request);
    }
  }

  private void requireLink() throws FaultNotApplicableException {
    if (context.cluster().getConfig().link() == null) {
      throw new FaultNotApplicableException(
          context.hasBackup() ? SkippedItems.NO_EMULATOR_REASON : "the cluster has no link");
    }
  }

  /** Without the link emulator, an outage is a partition between the hosts of the two regions. */
  private Task partitionRegions(AppliedFault applied) throws IOException {
    ClusterConfig config = context.cluster().getConfig();
    List<HostEffect.Partition> effects =
        HostFaultActions.createPartition(
            context.cluster().listNodes().stream()
                .filter(LocalNode::isInPrimaryRegion)
                .map(node -> HostEffect.getHost(config, node.name()))
                .distinct()
                .toList(),
            config.standbys().stream().map(NodeConfig::name).toList(),
            false);
    context.effects().addEffects(effects);
    return applied.scheduleUndo(context.clock(), () -> context.effects().removeEffects(effects));
  }
}
