package io.crosscut.archive;

import static io.crosscut.systemtests.restore.SyntheticBackup.EPOCH_INTERVAL_MICROS;

import io.crosscut.admin.DeltaReader;
import io.crosscut.archive.ArchiveIndex.ArchivedLayer;
import io.crosscut.archive.ArchiveIndex.Segment;
import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.pack.PackWriter;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import io.crosscut.systemtests.restore.SyntheticBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes the metadata of 35 days at the peak, for scripts/benchmark-commands: 30 million cuts of a
 * growing state in an empty archive, and some further cuts on the empty standbys. Only the packs
 * that the benchmark reads exist. Their manifests have the peak's size, and their frames one byte.
 */
final class SyntheticArchive implements DeltaReader {
  private static final long ARCHIVED_CUT_COUNT = 30_240_000;
  private static final long CUTS_PER_SEGMENT = 600;
  private static final long SEGMENT_BYTES = 7_150_000_000L;
  private static final int BLOBS_PER_DELTA = 200;

  /** The floor moves up to 256 times a day. The layers leave the standbys four times a day. */
  private static final long CUTS_PER_LAYER = 3375;

  private static final long LAYERS_PER_START = 64;
  private static final long SEARCHED_EPOCH = ARCHIVED_CUT_COUNT - 100_000;
  private static final long ARCHIVE_ID = 1;

  private final ObjectStore store;
  private final Keyring keyring;
  private final long startMicros;
  private Topology topology;
  private long packCount;

  private SyntheticArchive(ClusterConfig config, long cutCount) throws IOException {
    store = ObjectStore.openStore(config.archive());
    keyring = Keyring.createKeyring(store, ArchiveKey.readFile(config.archive().keyFile()));
    startMicros = new SystemClock().getWallMicros() - cutCount * EPOCH_INTERVAL_MICROS;
    topology = Topology.fromConfig(config);
  }

  /**
   * The arguments are the configuration file and the number of cuts on the standbys. It prints a
   * time whose cut only the archive has.
   */
  public static void main(String[] arguments) throws IOException {
    ClusterConfig config = ConfigFiles.read(Path.of(arguments[0]));
    long cutCount = ARCHIVED_CUT_COUNT + Long.parseLong(arguments[1]);
    SyntheticArchive archive = new SyntheticArchive(config, cutCount);
    Retention retention = archive.writeIndex(config);
    SyntheticBackup.fillStandbys(
        config, archive.topology, retention, cutCount, archive.startMicros);
    System.out.println(
        Instant.EPOCH.plus(archive.getTimeMicros(SEARCHED_EPOCH), ChronoUnit.MICROS));
  }

  private Retention writeIndex(ClusterConfig config) throws IOException {
    List<SequenceId> sequenceIds = topology.listSequencesThrough(ARCHIVED_CUT_COUNT);
    List<Segment> segments = new ArrayList<>();
    for (long first = 1; first <= ARCHIVED_CUT_COUNT; first += CUTS_PER_SEGMENT) {
      segments.add(createSegment(sequenceIds, first, first + CUTS_PER_SEGMENT - 1));
    }
    List<ArchivedSequence> sequences = new ArrayList<>();
    List<ArchivedLayer> layers = new ArrayList<>();
    for (SequenceId id : sequenceIds) {
      sequences.add(createSequence(id, layers));
    }
    // The standbys' cuts are of new, empty generations, so that they need no base.
    for (SourceHistory source : topology.sources()) {
      topology =
          topology.applyChange(
              new StartGeneration(source.getName(), 1, Generation.Cause.ADDED, 0, 0),
              1,
              ARCHIVED_CUT_COUNT + 1);
    }
    IntervalSet cuts = IntervalSet.ofRange(1, ARCHIVED_CUT_COUNT);
    ArchiveState state =
        new ArchiveState(
            config.archive().getRetention().toMillis(),
            0,
            new ArchiveContent(ARCHIVE_ID, 1, packCount, cuts, List.of(), List.of()),
            "",
            List.of(),
            List.of());
    Retention retention =
        new Retention(
            1,
            ARCHIVED_CUT_COUNT + 1,
            List.of(),
            List.of(),
            Retention.Policy.NONE.withArchive(state));
    BackupMetadata metadata =
        new BackupMetadata(
            0,
            ConfigFiles.formatText(config.withHistory(null, null)),
            new Watermark(1, cuts, null),
            topology,
            retention,
            List.of());
    var _ =
        new IndexStore(store, keyring)
            .offerIndex(
                new ArchiveIndex(
                    ARCHIVE_ID,
                    packCount,
                    metadata,
                    segments,
                    sequences,
                    layers,
                    IntervalSet.EMPTY,
                    null));
    return retention;
  }

  private Segment createSegment(List<SequenceId> sequenceIds, long first, long last)
      throws IOException {
    if (first > 1
        && last < ARCHIVED_CUT_COUNT
        && Math.abs(first + CUTS_PER_SEGMENT / 2 - SEARCHED_EPOCH) > 2 * CUTS_PER_SEGMENT) {
      packCount++;
      return new Segment(
          first,
          last,
          new Pack(
              packCount,
              UUID.randomUUID().getLeastSignificantBits(),
              SEGMENT_BYTES - 1000,
              SEGMENT_BYTES,
              new Pack.TimeRange(getTimeMicros(first), getTimeMicros(last))));
    }
    try (PackWriter writer = createWriter()) {
      for (SequenceId id : sequenceIds) {
        writer.copyDeltas(id, first, last, OptionalLong.empty());
      }
      return new Segment(first, last, writer.finishPack());
    }
  }

  private ArchivedSequence createSequence(SequenceId id, List<ArchivedLayer> layers)
      throws IOException {
    List<SequenceId> chain = new ArrayList<>();
    List<ArchivedStart> starts = new ArrayList<>(List.of(new ArchivedStart(0, List.of(), null)));
    for (long epoch = CUTS_PER_LAYER; epoch < ARCHIVED_CUT_COUNT; epoch += CUTS_PER_LAYER) {
      chain.add(id.getLayer(epoch - CUTS_PER_LAYER + 1, epoch, false));
      layers.add(
          new ArchivedLayer(chain.getLast(), 0, null, createChains(id, epoch - CUTS_PER_LAYER)));
      if (chain.size() % LAYERS_PER_START == 0) {
        try (PackWriter writer = createWriter()) {
          writer.copyManifest(id, epoch);
          starts.add(new ArchivedStart(epoch, List.copyOf(chain), writer.finishPack()));
        }
      }
    }
    return new ArchivedSequence(id, IntervalSet.ofRange(1, ARCHIVED_CUT_COUNT), starts);
  }

  private PackWriter createWriter() {
    return new PackWriter(this, store, keyring, Runnable::run, ++packCount, 0);
  }

  private long getTimeMicros(long epoch) {
    return startMicros + epoch * EPOCH_INTERVAL_MICROS;
  }

  private SourceTopology getSource(SequenceId id) {
    return topology.findSource(1, id.source()).orElseThrow().definition();
  }

  private long[] createChains(SequenceId id, long epoch) {
    return new java.util.SplittableRandom(epoch).longs(getSource(id).streams().size()).toArray();
  }

  @Override
  public List<Delta> readDeltas(SequenceId id, long first, long last) {
    return LongStream.rangeClosed(first, last).mapToObj(epoch -> createDelta(id, epoch)).toList();
  }

  private Delta createDelta(SequenceId id, long epoch) {
    SourceTopology source = getSource(id);
    Marker marker =
        new Marker(
            epoch,
            Collections.nCopies(source.streams().size(), new LogPosition(epoch, epoch).encode()));
    return new Delta(
        new DeltaManifest(
            new MarkerEntry(1, marker, null, getTimeMicros(epoch)),
            1,
            8,
            6000,
            IntStream.range(0, source.service().equals("objects") ? BLOBS_PER_DELTA : 0)
                .mapToObj(_ -> new BlobExtent(UUID.randomUUID(), 20_000))
                .toList(),
            StreamChains.combineChains(createChains(id, epoch - 1)),
            createChains(id, epoch),
            DeltaManifest.Context.NONE,
            null),
        1_700_000);
  }

  @Override
  public List<Frame> readFrames(ReadFrames query) {
    return List.of(
        Frames.encode(query.sequence(), query.set(), query.firstIndex(), new byte[1], 1));
  }
}
