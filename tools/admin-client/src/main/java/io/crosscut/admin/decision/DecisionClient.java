package io.crosscut.admin.decision;

import io.crosscut.admin.MixedBackupsException;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.decision.DecisionSession.PromotionRequest;
import io.crosscut.platform.Futures;
import io.crosscut.platform.Platform;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.RemoveFollower;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.transport.SystemEventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The blocking, thread-safe form of {@link DecisionSession}. Its methods throw a {@link
 * UsageException} if the catalog refuses, and a {@link CatalogUnavailableException} if it does not
 * answer.
 */
public final class DecisionClient implements Closeable {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final SystemEventLoop loop;
  private final WatermarkReader reader;
  private final DecisionSession session;
  private volatile boolean backupIdentified;

  public DecisionClient(ClusterConfig config) {
    StandbyConfig.requireNonEmpty(config.standbys());
    loop = new SystemEventLoop();
    Platform platform = loop.createOperatorPlatform(config);
    reader =
        CompletableFuture.supplyAsync(() -> new WatermarkReader(platform, config), loop).join();
    session =
        CompletableFuture.supplyAsync(
                () -> new DecisionSession(platform, config, reader::getBackupId), loop)
            .join();
  }

  public CatalogView readCatalog() throws IOException {
    return callSession(DecisionSession::readCatalog);
  }

  public CatalogView holdCut(long epoch) throws IOException {
    return changeRetention(decisions -> decisions.holdCut(epoch));
  }

  public CatalogView placeHold(PlaceHold hold) throws IOException {
    return changeRetention(decisions -> decisions.placeHold(hold));
  }

  /** See {@link DecisionSession#releaseHold}. */
  public boolean releaseHold(long epoch, @Nullable Long gracePeriodMs) throws IOException {
    boolean wasHeld = callSession(decisions -> decisions.releaseHold(epoch, gracePeriodMs));
    awaitReportedRetention(readCatalog().retention());
    return wasHeld;
  }

  public CatalogView setRetention(Duration retention) throws IOException {
    return changeRetention(decisions -> decisions.setRetention(retention));
  }

  /** See {@link DecisionSession#setArchiveRetention}. */
  public CatalogView setArchiveRetention(Duration retention) throws IOException {
    return changeRetention(decisions -> decisions.setArchiveRetention(retention));
  }

  /** See {@link DecisionSession#detachArchive}. */
  public CatalogView detachArchive(boolean abandonsEvictedCuts) throws IOException {
    return changeRetention(decisions -> decisions.detachArchive(abandonsEvictedCuts));
  }

  /** See {@link DecisionSession#acknowledgeBreaks}. */
  public CatalogView acknowledgeBreaks(long epoch) throws IOException {
    return changeRetention(decisions -> decisions.acknowledgeBreaks(epoch));
  }

  public CatalogView removeFollower(String location) throws IOException {
    return callSession(
        decisions ->
            decisions.commitOperation(new RemoveFollower(location), DecisionSession.LOG_TIMEOUT));
  }

  /** See {@link DecisionSession#acquireLease}. */
  public Lease acquireLease(long cutEpoch, String purpose) throws IOException {
    return new Lease(
        this, loop, callSession(decisions -> decisions.acquireLease(cutEpoch, purpose)));
  }

  /** See {@link DecisionSession#awaitStoredCut}. */
  public void awaitStoredCut(long epoch, Duration timeout) throws IOException {
    callSession(decisions -> decisions.awaitStoredCut(epoch, timeout));
  }

  /** See {@link DecisionSession#promoteTimeline}. */
  public Promotion promoteTimeline(PromotionRequest request) throws IOException {
    return callSession(decisions -> decisions.promoteTimeline(request));
  }

  private CatalogView changeRetention(
      Function<DecisionSession, CompletableFuture<CatalogView>> call) throws IOException {
    CatalogView view = callSession(call);
    awaitReportedRetention(view.retention());
    return view;
  }

  /**
   * Waits until two nodes report the {@code committed} retention, so that every later reading has
   * it. A node persists it only after the commit. The decision holds in any case, so this also
   * returns if no node answers, and after {@link #REPORT_TIMEOUT}.
   */
  private void awaitReportedRetention(Retention committed) throws InterruptedIOException {
    long startNanos = System.nanoTime();
    try {
      while (Futures.awaitResult(reader.awaitWatermark(0, Duration.ZERO)).reports().stream()
              .anyMatch(report -> committed.isNewerThan(report.storage().retention()))
          && System.nanoTime() - startNanos < REPORT_TIMEOUT.toNanos()) {
        Futures.sleepFor(POLL_INTERVAL);
      }
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException _) {
      // The caller must still report the decision.
    }
  }

  /** Runs {@code call} on the event loop, and waits for its result. */
  <T> T callSession(Function<DecisionSession, CompletableFuture<T>> call) throws IOException {
    identifyBackup();
    return Futures.awaitResult(
        CompletableFuture.completedFuture(session).thenComposeAsync(call, loop));
  }

  /** Keeps an operation from reaching another backup that the configuration also names. */
  private void identifyBackup() throws IOException {
    try {
      if (!backupIdentified) {
        Futures.awaitResult(reader.awaitWatermark(0, Duration.ZERO));
        backupIdentified = true;
      }
    } catch (MixedBackupsException | InterruptedIOException e) {
      throw e;
    } catch (IOException _) {
      // No node can answer. The operation waits for them, and reports the state of each.
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
