package io.crosscut.core.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** Anything sent between backup processes. {@link io.crosscut.core.codec.WireCodec} encodes it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Message
    permits SessionProtocol,
        ConsensusProtocol,
        EpochProtocol,
        TopologyProtocol,
        ShippingProtocol,
        WriterProtocol,
        ReplicationProtocol,
        GroupProtocol,
        CatalogProtocol,
        DecisionProtocol {
  /** The largest encoded message. */
  int MAX_BYTES = 32 << 20;
}
