package io.crosscut.postgres.source;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.UploadListing.Upload;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgres.server.PrimarySession;
import io.crosscut.postgres.wal.BaseState;
import io.crosscut.postgres.wal.BaseState.Base;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.postgres.wal.WalPosition.Probe;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the base backup while cuts continue, so that expiry can free the WAL before it. A marker
 * names only parts that two standbys already have, so any agent can ship its delta. One that did
 * not make the copy drops its parts, and starts another. See journal/postgres-expiry.md.
 */
final class BaseReplacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(BaseReplacer.class);

  /** Bounds what the standbys keep for no delta. */
  private static final int MAX_STAGED_PART_COUNT = 2;

  /** A base backup itself skips the rest of two segments. */
  private static final long MIN_SEGMENT_COUNT = 3;

  private static final long MIN_RETRY_DELAY_NANOS = MINUTES.toNanos(1);

  /** So failing copies load the server for a tenth of the time at most. */
  private static final long RETRY_DELAY_PER_ATTEMPT_TIME = 9;

  /** Within this time, a new agent hears of a part from both standbys that have it. */
  private static final long LOST_PART_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** One attempt to replace the base backup. */
  private static final class Attempt {
    final BaseCopy copy;
    final Probe startProbe;
    final long startNanos;
    final Set<UUID> storedBlobIds = new HashSet<>();

    /** Null until a committed marker has the end of the copy. */
    BaseCopy.@Nullable Result result;

    int committedPartCount;
    int deletedPartCount;

    Attempt(BaseCopy copy, Probe startProbe, long startNanos) {
      this.copy = copy;
      this.startProbe = startProbe;
      this.startNanos = startNanos;
    }
  }

  private final Supplier<PostgresConfig> config;
  private final Supplier<String> backupLabel;
  private final Clock clock;
  private final Disk disk;
  private final Map<UUID, Long> missedAtNanosByBlob = new HashMap<>();
  private @Nullable Attempt attempt;
  private long retryAtNanos;

  BaseReplacer(
      Supplier<PostgresConfig> config, Supplier<String> backupLabel, Clock clock, Disk disk) {
    this.backupLabel = backupLabel;
    this.config = config;
    this.clock = clock;
    this.disk = disk;
    retryAtNanos = clock.getMonotonicNanos();
  }

  /** Returns the state for the marker after the committed marker {@code previous}. */
  BaseState proposeState(WalPosition previous, PrimarySession session) {
    BaseState state = previous.bases();
    if (attempt == null && isDue(previous, session)) {
      LOGGER.info("copying a new base backup of {}", config.get().name());
      attempt =
          new Attempt(
              BaseCopy.startCopy(
                  config.get(),
                  backupLabel.get(),
                  session.getSqlConnection().getAddress(),
                  clock,
                  disk),
              session.getLastProbe(),
              clock.getMonotonicNanos());
    }
    if (attempt != null && attempt.result == null) {
      pollCopy(attempt, previous, session);
    }
    Attempt current = attempt;
    if (current == null || current.result == null) {
      return new BaseState(state.current(), null, List.of());
    }
    Base base = current.result.base();
    int firstIndex =
        state.current().id() == base.id() ? base.partCount() : state.countNextParts(base.id());
    current.committedPartCount = firstIndex;
    if (firstIndex == base.partCount()) {
      return new BaseState(base, null, List.of());
    }
    int endIndex = firstIndex;
    while (current.storedBlobIds.contains(base.getBlobId(endIndex))) {
      endIndex++;
    }
    return new BaseState(
        state.current(),
        endIndex == 0 ? null : new Base(base.id(), endIndex, base.startLsn(), base.sizeBytes()),
        current.result.parts().subList(firstIndex, endIndex));
  }

  List<Upload> listUploads() {
    Attempt current = attempt;
    if (current == null || current.result == null) {
      return List.of();
    }
    List<BlobReference> parts = current.result.parts();
    return parts.subList(current.committedPartCount, parts.size()).stream()
        .limit(MAX_STAGED_PART_COUNT)
        .filter(part -> !current.storedBlobIds.contains(part.id()))
        .map(part -> new Upload(part.id(), part.size()))
        .toList();
  }

  void recordStoredUpload(UUID blobId) {
    if (attempt != null) {
      attempt.storedBlobIds.add(blobId);
    }
  }

  boolean readBlob(UUID blobId, long offset, ByteBuffer destination) throws IOException {
    Attempt current = attempt;
    if (current == null
        || current.result == null
        || blobId.getMostSignificantBits() != current.copy.getBaseId()) {
      return false;
    }
    try {
      return current
          .result
          .spool()
          .readChunk((int) blobId.getLeastSignificantBits(), offset, destination);
    } catch (IOException e) {
      recordFailure(current, e);
      throw new SourceDamagedException(e.toString());
    }
  }

  /** Returns whether only a seeding can avoid a part that {@link #readBlob} could not read. */
  boolean isPartLost(UUID blobId) {
    long nowNanos = clock.getMonotonicNanos();
    return nowNanos - missedAtNanosByBlob.computeIfAbsent(blobId, _ -> nowNanos)
        > LOST_PART_TIMEOUT_NANOS;
  }

  /** Deletes the parts of a marker whose delta two standbys have. */
  void releaseParts(BaseState shipped) throws IOException {
    Attempt current = attempt;
    if (current == null || current.result == null) {
      return;
    }
    if (shipped.current().id() == current.copy.getBaseId()) {
      LOGGER.info(
          "a new base backup of {} has replaced the WAL before {}",
          config.get().name(),
          Lsn.formatLsn(shipped.current().startLsn()));
      discardAttempt();
      return;
    }
    while (current.deletedPartCount < shipped.countNextParts(current.copy.getBaseId())) {
      current.result.spool().deletePart(current.deletedPartCount++);
    }
  }

  void discardAttempt() {
    if (attempt != null) {
      attempt.copy.discardCopy();
      attempt = null;
    }
  }

  private boolean isDue(WalPosition previous, PrimarySession session) {
    Base base = previous.bases().current();
    long walBytes = previous.lsn() - base.startLsn();
    // A seeding whose markers have no base state has stored its files as keys, which no trim
    // removes.
    return !base.equals(BaseState.UNKNOWN.current())
        && walBytes >= config.get().computeNewBaseWalBytes(base.sizeBytes())
        && walBytes >= MIN_SEGMENT_COUNT * session.getFormat().segmentBytes()
        && clock.getMonotonicNanos() - retryAtNanos >= 0;
  }

  /** The copy belongs to the backup's history once a committed marker of its run has passed it. */
  private void pollCopy(Attempt current, WalPosition previous, PrimarySession session) {
    var result = current.copy.getResult();
    if (!session.getLastProbe().isInRunOf(current.startProbe)) {
      discardAttempt();
    } else if (result.isCompletedExceptionally()) {
      recordFailure(current, result.exceptionNow());
    } else if (result.isDone()) {
      Probe endProbe = result.resultNow().endProbe();
      if (!endProbe.isInRunOf(current.startProbe)) {
        discardAttempt();
      } else if (previous.probe().isInRunOf(endProbe) && previous.lsn() >= endProbe.endLsn()) {
        current.result = result.resultNow();
      }
    }
  }

  private void recordFailure(Attempt failed, Throwable cause) {
    long nowNanos = clock.getMonotonicNanos();
    long delayNanos =
        Math.max(
            MIN_RETRY_DELAY_NANOS, RETRY_DELAY_PER_ATTEMPT_TIME * (nowNanos - failed.startNanos));
    retryAtNanos = nowNanos + delayNanos;
    LOGGER.error(
        "cannot copy a new base backup of {}, so expiry frees no WAL; the next attempt is in {} s:"
            + " {}",
        config.get().name(),
        NANOSECONDS.toSeconds(delayNanos),
        cause.toString());
    discardAttempt();
  }
}
