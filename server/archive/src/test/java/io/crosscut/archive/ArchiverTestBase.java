package io.crosscut.archive;

import io.crosscut.admin.HistoryReader;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.key.Keyring;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs an {@link Archiver} for one source. The fields are the state of the next round. */
abstract class ArchiverTestBase {
  static final Duration PERIOD = Duration.ofDays(4);

  final MemoryStore store = new MemoryStore();
  long floorEpoch;
  long archiveFloorEpoch;
  List<HoldTerms> holds = List.of();

  /** The last epochs of the standbys' layers. */
  List<Long> layerEnds = List.of();

  boolean requestsEviction;

  private final RandomGenerator random = new SplittableRandom(1);
  private final List<ArchiveContent> reports =
      new ArrayList<>(List.of(new ArchiveContent(1, 0, 0, IntervalSet.EMPTY, List.of())));
  private ArchiveKey key;

  @BeforeEach
  void createKey(@TempDir Path directory) throws IOException {
    key = ArchiveKey.createFile(directory.resolve("key"));
  }

  void runRound(long savedEpoch) throws IOException {
    Topology topology = HeldBaseTest.TOPOLOGY;
    ArchiveState state =
        new ArchiveState(
            PERIOD.toMillis(), archiveFloorEpoch, reports.getLast(), "", List.of(), List.of());
    Retention retention =
        new Retention(
            reports.size(),
            floorEpoch,
            holds.stream().map(HoldTerms::epoch).toList(),
            List.of(),
            new Retention.Policy(1, 0, List.of(), List.of(), null, 0, holds, state, List.of()));
    Watermark watermark =
        new Watermark(1, IntervalSet.ofRange(1, savedEpoch), null, topology.getVersion(), 0);
    new Archiver(
            new Archiver.Context(
                store, key, new LayeredStandbys(), Runnable::run, random, reports::add),
            new BackupMetadata(1, "", watermark, topology, retention, List.of()))
        .runRound(IntervalSet.EMPTY, getEpochInterval());
  }

  /** By default, no periodic base is due during a test. */
  Duration getEpochInterval() {
    return Duration.ofMillis(100);
  }

  /** Returns whether the standbys have one full layer instead of a chain of unsorted ones. */
  boolean mergesLayers() {
    return false;
  }

  ArchiveIndex readIndex() throws IOException {
    return new IndexStore(store, Keyring.readKeyring(store, key)).readNewestIndex().orElseThrow();
  }

  /** Returns the name of the first object of the segment with delta {@code epoch}. */
  String findSegmentObject(long epoch) throws IOException {
    return readIndex().segments().stream()
        .filter(segment -> segment.firstEpoch() <= epoch && epoch <= segment.lastEpoch())
        .findFirst()
        .orElseThrow()
        .pack()
        .formatObjectName(0);
  }

  /** Acts like {@code crosscut verify --archive}. */
  ArchiveVerifier.Result verifyArchive() throws IOException {
    return new ArchiveVerifier(store, key).verifyObjects(IntervalSet.EMPTY);
  }

  /** Acts like {@code crosscut verify --config}. */
  void requestRepairs() throws IOException {
    ArchiveVerifier verifier = new ArchiveVerifier(store, key);
    var _ = verifier.verifyObjects(IntervalSet.EMPTY);
    verifier.requestRepairs();
  }

  private final class LayeredStandbys implements HistoryReader {
    private final HistoryReader deltas = new HeldBaseTest.FakeStandbys(0);

    @Override
    public StoredStart readStart(SequenceId sequence, long epoch) {
      List<StoredLayer> layers = new ArrayList<>();
      long startEpoch = 0;
      for (long end : layerEnds.stream().filter(end -> end <= epoch).toList()) {
        layers.add(new StoredLayer(sequence.getLayer(startEpoch + 1, end, false), 1));
        startEpoch = end;
      }
      if (mergesLayers() && startEpoch > 0) {
        layers = List.of(new StoredLayer(sequence.getBaseAt(startEpoch), 1));
      }
      return new StoredStart(true, startEpoch, layers, requestsEviction);
    }

    @Override
    public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
      return deltas.readDeltas(sequence, first, last);
    }

    @Override
    public List<Frame> readFrames(ReadFrames query) throws IOException {
      return deltas.readFrames(query);
    }
  }
}
