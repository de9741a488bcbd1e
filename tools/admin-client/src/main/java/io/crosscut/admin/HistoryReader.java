package io.crosscut.admin;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import java.io.IOException;
import java.time.Instant;

/** Everything that plans and restores a cut read: the standbys, or the archive. */
public interface HistoryReader extends DeltaReader {
  /**
   * Returns the newest stored state of {@code sequence} from which deltas lead to cut {@code
   * epoch}.
   */
  StoredStart readStart(SequenceId sequence, long epoch) throws IOException;

  /** See {@link CutCatalog#selectCutsToScan}. Only the archive has an index of the times. */
  default IntervalSet selectCutsToScan(IntervalSet epochs, Instant limit) throws IOException {
    return epochs;
  }
}
