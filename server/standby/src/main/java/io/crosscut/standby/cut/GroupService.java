package io.crosscut.standby.cut;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.GroupProtocol.CatalogUpdate;
import io.crosscut.protocol.message.GroupProtocol.ExpiryVote;
import io.crosscut.protocol.message.GroupProtocol.GroupProgress;
import io.crosscut.protocol.message.ReplicationProtocol.ExpiryCheck;
import io.crosscut.protocol.message.ReplicationProtocol.FloorProposal;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.TopologyProtocol.PatchTopology;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyPatch;
import io.crosscut.standby.divergence.ClosedCutTracker;
import io.crosscut.standby.ingest.LinkScheduler;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.read.RecentReports;
import io.crosscut.standby.recovery.BackupIdFile;
import io.crosscut.standby.retention.FloorSelector;
import io.crosscut.standby.store.DurableState;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * On a catalog node, receives the other groups' progress, and tells them what is saved and decided.
 */
public final class GroupService {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private static final long MAX_QUEUED_BYTES = 64 << 10;

  private final StoreWriter writer;
  private final BackupIdFile backupIdFile;
  private final LinkScheduler scheduler;
  private final Supplier<List<Integer>> sealedTimelines;
  private final LongPredicate needsFloor;
  private final FloorSelector floorSelector;
  private final RecentReports<GroupProgress> reports;
  private final RecentReports<PeerState> peerStates;
  private final ClosedCutTracker closedCuts = new ClosedCutTracker();
  private final Map<Connection, Integer> groupsBySubscriber = new LinkedHashMap<>();
  private List<Map.Entry<Integer, Long>> oldestBacklogs = List.of();
  private Watermark sentWatermark = Watermark.NONE;
  private Topology sentTopology = Topology.NONE;
  private boolean sentInInterval;
  private long floorCandidate;
  private long highestEpoch;

  public GroupService(
      Platform platform,
      StoreWriter writer,
      BackupIdFile backupIdFile,
      LinkScheduler scheduler,
      Supplier<List<Integer>> sealedTimelines,
      LongPredicate needsFloor,
      FloorSelector floorSelector) {
    this.floorSelector = floorSelector;
    this.needsFloor = needsFloor;
    this.sealedTimelines = sealedTimelines;
    this.writer = writer;
    this.backupIdFile = backupIdFile;
    this.scheduler = scheduler;
    reports = new RecentReports<>(platform.clock());
    peerStates = new RecentReports<>(platform.clock());
    if (writer.getView().getGroup() == ClusterConfig.CATALOG_GROUP) {
      platform.loop().scheduleRepeatedly(INTERVAL_NANOS, this::runInterval);
    }
  }

  public void acceptProgress(String node, Connection connection, GroupProgress progress) {
    groupsBySubscriber.put(connection, progress.group());
    if (progress.requestsTopology() && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      connection.send(new TopologyUpdate(sentTopology));
    }
    reports.addReport(node, progress);
    highestEpoch = Math.max(highestEpoch, progress.highestEpoch());
    writer.getMetadata().adoptRetention(progress.retention());
    writer.getCutSaver().updateProgress(node, progress);
  }

  public void acceptPeerState(String node, PeerState state) {
    peerStates.addReport(node, state);
  }

  public void removeConnection(String node, Connection connection) {
    if (groupsBySubscriber.remove(connection) != null) {
      writer.getCutSaver().removeNode(node);
    }
  }

  /** See {@link ClosedCutTracker}. */
  public long findClosedEpoch() {
    return closedCuts.updateClosedEpoch(
        writer.getDurableState(), peerStates.listRecent().values(), reports.listRecent().values());
  }

  /** Returns the greatest epoch that another group knows to have been opened. */
  public long getHighestEpoch() {
    return highestEpoch;
  }

  /** Returns the other groups with a source of which not every node has reported recently. */
  public List<Integer> listIncompleteGroups(Topology topology) {
    List<Integer> reportingGroups =
        reports.listRecent().values().stream().map(GroupProgress::group).toList();
    return topology.listCurrentSources().stream()
        .map(source -> source.placement().getGroup())
        .distinct()
        .filter(group -> group != ClusterConfig.CATALOG_GROUP)
        .filter(group -> Collections.frequency(reportingGroups, group) < ClusterConfig.GROUP_SIZE)
        .toList();
  }

  public FloorProposal createFloorProposal() {
    long candidateEpoch =
        peerStates.listRecent().values().stream()
            .mapToLong(peer -> peer.floor().candidateEpoch())
            .reduce(0, Math::max);
    boolean requested =
        candidateEpoch > writer.getRetention().floorEpoch() && needsFloor.test(candidateEpoch);
    return new FloorProposal(
        floorCandidate, requested ? candidateEpoch : 0, floorSelector.getRequest());
  }

  /** Returns the requests of this node and its peers. */
  public Stream<ExpiryCheck> listExpiryChecks() {
    return Stream.concat(
        Stream.ofNullable(floorSelector.getRequest()),
        peerStates.listRecent().values().stream()
            .flatMap(peer -> Stream.ofNullable(peer.floor().expiryCheck())));
  }

  private boolean isFloorRequestedByPeer() {
    long floorEpoch = writer.getRetention().floorEpoch();
    return peerStates.listRecent().values().stream()
        .anyMatch(
            peer ->
                peer.retention().floorEpoch() == floorEpoch
                    && peer.floor().requestedEpoch() > floorEpoch);
  }

  /**
   * Offers {@code floorEpoch} to the peers and the other groups, and returns whether to commit it.
   * A new floor makes all groups rewrite their bases. Unless a node is short of space, it must
   * therefore free more bytes than they rewrite.
   */
  public boolean isExpiryDue(long floorEpoch, ExpiryVote ownVote) {
    ExpiryVote total = offerFloor(floorEpoch, ownVote);
    return total.urgent()
        || isFloorRequestedByPeer()
        || (total.requested() && total.gainBytes() >= 0);
  }

  /** Offers {@code floorEpoch} like {@link #isExpiryDue}, but counts only full nodes. */
  public boolean isFloorRequestedByFullNode(long floorEpoch, ExpiryVote ownVote) {
    return offerFloor(floorEpoch, ownVote).full() || isFloorRequestedByPeer();
  }

  private ExpiryVote offerFloor(long floorEpoch, ExpiryVote ownVote) {
    floorCandidate = floorEpoch;
    List<ExpiryVote> votes =
        reports.listRecent().values().stream()
            .filter(
                progress -> progress.retention().floorEpoch() == writer.getRetention().floorEpoch())
            .map(GroupProgress::expiryVote)
            .toList();
    return Stream.concat(
            Collections.nCopies(ClusterConfig.GROUP_SIZE, ownVote).stream(), votes.stream())
        .reduce(ExpiryVote.NONE, ExpiryVote::add);
  }

  /** Passes on the watermark and the topology of the last batch. */
  public void publishWatermark() {
    DurableState durableState = writer.getDurableState();
    if (!groupsBySubscriber.isEmpty()
        && (!durableState.getWatermark().equals(sentWatermark)
            || !durableState.getTopology().equals(sentTopology))) {
      sendUpdates();
    }
  }

  private void runInterval() {
    Map<Integer, Long> backlogs = new TreeMap<>();
    backlogs.put(ClusterConfig.CATALOG_GROUP, scheduler.findOldestBacklogEpoch());
    reports
        .listRecent()
        .values()
        .forEach(
            progress -> backlogs.merge(progress.group(), progress.oldestBacklogEpoch(), Math::max));
    oldestBacklogs =
        backlogs.entrySet().stream().sorted(Map.Entry.comparingByValue()).limit(2).toList();
    scheduler.setForeignBacklogEpoch(findForeignBacklogEpoch(ClusterConfig.CATALOG_GROUP));
    if (!sentInInterval) {
      sendUpdates();
    }
    sentInInterval = false;
  }

  private long findForeignBacklogEpoch(int group) {
    return oldestBacklogs.stream()
        .filter(backlog -> backlog.getKey() != group)
        .mapToLong(Map.Entry::getValue)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private void sendUpdates() {
    DurableState durableState = writer.getDurableState();
    sentWatermark = durableState.getWatermark();
    sentInInterval = true;
    Optional<PatchTopology> patch =
        durableState.getTopology().equals(sentTopology)
            ? Optional.empty()
            : TopologyPatch.compareTopologies(sentTopology, durableState.getTopology())
                .map(PatchTopology::new);
    sentTopology = durableState.getTopology();
    List<Integer> sealed = sealedTimelines.get();
    groupsBySubscriber.forEach(
        (connection, group) -> {
          if (connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
            patch.ifPresent(connection::send);
            connection.send(
                new CatalogUpdate(
                    durableState.getState().timeline(),
                    sentTopology.getVersion(),
                    sentWatermark,
                    durableState.getRetention(),
                    floorCandidate,
                    findForeignBacklogEpoch(group),
                    sealed,
                    backupIdFile.getBackupId(),
                    floorSelector.getRequest()));
          }
        });
  }
}
