package io.crosscut.standby.compaction;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A standby's disk use and limit. A part of the limit is reserved for compaction (rule 14). */
public final class DiskBudget {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskBudget.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long STOPPED_SAVING_NANOS = MILLISECONDS.toNanos(1000);
  private static final long MIN_SEGMENT_BYTES = 16 << 10;
  public static final long MAX_SEGMENT_BYTES = 512 << 20;
  private static final long SEGMENTS_PER_LIMIT = 64;

  /** A store that uses less has the segment size of this many bytes, if the limit allows. */
  private static final long MIN_SEGMENTED_BYTES = 1L << 30;

  /** Compaction starts when expiry would free this much, unless the bases are larger. */
  private static final long MAX_BATCH_BYTES = 1L << 30;

  private static final long BATCHES_PER_LIMIT = 16;
  private static final long MAX_WINDOW_BYTES = 1L << 30;

  /** Small frames take several times their payload in the log. */
  private static final long WINDOWS_PER_FREE_SPACE = 4;

  /** The frames in flight when a node becomes full take at most the limit divided by this. */
  private static final long MIN_WINDOWS_PER_LIMIT = 128;

  /** Reseeding has to free at least the limit divided by this. */
  private static final long MIN_UNSAVED_DIVISOR = 8;

  private static final int BLOCKED_POLLS_BEFORE_RESEED = 4;

  /** The reserve includes the limit divided by this, for the deltas of one compaction step. */
  private static final long STEP_RESERVE_DIVISOR = 32;

  /** An incremental layer leaves the limit divided by this. */
  private static final long MIN_FREE_DIVISOR = 16;

  /** Compaction is not paced within the limit divided by this from a full disk. */
  private static final long UNPACED_DIVISOR = 12;

  private static final long SHORTAGE_MEMORY_NANOS = MINUTES.toNanos(60);

  private final Clock clock;
  private final StoreWriter writer;

  private final AtomicLong scratchBytes = new AtomicLong();
  private final Map<SequenceId, Long> inputBytesByBase = new HashMap<>();
  private final long epochIntervalNanos;
  private long configuredLimitBytes;
  private long limitBytes;
  private long reservedBytes;
  private boolean polling;
  private boolean hasPolled;
  private boolean wasFull;
  private boolean compacting;
  private BooleanSupplier isCompactionBlocked = () -> false;
  private long blockedPollCount;
  private long shortageEndNanos;

  /** The durable topology from before the poll that set {@code limitBytes}. */
  private GroupView polledView;

  public DiskBudget(
      Platform platform, StandbyConfig self, Duration epochInterval, StoreWriter writer) {
    epochIntervalNanos = epochInterval.toNanos();
    clock = platform.clock();
    shortageEndNanos = clock.getMonotonicNanos();
    this.writer = writer;
    polledView = writer.getDurableState().view();
    configuredLimitBytes = getConfiguredLimitBytes(self);
    setLimitBytes(configuredLimitBytes);
    recoverBaseInputs(writer.getDurableState());
    Worker thread = platform.loop().createWorker("disk-budget");
    platform
        .loop()
        .scheduleRepeatedly(
            POLL_INTERVAL_NANOS,
            () -> {
              if (!polling) {
                polling = true;
                long usedBytes = getUsedBytes();
                GroupView view = writer.getDurableState().view();
                thread.submit(
                    () -> platform.disk().getFreeBytes(self.dataDirectory()),
                    freeBytes -> updateLimit(view, usedBytes, freeBytes));
              }
            });
  }

  /** Applies an edited {@code disk_limit_bytes} from the next poll on. */
  public void updateConfig(StandbyConfig self) {
    configuredLimitBytes = getConfiguredLimitBytes(self);
  }

  public long getUsedBytes() {
    DurableState durableState = writer.getDurableState();
    return durableState.deltas().byteCount() + durableState.getBaseBytes() + scratchBytes.get();
  }

  /** Returns the configured limit, or what the file system allows if that is less. */
  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns whether the limit reflects the file system. */
  boolean hasPolled() {
    return hasPolled;
  }

  /** Returns the bytes below the limit, the reserve for compaction included. */
  long getAvailableBytes() {
    return Math.max(0, limitBytes - getUsedBytes());
  }

  /** Returns whether only compaction and the repair of saved cuts may write. */
  public boolean isFull() {
    return isExhausted() || computeAdmissibleBytes(1) == 0;
  }

  /** Returns the new data that fits beside the reserve for compaction, up to {@code maxBytes}. */
  private long computeAdmissibleBytes(long maxBytes) {
    long byteCount = limitBytes - reservedBytes - (getUsedBytes() - scratchBytes.get());
    if (byteCount < maxBytes) {
      DurableState durableState = writer.getDurableState();
      byteCount += computeGrowthBytes(durableState);
      for (SequenceId base : new ExpiryRules(durableState).listTransientBases()) {
        byteCount += durableState.getBaseBytes(base);
      }
    }
    return Math.clamp(byteCount, 0, maxBytes);
  }

  /** Returns what the node can add before it is almost full; negative once it is. */
  public long getSpareBytes() {
    return limitBytes - reservedBytes - limitBytes / UNPACED_DIVISOR - estimateNeededBytes();
  }

  /** Returns whether compaction must run at full speed. */
  boolean isAlmostFull() {
    return getSpareBytes() < 0;
  }

  /**
   * Returns the space that the next base of any one source can need. Its size is unknown until it
   * is built, so this assumes the most that fits twice into three quarters of the limit, beside the
   * held cuts, less the other sources' bases.
   */
  private long computeReservedBytes() {
    DurableState durableState = writer.getDurableState();
    long minBytes = limitBytes / 4;
    if (durableState.getWatermark().finalBelowEpoch() > durableState.getWatermark().epoch()) {
      // New snapshots replace the stored generations, which therefore need no compaction.
      return minBytes;
    }
    if (durableState.getRetention().getPolicy().archive() != null) {
      // LayerEvictor leaves larger bases to the archive.
      return minBytes;
    }
    List<SequenceId> transientBases = new ExpiryRules(durableState).listTransientBases();
    Map<SequenceId, Long> newestBytesByGeneration = new HashMap<>();
    long totalBytes = 0;
    for (SequenceId base :
        durableState.bases().keySet().stream()
            .filter(stored -> !transientBases.contains(stored))
            .sorted(Comparator.comparingLong(SequenceId::baseEpoch))
            .toList()) {
      newestBytesByGeneration.put(
          base.getDeltas(),
          Math.max(
              durableState.getBaseBytes(base),
              durableState.getChainBytes(base.getDeltas(), base.baseEpoch())));
      totalBytes += durableState.getBaseBytes(base);
    }
    long liveBytes = newestBytesByGeneration.values().stream().reduce(0L, Long::sum);
    long largestBytes = newestBytesByGeneration.values().stream().reduce(0L, Math::max);
    long stepBytes = limitBytes / STEP_RESERVE_DIVISOR;
    long nextBaseBytes =
        (limitBytes - minBytes - (totalBytes - liveBytes)) / 2 - (liveBytes - largestBytes);
    if (totalBytes + largestBytes + 2 * stepBytes < limitBytes) {
      nextBaseBytes = Math.max(nextBaseBytes, largestBytes + stepBytes);
    } else if (totalBytes + nextBaseBytes + stepBytes >= limitBytes) {
      // The bases alone would fill the node. They can still get further layers.
      return minBytes;
    }
    return nextBaseBytes <= minBytes || wouldStayFull(limitBytes - nextBaseBytes, totalBytes)
        ? minBytes
        : nextBaseBytes;
  }

  /**
   * Returns whether the node uses {@code fullBytes}, of which bases take {@code baseBytes}, and
   * neither compaction nor a reseed can free space. Only later cuts, whose base can be smaller, can
   * then free any.
   */
  private boolean wouldStayFull(long fullBytes, long baseBytes) {
    if (getUsedBytes() < fullBytes) {
      return false;
    }
    DurableState durableState = writer.getDurableState();
    return hasPendingCompaction()
        ? isCompactionBlocked.getAsBoolean()
        : !compacting
            && durableState.getRetention().floorEpoch() == durableState.getWatermark().epoch()
            && fullBytes - baseBytes < limitBytes / MIN_UNSAVED_DIVISOR
            && new ExpiryRules(durableState).listExpiredDeltas().isEmpty();
  }

  /** {@code condition} tells whether no pending base fits into the present free space. */
  void setCompactionBlockedCondition(BooleanSupplier condition) {
    isCompactionBlocked = condition;
  }

  /** Notes that compaction builds {@code layer} from the base at {@code inputEpoch} and deltas. */
  void recordBaseInput(SequenceId layer, long inputEpoch) {
    DurableState durableState = writer.getDurableState();
    inputBytesByBase.put(
        layer,
        durableState.listChain(layer.getDeltas(), inputEpoch).stream()
            .filter(input -> input.baseEpoch() >= layer.firstEpoch())
            .mapToLong(durableState::getBaseBytes)
            .sum());
  }

  /** Repeats {@link #recordBaseInput} for the bases whose input a restart finds still stored. */
  private void recoverBaseInputs(DurableState durableState) {
    for (SequenceId base : durableState.bases().keySet()) {
      SequenceId generation = base.getDeltas();
      Long inputEpoch = durableState.listStartEpochs(generation).lower(base.baseEpoch());
      if (inputEpoch != null
          && durableState.getSequence(generation).findChainEnd(inputEpoch) >= base.baseEpoch()) {
        recordBaseInput(base, inputEpoch);
      }
    }
  }

  /** Notes that compaction has deleted all that the new bases replace. */
  void clearBaseInputs() {
    inputBytesByBase.clear();
  }

  /** Notes that no deletion is running, so that the log lacks the deltas that have expired. */
  void removeExpiredInputs() {
    DurableState durableState = writer.getDurableState();
    inputBytesByBase
        .keySet()
        .removeIf(
            base ->
                durableState.getSequence(base.getDeltas()).expiredThrough() >= base.baseEpoch()
                    && writer.getDeltaBytesThrough(base.baseEpoch()) == 0);
  }

  /** Returns the bytes that the new bases have gained from deltas which are still in the log. */
  private long computeGrowthBytes(DurableState durableState) {
    return inputBytesByBase.entrySet().stream()
        .filter(base -> durableState.getSequence(base.getKey()).isCompleteBase())
        .mapToLong(base -> Math.max(0, durableState.getBaseBytes(base.getKey()) - base.getValue()))
        .sum();
  }

  /**
   * Returns the used bytes plus an estimate of the sources' backlog. After an outage that arrives
   * faster than compaction can free space, so compaction must run during the outage.
   */
  long estimateNeededBytes() {
    DurableState durableState = writer.getDurableState();
    long savedEpoch = durableState.getWatermark().epoch();
    long storedEpochCount = Math.max(1, savedEpoch - durableState.getRetention().floorEpoch());
    long unsavedEpochCount = writer.getCutSaver().getNanosSinceSavedCut() / epochIntervalNanos;
    double bytesPerEpoch = (double) writer.getDeltaBytesThrough(savedEpoch) / storedEpochCount;
    return (long) (getUsedBytes() + bytesPerEpoch * unsavedEpochCount);
  }

  /**
   * Returns whether the deltas of {@code source} must wait for the other sources or, while it is
   * {@code seeding}, for its base. Data that no saved cut contains never expires, so sources that
   * run ahead would otherwise leave no space for the next cut.
   */
  public boolean isReservedForOthers(SourceHistory source, boolean seeding) {
    DurableState durableState = writer.getDurableState();
    long savedEpoch = durableState.getWatermark().epoch();
    if (!isShortOfSpace()
        || durableState.deltas().byteCount()
                - writer.getDeltaBytesThrough(savedEpoch)
                + durableState.getBaseBytes()
            <= limitBytes / 2) {
      return false;
    }
    long nextCutEpoch = durableState.view().findNextCutEpoch(savedEpoch);
    return seeding
        ? durableState.getCompleteThrough(source.getCurrentSequence()) >= nextCutEpoch
        : durableState.getReproducibleEpochs(source).contains(nextCutEpoch);
  }

  /**
   * Returns the bytes that each agent may have in flight. They must fit beside the reserve, because
   * they still arrive after this node has asked the agent to pause.
   */
  public long getWindowBytes() {
    int sourceCount = Math.max(1, writer.getDurableState().view().listSources().size());
    long maxBytes = getAvailableBytes() / WINDOWS_PER_FREE_SPACE;
    long byteCount =
        Math.clamp(limitBytes / MIN_WINDOWS_PER_LIMIT, computeAdmissibleBytes(maxBytes), maxBytes);
    return Math.clamp(byteCount / sourceCount, 1, MAX_WINDOW_BYTES);
  }

  /**
   * Returns whether only a new generation of {@code source} and the group's other sources can free
   * space. See journal/simulation-full-standbys.md.
   */
  public boolean needsReseed(SourceHistory source) {
    return blockedPollCount >= BLOCKED_POLLS_BEFORE_RESEED
        && wasStoredAtLastPoll(source.getCurrentSequence())
        && isBlockedByUnsavedData()
        && (source.generations().getLast().cause() != Generation.Cause.STANDBYS_FULL
            || writer.getDurableState().listGenerations().contains(source.getCurrentSequence()));
  }

  /**
   * Returns whether this group already stored {@code sequence} when {@code limitBytes} was last
   * polled. Otherwise the limit may be outdated, because space may have been added before {@code
   * sequence} started or moved here.
   */
  private boolean wasStoredAtLastPoll(SequenceId sequence) {
    return polledView.listSources().stream()
            .map(SourceHistory::getCurrentSequence)
            .anyMatch(sequence::equals)
        && polledView.getShare(sequence).lastStoredEpoch()
            >= Math.max(1, writer.getRetention().floorEpoch());
  }

  /** Returns the rate at which this group's sources produce deltas, including empty ones. */
  double getDeltasPerSecond() {
    return writer.getDurableState().view().listSources().size() * 1e9 / epochIntervalNanos;
  }

  /** Returns whether the stored data can produce a base that the node lacks. */
  public boolean hasPendingCompaction() {
    return !new ExpiryRules(writer.getDurableState()).listBuildableBases().isEmpty();
  }

  /** Returns whether no cut was saved recently, so that the peers do not move ahead either. */
  public boolean hasSavingStopped() {
    return writer.getCutSaver().getNanosSinceSavedCut() >= STOPPED_SAVING_NANOS;
  }

  void setCompacting(boolean value) {
    compacting = value;
  }

  /**
   * Returns whether the node is full although everything has expired that can, and lacks the next
   * cut.
   */
  private boolean isBlockedByUnsavedData() {
    DurableState durableState = writer.getDurableState();
    long savedEpoch = durableState.getWatermark().epoch();
    if (!isFull()
        || compacting
        || durableState.getRetention().floorEpoch() != savedEpoch
        || durableState
            .getStoredCuts()
            .contains(durableState.view().findNextCutEpoch(savedEpoch))) {
      return false;
    }
    ExpiryRules rules = new ExpiryRules(durableState);
    long unsavedBytes =
        durableState.bases().entrySet().stream()
            .filter(base -> rules.isSupersededUnsaved(base.getKey().getDeltas()))
            .mapToLong(base -> base.getValue().byteCount())
            .reduce(durableState.deltas().byteCount(), Long::sum);
    return unsavedBytes >= limitBytes / MIN_UNSAVED_DIVISOR
        && rules.listBuildableBases().isEmpty()
        && rules.listExpiredDeltas().isEmpty();
  }

  /**
   * Returns whether to merge layers for little garbage. That outlasts a shortage, because the
   * garbage would otherwise cause the next one.
   */
  boolean prefersSpaceToWrites() {
    return isShortOfSpace() || clock.getMonotonicNanos() - shortageEndNanos < 0;
  }

  /** Returns whether over half of the limit is needed. */
  public boolean isShortOfSpace() {
    return estimateNeededBytes() > limitBytes / 2;
  }

  /**
   * Returns whether {@code addedBytes} of {@code layer} would take the last free space. Only a full
   * layer may, because an incremental one frees nothing until a whole segment of the log expires.
   */
  boolean lacksSpaceFor(SequenceId layer, long addedBytes) {
    return wouldExceedConfiguredLimit(addedBytes)
        || (layer.isIncremental()
            && getAvailableBytes() - addedBytes < limitBytes / MIN_FREE_DIVISOR);
  }

  /** Ignores the file system, whose polled free space is inexact while data is written. */
  public boolean wouldExceedConfiguredLimit(long addedBytes) {
    return getUsedBytes() + addedBytes >= configuredLimitBytes;
  }

  public boolean isExhausted() {
    return getUsedBytes() >= limitBytes;
  }

  /**
   * Returns whether to move the floor to {@code floorEpoch}. Compaction rewrites all bases, so it
   * waits until it can free as much as it writes, unless the disk is filling.
   */
  boolean isCompactionCostEffective(long floorEpoch) {
    DurableState durableState = writer.getDurableState();
    ExpiryEstimate estimate = ExpiryEstimate.estimateFloor(writer, floorEpoch);
    long expiredBytes = estimate.expiredBytes();
    if (estimate.getGainBytes() >= 0
        && (wouldExpireHalfOfCuts(floorEpoch) || expiredBytes >= getBatchBytes())) {
      return true;
    }
    if (getUsedBytes() > limitBytes / 2 && floorEpoch == durableState.getWatermark().epoch()) {
      // No cut was saved for the whole retention. Unsaved deltas can be deleted only behind this
      // floor.
      return true;
    }
    return isFull()
        ? expiredBytes > 0
        : isShortOfSpace() && expiredBytes >= limitBytes / BATCHES_PER_LIMIT;
  }

  /**
   * Returns whether {@code floorEpoch} would leave the node full and free less than the bases of a
   * hold that it passes take. A later floor frees more for the same bases.
   */
  boolean wouldFillWithHeldBases(long floorEpoch) {
    long gainBytes = ExpiryEstimate.estimateFloor(writer, floorEpoch).getGainBytes();
    return gainBytes < 0
        && getUsedBytes() - gainBytes > limitBytes - reservedBytes
        && floorEpoch < writer.getDurableState().getWatermark().epoch()
        && writer.wouldPassHold(floorEpoch);
  }

  /** Returns whether {@code floorEpoch} would expire at least as many cuts as it retains. */
  boolean wouldExpireHalfOfCuts(long floorEpoch) {
    DurableState durableState = writer.getDurableState();
    return floorEpoch - durableState.getRetention().floorEpoch()
        >= durableState.getWatermark().epoch() - floorEpoch;
  }

  /** Counts a change in the size of compaction's temporary files. Any thread may call it. */
  void addScratchBytes(long byteCount) {
    scratchBytes.addAndGet(byteCount);
  }

  private long getBatchBytes() {
    return Math.min(MAX_BATCH_BYTES, limitBytes / BATCHES_PER_LIMIT);
  }

  private void updateLimit(GroupView view, long usedBytes, long freeBytes) {
    polling = false;
    hasPolled = true;
    polledView = view;
    setLimitBytes(usedBytes + Math.min(freeBytes, configuredLimitBytes - usedBytes));
    if (isFull() && !wasFull) {
      LOGGER.error(
          "this node stores no new data, because it uses {} of {} bytes and reserves the rest for"
              + " compaction; add disk space, raise disk_limit_bytes, lower retention_s or release"
              + " holds",
          usedBytes,
          limitBytes);
    }
    wasFull = isFull();
    if (isShortOfSpace()) {
      shortageEndNanos = clock.getMonotonicNanos() + SHORTAGE_MEMORY_NANOS;
    }
    blockedPollCount = isBlockedByUnsavedData() ? blockedPollCount + 1 : 0;
  }

  /**
   * Segments are freed only as a whole, so their size follows the limit, and the used bytes, to
   * which another program can reduce the limit.
   */
  private void setLimitBytes(long byteCount) {
    limitBytes = byteCount;
    reservedBytes = computeReservedBytes();
    writer.setSegmentBytes(
        Math.clamp(
            Math.min(limitBytes, Math.max(getUsedBytes(), MIN_SEGMENTED_BYTES))
                / SEGMENTS_PER_LIMIT,
            MIN_SEGMENT_BYTES,
            MAX_SEGMENT_BYTES));
  }

  private static long getConfiguredLimitBytes(StandbyConfig self) {
    return requireNonNullElse(self.diskLimitBytes(), Long.MAX_VALUE);
  }
}
