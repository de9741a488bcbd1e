package io.crosscut.admin.decision;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.Objects.requireNonNull;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.platform.Futures;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.AcknowledgeBreaks;
import io.crosscut.protocol.message.DecisionProtocol.ActivateHost;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.CheckCut;
import io.crosscut.protocol.message.DecisionProtocol.CheckPromotion;
import io.crosscut.protocol.message.DecisionProtocol.CheckRecovered;
import io.crosscut.protocol.message.DecisionProtocol.CheckSeal;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.Confirmed;
import io.crosscut.protocol.message.DecisionProtocol.Fence;
import io.crosscut.protocol.message.DecisionProtocol.Fenced;
import io.crosscut.protocol.message.DecisionProtocol.FinalizePlacement;
import io.crosscut.protocol.message.DecisionProtocol.LogOperation;
import io.crosscut.protocol.message.DecisionProtocol.Operation;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReadCatalog;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import io.crosscut.protocol.message.DecisionProtocol.ReplacePlacement;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import io.crosscut.protocol.message.DecisionProtocol.SetArchiveRetention;
import io.crosscut.protocol.message.DecisionProtocol.SetRetention;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.Watermark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator's side of the catalog protocol. It never blocks, and all calls and completions happen
 * on the event loop. Results fail as {@link QuorumCall#collectOutcomes} describes.
 */
public final class DecisionSession {
  /**
   * What {@link #promoteTimeline} needs. See {@link Promotion}.
   *
   * @param seal null unless the switchover is planned
   * @param timeout the limit for each step
   * @param droppedCuts the newest saved cuts, which are lost. The promotion omits them and any
   *     later lost cuts, unless an intact cut is saved before the fence
   * @param rewindEpoch the saved cut that the timeline continues; null for the final one
   */
  public record PromotionRequest(
      int timeline,
      UUID ownerId,
      String location,
      @Nullable SealEvidence seal,
      Duration timeout,
      IntervalSet droppedCuts,
      @Nullable HostPlacement placement,
      @Nullable Long rewindEpoch) {
    public PromotionRequest(
        int timeline,
        UUID ownerId,
        String location,
        @Nullable SealEvidence seal,
        Duration timeout,
        IntervalSet droppedCuts,
        @Nullable HostPlacement placement) {
      this(timeline, ownerId, location, seal, timeout, droppedCuts, placement, null);
    }

    public PromotionRequest(
        int timeline,
        UUID ownerId,
        String location,
        @Nullable SealEvidence seal,
        Duration timeout,
        IntervalSet droppedCuts) {
      this(timeline, ownerId, location, seal, timeout, droppedCuts, null);
    }

    public PromotionRequest(
        int timeline,
        UUID ownerId,
        String location,
        @Nullable SealEvidence seal,
        Duration timeout) {
      this(timeline, ownerId, location, seal, timeout, IntervalSet.EMPTY);
    }
  }

  static final Duration LOG_TIMEOUT = Duration.ofSeconds(10);

  private final Platform platform;
  private final Hello hello;
  private final LongSupplier backupId;
  private final NavigableMap<Integer, List<StandbyConfig>> standbysByGroup;
  private final Map<Integer, List<DecisionChannel>> channelsByGroup = new HashMap<>();
  private final ElectionRequester elections;

  public DecisionSession(Platform platform, ClusterConfig config) {
    this(platform, config, () -> 0);
  }

  /**
   * Creates a session whose operations only the nodes of {@code backupId} perform, unless it is 0.
   */
  public DecisionSession(Platform platform, ClusterConfig config, LongSupplier backupId) {
    this.backupId = backupId;
    this.platform = platform;
    hello = Hello.createOperator(config);
    standbysByGroup = StandbyConfig.indexByGroup(config.standbys());
    elections = new ElectionRequester(platform, getChannels(ClusterConfig.CATALOG_GROUP));
  }

  public CompletableFuture<CatalogView> readCatalog() {
    return commitOperation(new ReadCatalog());
  }

  public CompletableFuture<CatalogView> holdCut(long epoch) {
    return placeHold(new PlaceHold(epoch));
  }

  public CompletableFuture<CatalogView> placeHold(PlaceHold hold) {
    return commitOperation(hold);
  }

  /** See {@link ReleaseHold} for {@code gracePeriodMs}. */
  public CompletableFuture<Boolean> releaseHold(long epoch, @Nullable Long gracePeriodMs) {
    return readCatalog()
        .thenApply(CatalogView::retention)
        .thenCompose(
            retention ->
                commitOperation(new ReleaseHold(epoch, retention.version(), gracePeriodMs))
                    .thenApply(_ -> retention.listHolds().contains(epoch)));
  }

  /** See {@link SetRetention}. */
  public CompletableFuture<CatalogView> setRetention(Duration retention) {
    return commitOperation(new SetRetention(retention.toMillis()));
  }

  /** See {@link SetArchiveRetention}. */
  public CompletableFuture<CatalogView> setArchiveRetention(Duration retention) {
    return commitOperation(new SetArchiveRetention(retention.toMillis(), false));
  }

  /** See {@link SetArchiveRetention}. */
  public CompletableFuture<CatalogView> detachArchive(boolean abandonsEvictedCuts) {
    return commitOperation(new SetArchiveRetention(0, abandonsEvictedCuts));
  }

  /** See {@link AcknowledgeBreaks}. */
  public CompletableFuture<CatalogView> acknowledgeBreaks(long epoch) {
    return commitOperation(new AcknowledgeBreaks(epoch));
  }

  /** See {@link ReplacePlacement}. */
  public CompletableFuture<CatalogView> replacePlacement(int timeline, HostPlacement successor) {
    return commitOperation(new ReplacePlacement(timeline, successor));
  }

  /** See {@link FinalizePlacement}. */
  public CompletableFuture<CatalogView> finalizePlacement(int timeline, int number) {
    return commitOperation(new FinalizePlacement(timeline, number));
  }

  /** See {@link ActivateHost}. */
  public CompletableFuture<CatalogView> activateHost(int timeline, String hostName) {
    return commitOperation(new ActivateHost(timeline, hostName));
  }

  /**
   * Asks each catalog node once whether it has persisted a promotion to {@code timeline} or a later
   * one. Completes with true at the first that has, and with false once all have answered or
   * failed.
   */
  public CompletableFuture<Boolean> probePromotion(int timeline) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    List<DecisionChannel> channels = getChannels(ClusterConfig.CATALOG_GROUP);
    List<Outcome> outcomes = new ArrayList<>();
    for (DecisionChannel channel : channels) {
      channel.sendOperation(
          new CheckPromotion(timeline),
          outcome -> {
            outcomes.add(outcome);
            if (outcome instanceof Confirmed || outcomes.size() == channels.size()) {
              result.complete(outcome instanceof Confirmed);
            }
          });
    }
    return result;
  }

  /** Keeps cut {@code cutEpoch} from expiring and the floor from moving. */
  public CompletableFuture<LeaseRenewer> acquireLease(long cutEpoch, String purpose) {
    long id = platform.random().nextLong();
    return commitOperation(new PutLease(id, cutEpoch, null, purpose))
        .thenApply(view -> new LeaseRenewer(platform, this, view.findLease(id).orElseThrow()));
  }

  /** Asks the agents of {@code timeline} to seal their sources until the result is cancelled. */
  public SealRequester requestSeal(int timeline) {
    return new SealRequester(platform, this, timeline);
  }

  /** Completes when two nodes of every group store cut {@code epoch}, as a promotion requires. */
  public CompletableFuture<Void> awaitStoredCut(long epoch, Duration timeout) {
    return confirmInAllGroups(new CheckCut(epoch), timeout);
  }

  /**
   * Performs rule 16, and returns the timeline's promotion, which is another owner's if that was
   * committed first. A repetition continues from any point of failure.
   */
  public CompletableFuture<Promotion> promoteTimeline(PromotionRequest request) {
    int timeline = request.timeline();
    // The read also keeps a catalog that cannot commit from being fenced.
    return commitOperation(new ReadCatalog(), request.timeout())
        .thenCompose(
            view ->
                view.findPromotion(timeline).isPresent()
                    ? CompletableFuture.completedFuture(view)
                    : fenceQuorum(request)
                        .thenCompose(this::dropLaterLostCuts)
                        .thenCompose(nodes -> commitFinalCut(request, nodes, view)))
        .thenCompose(
            view ->
                callNodes(
                        () -> new CheckPromotion(timeline),
                        Confirmed.class,
                        QUORUM,
                        request.timeout())
                    .thenApply(_ -> view.findPromotion(timeline).orElseThrow()));
  }

  /**
   * An announced watermark is on two catalog nodes, so one of any two fenced ones has it. They come
   * first, because their fence spreads to the other groups even if this process ends. Nothing is
   * fenced unless two nodes of every group can confirm the fence.
   */
  private CompletableFuture<FencedNodes> fenceQuorum(PromotionRequest request) {
    SealEvidence seal = request.seal();
    Fence fence = new Fence(request.timeline(), seal == null ? null : seal.sealIds());
    Set<Integer> otherGroups = standbysByGroup.tailMap(ClusterConfig.CATALOG_GROUP, false).keySet();
    CheckSeal checkSeal = new CheckSeal(request.timeline() - 1);
    return confirmInAllGroups(new CheckRecovered(), request.timeout())
        .thenCompose(
            _ -> callGroups(seal == null ? Set.of() : otherGroups, checkSeal, request.timeout()))
        .thenCompose(_ -> fenceCatalog(fence, request.timeout(), new HashSet<>()))
        .thenCompose(
            nodes ->
                callGroups(otherGroups, fence, request.timeout())
                    .thenApply(others -> new FencedNodes(nodes, others, request.droppedCuts())));
  }

  /**
   * Repeats {@code fence} until two processes answer that have answered before. Both were then
   * fenced at the same time, so a node that loses its disk learns the fence from the other.
   */
  private CompletableFuture<List<Fenced>> fenceCatalog(
      Fence fence, Duration timeout, Set<Long> fencedProcessIds) {
    return callNodes(() -> fence, Fenced.class, QUORUM, timeout)
        .thenCompose(
            nodes ->
                fencedProcessIds.addAll(nodes.stream().map(Fenced::processId).toList())
                    ? fenceCatalog(fence, timeout, fencedProcessIds)
                    : CompletableFuture.completedFuture(nodes));
  }

  /** Cuts that were saved between the operator's check and the fence can need the lost data too. */
  private CompletableFuture<FencedNodes> dropLaterLostCuts(FencedNodes nodes) {
    IntervalSet laterCuts =
        nodes
            .getFinalWatermark()
            .savedEpochs()
            .subtract(IntervalSet.ofRange(0, nodes.droppedCuts().getLast()));
    if (nodes.droppedCuts().isEmpty() || laterCuts.isEmpty()) {
      return CompletableFuture.completedFuture(nodes);
    }
    return new WatermarkReader(
            platform, hello, requireNonNull(standbysByGroup.get(ClusterConfig.CATALOG_GROUP)))
        .readWatermark(laterCuts.getLast(), LOG_TIMEOUT)
        .thenApply(
            reading ->
                laterCuts.subtract(reading.getLostCuts().getEpochs()).isEmpty()
                    ? new FencedNodes(
                        nodes.catalogNodes(),
                        nodes.otherNodes(),
                        nodes.droppedCuts().unite(laterCuts))
                    : nodes);
  }

  private CompletableFuture<CatalogView> commitFinalCut(
      PromotionRequest request, FencedNodes nodes, CatalogView view) {
    Watermark watermark = nodes.getFinalWatermark();
    List<Rewind> rewinds =
        new ArrayList<>(
            view.promotions().isEmpty() ? List.of() : view.promotions().getLast().rewinds());
    Long rewindEpoch = request.rewindEpoch();
    // If a rewind's timeline has no cut, the promotion of the final cut undoes that rewind.
    boolean followsRewind =
        !rewinds.isEmpty() && rewinds.getLast().finalEpoch() == watermark.epoch();
    if (rewindEpoch != null && (rewindEpoch < watermark.epoch() || followsRewind)) {
      rewinds.add(new Rewind(request.timeline(), rewindEpoch, watermark.epoch()));
    }
    Promotion promotion =
        new Promotion(
            request.timeline(),
            watermark,
            request.ownerId(),
            request.location(),
            request.seal() != null,
            /* dropsLostCuts= */ nodes.droppedCuts().getLast() > watermark.epoch(),
            request.placement(),
            rewinds);
    return awaitStoredCut(watermark.epoch(), request.timeout())
        .thenCompose(
            _ ->
                promotion.isRewind()
                    ? awaitStoredCut(promotion.getEpoch(), request.timeout())
                    : CompletableFuture.<Void>completedFuture(null))
        .thenCompose(_ -> commitOperation(new CommitPromotion(promotion), request.timeout()));
  }

  private CompletableFuture<CatalogView> commitOperation(LogOperation operation) {
    return commitOperation(operation, LOG_TIMEOUT);
  }

  CompletableFuture<CatalogView> commitOperation(LogOperation operation, Duration timeout) {
    return commitLatestOperation(() -> operation, timeout).thenApply(List::getFirst);
  }

  /** Calls the leader with the operation that {@code operationSupplier} returns for each retry. */
  CompletableFuture<List<CatalogView>> commitLatestOperation(
      Supplier<Operation> operationSupplier, Duration timeout) {
    CompletableFuture<List<CatalogView>> result =
        callNodes(operationSupplier, CatalogView.class, 1, timeout);
    elections.watchOperation(result);
    return result;
  }

  CompletableFuture<Void> confirmInAllGroups(Operation operation, Duration timeout) {
    return callGroups(listGroups(), operation, timeout).thenRun(() -> {});
  }

  Set<Integer> listGroups() {
    return standbysByGroup.keySet();
  }

  /** Connects to {@code group} when it is first needed. */
  List<DecisionChannel> getChannels(int group) {
    return channelsByGroup.computeIfAbsent(
        group,
        _ ->
            requireNonNull(standbysByGroup.get(group)).stream()
                .map(standby -> new DecisionChannel(platform, standby, hello, backupId))
                .toList());
  }

  /** Completes when two nodes of each of {@code groups} have performed their operation. */
  private CompletableFuture<List<Outcome>> callGroups(
      Set<Integer> groups, Operation operation, Duration timeout) {
    List<CompletableFuture<List<Outcome>>> calls =
        groups.stream()
            .map(
                group ->
                    new QuorumCall<>(
                            platform.loop(),
                            getChannels(group),
                            () -> operation,
                            Outcome.class,
                            QUORUM)
                        .collectOutcomes(timeout))
            .toList();
    return Futures.collectResults(calls)
        .thenApply(groupOutcomes -> groupOutcomes.stream().flatMap(List::stream).toList());
  }

  /** Calls the catalog nodes. */
  <T extends Outcome> CompletableFuture<List<T>> callNodes(
      Supplier<Operation> operationSupplier,
      Class<T> outcomeType,
      int requiredCount,
      Duration timeout) {
    return new QuorumCall<>(
            platform.loop(),
            getChannels(ClusterConfig.CATALOG_GROUP),
            operationSupplier,
            outcomeType,
            requiredCount)
        .collectOutcomes(timeout);
  }
}
