package io.crosscut.systemtests.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.admin.TaskScope;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.Transfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.compaction.DiskBudget;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.NodeState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Fills the empty standbys of a one-group configuration with saved cuts, for
 * scripts/benchmark-commands. The cuts are 100 ms apart and end now, and each adds one record of
 * 200 bytes to each source.
 */
public final class SyntheticBackup {
  public static final long EPOCH_INTERVAL_MICROS = 100_000;
  private static final int CUTS_PER_COMMIT = 200;

  private SyntheticBackup() {}

  /** The arguments are the configuration file and the number of cuts. */
  public static void main(String[] arguments) throws IOException {
    ClusterConfig config = ConfigFiles.read(Path.of(arguments[0]));
    long cutCount = Long.parseLong(arguments[1]);
    long startMicros = new SystemClock().getWallMicros() - cutCount * EPOCH_INTERVAL_MICROS;
    fillStandbys(config, Topology.fromConfig(config), Retention.NONE, cutCount, startMicros);
  }

  /** Saves the cuts up to {@code cutCount}, and stores those of the newest, empty generations. */
  public static void fillStandbys(
      ClusterConfig config, Topology topology, Retention retention, long cutCount, long startMicros)
      throws IOException {
    Disk disk = new SystemDisk();
    var _ =
        TaskScope.mapInParallel(
            config.standbys(),
            config.standbys().size(),
            standby -> {
              try (Closeable _ =
                      DataDirectory.lock(
                          disk, standby.dataDirectory(), config.getIdentity(standby));
                  FrameStore store =
                      new FrameStore(disk, standby.dataDirectory(), DiskBudget.MAX_SEGMENT_BYTES)) {
                writeCuts(store, topology, retention, cutCount, startMicros);
                return standby;
              }
            });
  }

  private static void writeCuts(
      FrameStore store, Topology topology, Retention retention, long cutCount, long startMicros)
      throws IOException {
    List<SourceHistory> sources = topology.sources();
    List<DeltaEncoder> encoders =
        sources.stream()
            .map(source -> new DeltaEncoder(source.getCurrentSequence(), 1, null))
            .toList();
    for (long epoch = encoders.getFirst().getEpoch(); epoch <= cutCount; epoch++) {
      for (int index = 0; index < sources.size(); index++) {
        encodeDelta(
            encoders.get(index),
            sources.get(index).definition(),
            sources.get(index).getCurrentSequence().generation(),
            startMicros + epoch * EPOCH_INTERVAL_MICROS);
        for (Transfer transfer : encoders.get(index).takeTransfers()) {
          store.appendFrame(((Transfer.FrameTransfer) transfer).frame());
        }
      }
      if (epoch % CUTS_PER_COMMIT == 0 || epoch == cutCount) {
        store.appendMetadata(
            new NodeState(
                1, new Watermark(1, IntervalSet.ofRange(1, epoch), null), false, Map.of()),
            topology,
            retention);
        store.commit();
        store.prepareDueCheckpoint().orElse(() -> {}).performWrite();
      }
    }
  }

  private static void encodeDelta(
      DeltaEncoder encoder, SourceTopology source, long generation, long wallMicros)
      throws IOException {
    long epoch = encoder.getEpoch();
    int streamCount = source.streams().size();
    byte[] value = new byte[200];
    new SplittableRandom(epoch).nextBytes(value);
    ByteWriter record = new ByteWriter();
    if (source.service().equals("queue")) {
      new MutationWriter(record)
          .append((epoch - 1) / streamCount, UTF_8.encode("key"), ByteBuffer.wrap(value));
    } else {
      new MutationWriter(record).put(UTF_8.encode("key-" + epoch), ByteBuffer.wrap(value));
    }
    encoder.acceptRecord(
        Math.floorMod(epoch - 1, streamCount), record.getArray(), 0, record.getSize());
    long[] positions = new long[streamCount];
    Arrays.fill(positions, epoch * value.length);
    encoder.finishDelta(
        new MarkerEntry(
            generation,
            new Marker(
                epoch,
                Arrays.stream(positions)
                    .mapToObj(position -> new LogPosition(position, position).encode())
                    .toList()),
            null,
            wallMicros),
        DeltaManifest.Context.NONE,
        null);
  }
}
