package io.crosscut.standby.recovery;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.message.PromotionHistory;
import io.crosscut.standby.store.OptionalValueFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Stores a catalog node's {@link PromotionHistory#recoveryIds}. A node that loses the file gets the
 * ids from its peers again.
 */
public final class RecoveryIdFile {
  private static final FileFormat FORMAT = new FileFormat("XRCV", 1);

  private record StoredRecoveries(List<Long> ids) {}

  private final OptionalValueFile<StoredRecoveries> file;
  private final RandomGenerator random;
  private List<Long> ids;

  public RecoveryIdFile(Disk disk, Path dataDirectory, RandomGenerator random) throws IOException {
    this.random = random;
    file =
        new OptionalValueFile<>(
            disk, dataDirectory.resolve("recoveries"), FORMAT, StoredRecoveries.class);
    ids = file.readValue().map(StoredRecoveries::ids).orElse(List.of());
  }

  /** Returns the ids in increasing order. */
  public List<Long> getIds() {
    return ids;
  }

  void addNewId() {
    addIds(List.of(random.nextLong()));
  }

  void addIds(List<Long> addedIds) {
    if (!ids.containsAll(addedIds)) {
      ids = Stream.concat(ids.stream(), addedIds.stream()).distinct().sorted().toList();
      file.writeValue(new StoredRecoveries(ids));
    }
  }
}
