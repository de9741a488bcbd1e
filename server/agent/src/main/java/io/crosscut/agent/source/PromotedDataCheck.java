package io.crosscut.agent.source;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.platform.Worker;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a promoted source out of the backup if its connector cannot tell the origin of its data. An
 * empty one has lost the promoted data, and any other needs an operator's adoption. Only the source
 * thread uses it.
 */
final class PromotedDataCheck {
  private final Worker.Task<SourceSnapshot> snapshotOpener;
  private final AdoptionFile adoption;

  /** The first result is kept, because later writes do not bring back the promoted data. */
  private @Nullable Boolean isEmpty;

  PromotedDataCheck(Worker.Task<SourceSnapshot> snapshotOpener, AdoptionFile adoption) {
    this.adoption = adoption;
    this.snapshotOpener = snapshotOpener;
  }

  void requireData() throws IOException {
    if (isEmpty == null) {
      isEmpty = countFirstRecords() == 0;
    }
    if (isEmpty) {
      throw new SourceDivergedException(
          "the source is empty, so it lacks the data that 'crosscut promote' has written for this"
              + " timeline; put that data back before 'crosscut reseed'");
    }
    adoption.requireFile();
  }

  private int countFirstRecords() throws IOException {
    int[] recordCount = {0};
    try (SourceSnapshot snapshot = snapshotOpener.run()) {
      for (boolean isAtEnd = false; !isAtEnd && recordCount[0] == 0; ) {
        isAtEnd = snapshot.readRecords(1, (_, _, _, _) -> recordCount[0]++);
      }
    } catch (SourceDamagedException e) {
      // Only a seeding clears reported damage, and none follows this check. A failure is retried.
      throw new SourceFailedException("read the promoted data", e);
    }
    return recordCount[0];
  }
}
