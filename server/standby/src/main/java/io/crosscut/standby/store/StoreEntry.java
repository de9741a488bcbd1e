package io.crosscut.standby.store;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.util.List;

/** The entries of a standby's logs. */
public sealed interface StoreEntry {
  static StoreEntry decode(byte[] body) throws IOException {
    return BinaryCodec.decode(body, StoreEntry.class);
  }

  /** A frame as it was received. */
  record FrameEntry(Frame frame) implements StoreEntry {}

  /** Follows the last frame of a delta, and locates all of them. */
  record DeltaEntry(SequenceId sequence, Delta delta, List<SetPositions> sets)
      implements StoreEntry {}

  /** Replaces the previous state. */
  record StateEntry(NodeState state) implements StoreEntry {}

  /** Replaces the previous topology. */
  record TopologyEntry(Topology topology) implements StoreEntry {}

  /** Replaces the previous retention. */
  record DecisionsEntry(Retention retention) implements StoreEntry {}

  /** The log position and the payload size of each frame of {@code set}, by frame index. */
  record SetPositions(FrameSetId set, long[] positions, long[] payloadSizes) {
    public SetPositions {
      if (positions.length != payloadSizes.length) {
        throw new IllegalArgumentException("positions and payloadSizes differ in length");
      }
    }
  }
}
