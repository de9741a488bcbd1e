package io.crosscut.agent.spare;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.source.ClosureAdapter;
import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.connector.external.DependencySink;
import io.crosscut.connector.source.BlobSpool;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a few recent deltas of an external source in a spare or a candidate, and discards them. Its
 * takeover then finds the connector and the server's client library loaded and compiled. Each round
 * has its own {@link Source} and places no marker, so it shares nothing with a takeover.
 * Measurements: journal/cold-takeover.md.
 */
public final class SourceWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceWarmUp.class);
  private static final int ROUND_COUNT = 16;
  private static final int DELTAS_PER_ROUND = 5;

  /** For the scan of the tokens, and again for the records. */
  private static final int MAX_ROUND_BYTES = 2 << 20;

  private static final long MAX_READ_NANOS = SECONDS.toNanos(1);

  /** A round with fewer record bytes doubles the delay, which saves the others for a busy time. */
  private static final int MIN_ROUND_BYTES = 64 << 10;

  private static final long MIN_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long MAX_DELAY_NANOS = MINUTES.toNanos(30);

  private record DependencyCollector(DependencyAccumulator dependencies) implements DependencySink {
    @Override
    public void acceptDependency(ExternalDependency dependency) {
      dependencies.addDependency(dependency);
    }

    @Override
    public void acceptUntrackedWrite() {}
  }

  private final Platform platform;
  private final Path agentDirectory;
  private final Worker.Task<Source> sourceFactory;
  private final BooleanSupplier canTakeOver;
  private final Worker worker;
  private int roundCount;
  private long delayNanos = MIN_DELAY_NANOS;

  private SourceWarmUp(
      Platform platform,
      Path agentDirectory,
      Worker.Task<Source> sourceFactory,
      BooleanSupplier canTakeOver) {
    this.platform = platform;
    this.agentDirectory = agentDirectory;
    this.sourceFactory = sourceFactory;
    this.canTakeOver = canTakeOver;
    worker = platform.loop().createWorker("source-warm-up");
  }

  /** Skips each round before which {@code canTakeOver}, on the event loop, returns false. */
  public static void scheduleWarmUp(
      Platform platform,
      Path agentDirectory,
      Worker.Task<Source> sourceFactory,
      BooleanSupplier canTakeOver) {
    SourceWarmUp warmUp = new SourceWarmUp(platform, agentDirectory, sourceFactory, canTakeOver);
    platform.loop().schedule(MIN_DELAY_NANOS, warmUp::startRound);
  }

  private void startRound() {
    if (canTakeOver.getAsBoolean()) {
      worker.submit(this::runRound, this::finishRound);
    } else {
      finishRound(0);
    }
  }

  private void finishRound(long recordBytes) {
    delayNanos =
        recordBytes >= MIN_ROUND_BYTES
            ? MIN_DELAY_NANOS
            : Math.min(2 * delayNanos, MAX_DELAY_NANOS);
    if (++roundCount < ROUND_COUNT) {
      platform.loop().schedule(delayNanos, this::startRound);
    }
  }

  /** Returns the number of record bytes read. The writer reports any failure of the server. */
  private long runRound() {
    try (Source source = sourceFactory.run()) {
      SourceAdapter adapter = new SourceAdapter(source);
      if (!adapter.isReady()) {
        return 0;
      }
      List<Marker> markers = readRecentMarkers();
      if (markers.size() < 2) {
        return 0;
      }
      adapter.verifyMarker(markers.getFirst());
      ClosureAdapter closure = requireNonNull(adapter.getClosure());
      if (closure.observesEnds()) {
        var _ = closure.observeEnds();
      }
      var _ =
          closure
              .openDependencyCursor(markers.getFirst(), markers.getLast())
              .readDependencies(
                  MAX_ROUND_BYTES, new DependencyCollector(new DependencyAccumulator()));
      return encodeDeltas(
          adapter.openCursor(markers.getFirst()), markers.subList(1, markers.size()));
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("cannot read the source for the warm-up", e);
      return 0;
    }
  }

  /** The active process appends to the journal meanwhile. */
  private List<Marker> readRecentMarkers() throws IOException {
    Deque<MarkerEntry> entries = new ArrayDeque<>();
    var _ =
        MarkerJournal.scanEntries(
            platform.disk(),
            agentDirectory,
            entry -> {
              entries.removeIf(
                  older ->
                      older.generation() != entry.generation()
                          || older.getEpoch() < entry.getEpoch() - DELTAS_PER_ROUND);
              entries.add(entry);
            });
    return entries.stream().map(MarkerEntry::marker).toList();
  }

  private long encodeDeltas(SourceCursor cursor, List<Marker> markers) throws IOException {
    DeltaEncoder encoder = new DeltaEncoder(new SequenceId("synthetic", 1, 1, 0), 0, null);
    long startNanos = platform.clock().getMonotonicNanos();
    BlobSpool spool = cursor.openBlobSpool();
    try {
      int markerIndex = 0;
      while (markerIndex < markers.size()
          && encoder.getRecordBytes() < MAX_ROUND_BYTES
          && platform.clock().getMonotonicNanos() - startNanos < MAX_READ_NANOS) {
        if (cursor.readToMarker(markers.get(markerIndex), Frames.TARGET_BYTES, encoder)) {
          markerIndex++;
        }
      }
      return encoder.getRecordBytes();
    } finally {
      if (spool != null) {
        spool.close();
      }
    }
  }
}
