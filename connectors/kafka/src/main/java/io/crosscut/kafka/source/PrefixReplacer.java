package io.crosscut.kafka.source;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.UploadListing.Upload;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.cut.CompactedPrefixes;
import io.crosscut.kafka.cut.CompactedPrefixes.Next;
import io.crosscut.kafka.cut.CompactedPrefixes.Prefix;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.LeaderHistory;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the history of one compacted partition at a time by a {@link PrefixCopy}, while cuts
 * continue. Each replica's cleaner removes other records, so no agent could read a copy again. A
 * marker therefore names only parts that two standbys already have (rule 29), and an agent that did
 * not make the copy drops them. Not thread-safe.
 */
final class PrefixReplacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrefixReplacer.class);

  private static final long MIN_NEW_OFFSET_COUNT = 1000;
  private static final long MAX_HELD_BYTES = 16 << 20;

  /** Lets a new writer catch up first, and a failure end. */
  private static final long START_DELAY_NANOS = MINUTES.toNanos(1);

  private static final long SEARCH_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** So these reads load the brokers for a tenth of the time at most. */
  private static final long PAUSE_PER_READ_TIME = 9;

  /** Within this time, a new agent hears of a part from both standbys that have it. */
  private static final long LOST_PART_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private record Attempt(PrefixCopy copy, int streamIndex, LeaderHistory leaders, long endOffset) {}

  /** A standby can discard a part until it has the delta that names it. */
  private static final class HeldPart {
    final PrefixCopy.Part part;
    boolean isStored;

    /** No later marker adds the part; {@link Long#MAX_VALUE} while one still can. */
    long lastEpoch = Long.MAX_VALUE;

    HeldPart(PrefixCopy.Part part) {
      this.part = part;
    }
  }

  private final Supplier<KafkaConfig> config;
  private final LongSupplier monotonicClock;
  private final Map<UUID, HeldPart> partsByBlobId = new LinkedHashMap<>();
  private final Map<UUID, Long> missedAtNanosByBlobId = new HashMap<>();

  /** The end at which each partition is counted again. */
  private final Map<Integer, Long> dueOffsetsByStream = new HashMap<>();

  private @Nullable Attempt attempt;
  private @Nullable Long searchAtNanos;
  private int lastStreamIndex = -1;

  PrefixReplacer(Supplier<KafkaConfig> config, LongSupplier monotonicClock) {
    this.config = config;
    this.monotonicClock = monotonicClock;
  }

  /** Returns the prefixes of {@code proposed}, which follows the closed marker {@code previous}. */
  CompactedPrefixes proposePrefixes(CutState previous, long previousEpoch, CutState proposed) {
    SortedMap<Integer, Prefix> prefixes =
        new TreeMap<>(previous.compactedPrefixes().prefixesByStream());
    prefixes
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().endOffset()
                    <= proposed.partitions().get(entry.getKey()).startOffset());
    if (attempt != null) {
      pollAttempt(attempt, previous.compactedPrefixes(), previousEpoch, proposed);
    }
    Attempt current = attempt;
    if (current == null) {
      startDueAttempt(previous);
      return new CompactedPrefixes(prefixes, null);
    }
    long id = current.copy.getId();
    Next next = previous.compactedPrefixes().next();
    if (next != null && next.prefix().id() != id) {
      next = null;
    }
    int partCount = next == null ? 0 : next.prefix().partCount();
    CompletableFuture<PrefixCopy.Result> result = current.copy.getResult();
    if (next != null
        && result.state() == Future.State.SUCCESS
        && result.resultNow().partCount() == partCount) {
      // The marker of the last part was proposed after the read. So it has every record that has
      // replaced an omitted one, and this one applies the log start that it has seen.
      prefixes.put(current.streamIndex, next.prefix());
      return new CompactedPrefixes(prefixes, null);
    }
    HeldPart held = partsByBlobId.get(new UUID(id, partCount));
    if (held != null && held.isStored) {
      BlobReference blob = held.part.blob();
      next =
          new Next(
              current.streamIndex,
              new Prefix(id, partCount + 1, held.part.endOffset()),
              blob.size(),
              HexFormat.of().formatHex(blob.sha256()));
    }
    return new CompactedPrefixes(prefixes, next);
  }

  List<Upload> listUploads() {
    if (attempt != null
        && partsByBlobId.values().stream().mapToLong(held -> held.part.blob().size()).sum()
            < MAX_HELD_BYTES) {
      PrefixCopy.Part part = attempt.copy.pollPart();
      if (part != null) {
        partsByBlobId.put(part.blob().id(), new HeldPart(part));
      }
    }
    return partsByBlobId.values().stream()
        .filter(held -> !held.isStored && held.lastEpoch == Long.MAX_VALUE)
        .map(held -> new Upload(held.part.blob().id(), held.part.blob().size()))
        .toList();
  }

  void recordStoredUpload(UUID blobId) {
    HeldPart held = partsByBlobId.get(blobId);
    if (held != null) {
      held.isStored = true;
    }
  }

  boolean readBlob(UUID blobId, long offset, ByteBuffer destination) {
    HeldPart held = partsByBlobId.get(blobId);
    if (held == null || offset + destination.remaining() > held.part.blob().size()) {
      return false;
    }
    destination.put(held.part.content().slice((int) offset, destination.remaining()));
    return true;
  }

  /** Returns whether only a seeding can avoid a part that {@link #readBlob} could not read. */
  boolean isPartLost(UUID blobId) {
    long nowNanos = monotonicClock.getAsLong();
    return nowNanos - missedAtNanosByBlobId.computeIfAbsent(blobId, _ -> nowNanos)
        > LOST_PART_TIMEOUT_NANOS;
  }

  /** Frees the parts of the deltas through {@code epoch}, which two standbys have. */
  void releaseParts(long epoch) {
    partsByBlobId.values().removeIf(held -> held.lastEpoch <= epoch);
  }

  /** Call it when this process stops proposing markers of the present generation. */
  void discardState() {
    if (attempt != null) {
      attempt.copy.cancelCopy();
      attempt = null;
    }
    partsByBlobId.clear();
    missedAtNanosByBlobId.clear();
    dueOffsetsByStream.clear();
    searchAtNanos = null;
  }

  private void pollAttempt(
      Attempt current, CompactedPrefixes closed, long closedEpoch, CutState proposed) {
    long id = current.copy.getId();
    int closedPartCount = closed.countParts(current.streamIndex, id);
    partsByBlobId.forEach(
        (blobId, held) -> {
          if (blobId.getLeastSignificantBits() < closedPartCount) {
            held.lastEpoch = Math.min(held.lastEpoch, closedEpoch);
          }
        });
    CutState.Partition partition = proposed.partitions().get(current.streamIndex);
    CompletableFuture<PrefixCopy.Result> result = current.copy.getResult();
    if (result.state() == Future.State.FAILED) {
      LOGGER.warn(
          "cannot copy the compacted records of {}, so expiry does not yet free its history: {}",
          partition.id(),
          result.exceptionNow().toString());
      endAttempt(current, closedEpoch, START_DELAY_NANOS);
    } else if (result.state() == Future.State.SUCCESS
        && (result.resultNow().partCount() == 0
            || closed.getPrefix(current.streamIndex).id() == id)) {
      if (closedPartCount > 0) {
        LOGGER.info(
            "a compacted copy has replaced the history of {} below offset {}, after reading for {}"
                + " ms",
            partition.id(),
            closed.getReplacedOffset(current.streamIndex),
            NANOSECONDS.toMillis(current.copy.getReadNanos()));
      }
      dueOffsetsByStream.put(
          current.streamIndex,
          current.endOffset
              + Math.max(
                  MIN_NEW_OFFSET_COUNT,
                  PrefixCopy.REMOVED_RECORD_FACTOR * result.resultNow().recordCount()));
      endAttempt(current, closedEpoch, SEARCH_INTERVAL_NANOS);
    } else if (!partition.leaders().equals(current.leaders)) {
      // One replica can still have a record whose tombstone another has removed.
      endAttempt(current, closedEpoch, START_DELAY_NANOS);
    }
  }

  private void endAttempt(Attempt ended, long closedEpoch, long minPauseNanos) {
    ended.copy.cancelCopy();
    attempt = null;
    partsByBlobId.values().forEach(held -> held.lastEpoch = Math.min(held.lastEpoch, closedEpoch));
    long nowNanos = monotonicClock.getAsLong();
    searchAtNanos =
        nowNanos + Math.max(minPauseNanos, PAUSE_PER_READ_TIME * ended.copy.getReadNanos());
  }

  private void startDueAttempt(CutState closed) {
    long nowNanos = monotonicClock.getAsLong();
    if (searchAtNanos == null) {
      searchAtNanos = nowNanos + START_DELAY_NANOS;
    }
    if (nowNanos - searchAtNanos < 0) {
      return;
    }
    searchAtNanos = nowNanos + SEARCH_INTERVAL_NANOS;
    for (int count = closed.partitions().size(); count > 0; count--) {
      lastStreamIndex = (lastStreamIndex + 1) % closed.partitions().size();
      CutState.Partition partition = closed.partitions().get(lastStreamIndex);
      long endOffset = partition.prefix().endOffset();
      long dueOffset =
          dueOffsetsByStream.getOrDefault(
              lastStreamIndex,
              closed.compactedPrefixes().getPrefix(lastStreamIndex).endOffset()
                  + MIN_NEW_OFFSET_COUNT);
      if (endOffset >= dueOffset && closed.isCompacted(partition)) {
        PrefixCopy copy = new PrefixCopy(config, closed, lastStreamIndex);
        attempt = new Attempt(copy, lastStreamIndex, partition.leaders(), endOffset);
        copy.startCopy();
        return;
      }
    }
  }
}
