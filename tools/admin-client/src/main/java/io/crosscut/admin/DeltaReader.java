package io.crosscut.admin;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.List;

/**
 * Reads stored deltas and parts of bases. Its methods block, are thread-safe, and throw a {@link
 * DataUnavailableException} instead of returning nothing.
 */
public interface DeltaReader {
  /** Reads at least one consecutive delta or part from {@code first}, up to {@code last}. */
  List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException;

  /** Reads at least the first of the frames that {@code query} names. */
  List<Frame> readFrames(ReadFrames query) throws IOException;
}
