package io.crosscut.admin;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads the standbys' cuts, including the layers that they have left to the archive (rule 33). */
public final class TieredReader implements HistoryReader {
  private final HistoryReader standbys;
  private final @Nullable DeltaReader archive;

  /** The epoch of each generation's newest resolved stub. */
  private final Map<SequenceId, Long> stubEpochs = new ConcurrentHashMap<>();

  public TieredReader(HistoryReader standbys, @Nullable DeltaReader archive) {
    this.standbys = standbys;
    this.archive = archive;
  }

  @Override
  public StoredStart readStart(SequenceId sequence, long epoch) throws IOException {
    return standbys.readStart(sequence, epoch);
  }

  @Override
  public List<StoredLayer> resolveStub(SequenceId stub) throws IOException {
    if (archive == null) {
      throw new IOException(
          "only the archive has source %s up to epoch %d; add its [archive] table to the configuration"
              .formatted(stub.source(), stub.baseEpoch()));
    }
    List<StoredLayer> layers = archive.resolveStub(stub);
    stubEpochs.merge(stub.getDeltas(), stub.baseEpoch(), Math::max);
    return layers;
  }

  @Override
  public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
    return readAnyTier(sequence, first, reader -> reader.readDeltas(sequence, first, last));
  }

  @Override
  public List<Frame> readFrames(ReadFrames query) throws IOException {
    return readAnyTier(query.sequence(), query.epoch(), reader -> reader.readFrames(query));
  }

  private <T> T readAnyTier(
      SequenceId sequence, long number, TaskScope.IoFunction<DeltaReader, T> read)
      throws IOException {
    if (sequence.isStub()) {
      // It would look like an empty state.
      throw new IllegalArgumentException("the stub " + sequence + " was not resolved");
    }
    long epoch = sequence.isBase() ? sequence.baseEpoch() : number;
    if (archive == null || epoch > stubEpochs.getOrDefault(sequence.getDeltas(), 0L)) {
      return read.apply(standbys);
    }
    try {
      return read.apply(archive);
    } catch (DataUnavailableException archiveFailure) {
      // The standbys can have other layers up to the stub, for an older held cut.
      try {
        return read.apply(standbys);
      } catch (DataUnavailableException _) {
        throw archiveFailure;
      }
    }
  }
}
