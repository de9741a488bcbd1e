package io.crosscut.restore;

import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.frame.SourceProgress;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Brings one source of a target from its stored progress to the end of its plan. */
public final class SourceRestorer {
  private final DeltaReader reader;
  private final RestoreTarget target;
  private final ProgressCounters counters;
  private final DataSelection selection;

  public SourceRestorer(DeltaReader reader, RestoreTarget target, ProgressCounters counters) {
    this(reader, target, counters, DataSelection.ALL);
  }

  SourceRestorer(
      DeltaReader reader,
      RestoreTarget target,
      ProgressCounters counters,
      DataSelection selection) {
    this.selection = selection;
    this.reader = reader;
    this.target = target;
    this.counters = counters;
  }

  /**
   * Continues from the source's stored progress, and returns its writer. The source starts from
   * empty storage if {@code plan} does not pass through that progress: after a new generation, or
   * when the data that follows it was compacted.
   */
  public SourceWriter applyPlan(SourcePlan plan) throws IOException {
    return applyPlan(plan, null);
  }

  /** Also starts {@code digestLog} if the source starts from empty storage, and then fills it. */
  SourceWriter applyPlan(SourcePlan plan, @Nullable DigestLog digestLog) throws IOException {
    SourceWriter writer = target.openSource(plan.source());
    SourceProgress progress = SourceProgress.readFrom(writer).orElse(null);
    List<DeltaRange> ranges = plan.ranges();
    // A copy that has passed the stub continues without the archive.
    if (ranges.getFirst().sequence().isStub()
        && (progress == null || ranges.stream().noneMatch(containsProgress(progress)))) {
      return applyPlan(
          new SourcePlan(plan.source(), DeltaRange.resolveStub(reader, ranges)), digestLog);
    }
    if (progress != null) {
      ranges = ranges.stream().dropWhile(containsProgress(progress).negate()).toList();
      if (ranges.isEmpty()) {
        target.deleteSource(plan.source().name());
        return applyPlan(plan, digestLog);
      }
    } else if (digestLog != null) {
      digestLog.startFromEmptyState();
    }
    DigestLog startedLog = digestLog != null && digestLog.isStarted() ? digestLog : null;
    for (DeltaRange range : ranges) {
      if (progress == null || !range.containsProgress(progress)) {
        progress = startRange(writer, range, progress == null ? 0 : progress.byteCount());
      }
      counters.updateSource(plan, progress);
      try (RangeApplier applier =
          new RangeApplier(
              reader,
              writer,
              startedLog,
              selection.createFilter(plan.source()),
              progress,
              next -> counters.updateSource(plan, next))) {
        progress = applier.applyDeltasThrough(range.last());
      }
    }
    return writer;
  }

  private static Predicate<DeltaRange> containsProgress(SourceProgress progress) {
    return range -> range.containsProgress(progress);
  }

  /**
   * Makes the start of {@code range} durable before any of its blobs is written, so that storage
   * with blobs never counts as empty.
   */
  private static SourceProgress startRange(SourceWriter writer, DeltaRange range, long byteCount)
      throws IOException {
    SourceProgress progress =
        new SourceProgress(range.sequence(), range.first(), 0, range.initialChains(), byteCount);
    try (SourceWriter.Batch batch = writer.createBatch()) {
      batch.commitRecords(BinaryCodec.encode(progress, SourceProgress.class));
    }
    writer.syncRecords();
    return progress;
  }
}
