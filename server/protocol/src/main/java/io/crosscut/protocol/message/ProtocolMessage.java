package io.crosscut.protocol.message;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.crosscut.platform.Message;

/**
 * Anything sent between backup processes. {@link io.crosscut.protocol.transport.WireCodec} encodes
 * it.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface ProtocolMessage extends Message
    permits SessionProtocol,
        ConsensusProtocol,
        EpochProtocol,
        TopologyProtocol,
        ShippingProtocol,
        WriterProtocol,
        ReplicationProtocol,
        GroupProtocol,
        CatalogProtocol,
        DecisionProtocol {}
