package io.crosscut.archive;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.Cut;
import io.crosscut.admin.CutCatalog;
import io.crosscut.admin.CutReader;
import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.SavedHistory;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cuts of an archive at the time of its opening, read without any node. */
public final class ArchiveCatalog implements CutCatalog {
  private final ArchiveReader reader;
  private final BackupMetadata metadata;
  private final RestorableCuts cuts;

  public ArchiveCatalog(ArchiveConfig config) throws IOException {
    this(config, null);
  }

  /** See {@link ObjectStore#openStore(ArchiveConfig, Instant)} for {@code versionTime}. */
  public ArchiveCatalog(ArchiveConfig config, @Nullable Instant versionTime) throws IOException {
    reader = new ArchiveReader(config, versionTime);
    try {
      ArchiveIndex index = reader.getSnapshot().getIndex();
      metadata = index.metadata();
      cuts = describeCuts(index);
      if (cuts.savedEpochs().isEmpty()) {
        throw new UsageException("the archive " + config.describeLocation() + " has no cut yet");
      }
    } catch (IOException | RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  /** Describes the archive like a backup whose standbys keep only the newest cut. */
  private static RestorableCuts describeCuts(ArchiveIndex index) {
    Retention stored = index.metadata().retention();
    IntervalSet epochs = index.listRestorableCuts().intersect(stored.listRetainedEpochs());
    IntervalSet savedEpochs =
        index
            .metadata()
            .watermark()
            .savedEpochs()
            .intersect(IntervalSet.ofRange(1, epochs.getLast()));
    List<Long> heldEpochs = stored.listHolds().stream().filter(epochs::contains).toList();
    Retention retention =
        new Retention(
            stored.version(),
            epochs.getLast(),
            List.of(),
            List.of(),
            stored
                .getPolicy()
                .withArchive(
                    requireNonNull(stored.getPolicy().archive())
                        .withProtectedCuts(heldEpochs, List.of())));
    return new RestorableCuts(
        savedEpochs,
        retention,
        index.metadata().createFlags().selectSavedClosedCuts(savedEpochs),
        LostCuts.NONE,
        true,
        epochs,
        index.metadata().watermark().untrackedCuts());
  }

  /** Returns the configuration of the sources, as the catalog's leader had it. */
  public ClusterConfig readConfig() {
    return ConfigFiles.parseText(metadata.configText());
  }

  @Override
  public RestorableCuts readRestorableCuts() {
    return cuts;
  }

  @Override
  public SavedHistory readHistory() {
    return new SavedHistory(
        metadata.watermark(), metadata.topology(), cuts.retention(), LostCuts.NONE, cuts.flags());
  }

  @Override
  public long findAnnouncedEpoch() {
    return cuts.savedEpochs().getLast();
  }

  @Override
  public long getBackupId() {
    return metadata.backupId();
  }

  @Override
  public RestorePlan planRestore(long epoch) throws IOException {
    cuts.requireRestorable(epoch);
    return new CutReader(reader, metadata.topology())
        .planRestore(epoch, cuts.flags().listBreaks(epoch));
  }

  @Override
  public void visitCuts(IntervalSet epochs, Consumer<Cut> cutConsumer) throws IOException {
    new CutReader(reader, metadata.topology()).readCuts(epochs, cutConsumer);
  }

  @Override
  public IntervalSet selectCutsToScan(IntervalSet epochs, Instant limit) throws IOException {
    return reader.selectCutsToScan(epochs, limit);
  }

  @Override
  public DeltaClient openDeltaClient() {
    return new DeltaClient(reader);
  }

  @Override
  public void close() {
    reader.close();
  }
}
