package io.crosscut.agent.marker;

import static io.crosscut.platform.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.shipping.ClusterProgress;
import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.CutTrace;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.message.EpochRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Places and journals a marker for each announced epoch. */
public final class MarkerPlacer implements MarkerWriter {
  private static final int MAX_MARKERS_PER_SYNC = 1024;

  /**
   * Bounds the age margin of a marker when a token arrives before the announcement of its epoch.
   */
  private static final long OBSERVATION_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private static final long MAX_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(24);

  private final Platform platform;
  private final String sourceName;
  private final long epochIntervalNanos;
  private final FreshnessProof proof = new FreshnessProof();
  private final SourceAccess access;
  private final SourceAdapter source;
  private final MarkerJournal journal;
  private final ClusterProgress progress;
  private final LongConsumer sourceEpochListener;
  private final Runnable pollListener;
  private final Runnable failureListener;

  private final PendingRecords pendingRecords = new PendingRecords();
  private long markerEpoch;
  private long maxMarkerEpoch = Long.MAX_VALUE;
  private long announcedAtNanos;

  /** The announced epoch at the time when the source showed {@link #observedSourceEpoch}. */
  private long observedAtEpoch;

  private long observedSourceEpoch;
  private boolean busy;
  private boolean running;

  /**
   * Calls {@code pollListener} whenever the source should be read, and {@code failureListener} if
   * the source cannot continue its history.
   */
  public MarkerPlacer(
      SourceContext context,
      LongConsumer sourceEpochListener,
      Runnable pollListener,
      Runnable failureListener) {
    platform = context.platform();
    sourceName = context.getSourceName();
    access = context.access();
    source = context.source();
    journal = context.journal();
    progress = context.progress();
    this.sourceEpochListener = sourceEpochListener;
    this.pollListener = pollListener;
    this.failureListener = failureListener;
    epochIntervalNanos = context.config().getEpochInterval().toNanos();
    announcedAtNanos = platform.clock().getMonotonicNanos();
    scheduleObservation();
  }

  @Override
  public void start(long generation, long lastEpoch) {
    markerEpoch = lastEpoch;
    running = true;
    placeDueMarkers();
  }

  @Override
  public void stop() {
    running = false;
  }

  @Override
  public void setMaxMarkerEpoch(long epoch) {
    if (epoch != maxMarkerEpoch) {
      maxMarkerEpoch = epoch;
      placeDueMarkers();
    }
  }

  @Override
  public long getMarkerEpoch() {
    return markerEpoch;
  }

  @Override
  public boolean isAwaitingAnnouncement() {
    return observedSourceEpoch > pendingRecords.getAnnouncedEpoch();
  }

  @Override
  public void acceptRecords(List<EpochRecord> records) {
    CutTrace.recordStage(CutTrace.Stage.ANNOUNCED, sourceName, records.getLast().epoch() - 1);
    pendingRecords.addRecords(records, markerEpoch);
    announcedAtNanos = platform.clock().getMonotonicNanos();
    proof.recordAnnouncement(records.getLast(), announcedAtNanos);
    placeDueMarkers();
  }

  /**
   * Observes and reads the source more often as the next announcement becomes due, so that frames
   * are large and yet little of an epoch is left to send after its marker.
   */
  private void scheduleObservation() {
    long untilDueNanos =
        announcedAtNanos + epochIntervalNanos - platform.clock().getMonotonicNanos();
    platform
        .loop()
        .schedule(
            Math.clamp(untilDueNanos / 2, OBSERVATION_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS),
            () -> {
              if (running) {
                observeSource(_ -> scheduleObservation(), this::scheduleObservation);
                pollListener.run();
              } else {
                scheduleObservation();
              }
            });
  }

  private void observeSource(LongConsumer callback, Runnable failureCallback) {
    long startedAtNanos = platform.clock().getMonotonicNanos();
    access.submit(
        source::getHighestEpoch,
        epoch -> {
          proof.recordObservation(epoch, startedAtNanos);
          sourceEpochListener.accept(epoch);
          callback.accept(epoch);
        },
        failureCallback);
  }

  /**
   * Reads the source's highest epoch, and places the due markers once that epoch is announced.
   * Earlier, a marker would stop before the first record of the unannounced epoch, and omit
   * acknowledged writes. Meanwhile status reports {@code EPOCH_NOT_ANNOUNCED}.
   */
  private void placeDueMarkers() {
    long announcedEpoch = pendingRecords.getAnnouncedEpoch();
    if (busy || !running || announcedEpoch <= markerEpoch + 1 || markerEpoch >= maxMarkerEpoch) {
      return;
    }
    if (observedAtEpoch <= markerEpoch + 1) {
      busy = true;
      observedAtEpoch = announcedEpoch;
      observeSource(
          epoch -> {
            busy = false;
            observedSourceEpoch = epoch;
            placeDueMarkers();
          },
          this::reportFailure);
    } else if (!isAwaitingAnnouncement()) {
      busy = true;
      long lastEpoch =
          Math.min(
              Math.min(observedAtEpoch - 1, maxMarkerEpoch), markerEpoch + MAX_MARKERS_PER_SYNC);
      Map<Long, EpochRecord> records = pendingRecords.copyThrough(lastEpoch + 1);
      checkPlacement(lastEpoch, records.values());
      Map<Long, Long> ageMargins = new HashMap<>();
      records.forEach(
          (epoch, record) ->
              proof.computeMarginNanos(record).ifPresent(nanos -> ageMargins.put(epoch, nanos)));
      access.submit(
          () -> journalMarkers(lastEpoch, records, ageMargins),
          epoch -> {
            busy = false;
            markerEpoch = epoch;
            pendingRecords.discardThrough(epoch + 1);
            proof.discardThrough(epoch);
            pollListener.run();
            placeDueMarkers();
            access.submit(this::prepareJournal, _ -> {}, () -> {});
          },
          this::reportFailure);
    }
  }

  /** A marker ends an epoch whose successor is announced, and whose topology is known (rule 1). */
  private void checkPlacement(long lastEpoch, Collection<EpochRecord> records) {
    checkInvariant(
        lastEpoch < pendingRecords.getAnnouncedEpoch(),
        "marker %s would precede the announcement of the next epoch",
        lastEpoch);
    for (EpochRecord record : records) {
      checkInvariant(
          record.topologyEpoch() <= progress.topologyEpoch,
          "epoch %s needs topology %s, but the agent has topology %s",
          record.epoch(),
          record.topologyEpoch(),
          progress.topologyEpoch);
    }
  }

  /** Runs on the source thread. */
  private long journalMarkers(
      long lastEpoch, Map<Long, EpochRecord> records, Map<Long, Long> ageMargins)
      throws IOException {
    MarkerEntry lastEntry = journal.getLastEntry();
    Marker previous = lastEntry == null ? null : lastEntry.marker();
    long savedEpoch = progress.shippedSavedEpoch;
    source.raiseClosedEpoch(savedEpoch);
    List<MarkerEntry> entries = new ArrayList<>();
    for (Marker marker : source.placeMarkers(journal.getLastEpoch() + 1, lastEpoch, previous)) {
      long epoch = marker.epoch();
      entries.add(
          new MarkerEntry(
              journal.getGeneration(),
              marker,
              records.get(epoch + 1),
              platform.clock().getWallMicros(),
              ageMargins.get(epoch + 1)));
    }
    checkInvariant(
        journal.getLastEpoch() + entries.size() == lastEpoch,
        "the source returned %s markers for epochs %s to %s",
        entries.size(),
        journal.getLastEpoch() + 1,
        lastEpoch);
    journal.append(entries);
    CutTrace.recordStage(CutTrace.Stage.JOURNALED, sourceName, lastEpoch);
    // The empty range records at the source that the journal has reached lastEpoch.
    source.placeMarkers(lastEpoch + 1, lastEpoch, requireNonNull(journal.getLastEntry()).marker());
    progress.sourceSavedEpoch = savedEpoch;
    return lastEpoch;
  }

  /** Runs on the source thread, after the read that ships the new markers. */
  private boolean prepareJournal() throws IOException {
    journal.prepareAppends();
    return true;
  }

  private void reportFailure() {
    busy = false;
    observedAtEpoch = 0;
    if (running) {
      stop();
      failureListener.run();
    }
  }
}
