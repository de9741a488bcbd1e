package io.crosscut.restore.directory;

import io.crosscut.admin.CatalogClient;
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
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fails over: fences the old timeline, and makes {@code outputDirectory} the services of the next.
 *
 * @param timeout limits each wait for the standbys, and the stop of writes before the fence
 */
public record Promoter(
    ClusterConfig config, Path outputDirectory, Duration timeout, RecoveryListener listener) {
  /**
   * The result.
   *
   * @param promoted false if the directory at {@code location} was promoted instead
   * @param sealed whether the cut has every write that the old primary acknowledged and has kept
   * @param flagged whether the cut may not be causally closed, because of {@code breaks}
   */
  public record Result(
      long epoch,
      int timeline,
      boolean promoted,
      String location,
      boolean sealed,
      boolean flagged,
      List<HistoryBreak> breaks,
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
      boolean committed = checkPreconditions(catalog, readCatalog(decisions), timeline);
      try (PromotedDirectory directory = new PromotedDirectory(outputDirectory, config, timeline)) {
        if (!committed) {
          directory.applyNewestCut(catalog, decisions);
        }
        Promotion promotion =
            planned && !committed
                ? promoteSealedSources(catalog, decisions, directory, timeline)
                : commitPromotion(decisions, directory, timeline, null);
        List<HistoryBreak> breaks =
            catalog.readRestorableCuts().flags().listBreaks(promotion.finalWatermark().epoch());
        boolean promoted = promotion.ownerId().equals(directory.getOrCreateOwnerId());
        String configFile =
            promoted ? directory.finishPromotion(catalog, promotion).toString() : null;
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
            Duration.ofNanos(System.nanoTime() - startedAtNanos).toMillis() / 1000.0,
            configFile);
      }
    }
  }

  /**
   * Otherwise the other sources would refuse writes until the timeout, and the switchover would
   * fail.
   */
  private void requireSealableSources() throws IOException {
    for (SourceConfig table : config.sources()) {
      try (Source source =
          Connectors.getByConfig(table)
              .createSource(() -> config, table.name(), new SystemClock(), new SystemDisk())) {
        if (!(source instanceof Sealing)) {
          throw new UsageException(
              "the connector of source '"
                  + table.name()
                  + "' cannot stop its writes; stop its clients, wait for their writes to be saved,"
                  + " and promote without --planned");
        }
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

  /** Returns whether the promotion to {@code timeline} is already committed. */
  private boolean checkPreconditions(CatalogClient catalog, CatalogView view, int timeline)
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
    if (timeline - 1 != config.getTimeline() && view.findPromotion(timeline - 1).isEmpty()) {
      throw new UsageException(
          "no promotion has started timeline "
              + (timeline - 1)
              + "; correct or omit --from-timeline");
    }
    catalog.requireAllGroups();
    boolean committed = view.findPromotion(timeline).isPresent();
    if (!committed && catalog.readWatermark().watermark().epoch() == 0) {
      throw new UsageException(
          "no cut is saved yet, so there is nothing to promote; run 'crosscut status'");
    }
    return committed;
  }

  private Promotion promoteSealedSources(
      CatalogClient catalog, DecisionClient decisions, PromotedDirectory directory, int timeline)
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
      return commitPromotion(decisions, directory, timeline, seal);
    }
  }

  private Promotion commitPromotion(
      DecisionClient decisions,
      PromotedDirectory directory,
      int timeline,
      @Nullable SealEvidence seal)
      throws IOException {
    try {
      return decisions.promoteTimeline(
          new PromotionRequest(
              timeline,
              directory.getOrCreateOwnerId(),
              directory.describeLocation(),
              seal,
              timeout));
    } catch (CatalogUnavailableException e) {
      throw new IOException(
          e.getMessage()
              + ". The standbys may already refuse the primary region"
              + (seal == null ? "" : ", which then accepts no writes")
              + "; repeat this command to finish",
          e);
    }
  }
}
