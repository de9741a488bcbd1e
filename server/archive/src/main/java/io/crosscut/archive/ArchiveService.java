package io.crosscut.archive;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.Futures;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.ArchiveContent;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the rounds of an {@link Archiver} on threads of their own, while this standby leads the
 * catalog.
 */
public final class ArchiveService {
  /** The standby. Its methods are called from another thread than its event loop. */
  public interface Host {
    boolean leadsCatalog() throws IOException;

    void reportContent(ArchiveContent content);

    /** Takes the cause of a round's failure, or "" after a success. */
    void reportFailure(String failure);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAX_ROUND_INTERVAL = Duration.ofMinutes(1);
  private static final Duration MAX_RETRY_INTERVAL = Duration.ofSeconds(5);
  private static final int ROUNDS_PER_RETENTION = 4;

  /**
   * A single failure is normal, because a standby can delete data that the round has planned to
   * read.
   */
  private static final int REPORTED_FAILURE_COUNT = 3;

  private final Host host;
  private final Function<ClusterConfig, CatalogClient> connector;
  private final Executor executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("archive-io-", 0).daemon().factory());
  private final SecureRandom random = new SecureRandom();
  private volatile ClusterConfig config;
  private @Nullable Thread thread;
  private @Nullable CatalogClient catalog;
  private int failureCount;

  /**
   * Starts once {@code config} or an edit has an archive. {@code connector} connects to the
   * standbys.
   */
  public ArchiveService(
      ClusterConfig config, Host host, Function<ClusterConfig, CatalogClient> connector) {
    this.config = config;
    this.host = host;
    this.connector = connector;
    updateConfig(config);
  }

  public synchronized void updateConfig(ClusterConfig edited) {
    config = edited;
    if (thread == null && edited.archive() != null) {
      thread = Thread.ofPlatform().name("archiver").daemon().start(this::runRounds);
    }
  }

  private void runRounds() {
    try {
      while (true) {
        ClusterConfig current = config;
        long startNanos = System.nanoTime();
        Duration interval = tryRunRound(current);
        do {
          Futures.sleepFor(POLL_INTERVAL);
        } while (System.nanoTime() - startNanos < interval.toNanos() && current.equals(config));
      }
    } catch (InterruptedIOException _) {
      // The process is ending.
    }
  }

  /** Returns the time from the start of this round to that of the next. */
  private Duration tryRunRound(ClusterConfig current) {
    Duration interval =
        Collections.min(
            List.of(MAX_ROUND_INTERVAL, current.getRetention().dividedBy(ROUNDS_PER_RETENTION)));
    try {
      if (current.archive() == null
          || !host.leadsCatalog()
          || !runRound(current, current.archive())) {
        return Duration.ZERO;
      }
      failureCount = 0;
      host.reportFailure("");
      return interval;
    } catch (IOException | RuntimeException e) {
      String failure =
          e instanceof java.nio.file.FileSystemException || e.getMessage() == null
              ? e.toString()
              : e.getMessage();
      LOGGER.warn("archiving failed: {}", failure);
      LOGGER.debug("the failure of the archiver", e);
      if (++failureCount >= REPORTED_FAILURE_COUNT) {
        host.reportFailure(failure);
        // A round that fails late has added a segment, so fast retries would inflate the index.
        return interval;
      }
      return Collections.min(List.of(interval, MAX_RETRY_INTERVAL));
    }
  }

  /** Returns false if the catalog has not committed the archive or saved a cut yet. */
  private boolean runRound(ClusterConfig current, ArchiveConfig archive) throws IOException {
    if (catalog == null) {
      catalog = connector.apply(current);
    }
    catalog.updateConfig(current);
    WatermarkReader.Reading reading = catalog.readWatermark();
    SavedHistory history = SavedHistory.readFrom(catalog, reading);
    if (history.retention().getPolicy().archive() == null || history.watermark().epoch() == 0) {
      return false;
    }
    BackupMetadata metadata =
        BackupMetadata.create(current, catalog.getBackupId(), reading, history.topology());
    ArchiveKey key = ArchiveKey.readFile(archive.keyFile());
    try (ObjectStore store = ObjectStore.openStore(archive)) {
      Archiver archiver =
          new Archiver(
              new Archiver.Context(
                  store, key, catalog.getDeltaReader(), executor, random, host::reportContent),
              metadata);
      archiver.runRound(history.lost().getEpochs(), current.getEpochInterval());
    }
    return true;
  }
}
