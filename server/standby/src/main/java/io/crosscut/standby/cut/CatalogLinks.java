package io.crosscut.standby.cut;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.GroupProtocol.CatalogUpdate;
import io.crosscut.protocol.message.GroupProtocol.Confirmation;
import io.crosscut.protocol.message.GroupProtocol.ExpiryVote;
import io.crosscut.protocol.message.GroupProtocol.GroupProgress;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.ReplicationProtocol.ExpiryCheck;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.PatchTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyPatch;
import io.crosscut.standby.compaction.Compactor;
import io.crosscut.standby.compaction.ExpiryEstimate;
import io.crosscut.standby.divergence.ClosedCutTracker;
import io.crosscut.standby.ingest.LinkScheduler;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.read.RecentReports;
import io.crosscut.standby.recovery.BackupIdFile;
import io.crosscut.standby.store.DurableState;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The connections from a node of another replica group to the catalog nodes. */
public final class CatalogLinks {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);
  private static final long MAX_QUEUED_BYTES = 64 << 10;

  private final StoreWriter writer;
  private final BackupIdFile backupIdFile;
  private final LinkScheduler scheduler;
  private final Compactor compactor;
  private final LongSupplier highestKnownEpoch;
  private final Map<String, Dialer> dialers = new LinkedHashMap<>();
  private final RecentReports<CatalogUpdate> updates;
  private final Set<Integer> sealedTimelines = new HashSet<>();
  private IntervalSet sentCuts = IntervalSet.EMPTY;
  private Retention retention = Retention.NONE;
  private ExpiryVote expiryVote = ExpiryVote.NONE;

  public CatalogLinks(
      Platform platform,
      ClusterConfig config,
      Hello hello,
      StoreWriter writer,
      BackupIdFile backupIdFile,
      LinkScheduler scheduler,
      Compactor compactor,
      LongSupplier highestKnownEpoch) {
    this.highestKnownEpoch = highestKnownEpoch;
    this.writer = writer;
    this.backupIdFile = backupIdFile;
    this.scheduler = scheduler;
    this.compactor = compactor;
    updates = new RecentReports<>(platform.clock());
    for (StandbyConfig node : config.listStandbys(ClusterConfig.CATALOG_GROUP)) {
      dialers.put(
          node.name(),
          new Dialer(
              platform,
              Endpoint.ofStandby(node.name(), node.address()),
              hello,
              message -> handleMessage(node.name(), message)));
    }
    platform.loop().scheduleRepeatedly(INTERVAL_NANOS, this::runInterval);
  }

  /** Reports the cuts that the last batch has confirmed. */
  public void publishConfirmation() {
    if (!writer.getCutSaver().getConfirmation().cuts().subtract(sentCuts).isEmpty()) {
      sendProgress(dialers.values(), false);
    }
  }

  /**
   * Returns whether a catalog node has reported that a planned switchover ended {@code timeline}.
   */
  public boolean isSealed(int timeline) {
    return sealedTimelines.contains(timeline);
  }

  public Stream<ExpiryCheck> listExpiryChecks() {
    return updates.listRecent().values().stream()
        .flatMap(update -> Stream.ofNullable(update.expiryCheck()));
  }

  public void sendLossReport(ProtocolMessage report) {
    sendMessage(dialers.values(), report);
  }

  private void runInterval() {
    Collection<CatalogUpdate> recent = updates.listRecent().values();
    long floorCandidate =
        recent.stream().mapToLong(CatalogUpdate::floorCandidate).reduce(0, Math::max);
    retention = writer.getDurableState().getRetention();
    expiryVote =
        floorCandidate > retention.floorEpoch()
            ? ExpiryEstimate.createVote(writer, compactor, floorCandidate)
            : ExpiryVote.NONE;
    scheduler.setForeignBacklogEpoch(
        recent.stream().mapToLong(CatalogUpdate::oldestBacklogEpoch).max().orElse(Long.MAX_VALUE));
    sendProgress(dialers.values(), false);
  }

  private void sendProgress(Collection<Dialer> receivers, boolean requestsTopology) {
    DurableState durableState = writer.getDurableState();
    int timeline = durableState.getState().timeline();
    Confirmation confirmation = writer.getCutSaver().getConfirmation();
    Watermark watermark = durableState.getWatermark();
    if (watermark.timeline() == timeline) {
      // These cuts may be saved on one catalog node only, which can still lose its disk.
      confirmation =
          confirmation.unite(
              new Confirmation(
                  watermark.savedEpochs(), watermark.ageEvidence(), watermark.untrackedCuts()));
    }
    sentCuts = confirmation.cuts();
    GroupProgress progress =
        new GroupProgress(
            durableState.view().getGroup(),
            timeline,
            durableState.getTopology().epoch(),
            confirmation,
            highestKnownEpoch.getAsLong(),
            ClosedCutTracker.findClosedEpoch(durableState),
            scheduler.findOldestBacklogEpoch(),
            retention,
            expiryVote,
            requestsTopology);
    sendMessage(receivers, progress);
  }

  private static void sendMessage(Collection<Dialer> receivers, Message message) {
    for (Dialer dialer : receivers) {
      if (dialer.getQueuedBytes() < MAX_QUEUED_BYTES) {
        dialer.send(message);
      }
    }
  }

  private void handleMessage(String node, Message message) {
    Topology known = writer.getView().getTopology();
    if (message instanceof TopologyUpdate(Topology topology)) {
      writer.getMetadata().adoptTopology(topology);
    } else if (message instanceof PatchTopology(TopologyPatch patch)
        && patch.base().equals(known.getVersion())) {
      writer.getMetadata().adoptTopology(patch.applyTo(known));
    } else if (message instanceof CatalogUpdate update
        && update.topologyVersion().isNewerThan(known.getVersion())) {
      sendProgress(List.of(requireNonNull(dialers.get(node))), true);
    } else if (message instanceof CatalogUpdate update) {
      backupIdFile.bindDirectory(update.backupId());
      updates.addReport(node, update);
      sealedTimelines.addAll(update.sealedTimelines());
      writer.getMetadata().adoptState(update.timeline(), update.watermark(), update.retention());
    }
  }
}
