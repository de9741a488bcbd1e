package io.crosscut.restore.directory;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.FlaggedCutPolicy;
import io.crosscut.admin.decision.CatalogUnavailableException;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.decision.DecisionSession.PromotionRequest;
import io.crosscut.admin.decision.Lease;
import io.crosscut.admin.decision.PlannedSwitchover;
import io.crosscut.admin.decision.SealEvidence;
import io.crosscut.connector.Connectors;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.Sealing;
import io.crosscut.connector.source.Source;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides a failover: selects the final cut, fences the old timeline and commits the promotion. The
 * {@code target} activates the services of the next timeline.
 *
 * @param timeout limits each wait for the standbys, and the stop of writes before the fence
 * @param acceptsTimelineLoss whether to end a timeline of which the standbys have no cut
 * @param intactEpoch the cut to promote because all later ones are lost; null for the newest
 * @param rewindEpoch the cut to promote although later ones stay restorable; excludes {@code
 *     intactEpoch}
 */
public record Promoter(
    ClusterConfig config,
    PromotionTarget target,
    Duration timeout,
    boolean acceptsTimelineLoss,
    @Nullable Long intactEpoch,
    @Nullable Long rewindEpoch,
    FlaggedCutPolicy flaggedCutPolicy,
    RecoveryListener listener) {
  /**
   * The result.
   *
   * @param promoted false if the target at {@code location} was promoted instead
   * @param sealed whether the cut has every write that the old primary acknowledged and has kept
   * @param flagged whether the cut may not be causally closed, because of {@code breaks}
   * @param alerts the reported losses whose writes the cut may lack
   * @param finalEpoch the last saved cut of the old primary, which exceeds {@code epoch} in a
   *     rewind
   * @param lastUntrackedEpoch see {@link CutCaveats}
   */
  public record Result(
      long epoch,
      long finalEpoch,
      int timeline,
      boolean promoted,
      String location,
      boolean sealed,
      boolean flagged,
      List<HistoryBreak> breaks,
      List<LossAlert> alerts,
      long lastUntrackedEpoch,
      double durationS,
      @Nullable String config) {}

  /**
   * What {@link #promoteTimeline} would do now.
   *
   * @param committed whether an earlier command has already fenced the standbys and fixed the cut
   */
  public record Plan(
      long epoch,
      int timeline,
      boolean committed,
      boolean flagged,
      List<HistoryBreak> breaks,
      List<LossAlert> alerts,
      long lastUntrackedEpoch,
      List<String> steps) {}

  /** Makes the checks of {@link #promoteTimeline} that change nothing. */
  public Plan planPromotion(int timeline, boolean planned) throws IOException {
    try (CatalogClient catalog = new CatalogClient(config);
        DecisionClient decisions = new DecisionClient(config)) {
      CatalogView view = checkPreconditions(catalog, decisions, timeline, planned);
      Promotion committed = view.findPromotion(timeline).orElse(null);
      long epoch =
          committed != null
              ? committed.getEpoch()
              : requireNonNullElse(getEarlierEpoch(), catalog.readWatermark().watermark().epoch());
      List<String> steps =
          target.describeActivation(catalog, catalog.planRestore(epoch), committed);
      decisions.awaitStoredCut(epoch, timeout);
      CutCaveats caveats = catalog.readRestorableCuts().getCaveats(epoch);
      return new Plan(
          epoch,
          timeline,
          committed != null,
          !caveats.breaks().isEmpty(),
          caveats.breaks(),
          caveats.alerts(),
          caveats.lastUntrackedEpoch(),
          steps);
    }
  }

  /**
   * Promotes the newest saved cut to {@code timeline}, or completes an interrupted promotion to it.
   *
   * @param planned whether to stop production's writes first, and wait until all are saved
   * @param startedAtNanos the {@link System#nanoTime} from which the duration counts
   */
  public Result promoteTimeline(int timeline, boolean planned, long startedAtNanos)
      throws IOException, InterruptedException {
    try (CatalogClient catalog = new CatalogClient(config);
        DecisionClient decisions = new DecisionClient(config)) {
      var _ = checkPreconditions(catalog, decisions, timeline, planned);
      target.acquireTarget();
      // Read with the target's lock, which a concurrent promotion may have had.
      Promotion committed = readCatalog(decisions).findPromotion(timeline).orElse(null);
      target.requireNoOtherServices(committed);
      Promotion promotion =
          committed == null
              ? decidePromotion(catalog, decisions, timeline, planned)
              : commitPromotion(decisions, createRequest(timeline, null, IntervalSet.EMPTY));
      long epoch = promotion.getEpoch();
      CutCaveats caveats = catalog.readRestorableCuts().getCaveats(epoch);
      List<HistoryBreak> breaks = caveats.breaks();
      String configFile = null;
      if (target.isOwnerOf(promotion)) {
        // Evidence of a loss can arrive after the check that precedes the fence.
        flaggedCutPolicy.requireAcceptedCut(
            catalog,
            epoch,
            breaks,
            "The standbys already refuse the primary region, and this command has started no"
                + " service");
        configFile =
            target.activateServices(
                catalog,
                decisions,
                promotion,
                promotion.isRewind() ? renameBreaks(breaks, epoch) : breaks);
      }
      return new Result(
          epoch,
          promotion.finalWatermark().epoch(),
          timeline,
          /* promoted= */ configFile != null,
          promotion.location(),
          promotion.sealed() && !promotion.isRewind(),
          !breaks.isEmpty(),
          breaks,
          caveats.alerts(),
          caveats.lastUntrackedEpoch(),
          Duration.ofNanos(System.nanoTime() - startedAtNanos).toMillis() / 1000.0,
          configFile);
    }
  }

  private @Nullable Long getEarlierEpoch() {
    return intactEpoch == null ? rewindEpoch : intactEpoch;
  }

  /**
   * The coordinators add no inherited break that the topology has already. That break can have been
   * acknowledged after cut {@code epoch}, for a repair that the rewind drops (rule 21).
   */
  private static List<HistoryBreak> renameBreaks(List<HistoryBreak> breaks, long epoch) {
    return breaks.stream()
        .map(
            loss ->
                new HistoryBreak(
                    loss.source(),
                    loss.generation(),
                    loss.lastClosedEpoch(),
                    loss.detail() + "; production has returned to the flagged cut " + epoch,
                    loss.copyReportEpoch(),
                    loss.lostProofs()))
        .toList();
  }

  /** Returns the timeline's promotion, which is another target's if that was committed first. */
  private Promotion decidePromotion(
      CatalogClient catalog, DecisionClient decisions, int timeline, boolean planned)
      throws IOException, InterruptedException {
    // The commit keeps a rewind's cut from expiring, and this lease does so until then.
    try (Lease _ =
        rewindEpoch == null
            ? null
            : decisions.acquireLease(rewindEpoch, PutLease.PROMOTION_PURPOSE)) {
      return fenceAndCommit(catalog, decisions, timeline, planned);
    }
  }

  private Promotion fenceAndCommit(
      CatalogClient catalog, DecisionClient decisions, int timeline, boolean planned)
      throws IOException, InterruptedException {
    long epoch = prepareFence(catalog, decisions);
    if (planned) {
      return promoteSealedSources(catalog, decisions, timeline);
    }
    requireAcceptedCut(catalog, epoch);
    // A standby with an intact copy can have returned during the restore.
    IntervalSet droppedCuts =
        intactEpoch == null
            ? IntervalSet.EMPTY
            : DroppedCuts.selectCuts(catalog.readRestorableCuts(), intactEpoch);
    return commitPromotion(decisions, createRequest(timeline, null, droppedCuts));
  }

  private PromotionRequest createRequest(
      int timeline, @Nullable SealEvidence seal, IntervalSet droppedCuts) throws IOException {
    PromotionTarget.Owner owner = target.getOwner();
    return new PromotionRequest(
        timeline,
        owner.id(),
        owner.location(),
        seal,
        timeout,
        droppedCuts,
        owner.placement(),
        rewindEpoch);
  }

  /**
   * Otherwise the other sources would refuse writes until the timeout, and the switchover would
   * fail.
   */
  private void requireSealableSources() {
    for (SourceConfig table : config.sources()) {
      // The source is not closed, because no method may precede isReady.
      Source source =
          Connectors.getByConfig(table)
              .createSource(() -> config, table.name(), new SystemClock(), new SystemDisk());
      if (!(source instanceof Sealing)) {
        throw new UsageException(
            "the connector of source '"
                + table.name()
                + "' cannot stop its writes; stop its clients, wait for their writes to be saved,"
                + " and promote without --planned");
      }
    }
  }

  private static CatalogView readCatalog(DecisionClient decisions) throws IOException {
    try {
      return decisions.readCatalog();
    } catch (CatalogUnavailableException e) {
      throw new IOException(
          e.getMessage()
              + ". This command has fenced nothing; start the other standbys or, if they are lost,"
              + " use 'crosscut restore'",
          e);
    }
  }

  /** Returns the state of the catalog that the checks have used. */
  private CatalogView checkPreconditions(
      CatalogClient catalog, DecisionClient decisions, int timeline, boolean planned)
      throws IOException {
    if (planned) {
      requireSealableSources();
    }
    CatalogView view = readCatalog(decisions);
    checkHistory(catalog, view, timeline, planned);
    return view;
  }

  private void checkHistory(CatalogClient catalog, CatalogView view, int timeline, boolean planned)
      throws IOException {
    if (!view.promotions().isEmpty() && view.promotions().getLast().timeline() > timeline) {
      Promotion newest = view.promotions().getLast();
      throw new UsageException(
          "production is already on timeline "
              + newest.timeline()
              + " in "
              + newest.location()
              + "; to replace it, use its configuration or --from-timeline "
              + newest.timeline());
    }
    Watermark watermark = catalog.readWatermark().watermark();
    Optional<Promotion> previous = view.findPromotion(timeline - 1);
    // The standbys of a separate backup have cuts of their first timeline, but not its promotion.
    if (timeline - 1 != config.getTimeline()
        && timeline - 1 != watermark.timeline()
        && previous.isEmpty()) {
      throw new UsageException(
          "no promotion has started timeline "
              + (timeline - 1)
              + "; correct or omit --from-timeline");
    }
    if (watermark.epoch() > 0 && timeline - 1 > watermark.timeline() && previous.isEmpty()) {
      throw new UsageException(
          ("the configuration has timeline %d, but these standbys have only timeline %d; name the"
               + " standbys of timeline %1$d in the [[standby]] tables, or use the configuration of"
               + " timeline %2$d")
              .formatted(timeline - 1, watermark.timeline()));
    }
    catalog.requireAllGroups();
    if (view.findPromotion(timeline).isPresent()) {
      return;
    }
    if (watermark.epoch() == 0) {
      throw new UsageException(
          "no cut is saved yet, so there is nothing to promote; run 'crosscut status'");
    }
    if (rewindEpoch == null
        && previous.filter(Promotion::isRewind).isPresent()
        && watermark.epoch() <= previous.get().finalWatermark().epoch()) {
      throw new UsageException(
          "these standbys have no cut of timeline %d, which returned to cut %d; name the cut to promote with --cut, and add --accept-timeline-loss"
              .formatted(timeline - 1, previous.get().getEpoch()));
    }
    if (!acceptsTimelineLoss
        && previous.isPresent()
        && watermark.epoch() <= previous.get().finalWatermark().epoch()) {
      throw new UsageException(
          ("these standbys have no cut of timeline %d, which was promoted in %s, so this promotion"
                  + " would lose all its writes. If it was backed up to other standbys, name those"
                  + " in the [[standby]] tables; otherwise add --accept-timeline-loss to return to"
                  + " cut %d")
              .formatted(
                  timeline - 1,
                  previous.get().location(),
                  requireNonNullElse(rewindEpoch, watermark.epoch())));
    }
    if (planned) {
      PlannedSwitchover.requireIntactSources(catalog);
    }
    if (rewindEpoch != null) {
      catalog.readRestorableCuts().requireRestorable(rewindEpoch);
      requireAcceptedCut(catalog, rewindEpoch);
      return;
    }
    if (intactEpoch != null) {
      var _ = DroppedCuts.selectCuts(catalog.readRestorableCuts(), intactEpoch);
      if (previous.isPresent() && intactEpoch < previous.get().finalWatermark().epoch()) {
        throw new UsageException(
            "cut %d precedes the promotion to timeline %d; use 'crosscut restore --cut %1$d'"
                .formatted(intactEpoch, timeline - 1));
      }
      requireAcceptedCut(catalog, intactEpoch);
      return;
    }
    requireAcceptedCut(catalog, watermark.epoch());
  }

  private void requireAcceptedCut(CatalogClient catalog, long epoch) throws IOException {
    flaggedCutPolicy.requireAcceptedCut(
        catalog,
        epoch,
        catalog.readRestorableCuts().flags().listBreaks(epoch),
        "This command has fenced nothing");
  }

  /**
   * Fails unless the target and two standbys of each group can finish with the newest cut, and
   * returns its epoch.
   */
  private long prepareFence(CatalogClient catalog, DecisionClient decisions) throws IOException {
    try {
      long epoch = target.preparePromotion(catalog, decisions, getEarlierEpoch());
      decisions.awaitStoredCut(epoch, timeout);
      return epoch;
    } catch (DataUnavailableException e) {
      throw new IOException(
          e.getMessage() + ". This command has fenced nothing" + describeLossOption(catalog), e);
    } catch (CatalogUnavailableException e) {
      throw new IOException(
          e.getMessage()
              + ". This command has fenced nothing; "
              + describeFullStandbys(catalog)
              + "start any stopped standby, and repeat the command, or use 'crosscut restore'",
          e);
    }
  }

  private static String describeLossOption(CatalogClient catalog) {
    try {
      return DroppedCuts.describeOption(catalog.readRestorableCuts());
    } catch (IOException _) {
      // The caller reports the first failure.
      return "";
    }
  }

  private static String describeFullStandbys(CatalogClient catalog) {
    try {
      return catalog.getStatus().nodes().stream()
          .filter(node -> node.state().equals("full"))
          .map(node -> node.name() + " is full, so raise its disk_limit_bytes or free its disk; ")
          .collect(Collectors.joining());
    } catch (IOException _) {
      // The caller's message names the standbys that do not answer.
      return "";
    }
  }

  private Promotion promoteSealedSources(
      CatalogClient catalog, DecisionClient decisions, int timeline)
      throws IOException, InterruptedException {
    listener.printProgress(
        "Stopping production's writes, and waiting until all of them are saved.");
    try (PlannedSwitchover switchover = new PlannedSwitchover(catalog, decisions, timeline - 1)) {
      SealEvidence seal =
          switchover
              .awaitSealedCut(timeout)
              .orElseThrow(
                  () ->
                      new IOException(
                          "no sealed cut was saved within "
                              + timeout.toSeconds()
                              + " s, so the switchover is cancelled. Each source accepts writes"
                              + " again once its agent reaches two standbys: check 'crosscut"
                              + " status', and start 'crosscut follow' again"));
      // A verified seal is that of an earlier command, which has already fenced.
      if (!seal.verified()) {
        requireAcceptedCut(catalog, prepareFence(catalog, decisions));
      }
      return commitPromotion(decisions, createRequest(timeline, seal, IntervalSet.EMPTY));
    }
  }

  private static Promotion commitPromotion(DecisionClient decisions, PromotionRequest request)
      throws IOException {
    try {
      return decisions.promoteTimeline(request);
    } catch (CatalogUnavailableException e) {
      throw new IOException(
          e.getMessage()
              + ". The standbys may already refuse the primary region"
              + (request.seal() == null ? "" : ", which then accepts no writes")
              + "; repeat this command to finish",
          e);
    }
  }
}
