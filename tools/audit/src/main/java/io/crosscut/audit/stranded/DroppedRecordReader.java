package io.crosscut.audit.stranded;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.SavedHistory;
import io.crosscut.connector.audit.StrandedWriteReader;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.restore.DeltaScanner;
import io.crosscut.restore.listing.StoredDeltas;
import java.io.IOException;
import java.util.Optional;

/** Reads the saved records of {@code timeline} that the promotion which ended it has dropped. */
public record DroppedRecordReader(CatalogClient catalog, int timeline)
    implements StrandedWriteReader.DroppedRecords {
  @Override
  public boolean scanRecords(String sourceName, StrandedWriteReader.RecordVisitor visitor)
      throws IOException {
    SavedHistory history = SavedHistory.readFrom(catalog);
    if (history.lacksPromotionAfter(timeline)) {
      throw new IOException(
          "the answering standbys lack the record of the promotion to timeline %d; repeat this command"
              .formatted(history.watermark().timeline()));
    }
    Optional<Rewind> rewind = history.findRewindTo(timeline + 1);
    Optional<SourceHistory> source = history.topology().findSource(timeline, sourceName);
    if (rewind.isEmpty() || source.isEmpty()) {
      return true;
    }
    long floorEpoch = history.retention().floorEpoch();
    try (DeltaClient deltas = new DeltaClient(catalog)) {
      for (StoredDeltas range :
          StoredDeltas.listDeltas(
              deltas.getReader(),
              source.get(),
              history.watermark().savedEpochs(),
              Math.max(rewind.get().epoch(), floorEpoch) + 1,
              history.findNewestEpoch(timeline))) {
        DeltaScanner.scanRecords(
            deltas.getReader(),
            range.sequence(),
            range.epochs(),
            (_, streamIndex, bytes, offset, length) ->
                visitor.visitRecord(streamIndex, bytes, offset, length));
      }
    }
    return floorEpoch <= rewind.get().epoch();
  }
}
