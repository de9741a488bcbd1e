package io.crosscut.agent.closure;

import static java.util.Objects.requireNonNull;

import io.crosscut.agent.marker.PendingRecords;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.CutTrace;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.marker.ClosureFindings;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.EpochRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Journals the markers that the coordinators commit for one generation. The journal is a cache
 * (rule 29): if a marker does not continue it, it starts again with that marker. An entry has
 * nothing of this process or its host, so every agent of the source ships the same one.
 */
final class MarkerFollower {
  private static final int MAX_MARKERS_PER_APPEND = 1024;

  /** The journaled entries, with the {@code closedBeforeMicros} of the last. */
  private record JournalState(long generation, long firstEpoch, long lastEpoch, long lastMicros) {
    static final JournalState EMPTY = new JournalState(0, 0, 0, 0);
  }

  private final SourceContext context;
  private final Runnable listener;
  private final PendingRecords records = new PendingRecords();

  /** The committed markers after {@link #getJournaledEpoch}, without a gap. */
  private final Deque<ClosedMarker> unjournaledMarkers = new ArrayDeque<>();

  private long generation;

  /** Null until it is read; without {@link #generation} if the next append replaces the journal. */
  private @Nullable JournalState journal;

  private long maxMarkerEpoch = Long.MAX_VALUE;

  /** Identifies the only task whose result still applies to {@link #journal}. */
  private long taskId;

  private boolean isJournaling;

  /** Calls {@code listener} after the journal has been read or appended to. */
  MarkerFollower(SourceContext context, Runnable listener) {
    this.context = context;
    this.listener = listener;
  }

  long getGeneration() {
    return generation;
  }

  /** Follows {@code newGeneration}, or none if that is 0. */
  void followGeneration(long newGeneration) {
    generation = newGeneration;
    discardState(null);
    if (generation > 0) {
      submitTask(this::readJournalState);
    }
  }

  /** Follows a generation of which the journal has only the position of the snapshot. */
  void followOwnSnapshot(long newGeneration) {
    generation = newGeneration;
    discardState(new JournalState(generation, generation - 1, generation - 1, 0));
  }

  boolean isLoaded() {
    return journal != null;
  }

  /** Returns whether the journal has an entry of the generation. */
  boolean hasGeneration() {
    return journal != null && journal.generation == generation;
  }

  /** Returns whether the journal can supply the deltas after {@code epoch}. */
  boolean hasMarkersAfter(long epoch) {
    return hasGeneration() && requireNonNull(journal).firstEpoch <= Math.max(epoch + 1, generation);
  }

  boolean hasUnjournaledMarkers() {
    return !unjournaledMarkers.isEmpty();
  }

  /** Returns the journal's last epoch of the generation, or 0. */
  long getJournaledEpoch() {
    return hasGeneration() ? requireNonNull(journal).lastEpoch : 0;
  }

  long getAcceptedEpoch() {
    return unjournaledMarkers.isEmpty()
        ? getJournaledEpoch()
        : unjournaledMarkers.getLast().getLastEpoch();
  }

  long getLastEndedEpoch() {
    return Math.min(records.getAnnouncedEpoch() - 1, maxMarkerEpoch);
  }

  void acceptRecords(List<EpochRecord> announced) {
    records.addRecords(announced, getJournaledEpoch());
    CutTrace.recordStage(
        CutTrace.Stage.ANNOUNCED, context.getSourceName(), records.getAnnouncedEpoch() - 1);
  }

  void setMaxMarkerEpoch(long epoch) {
    maxMarkerEpoch = epoch;
  }

  /** Returns whether {@code closed} is new. All three coordinators send each marker. */
  boolean acceptMarker(ClosedMarker closed) {
    if (journal == null
        || closed.generation() != generation
        || closed.getLastEpoch() <= getAcceptedEpoch()) {
      return false;
    }
    if (!continuesJournal(closed)) {
      discardState(JournalState.EMPTY);
    }
    unjournaledMarkers.add(closed);
    return true;
  }

  /** A restart can have journaled a part of the range of {@code closed}. */
  private boolean continuesJournal(ClosedMarker closed) {
    long epoch = getAcceptedEpoch();
    long micros =
        unjournaledMarkers.isEmpty()
            ? requireNonNull(journal).lastMicros
            : unjournaledMarkers.getLast().closedBeforeMicros();
    return (hasGeneration() || hasUnjournaledMarkers())
        && (closed.firstEpoch() <= epoch
            ? closed.closedBeforeMicros() == micros
            : closed.firstEpoch() == epoch + 1 && closed.previousClosedBeforeMicros() == micros);
  }

  void journalDueMarkers() {
    if (isJournaling || unjournaledMarkers.isEmpty()) {
      return;
    }
    boolean replacesJournal = !hasGeneration();
    ClosedMarker first = unjournaledMarkers.getFirst();
    long firstEpoch = replacesJournal ? first.firstEpoch() : getJournaledEpoch() + 1;
    long lastEpoch =
        Math.min(
            Math.min(getAcceptedEpoch(), getLastEndedEpoch()),
            firstEpoch - 1 + MAX_MARKERS_PER_APPEND);
    if (lastEpoch < firstEpoch) {
      return;
    }
    List<MarkerEntry> entries = createEntries(firstEpoch, lastEpoch);
    if (replacesJournal && first.snapshotMarker() != null) {
      entries.addFirst(new MarkerEntry(generation, first.snapshotMarker(), null, 0));
    }
    submitTask(() -> appendEntries(entries, replacesJournal));
  }

  /** Frees the entries before {@code epoch}, which must be saved. */
  void releaseBefore(long epoch) {
    if (!isJournaling
        && hasGeneration()
        && epoch - requireNonNull(journal).firstEpoch > MAX_MARKERS_PER_APPEND) {
      long releasedEpoch = Math.min(epoch, getJournaledEpoch());
      submitTask(
          () -> {
            context.journal().trimBefore(releasedEpoch);
            return readJournalState();
          });
    }
  }

  /**
   * The ends were read after the record that opened each next epoch was committed, so the age needs
   * no margin. The first epoch of a range has all its writes, and so its findings.
   */
  private List<MarkerEntry> createEntries(long firstEpoch, long lastEpoch) {
    List<MarkerEntry> entries = new ArrayList<>();
    for (ClosedMarker closed : unjournaledMarkers) {
      long endEpoch = Math.min(closed.getLastEpoch(), lastEpoch);
      for (long epoch = Math.max(closed.firstEpoch(), firstEpoch); epoch <= endEpoch; epoch++) {
        EpochRecord nextEpoch = records.findRecord(epoch + 1);
        entries.add(
            new MarkerEntry(
                closed.generation(),
                new Marker(epoch, closed.marker().positions()),
                nextEpoch,
                closed.closedBeforeMicros(),
                nextEpoch == null ? null : 0L,
                epoch == closed.firstEpoch() ? closed.findings() : ClosureFindings.NONE));
      }
    }
    return entries;
  }

  /** Runs on the source thread. */
  private JournalState appendEntries(List<MarkerEntry> entries, boolean replacesJournal)
      throws IOException {
    if (replacesJournal) {
      context.journal().replaceEntries(entries);
    } else {
      // The Raft state keeps far more unshipped markers than one segment has.
      context.journal().appendWithoutSync(entries);
    }
    CutTrace.recordStage(
        CutTrace.Stage.JOURNALED, context.getSourceName(), entries.getLast().getEpoch());
    return readJournalState();
  }

  /** Runs on the source thread. */
  private JournalState readJournalState() {
    MarkerEntry last = context.journal().getLastEntry();
    return last == null
        ? JournalState.EMPTY
        : new JournalState(
            last.generation(),
            context.journal().getFirstEpoch(),
            last.getEpoch(),
            last.placedBeforeMicros());
  }

  private void discardState(@Nullable JournalState newState) {
    taskId++;
    isJournaling = false;
    unjournaledMarkers.clear();
    journal = newState;
  }

  private void submitTask(Worker.Task<JournalState> task) {
    long id = ++taskId;
    isJournaling = true;
    context
        .access()
        .submitDespiteDivergence(
            task,
            state -> {
              if (id == taskId) {
                isJournaling = false;
                journal = state;
                unjournaledMarkers.removeIf(closed -> closed.getLastEpoch() <= getJournaledEpoch());
                records.discardThrough(getJournaledEpoch() + 1);
                listener.run();
              }
            },
            () -> {});
  }
}
