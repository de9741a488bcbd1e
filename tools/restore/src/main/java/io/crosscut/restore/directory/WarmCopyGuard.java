package io.crosscut.restore.directory;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.restore.Restorer;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.jspecify.annotations.Nullable;

/** Keeps {@code follow} and {@code promote} from replacing writes that the standbys lack. */
public final class WarmCopyGuard {
  private final CatalogClient catalog;
  private final RestoreDirectory directory;
  private final Restorer restorer;
  private @Nullable Watermark checkedWatermark;
  private long checkedBackupId;

  public WarmCopyGuard(CatalogClient catalog, RestoreDirectory directory, Restorer restorer) {
    this.catalog = catalog;
    this.directory = directory;
    this.restorer = restorer;
  }

  /**
   * Throws a {@code UsageException} unless the standbys' history includes the copy's data, or a
   * {@link DataUnavailableException} if too few standbys answer to decide that.
   */
  public void requireContinuedHistory() throws IOException {
    Reading reading;
    SavedHistory history;
    try {
      reading = catalog.readWatermark();
      history = SavedHistory.create(reading, catalog.getTopology(reading));
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      throw new DataUnavailableException(e.getMessage(), e);
    }
    Watermark watermark = history.watermark();
    long backupId = catalog.getBackupId();
    if (checkedWatermark == null
        || backupId != checkedBackupId
        || watermark.timeline() != checkedWatermark.timeline()
        || watermark.epoch() < checkedWatermark.epoch()) {
      String sourceName = restorer.findSourceOutside(history).orElse(null);
      if (sourceName != null && !reading.confirmed()) {
        throw new DataUnavailableException(
            "only one standby answers, and it lacks the copy's cut; start another", null);
      }
      if (sourceName != null) {
        throw directory.createRefusal(
            "has a cut of source "
                + sourceName
                + " that these standbys lack, because it was dropped or is from another backup."
                + " This may be the last copy of its writes; keep it, and correct the [[standby]]"
                + " tables or choose a new directory");
      }
      directory.bindToBackup(backupId);
    }
    checkedWatermark = watermark;
    checkedBackupId = backupId;
  }
}
