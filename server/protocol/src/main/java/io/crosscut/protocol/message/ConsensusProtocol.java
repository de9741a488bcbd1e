package io.crosscut.protocol.message;

/** Messages between the members of a Raft group. */
public sealed interface ConsensusProtocol extends ProtocolMessage {
  /** Carries a message whose encoding only the consensus module knows. */
  record ConsensusEnvelope(byte[] content) implements ConsensusProtocol {}
}
