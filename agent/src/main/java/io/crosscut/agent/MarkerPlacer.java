package io.crosscut.agent;

import io.crosscut.core.net.Dialer;
import io.crosscut.core.net.Endpoint;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.EpochProtocol.EpochsOpened;
import io.crosscut.core.protocol.EpochProtocol.SubscribeEpochs;
import io.crosscut.core.protocol.EpochRecord;
import io.crosscut.core.protocol.Message;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import io.crosscut.core.source.Marker;
import io.crosscut.core.source.MarkerEntry;
import io.crosscut.core.source.MarkerJournal;
import io.crosscut.core.source.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Receives epoch records from the coordinators, and places and journals a marker for each. */
final class MarkerPlacer {
  private static final int MAX_MARKERS_PER_SYNC = 1024;

  /** Beyond this the oldest records are dropped, and their markers are journaled without them. */
  private static final int MAX_PENDING_RECORDS = 100_000;

  private final Platform platform;
  private final SourceAccess access;
  private final Source source;
  private final MarkerJournal journal;
  private final Runnable markerListener;

  private final NavigableMap<Long, EpochRecord> pendingRecords = new TreeMap<>();
  private long markerEpoch;
  private long announcedEpoch;

  /** The announced epoch at the time when the source showed {@link #observedSourceEpoch}. */
  private long observedAtEpoch;

  private long observedSourceEpoch;
  private boolean busy;

  /** Calls {@code markerListener} whenever new markers are durable. */
  MarkerPlacer(
      Platform platform,
      SourceAccess access,
      Source source,
      MarkerJournal journal,
      Runnable markerListener) {
    this.platform = platform;
    this.access = access;
    this.source = source;
    this.journal = journal;

    this.markerListener = markerListener;
    markerEpoch = journal.getLastEpoch();
  }

  long getMarkerEpoch() {
    return markerEpoch;
  }

  boolean isAwaitingAnnouncement() {
    return observedSourceEpoch > announcedEpoch;
  }

  /**
   * Subscribes to one coordinator once the source is ready. Any of them can announce, so a failover
   * needs no reconnection.
   */
  void subscribe(Endpoint coordinator, Hello hello) {
    new Subscription(coordinator, hello);
  }

  private void acceptRecords(List<EpochRecord> records) {
    for (EpochRecord record : records) {
      if (record.epoch() > markerEpoch + 1) {
        pendingRecords.putIfAbsent(record.epoch(), record);
      }
      announcedEpoch = Math.max(announcedEpoch, record.epoch());
    }
    while (pendingRecords.size() > MAX_PENDING_RECORDS) {
      pendingRecords.pollFirstEntry();
    }
    placeDueMarkers();
  }

  /**
   * A record from a later epoch stops markers short of the committed position. That is harmless if
   * the epoch was really opened, but a cut must not look fresh while an invented epoch keeps older
   * writes out of it. So markers wait until the epoch that the source showed has been announced.
   */
  private void placeDueMarkers() {
    if (busy || announcedEpoch <= markerEpoch + 1) {
      return;
    }
    if (observedAtEpoch <= markerEpoch + 1) {
      busy = true;
      observedAtEpoch = announcedEpoch;
      access.submit(
          source::getHighestEpoch,
          epoch -> {
            busy = false;
            observedSourceEpoch = epoch;
            placeDueMarkers();
          });
    } else if (!isAwaitingAnnouncement()) {
      busy = true;
      long lastEpoch = Math.min(observedAtEpoch - 1, markerEpoch + MAX_MARKERS_PER_SYNC);
      Map<Long, EpochRecord> records = new TreeMap<>(pendingRecords.headMap(lastEpoch + 1, true));
      access.submit(
          () -> journalMarkers(lastEpoch, records),
          epoch -> {
            busy = false;
            markerEpoch = epoch;
            pendingRecords.headMap(epoch + 1, true).clear();
            markerListener.run();
            placeDueMarkers();
          });
    }
  }

  /** Runs on the source thread. */
  private long journalMarkers(long lastEpoch, Map<Long, EpochRecord> records) throws IOException {
    MarkerEntry lastEntry = journal.getLastEntry();
    Marker marker = lastEntry == null ? null : lastEntry.marker();
    List<MarkerEntry> entries = new ArrayList<>();
    for (long epoch = journal.getLastEpoch() + 1; epoch <= lastEpoch; epoch++) {
      marker = source.placeMarker(epoch, marker);
      entries.add(
          new MarkerEntry(marker, records.get(epoch + 1), platform.clock().getWallMicros()));
    }
    journal.append(entries);
    return lastEpoch;
  }

  private final class Subscription implements Dialer.Listener {
    private final Dialer dialer;

    Subscription(Endpoint coordinator, Hello hello) {
      dialer = new Dialer(platform, coordinator, hello, this);
    }

    @Override
    public void onConnected() {
      access.submit(
          source::getHighestEpoch,
          sourceEpoch -> {
            long highestEpoch =
                Math.max(
                    Math.max(sourceEpoch, announcedEpoch), markerEpoch == 0 ? 0 : markerEpoch + 1);
            dialer.send(
                new SubscribeEpochs(Math.max(markerEpoch + 2, announcedEpoch + 1), highestEpoch));
          });
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof EpochsOpened(List<EpochRecord> records)) {
        acceptRecords(records);
      }
    }
  }
}
