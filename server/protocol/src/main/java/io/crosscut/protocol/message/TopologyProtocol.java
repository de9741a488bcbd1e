package io.crosscut.protocol.message;

import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyPatch;
import io.crosscut.protocol.topology.TopologyVersion;
import java.util.List;

/** Messages that change and distribute the topology. */
public sealed interface TopologyProtocol extends ProtocolMessage {
  /**
   * A committed topology; the receiver keeps the newest. A coordinator sends it or a {@link
   * PatchTopology} to an agent before any record that refers to it, and to a standby whose beacon
   * shows an older one. An agent sends its own on request, and a standby before the first beacon on
   * a connection, so that coordinators without a log recover it. Standbys also send it to each
   * other.
   */
  record TopologyUpdate(Topology topology) implements TopologyProtocol {}

  /**
   * From a coordinator to an agent that has the previous version, and from a catalog node to the
   * other groups.
   */
  record PatchTopology(TopologyPatch patch) implements TopologyProtocol {}

  /** From an agent before it subscribes, and for each version that it has received and stored. */
  record TopologyStored(TopologyVersion version) implements TopologyProtocol {}

  /** From a coordinator to an agent or standby that has stored a version which it did not send. */
  record RequestTopology() implements TopologyProtocol {}

  /** To every coordinator, repeated until a {@link TopologyUpdate} shows the result. */
  record ChangeTopology(TopologyChange change) implements TopologyProtocol {}

  /** From the leader to the operator whose change is invalid. */
  record ChangeRefused(String reason) implements TopologyProtocol {}

  /** From the leader to the operator whose change adds agents that have not yet connected. */
  record ChangeDeferred(List<String> absentAgents) implements TopologyProtocol {}
}
