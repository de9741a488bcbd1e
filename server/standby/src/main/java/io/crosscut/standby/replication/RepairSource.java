package io.crosscut.standby.replication;

import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;

/**
 * A standby from which this one can fetch frames: a peer, or a node of another group during a move.
 */
public interface RepairSource {
  String getName();

  /**
   * Returns whether a reply is outstanding on an open connection for the stripe of {@code request}.
   */
  boolean isRepairPending(RepairRequest request);

  /** Returns false if the node is unreachable, or a reply for the same stripe is outstanding. */
  boolean tryRequestRepair(RepairRequest request);
}
