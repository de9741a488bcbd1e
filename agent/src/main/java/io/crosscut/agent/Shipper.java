package io.crosscut.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.core.config.SourceTopology;
import io.crosscut.core.frame.DeltaManifest;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.net.Dialer;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.CatalogProtocol.Delta;
import io.crosscut.core.protocol.CatalogProtocol.ReadDeltas;
import io.crosscut.core.protocol.CatalogProtocol.Request;
import io.crosscut.core.protocol.ShippingProtocol.Inventory;
import io.crosscut.core.source.MarkerJournal;
import io.crosscut.core.source.Source;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a shipping session after the newest delta that two standbys have, once their markers are
 * found in the source's history, and paces it.
 */
final class Shipper implements StandbyLink.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Shipper.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /**
   * A delta that was acknowledged frame by frame and stays incomplete this long has lost frames.
   */
  private static final long INCOMPLETE_DELTA_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /**
   * How far a host may run ahead of the oldest sender at full priority. It covers the reports'
   * delay.
   */
  private static final Duration PRIORITY_LEAD = Duration.ofMillis(300);

  private final Platform platform;
  private final SourceTopology topology;
  private final Source source;
  private final MarkerJournal journal;
  private final SourceAccess access;
  private final HistoryGuard guard;
  private final BlobReader blobReader;
  private final ReplicaGroup group;
  private final SendWindow window;
  private final BackgroundLimit backgroundLimit = new BackgroundLimit();
  private final long priorityLeadEpochs;
  private @Nullable ShippingSession session;

  private boolean opening;
  private long oldestResumeEpoch;
  private long awaitedEpoch;
  private long incompleteNanos;

  /** The source must be ready. */
  Shipper(
      Platform platform,
      Duration epochInterval,
      SourceTopology topology,
      Source source,
      MarkerJournal journal,
      SourceAccess access,
      ReplicaGroup group) {
    this.platform = platform;
    this.topology = topology;
    this.source = source;
    this.journal = journal;
    this.access = access;
    guard = new HistoryGuard(source, journal);
    oldestResumeEpoch = guard.getOldestResumeEpoch();
    blobReader = new BlobReader(topology.name(), source);
    priorityLeadEpochs = 1 + PRIORITY_LEAD.dividedBy(epochInterval);
    this.group = group;
    window = new SendWindow(platform.clock(), group);
  }

  void start() {
    for (StandbyLink link : group.getLinks()) {
      link.setListener(this);
      verifyNewestMarker(link);
    }
    requestResumePoint();
    platform.loop().scheduleRepeatedly(POLL_INTERVAL_NANOS, this::runTimers);
    platform.loop().scheduleRepeatedly(MAINTENANCE_INTERVAL_NANOS, this::maintainSession);
  }

  /** Returns the oldest delta that is not completely sent, or 0 while there is no session. */
  long getSendingEpoch() {
    return session == null ? 0 : session.getSendingEpoch();
  }

  void pollSource() {
    if (session != null) {
      session.pollSource();
    }
  }

  @Override
  public void onInventory(StandbyLink link, boolean first) {
    if (first) {
      verifyNewestMarker(link);
      requestResumePoint();
    }
    window.releaseReplicatedFrames();
    window.sendFrames();
    if (session != null) {
      session.fillWindow();
    }
  }

  @Override
  public void onDeltas(List<Delta> deltas) {
    if (!deltas.isEmpty()) {
      openSession(deltas.getFirst().manifest());
    }
  }

  @Override
  public void onDataConnectionLost(Dialer dialer) {
    window.requeueFrames(dialer);
  }

  private void verifyNewestMarker(StandbyLink link) {
    Inventory inventory = link.getInventory();
    access.submit(
        () -> {
          guard.verifyMarker(inventory.newestMarkerEpoch(), inventory.newestMarkerHash());
          return true;
        },
        _ -> {});
  }

  private void runTimers() {
    group.countSilence(POLL_INTERVAL_NANOS);
    backgroundLimit.update(POLL_INTERVAL_NANOS, group.findRoundTripNanos(), window.getByteCount());
    group.getLinks().forEach(StandbyLink::refreshRoundTrip);
    window.requeueLostFrames(POLL_INTERVAL_NANOS);
    window.sendFrames();
    pollSource();
  }

  private void maintainSession() {
    OptionalLong replicatedEpoch = group.findReplicatedEpoch();
    if (session == null || replicatedEpoch.isEmpty()) {
      requestResumePoint();
      return;
    }
    if (!access.isStalled()) {
      // The session still reads the deltas that the standbys have meanwhile repaired from a peer.
      long releasedEpoch = Math.min(replicatedEpoch.getAsLong(), session.getSendingEpoch() - 1);
      access.submit(() -> guard.releaseBefore(releasedEpoch), epoch -> oldestResumeEpoch = epoch);
    }
    // Peers repair each other, so the agent resends only a delta that no node can complete.
    long epoch =
        1
            + group.getLinks().stream()
                .mapToLong(link -> link.getInventory().getCompleteThrough())
                .max()
                .orElseThrow();
    boolean stuck =
        epoch == awaitedEpoch && epoch < session.getSendingEpoch() && !window.containsEpoch(epoch);
    incompleteNanos = stuck ? incompleteNanos + MAINTENANCE_INTERVAL_NANOS : 0;
    awaitedEpoch = epoch;
    if (incompleteNanos >= INCOMPLETE_DELTA_TIMEOUT_NANOS) {
      LOGGER.warn("no standby has all of delta {}, although it was sent; sending it again", epoch);
      session.close();
      session = null;
      window.clear();
      requestResumePoint();
    }
  }

  /** The manifest before the first delta to send supplies the hash chains to continue from. */
  private void requestResumePoint() {
    if (session != null || opening || group.findReplicatedEpoch().isEmpty()) {
      return;
    }
    long epoch = Math.max(group.findReplicatedEpoch().getAsLong(), oldestResumeEpoch);
    if (epoch == 0) {
      openSession(null);
    } else {
      group
          .getLinks()
          .forEach(
              link ->
                  link.sendControlMessage(
                      new Request(
                          0, new ReadDeltas(new SequenceId(topology.name(), 1, 1, 0), epoch, 1))));
    }
  }

  private void openSession(@Nullable DeltaManifest previous) {
    long previousEpoch = previous == null ? 0 : previous.getEpoch();
    if (session != null || opening) {
      return;
    }
    opening = true;
    long sessionId = platform.random().nextLong();
    access.submit(
        () -> openReader(sessionId, previous, previousEpoch),
        reader -> {
          opening = false;
          reader.ifPresent(
              opened ->
                  session =
                      new ShippingSession(
                          access,
                          opened,
                          blobReader,
                          window,
                          this::getWindowLimit,
                          previousEpoch + 1));
          pollSource();
        });
  }

  /**
   * Runs on the source thread. Empty if the journal was trimmed past {@code previousEpoch}
   * meanwhile.
   */
  private Optional<DeltaReader> openReader(
      long sessionId, @Nullable DeltaManifest previous, long previousEpoch) throws IOException {
    if (previousEpoch < guard.getOldestResumeEpoch()) {
      return Optional.empty();
    }
    if (previous != null) {
      guard.verifyMarker(previousEpoch, previous.markerEntry().computeHash());
    }
    return Optional.of(new DeltaReader(topology, source, journal, sessionId, previous));
  }

  /** Gives the whole window to the oldest epochs of the cluster, and spare capacity to the rest. */
  private long getWindowLimit(long epoch) {
    if (!group.hasUncongestedQuorum()) {
      return 0;
    }
    return epoch > 0 && epoch - priorityLeadEpochs <= group.findOldestSendingEpoch()
        ? SendWindow.MAX_BYTES
        : backgroundLimit.getLimitBytes();
  }
}
