package io.crosscut.protocol.message;

import io.crosscut.platform.Message;

/**
 * Anything sent between backup processes. {@link io.crosscut.protocol.transport.WireCodec} encodes
 * it.
 */
public sealed interface ProtocolMessage extends Message
    permits SessionProtocol,
        ConsensusProtocol,
        EpochProtocol,
        ClosureProtocol,
        EvidenceProtocol,
        TopologyProtocol,
        ShippingProtocol,
        WriterProtocol,
        ReplicationProtocol,
        GroupProtocol,
        CatalogProtocol,
        DecisionProtocol,
        HostProtocol,
        AuditProtocol {}
