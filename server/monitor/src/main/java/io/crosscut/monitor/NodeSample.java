package io.crosscut.monitor;

import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.StorageReport;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * What a process knows about its own node at one instant.
 *
 * @param roleMetrics adds the metrics that only this role has
 */
record NodeSample(String state, Consumer<Meters> roleMetrics) {
  static final NodeSample STARTING = new NodeSample("starting");
  static final NodeSample UNRESPONSIVE = new NodeSample("unresponsive");

  NodeSample(String state) {
    this(state, _ -> {});
  }

  static NodeSample ofStandby(NodeReport report, Duration epochInterval) {
    StorageReport storage = report.storage();
    return new NodeSample(
        NodeStatus.formatState(report, storage.lostCuts(), epochInterval),
        meters -> {
          meters.addGauge("crosscut_standby_used_bytes", "Stored backup data", storage.usedBytes());
          meters.addGauge(
              "crosscut_standby_limit_bytes",
              "The most that the node can store",
              storage.limitBytes());
          meters.addFlag(
              "crosscut_standby_full", "Whether the node refuses new data", storage.full());
        });
  }

  static NodeSample ofAgent(AgentReport report) {
    return new NodeSample(
        NodeStatus.formatState(report.state()),
        meters -> {
          meters.addFlag(
              "crosscut_agent_spare",
              "Whether the process is a warm spare",
              report.state() == AgentState.SPARE);
          meters.addGauge(
              "crosscut_agent_marker_epoch", "The newest durable marker", report.markerEpoch());
          meters.addGauge(
              "crosscut_agent_round_trip_seconds",
              "Round-trip time to the standbys, queues included",
              report.roundTripNanos() / 1e9);
          meters.addCounter(
              "crosscut_agent_sent_bytes",
              "Compressed payload sent to standbys",
              report.sentBytes());
        });
  }

  static NodeSample ofCoordinator(CoordinatorReport report) {
    return new NodeSample(
        report.state(),
        meters -> {
          meters.addGauge("crosscut_coordinator_term", "The Raft term", report.term());
          meters.addGauge(
              "crosscut_coordinator_open_epoch", "The newest committed epoch", report.openEpoch());
        });
  }

  static NodeSample ofStandin(long backlogBytes, long backlogLimitBytes) {
    return new NodeSample(
        NodeStatus.UP,
        meters -> {
          meters.addGauge(
              "crosscut_standin_backlog_bytes",
              "Data kept until two standbys have it",
              backlogBytes);
          meters.addGauge(
              "crosscut_standin_backlog_limit_bytes",
              "The backlog above which the source is reseeded",
              backlogLimitBytes);
        });
  }

  boolean isLive() {
    return !state.equals(UNRESPONSIVE.state);
  }

  boolean isReady() {
    return NodeStatus.isWorkingState(state)
        || state.equals(NodeStatus.formatState(AgentState.SPARE));
  }
}
