package io.crosscut.admin.decision;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.platform.Clock;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps production's sources sealed until it is closed, or until this process stops running. */
public final class PlannedSwitchover implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlannedSwitchover.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Clock clock = new SystemClock();
  private final CatalogClient catalog;
  private final DecisionClient decisions;
  private final SealRequester requester;

  /** Starts to seal the sources of {@code timeline}. */
  public PlannedSwitchover(CatalogClient catalog, DecisionClient decisions, int timeline)
      throws IOException {
    this.catalog = catalog;
    this.decisions = decisions;
    requireIntactSources(catalog);
    requester = decisions.callSession(session -> completedFuture(session.requestSeal(timeline)));
  }

  /**
   * Waits until a saved cut has every write that production can acknowledge while the seal lasts.
   * Returns the evidence for the fence, or empty after {@code timeout}.
   */
  public Optional<SealEvidence> awaitSealedCut(Duration timeout)
      throws IOException, InterruptedException {
    long startedAtNanos = clock.getMonotonicNanos();
    while (clock.getMonotonicNanos() - startedAtNanos < timeout.toNanos()) {
      Optional<SealEvidence> evidence =
          decisions.callSession(_ -> completedFuture(requester.findEvidence()));
      if (evidence.isPresent() && (evidence.get().verified() || isNewestCutFinal(evidence.get()))) {
        return evidence;
      }
      if (decisions.callSession(_ -> completedFuture(requester.isFenced()))) {
        throw new UsageException(
            "the standbys are already fenced, and too few can prove that production was sealed"
                + " until then; start any that are down and repeat the command, or finish it"
                + " without --planned");
      }
      if (evidence.isEmpty()) {
        requireIntactSources(catalog);
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return Optional.empty();
  }

  /** Throws if a source has diverged, because no seal can then be proven. */
  public static void requireIntactSources(CatalogClient catalog) throws IOException {
    for (SourceHistory source : catalog.getTopology().listCurrentSources()) {
      if (source.isCurrentGenerationBroken()) {
        throw new IOException(
            "source '"
                + source.getName()
                + "' has lost acknowledged writes, so no cut has all of them; run 'crosscut reseed"
                + " --source "
                + source.getName()
                + "' first, or promote without --planned");
      }
    }
  }

  private boolean isNewestCutFinal(SealEvidence evidence) throws IOException {
    Reading reading = catalog.readWatermark();
    if (!evidence.coversTopology(catalog.getTopology())) {
      throw new UsageException(
          "the topology uses a replica group that the configuration lacks; add its [[standby]]"
              + " tables");
    }
    return evidence.coversReading(reading, clock.getMonotonicNanos())
        && catalog.readCut(reading.watermark().epoch()).sealed();
  }

  /** Lets production resume unless the standbys are fenced. */
  @Override
  public void close() {
    try {
      decisions.callSession(_ -> requester.cancelSeal());
    } catch (IOException e) {
      LOGGER.warn("the seal request was not withdrawn, and lapses by itself: {}", e.getMessage());
    }
  }
}
