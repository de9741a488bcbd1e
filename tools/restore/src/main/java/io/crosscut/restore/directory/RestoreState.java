package io.crosscut.restore.directory;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What an output directory of {@code restore} or {@code follow} is meant to become. Each source's
 * progress is stored with that source.
 *
 * @param clusterId the cluster that is backed up
 * @param request null for a warm copy
 * @param finalCut set once every source has durably applied that cut. Nothing is applied after
 *     that, because resolving transactions makes the state differ from the cut
 * @param backupId the backup that the data is from; 0 if that is unknown
 * @param completion set before the first call of {@code completeRestore}
 */
record RestoreState(
    UUID clusterId,
    @Nullable Request request,
    @Nullable AppliedCut finalCut,
    long backupId,
    @Nullable Completion completion) {
  static final String FILE_NAME = "restore.state";
  private static final FileFormat FORMAT = new FileFormat("XRST", 2, 1);

  /**
   * The options of {@code restore} that select a cut, and the cut that they selected.
   *
   * @param dataSelection the options that select a part of it; null for the whole cut
   */
  record Request(String selection, long epoch, @Nullable String dataSelection) {}

  /**
   * What was read from the sources before {@code completeRestore}, which may move their storage.
   *
   * @param emptySourceNames the result of {@link EmptySources#listNames}
   * @param verifiableByteCount the applied bytes of the sources that can still be read afterwards
   */
  record Completion(List<String> emptySourceNames, long verifiableByteCount) {}

  static Optional<RestoreState> readFrom(Disk disk, Path directory) throws IOException {
    return AtomicFiles.readValue(disk, directory.resolve(FILE_NAME), FORMAT, RestoreState.class);
  }

  void writeTo(Disk disk, Path directory) throws IOException {
    AtomicFiles.writeValue(disk, directory.resolve(FILE_NAME), FORMAT, this);
  }
}
