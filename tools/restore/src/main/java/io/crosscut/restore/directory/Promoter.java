package io.crosscut.restore.directory;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.FlaggedCutPolicy;
import io.crosscut.admin.decision.CatalogUnavailableException;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.decision.DecisionSession.PromotionRequest;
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
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fails over: fences the old timeline, and makes {@code outputDirectory} the services of the next.
 *
 * @param timeout limits each wait for the standbys, and the stop of writes before the fence
 * @param acceptsTimelineLoss whether to end a timeline of which the standbys have no cut
 * @param intactEpoch the cut to promote because all later ones are lost; null for the newest
 */
public record Promoter(
    ClusterConfig config,
    Path outputDirectory,
    Duration timeout,
    boolean acceptsTimelineLoss,
    @Nullable Long intactEpoch,
    FlaggedCutPolicy flaggedCutPolicy,
    RecoveryListener listener) {
  /**
   * The result.
   *
   * @param promoted false if the directory at {@code location} was promoted instead
   * @param sealed whether the cut has every write that the old primary acknowledged and has kept
   * @param flagged whether the cut may not be causally closed, because of {@code breaks}
   * @param alerts the reported losses whose writes the cut may lack
   */
  public record Result(
      long epoch,
      int timeline,
      boolean promoted,
      String location,
      boolean sealed,
      boolean flagged,
      List<HistoryBreak> breaks,
      List<LossAlert> alerts,
      double durationS,
      @Nullable String config) {}

  /**
   * Promotes the newest saved cut to {@code timeline}, or completes an interrupted promotion to it.
   *
   * @param planned whether to stop production's writes first, and wait until all are saved
   * @param startedAtNanos the {@link System#nanoTime} from which the duration counts
   */
  public Result promoteTimeline(
      int timeline, boolean planned, boolean startsServices, long startedAtNanos)
      throws IOException, InterruptedException {
    if (planned) {
      requireSealableSources();
    }
    try (CatalogClient catalog = new CatalogClient(config);
        DecisionClient decisions = new DecisionClient(config)) {
      checkPreconditions(catalog, readCatalog(decisions), timeline, planned);
      try (PromotedDirectory directory = new PromotedDirectory(outputDirectory, config, timeline)) {
        // Read with the directory's lock, which a concurrent promotion may have had.
        Promotion committed = readCatalog(decisions).findPromotion(timeline).orElse(null);
        directory.requireNoOtherServices(timeline, committed);
        if (committed == null) {
          long epoch = prepareFence(catalog, decisions, directory, timeline, startsServices);
          if (!planned) {
            requireAcceptedCut(catalog, epoch);
          }
        }
        PromotionRequest request =
            new PromotionRequest(
                timeline,
                directory.getOrCreateOwnerId(),
                directory.describeLocation(),
                null,
                timeout,
                // A standby with an intact copy can have returned during the restore.
                intactEpoch == null || committed != null
                    ? IntervalSet.EMPTY
                    : DroppedCuts.selectCuts(catalog.readRestorableCuts(), intactEpoch));
        Promotion promotion =
            planned && committed == null
                ? promoteSealedSources(catalog, decisions, directory, request)
                : commitPromotion(decisions, request);
        CutCaveats caveats =
            catalog.readRestorableCuts().getCaveats(promotion.finalWatermark().epoch());
        List<HistoryBreak> breaks = caveats.breaks();
        // A snapshot of the disk has the same id, so only a finished directory may have moved.
        boolean promoted =
            promotion.ownerId().equals(request.ownerId())
                && (directory.isFinished() || promotion.location().equals(request.location()));
        if (promoted) {
          // Evidence of a loss can arrive after the check that precedes the fence.
          flaggedCutPolicy.requireAcceptedCut(
              catalog,
              promotion.finalWatermark().epoch(),
              breaks,
              "The standbys already refuse the primary region, and this command has started no"
                  + " service");
        }
        String configFile =
            promoted ? directory.finishPromotion(catalog, promotion, breaks).toString() : null;
        if (promoted && startsServices) {
          directory.startServices();
        }
        return new Result(
            promotion.finalWatermark().epoch(),
            timeline,
            promoted,
            promotion.location(),
            promotion.sealed(),
            !breaks.isEmpty(),
            breaks,
            caveats.alerts(),
            Duration.ofNanos(System.nanoTime() - startedAtNanos).toMillis() / 1000.0,
            configFile);
      }
    }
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

  private void checkPreconditions(
      CatalogClient catalog, CatalogView view, int timeline, boolean planned) throws IOException {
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
    if (!acceptsTimelineLoss
        && previous.isPresent()
        && watermark.epoch() <= previous.get().finalWatermark().epoch()) {
      throw new UsageException(
          ("these standbys have no cut of timeline %d, which was promoted in %s, so this promotion"
                  + " would lose all its writes. If it was backed up to other standbys, name those"
                  + " in the [[standby]] tables; otherwise add --accept-timeline-loss to return to"
                  + " cut %d")
              .formatted(timeline - 1, previous.get().location(), watermark.epoch()));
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
    // A switchover refuses a diverged source in any case, and names the remedy for that.
    if (!planned
        || catalog.getTopology().listSourcesAt(watermark.epoch()).stream()
            .noneMatch(SourceHistory::isCurrentGenerationBroken)) {
      requireAcceptedCut(catalog, watermark.epoch());
    }
  }

  private void requireAcceptedCut(CatalogClient catalog, long epoch) throws IOException {
    flaggedCutPolicy.requireAcceptedCut(
        catalog,
        epoch,
        catalog.readRestorableCuts().flags().listBreaks(epoch),
        "This command has fenced nothing");
  }

  /**
   * Fails unless the directory and two standbys of each group can finish with the newest cut, and
   * returns its epoch.
   */
  private long prepareFence(
      CatalogClient catalog,
      DecisionClient decisions,
      PromotedDirectory directory,
      int timeline,
      boolean checksStart)
      throws IOException {
    try {
      long epoch =
          directory.preparePromotion(catalog, decisions, timeline, checksStart, intactEpoch);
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
      CatalogClient catalog,
      DecisionClient decisions,
      PromotedDirectory directory,
      PromotionRequest request)
      throws IOException, InterruptedException {
    int timeline = request.timeline();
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
        requireAcceptedCut(
            catalog,
            prepareFence(catalog, decisions, directory, timeline, /* checksStart= */ false));
      }
      return commitPromotion(
          decisions,
          new PromotionRequest(timeline, request.ownerId(), request.location(), seal, timeout));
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
