package io.crosscut.protocol.frame;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.protocol.message.ShippingProtocol.Frame;

/** One step of sending or storing a sequence, in the order in which its deltas need them. */
public sealed interface Transfer {
  /** Returns the epoch of the delta, or the number of the part, that needs this transfer. */
  long epoch();

  /** A frame that is ready. */
  record FrameTransfer(long epoch, Frame frame) implements Transfer {}

  /** The chunks of a committed blob from {@code firstIndex} on, which are still on disk. */
  record BlobTransfer(long epoch, BlobObject object, int firstIndex) implements Transfer {
    public BlobExtent getExtent() {
      return BlobExtent.of(object.blob());
    }

    public BlobTransfer moveToIndex(int index) {
      return new BlobTransfer(epoch, object, index);
    }
  }
}
