package io.crosscut.standin;

import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.store.LogApplier;
import io.crosscut.standin.store.StateStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The content of a data directory. Records and stored keys name a stream by its index in {@code
 * streams}.
 *
 * @param isRestored whether the state store has data that the log does not
 */
record DirectoryLayout(String service, List<String> streams, boolean isRestored) {
  private static final FileFormat FORMAT = new FileFormat("XLAY", 2, 1);
  private static final String FILE_NAME = "layout";

  static Optional<DirectoryLayout> read(Disk disk, Path directory) throws IOException {
    return AtomicFiles.readValue(disk, directory.resolve(FILE_NAME), FORMAT, DirectoryLayout.class);
  }

  /**
   * Stores the layout of {@code standin}, which may only add streams at the end of the stored list.
   */
  static DirectoryLayout update(Disk disk, StandinConfig standin) throws IOException {
    Path directory = standin.dataDirectory();
    // A damaged file may have been a restored directory's. The empty service forces the rewrite.
    DirectoryLayout replacement = new DirectoryLayout("", standin.streams(), true);
    DirectoryLayout stored =
        AtomicFiles.readValueOrReplacement(
                disk, directory.resolve(FILE_NAME), FORMAT, DirectoryLayout.class, replacement)
            .orElse(new DirectoryLayout(standin.service(), List.of(), false));
    if (Collections.indexOfSubList(standin.streams(), stored.streams()) != 0) {
      throw new UsageException(
          "data_directory "
              + directory
              + " contains the streams "
              + stored.streams()
              + "; list them first and in this order in [[standin]] '"
              + standin.name()
              + "'");
    }
    if (stored.isRestored()) {
      CommitLog.adoptRestoredDirectory(disk, directory, stored.streams().size());
    }
    DirectoryLayout layout =
        new DirectoryLayout(standin.service(), standin.streams(), stored.isRestored());
    if (!layout.equals(stored)) {
      layout.write(disk, directory);
    }
    return layout;
  }

  void write(Disk disk, Path directory) throws IOException {
    AtomicFiles.writeValue(disk, directory.resolve(FILE_NAME), FORMAT, this);
  }

  LogApplier createApplier(StateStore store) throws IOException {
    return new LogApplier(store, service.equals(ServiceType.OBJECTS.toString()));
  }

  /** Opens the state store. Only one that the log can rebuild is created when it is absent. */
  StateStore openStore(Path directory) throws IOException {
    return StateStore.open(directory, !isRestored);
  }
}
