package io.crosscut.admin;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import java.util.List;

/**
 * Reads stored deltas and parts of bases. Its methods block, are thread-safe, and throw a {@link
 * DataUnavailableException} instead of returning nothing.
 */
public interface DeltaReader {
  /** Reads at least one consecutive delta or part from {@code first}, up to {@code last}. */
  List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException;

  /** Reads the marker of {@code source} in the saved cut {@code epoch}. */
  default MarkerEntry readMarker(SourceHistory source, long epoch) throws IOException {
    return readDeltas(source.getSequenceAt(epoch), epoch, epoch)
        .getFirst()
        .manifest()
        .markerEntry();
  }

  /** Returns the archive's layers for which {@code stub} stands, oldest first. */
  default List<StoredLayer> resolveStub(SequenceId stub) throws IOException {
    throw new DataUnavailableException("no archive has the layers of " + stub, null);
  }

  /** Reads at least the first of the frames that {@code query} names. */
  List<Frame> readFrames(ReadFrames query) throws IOException;
}
