package io.crosscut.standby.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.standby.store.BaseStores;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.io.StringReader;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Compacts synthetic deltas of the peak load on one thread, without pacing, and prints the cost for
 * each second of deltas. Run it with scripts/benchmark-base-builder.
 */
final class CompactionBenchmark {
  /** One source's share of workloads/bounded-disk.toml at 4,000 payments a second. */
  private record Load(
      String service,
      int sourceCount,
      int streamCount,
      int writesPerEpoch,
      int valueBytes,
      double randomFraction,
      int keyCount) {}

  private static final List<Load> LOADS =
      List.of(
          new Load("database", 2, 20, 6000, 300, 0.5, 75_000),
          new Load("queue", 3, 21, 10_000, 200, 0.4, 100_000),
          new Load("objects", 2, 4, 200, 20_000, 0.95, 1000));
  private static final int EPOCHS_PER_SECOND = 10;
  private static final int QUEUE_RETENTION_EPOCHS = 5;

  private final Disk disk = new SystemDisk();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<SequenceId, Load> loads = new LinkedHashMap<>();
  private final Map<SequenceId, DeltaEncoder> encoders = new HashMap<>();
  private final boolean growing;
  private final StoreLayout layout;
  private final FrameStore deltas;
  private final BaseStores bases;

  private CompactionBenchmark(Path directory, boolean growing) throws IOException {
    this.growing = growing;
    layout = new StoreLayout(directory);
    deltas = new FrameStore(disk, directory, 512 << 20);
    deltas.bypassCache(DiskFile.DEFAULT_BUFFER_BYTES);
    bases = new BaseStores(disk, layout);
    List<SourceDefinition> sources = new ArrayList<>();
    for (Load load : LOADS) {
      for (int index = 0; index < load.sourceCount(); index++) {
        String name = load.service() + "-" + index;
        List<String> streams =
            IntStream.range(0, load.streamCount()).mapToObj(stream -> name + "/" + stream).toList();
        sources.add(
            new SourceDefinition(
                new SourceTopology(name, load.service(), streams),
                "agent-" + name,
                ClusterConfig.CATALOG_GROUP));
        loads.put(new SequenceId(name, 1, 1, 0), load);
      }
    }
    deltas.appendMetadata(
        deltas.createSnapshot().state(),
        Topology.NONE.applyChange(new DefineSources(sources), 1, 1),
        Retention.NONE);
  }

  /**
   * The arguments are an empty directory, "small" or "growing", and the seconds of deltas in each
   * of two compactions.
   */
  public static void main(String[] arguments) throws IOException {
    CompactionBenchmark benchmark =
        new CompactionBenchmark(Path.of(arguments[0]), arguments[1].equals("growing"));
    long seconds = Long.parseLong(arguments[2]);
    long epochCount = seconds * EPOCHS_PER_SECOND;
    benchmark.writeDeltas(epochCount);
    benchmark.buildBases(epochCount);
    benchmark.writeDeltas(epochCount);
    double[] before = readCounters();
    benchmark.buildBases(2 * epochCount);
    double[] after = readCounters();
    Arrays.setAll(after, index -> (after[index] - before[index]) / seconds);
    System.out.printf(
        Locale.ROOT,
        "For each second of deltas: %.3f s, %.3f CPU s, %.0f MB read, %.0f MB written%n",
        after[0],
        after[1],
        after[2],
        after[3]);
  }

  private static double[] readCounters() throws IOException {
    Properties io = new Properties();
    io.load(new StringReader(Files.readString(Path.of("/proc/self/io"))));
    return new double[] {
      System.nanoTime() / 1e9,
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1e9,
      Long.parseLong(io.getProperty("read_bytes")) / 1e6,
      Long.parseLong(io.getProperty("write_bytes")) / 1e6
    };
  }

  private void buildBases(long epoch) throws IOException {
    for (SequenceId sequence : loads.keySet()) {
      DurableState durableState =
          new DurableState(
              deltas.createSnapshot(), bases.createSnapshots(), ClusterConfig.CATALOG_GROUP);
      LayerSelector.Selection selection =
          LayeredStore.selectLayer(
              sequence.getBaseAt(epoch),
              durableState,
              LayeredStore.AMPLE_SPACE,
              new StoreReader(disk, layout));
      try (BaseBuilder builder =
          new BaseBuilder(
              selection.layer(),
              selection.lowerSamples(),
              durableState,
              new StoreReader(disk, layout),
              new MutationSorter(
                  disk, layout.getScratchDirectory(), MutationSorter.DEFAULT_RUN_BYTES, _ -> {}))) {
        while (!builder.isFinished()) {
          bases.writeFrames(builder.runStep());
        }
      }
    }
  }

  private void writeDeltas(long epochCount) throws IOException {
    for (long count = 0; count < epochCount; count++) {
      for (Map.Entry<SequenceId, Load> source : loads.entrySet()) {
        DeltaEncoder encoder =
            encoders.computeIfAbsent(
                source.getKey(), sequence -> new DeltaEncoder(sequence, 1, null));
        encodeDelta(encoder, source.getValue());
        for (Transfer transfer : encoder.takeTransfers()) {
          deltas.appendFrame(((Transfer.FrameTransfer) transfer).frame());
        }
      }
      deltas.commit();
    }
  }

  private void encodeDelta(DeltaEncoder encoder, Load load) throws IOException {
    long epoch = encoder.getEpoch();
    int writesPerStream = load.writesPerEpoch() / load.streamCount();
    ByteWriter record = new ByteWriter();
    MutationWriter mutations = new MutationWriter(record);
    byte[] randomBytes = new byte[(int) (load.valueBytes() * load.randomFraction())];
    ByteBuffer value = ByteBuffer.allocate(load.valueBytes());
    for (int index = 0; index < writesPerStream * load.streamCount(); index++) {
      random.nextBytes(randomBytes);
      value.put(0, randomBytes);
      ByteBuffer key =
          ByteBuffer.wrap(
              ("key-" + random.nextLong(growing ? 1L << 48 : load.keyCount())).getBytes(UTF_8));
      record.clear();
      if (load.service().equals("queue")) {
        mutations.append((epoch - 1) * writesPerStream + index / load.streamCount(), key, value);
        if (!growing && index < load.streamCount()) {
          mutations.trim(Math.max(0, epoch - QUEUE_RETENTION_EPOCHS) * writesPerStream);
        }
      } else {
        mutations.put(key, value);
      }
      encoder.acceptRecord(index % load.streamCount(), record.getArray(), 0, record.getSize());
    }
    long[] positions = new long[load.streamCount()];
    encoder.finishDelta(
        new MarkerEntry(
            1,
            new Marker(
                epoch,
                Arrays.stream(positions)
                    .mapToObj(position -> new LogPosition(position, position).encode())
                    .toList()),
            null,
            0),
        DeltaManifest.Context.NONE,
        null);
  }
}
