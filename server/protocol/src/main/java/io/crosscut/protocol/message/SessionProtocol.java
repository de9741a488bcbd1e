package io.crosscut.protocol.message;

import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.AgentNames;
import io.crosscut.protocol.config.ClusterConfig;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Identification and liveness, common to all connections. */
public sealed interface SessionProtocol extends ProtocolMessage {
  /**
   * The backup and the promotions that a standby's data directory has.
   *
   * @param backupId 0 until the directory is bound to a backup
   * @param firstTimeline the oldest timeline of its topology; 0 if it has none
   * @param finalEpochs the final cut of each ended timeline from {@code firstTimeline} on
   * @param promotions absent if an earlier release has sent it
   */
  record StoredHistory(
      long backupId,
      int firstTimeline,
      List<Long> finalEpochs,
      long savedEpoch,
      @Nullable PromotionHistory promotions) {
    public OptionalLong findFinalEpoch(int timeline) {
      int index = timeline - firstTimeline;
      return index >= 0 && index < finalEpochs.size()
          ? OptionalLong.of(finalEpochs.get(index))
          : OptionalLong.empty();
    }
  }

  /**
   * The first message on a connection, from the side that opened it.
   *
   * @param timeline the value in the sender's configuration
   * @param history present on a connection that carries a standby's state
   * @param promotionId the value in the sender's configuration
   */
  record Hello(
      NodeVersion version,
      UUID clusterId,
      int timeline,
      Role role,
      String name,
      @Nullable StoredHistory history,
      @Nullable UUID promotionId)
      implements SessionProtocol {
    public Hello(NodeVersion version, UUID clusterId, int timeline, Role role, String name) {
      this(version, clusterId, timeline, role, name, null, null);
    }

    public Hello addHistory(StoredHistory storedHistory) {
      return new Hello(version, clusterId, timeline, role, name, storedHistory, promotionId);
    }

    /** Returns the identity that all agents of this agent's source share. */
    public Hello removeAgentSuffix() {
      return new Hello(
          version, clusterId, timeline, role, AgentNames.getBaseName(name), history, promotionId);
    }

    public static Hello create(ClusterConfig config, Role role, String name) {
      return new Hello(
          NodeVersion.CURRENT,
          config.clusterId(),
          config.getTimeline(),
          role,
          name,
          null,
          config.promotionId());
    }

    /** Identifies a command as the operator whose certificate it uses. */
    public static Hello createOperator(ClusterConfig config) {
      return create(config, Role.OPERATOR, config.getOperatorName());
    }
  }

  /**
   * Precedes a {@link Hello}: the address at which the sender listens, or at which the receiver
   * must listen if it is reached through a {@code link_address}.
   */
  record InstanceAddress(String name, Address address, int timeline) implements SessionProtocol {}

  /** Accepts a {@link Hello}, with the highest protocol version that both sides can use. */
  record Welcome(int protocolVersion) implements SessionProtocol {}

  /** Rejects a {@link Hello}. Later messages on the connection are ignored. */
  record Refusal(String reason) implements SessionProtocol {}

  /**
   * Sent periodically by the accepting side, so that a read timeout indicates a failure and not
   * congestion.
   */
  record Heartbeat() implements SessionProtocol {}

  /** Measures the round trip. The accepting side returns it unchanged. */
  record Ping(long sentAtNanos) implements SessionProtocol {}

  /** Sent by a dialer only to open the connection's TCP windows. The acceptor discards it. */
  record Padding(byte[] bytes) implements SessionProtocol {}
}
