package io.crosscut.standby.compaction;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.standby.StoreWriter;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A standby's disk use and limit. A part of the limit is reserved for compaction (rule 14). */
public final class DiskBudget {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskBudget.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long MIN_SEGMENT_BYTES = 16 << 10;
  public static final long MAX_SEGMENT_BYTES = 512 << 20;
  private static final long SEGMENTS_PER_LIMIT = 64;

  /** Compaction starts when expiry would free this much, unless the bases are larger. */
  private static final long MAX_BATCH_BYTES = 1L << 30;

  private static final long BATCHES_PER_LIMIT = 16;
  private static final long MAX_WINDOW_BYTES = 1L << 30;

  /** Small frames take several times their payload in the log. */
  private static final long WINDOWS_PER_FREE_SPACE = 4;

  /** Reseeding has to free at least the limit divided by this. */
  private static final long MIN_UNSAVED_DIVISOR = 8;

  private static final int BLOCKED_POLLS_BEFORE_RESEED = 4;

  private final StoreWriter writer;

  private final AtomicLong scratchBytes = new AtomicLong();
  private final Map<SequenceId, Long> inputBytesByBase = new HashMap<>();
  private final long epochIntervalNanos;
  private long configuredLimitBytes;
  private long limitBytes;
  private boolean polling;
  private boolean wasFull;
  private boolean compacting;
  private long blockedPollCount;

  /** The durable topology from before the poll that set {@code limitBytes}. */
  private GroupView polledView;

  public DiskBudget(
      Platform platform, StandbyConfig self, Duration epochInterval, StoreWriter writer) {
    epochIntervalNanos = epochInterval.toNanos();
    this.writer = writer;
    polledView = writer.getDurableState().view();
    configuredLimitBytes = getConfiguredLimitBytes(self);
    setLimitBytes(configuredLimitBytes);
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

  /** Returns whether only compaction may write. It needs space for sorted runs and a new base. */
  public boolean isFull() {
    DurableState durableState = writer.getDurableState();
    long reservedBytes =
        Math.min(2 * (getBatchBytes() + durableState.getBaseBytes()), limitBytes / 4);
    long excessBytes = getUsedBytes() - scratchBytes.get() - (limitBytes - reservedBytes);
    return isExhausted()
        || (excessBytes >= 0
            && excessBytes
                >= new ExpiryRules(durableState).computeTransientBytes()
                    + computeGrowthBytes(durableState));
  }

  /** Notes that compaction builds {@code base} from deltas and a base of {@code inputBytes}. */
  void recordBaseInput(SequenceId base, long inputBytes) {
    inputBytesByBase.put(base, inputBytes);
  }

  /** Notes that compaction has deleted all that the new bases replace. */
  void clearBaseInputs() {
    inputBytesByBase.clear();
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
    long unsavedEpochCount = writer.getNanosSinceSavedCut() / epochIntervalNanos;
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
   * Returns the bytes that each agent may have in flight. They must fit into the free space,
   * because they still arrive after this node has asked the agent to pause.
   */
  public long getWindowBytes() {
    int sourceCount = Math.max(1, writer.getDurableState().view().listSources().size());
    return Math.clamp(
        (limitBytes - getUsedBytes()) / WINDOWS_PER_FREE_SPACE / sourceCount, 1, MAX_WINDOW_BYTES);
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

  /** Returns whether over half of the limit is needed. */
  boolean isShortOfSpace() {
    return estimateNeededBytes() > limitBytes / 2;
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
    blockedPollCount = isBlockedByUnsavedData() ? blockedPollCount + 1 : 0;
  }

  /** Segments are freed only as a whole, so their size follows the limit. */
  private void setLimitBytes(long byteCount) {
    limitBytes = byteCount;
    writer.setSegmentBytes(
        Math.clamp(limitBytes / SEGMENTS_PER_LIMIT, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES));
  }

  private static long getConfiguredLimitBytes(StandbyConfig self) {
    return requireNonNullElse(self.diskLimitBytes(), Long.MAX_VALUE);
  }
}
