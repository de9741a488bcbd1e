package io.crosscut.agent.shipping;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.BlobSpool;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.EarlierHistory;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.protocol.CutTrace;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.ClosureFindings;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a source's records and durable markers into one session's frames, on the source thread. */
final class TransferReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransferReader.class);
  private static final int MAX_HISTORY_BATCH_BYTES = 12 * Frames.TARGET_BYTES;

  /** For each {@link BatchLimit#MIN_BACKLOG_BYTES} of a batch's limit. */
  private static final int MAX_BATCH_TRANSFERS = 128;

  /**
   * A manifest lists all blobs of its delta in one frame, and a standby tracks each in memory. An
   * epoch lasts as long as an outage of the agent or the coordinators, so nothing else bounds their
   * number.
   */
  private static final int MAX_BLOBS_PER_DELTA = 300_000;

  /** Later retransmission adds delay, so it starts well beyond a loss window of 1 s. */
  private static final Duration LONG_BACKLOG = Duration.ofMillis(1500);

  private final long longBacklogEpochs;
  private final String sourceName;
  private final SourceAdapter source;
  private final MarkerJournal journal;
  private final ClusterProgress progress;
  private final SourceCursor cursor;
  private final DeltaEncoder encoder;
  private final BatchLimit batchLimit = new BatchLimit();
  private final LogPosition startPosition;
  private final @Nullable BlobSpool blobSpool;

  /** Those of the next deltas whose markers the cursor has received, from the current one. */
  private final Deque<MarkerEntry> announcedEntries = new ArrayDeque<>();

  private boolean needsEarlierHistory;

  /** Starts with the delta after {@code previous}, or with the first delta if it is null. */
  TransferReader(
      SourceContext context, SequenceId sequence, long session, @Nullable DeltaManifest previous)
      throws IOException {
    longBacklogEpochs = LONG_BACKLOG.dividedBy(context.config().getEpochInterval());
    sourceName = sequence.source();
    source = context.source();
    journal = context.journal();
    progress = context.progress();
    encoder = new DeltaEncoder(sequence, session, previous);
    // The journal of a seeded generation starts with the position of its snapshot.
    MarkerEntry start =
        previous != null
            ? previous.markerEntry()
            : journal.getFirstEpoch() < sequence.generation()
                ? journal.readEntry(sequence.generation() - 1)
                : null;
    cursor = source.openCursor(start == null ? null : start.marker());
    blobSpool = cursor.openBlobSpool();
    startPosition = LogPosition.fromMarker(start == null ? null : start.marker());
    needsEarlierHistory = previous == null && start != null;
    if (!needsEarlierHistory) {
      encoder.acceptCommit(startPosition.offset(), startPosition.fingerprint());
    }
  }

  @Nullable BlobSpool getBlobSpool() {
    return blobSpool;
  }

  TransferBatch readBatch() throws IOException {
    if (needsEarlierHistory) {
      Optional<EarlierHistory> history = cursor.readEarlierHistory(MAX_HISTORY_BATCH_BYTES);
      if (history.isEmpty()) {
        return new TransferBatch(List.of(), encoder.getEpoch(), /* caughtUp= */ false);
      }
      encoder.acceptEarlierHistory(history.get(), startPosition);
      needsEarlierHistory = false;
    }
    long backlogEpochs = journal.getLastEpoch() - encoder.getEpoch();
    progress.hasLongBacklog = backlogEpochs > longBacklogEpochs;

    long startBytes = encoder.getRecordBytes();
    long limitBytes = batchLimit.startBatch(backlogEpochs, progress.linkSaturated);
    long maxTransferCount =
        MAX_BATCH_TRANSFERS * Math.ceilDiv(limitBytes, BatchLimit.MIN_BACKLOG_BYTES);
    boolean caughtUp = false;
    while (!caughtUp
        && encoder.getRecordBytes() - startBytes < limitBytes
        && encoder.getTransferCount() < maxTransferCount) {
      if (encoder.getEpoch() <= journal.getLastEpoch()) {
        announceMarkers();
        MarkerEntry entry =
            announcedEntries.isEmpty()
                ? journal.readEntry(encoder.getEpoch())
                : announcedEntries.getFirst();
        long previousBytes = encoder.getRecordBytes();
        boolean isAtMarker = cursor.readToMarker(entry.marker(), Frames.TARGET_BYTES, encoder);
        checkBlobCount();
        if (isAtMarker) {
          announcedEntries.pollFirst();
          finishDelta(entry);
        } else if (encoder.getRecordBytes() == previousBytes) {
          // The cursor waits for its server, and the rounds of a closure need this thread.
          break;
        }
      } else {
        long previousBytes = encoder.getRecordBytes();
        cursor.readOpenEpoch(encoder.getEpoch(), Frames.TARGET_BYTES, encoder);
        checkBlobCount();
        caughtUp = encoder.getRecordBytes() == previousBytes;
      }
    }
    batchLimit.finishBatch(encoder.getRecordBytes() - startBytes);
    encoder.finishFrame();
    return new TransferBatch(encoder.takeTransfers(), encoder.getEpoch(), caughtUp);
  }

  private void announceMarkers() throws IOException {
    for (long epoch = encoder.getEpoch() + announcedEntries.size();
        epoch <= journal.getLastEpoch() && cursor.needsLaterMarker();
        epoch++) {
      announcedEntries.addLast(journal.readEntry(epoch));
      cursor.addLaterMarker(announcedEntries.getLast().marker());
    }
  }

  private void checkBlobCount() throws SourceTrimmedException {
    if (encoder.getBlobCount() > MAX_BLOBS_PER_DELTA) {
      throw new SourceTrimmedException(
          "epoch %d has over %d uploads, which exceeds one delta; the source is seeded again"
              .formatted(encoder.getEpoch(), MAX_BLOBS_PER_DELTA));
    }
  }

  /**
   * Adds what the closure of an external source's marker has found. For missing dependencies (rule
   * 28), the delta depends on a position of its own source that no marker reaches, so the standbys
   * save its cut only with a break (rule 20).
   */
  private void addFindings(MarkerEntry entry) {
    ClosureFindings findings = requireNonNullElse(entry.findings(), ClosureFindings.NONE);
    for (long count = 0; count < findings.untrackedWriteCount(); count++) {
      encoder.acceptUntrackedWrite();
    }
    if (findings.missingDependencyCount() > 0) {
      long epoch = entry.getEpoch();
      LOGGER.error(
          "cut {} depends on {} writes that source '{}' lacks, such as {}; the service has lost"
              + " them, or a token is false",
          epoch,
          findings.missingDependencyCount(),
          sourceName,
          findings.firstMissingDependency());
      findings
          .listMissingProofs(epoch)
          .forEach(proof -> encoder.acceptDependency(new Dependency(sourceName, 0, proof)));
    }
  }

  private void finishDelta(MarkerEntry entry) throws IOException {
    source.requireStreamsInTopology(encoder.getUsedStreamCount(), Topology.MAX_EPOCH);
    // Second, so that it compares the names of at least those streams.
    source.followTopology();
    // The catalog keeps this cut for a later break, so no later proof may name an older one.
    long savedEpoch =
        progress.sourceSavedEpoch >= entry.generation()
            ? progress.sourceSavedEpoch
            : progress.getSavedEpoch();
    DeltaManifest.Context context =
        new DeltaManifest.Context(
            progress.topologyEpoch, savedEpoch, source.isSealedAt(entry.marker()));
    // The cursor of an external source has compared the marker, without another round trip.
    if (source.getClosure() == null) {
      source.verifyMarker(entry.marker());
    }
    if (encoder.needsRunEnds(entry.marker())) {
      encoder.acceptRunEnds(cursor.listRunEnds(entry.marker()));
    }
    addFindings(entry);
    encoder.finishDelta(entry, context, null);
    CutTrace.recordStage(CutTrace.Stage.ENCODED, sourceName, entry.getEpoch());
    progress.untrackedWriteCount = encoder.getUntrackedWriteCount();
  }
}
