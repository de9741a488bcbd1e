package io.crosscut.admin;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The cuts that a restore can choose from: those of a running backup, or of an archive alone. */
public interface CutCatalog extends Closeable {
  int MAX_EXPIRY_ATTEMPT_COUNT = 20;

  RestorableCuts readRestorableCuts() throws IOException;

  /** Returns the history, also if only one standby answers. */
  SavedHistory readHistory() throws IOException;

  /** See {@link WatermarkReader.Reading#findAnnouncedEpoch}. */
  long findAnnouncedEpoch() throws IOException;

  /** See {@link WatermarkReader#getBackupId}. */
  long getBackupId();

  /** Plans the restore of a cut, or throws a {@link UsageException} if it is not restorable. */
  RestorePlan planRestore(long epoch) throws IOException;

  /** Acts like {@link #listCuts(IntervalSet)} without keeping the cuts in memory. */
  void visitCuts(IntervalSet epochs, Consumer<Cut> cutConsumer) throws IOException;

  /**
   * Returns those of {@code epochs} that a search for the time {@code limit} must read. Of
   * consecutive cuts whose times are all known to be on one side of it, only the first and the last
   * remain.
   */
  IntervalSet selectCutsToScan(IntervalSet epochs, Instant limit) throws IOException;

  /**
   * Tells the audit log why this command is about to read data. An archive alone has no such log.
   * See {@link io.crosscut.protocol.message.CatalogProtocol.DeclareRead}.
   */
  default void declareRead(String action, String detail) throws IOException {}

  /** Returns a client for the data of the latest plan. This catalog must stay open. */
  DeltaClient openDeltaClient();

  /**
   * Returns the present caveats of cut {@code epoch}, whose break may have been reported since it
   * was planned. If no standby answers, returns {@code knownBreaks}, and that newer cuts may exist.
   */
  default CutCaveats readCaveats(long epoch, List<HistoryBreak> knownBreaks)
      throws InterruptedIOException {
    try {
      CutCaveats caveats = readRestorableCuts().getCaveats(epoch);
      // The last standby may not have heard of a break.
      return caveats.newerCutsMayExist() && caveats.breaks().isEmpty()
          ? CutCaveats.create(knownBreaks, caveats.alerts(), true)
              .withLastUntrackedEpoch(caveats.lastUntrackedEpoch())
          : caveats;
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException _) {
      return CutCaveats.create(knownBreaks, List.of(), true).withLastUntrackedEpoch(epoch);
    }
  }

  /**
   * Returns the restorable cuts from {@code firstEpoch} to {@code lastEpoch}, which must be one.
   */
  default List<Cut> listCuts(long firstEpoch, long lastEpoch) throws IOException {
    RestorableCuts cuts = readRestorableCuts();
    cuts.requireRestorable(lastEpoch);
    return listCuts(
        cuts.getRestorableEpochs().intersect(IntervalSet.ofRange(firstEpoch, lastEpoch)));
  }

  /** Returns the cuts {@code epochs}, which {@link #readRestorableCuts} has shown as restorable. */
  default List<Cut> listCuts(IntervalSet epochs) throws IOException {
    List<Cut> cuts = new ArrayList<>();
    visitCuts(epochs, cuts::add);
    return cuts;
  }

  /**
   * Applies {@code reader} to the restorable cuts, and again if it fails while some expire or move
   * to the archive.
   */
  default <T> T readUnexpiredCuts(TaskScope.IoFunction<RestorableCuts, T> reader)
      throws IOException {
    RestorableCuts cuts = readRestorableCuts();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return reader.apply(cuts);
      } catch (DataUnavailableException e) {
        IntervalSet epochs = cuts.getRestorableEpochs();
        IntervalSet archivedEpochs = cuts.archivedEpochs();
        cuts = readRestorableCuts();
        if (attemptCount == MAX_EXPIRY_ATTEMPT_COUNT
            || (epochs.subtract(cuts.getRestorableEpochs()).isEmpty()
                && archivedEpochs.equals(cuts.archivedEpochs()))) {
          throw e;
        }
      }
    }
  }

  /** Returns a cut, or throws a {@link UsageException} if it is not restorable. */
  default Cut readCut(long epoch) throws IOException {
    return listCuts(epoch, epoch).getFirst();
  }

  @Override
  void close();
}
