package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.SourceReplacedException;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Faults between a service and its agent, after which the service has lost nothing. */
final class SourceHostFaults {
  private static final long MAX_RESTART_DELAY_NANOS = MILLISECONDS.toNanos(300);
  private static final int SEGMENT_HEADER_BYTES = 16;

  private final SimulatedSystem system;
  private final RandomGenerator random;
  private final Set<SimulatedHost> hostsWithReplacedBlock = new HashSet<>();
  private final Set<SimulatedHost> hostsWithDamagedJournal = new HashSet<>();

  SourceHostFaults(SimulatedSystem system) {
    this.system = system;
    random = system.simulation.getRandom();
  }

  /** Returns {@code disk} as a service sees it before {@code agentDirectory} is mounted. */
  static Disk hideDirectory(Disk disk, Path agentDirectory) {
    return new ForwardingDisk(disk) {
      @Override
      public List<String> listNames(Path directory) throws IOException {
        return directory.startsWith(agentDirectory) ? List.of() : super.listNames(directory);
      }

      @Override
      public DiskFile openForReading(Path file) throws IOException {
        if (file.startsWith(agentDirectory)) {
          throw new NoSuchFileException(file.toString());
        }
        return super.openForReading(file);
      }
    };
  }

  /**
   * Restarts the service with an earlier, a new or an emptied control directory. Its agent learns
   * of that directory when the fault ends.
   */
  Fault changeControlDirectory(ExpectedSource source) {
    SimulatedControlBlocks blocks =
        (SimulatedControlBlocks) system.getPrimary().getControlBlocks(source);
    SimulatedNode service = system.getNode(source.name);
    hostsWithReplacedBlock.add(service.host);
    service.getProcess().kill();
    blocks.moveService(random.nextInt(3));
    service.startIfStopped();
    return new Fault(source.name, blocks::moveAgent);
  }

  /** Damages a marker, once in a run. Returns false if that does not apply. */
  boolean tryDamageJournal(ExpectedSource source) {
    PrimaryRegion region = system.getPrimary();
    try {
      // Most of the journal is shipped, and only the damage of a recent marker costs a reseeding.
      long epoch = region.readLastMarkerEpoch(source) - random.nextInt(1 << random.nextInt(6));
      return !source.isBroken()
          && !source.journalDamaged
          && tryDamageMarker(region, source, epoch, random)
          && hostsWithDamagedJournal.add(region.getHost(source));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flips one bit of the durable journal entry of {@code epoch}, if there is one. */
  static boolean tryDamageMarker(
      PrimaryRegion region, ExpectedSource source, long epoch, RandomGenerator random)
      throws IOException {
    SimulatedDisk disk = region.getHost(source).getDisk();
    Path directory =
        region.config.findAgentOf(source.name).orElseThrow().dataDirectory().resolve("markers");
    try (LogReader reader = new LogReader(disk.openDurableView(), directory)) {
      List<LogReader.Entry> entries = new ArrayList<>();
      long basePosition = reader.findNextSegment(-1).orElse(0L);
      reader.scanEntries(basePosition, entries::add);
      for (LogReader.Entry entry : entries) {
        if (reader.findNextSegment(basePosition).equals(Optional.of(entry.position()))) {
          basePosition = entry.position();
        }
        if (BinaryCodec.decode(entry.body(), MarkerEntry.class).getEpoch() == epoch) {
          source.journalDamaged = true;
          source.recordJournalLoss(region.readLastMarkerEpoch(source));
          disk.flipDurableBit(
              directory.resolve("%019d.log".formatted(basePosition)),
              SEGMENT_HEADER_BYTES
                  + random.nextLong(entry.position(), entry.endPosition())
                  - basePosition);
          return true;
        }
      }
      return false;
    }
  }

  /** Acts as the supervisor of an agent that one of these faults has ended. */
  boolean tryRestartAgent(SimulatedProcess process, Throwable cause) {
    boolean isExpected =
        process.getName().contains("agent")
            && (cause instanceof SourceReplacedException
                ? hostsWithReplacedBlock.contains(process.getHost())
                : cause instanceof CorruptDataException
                    && hostsWithDamagedJournal.contains(process.getHost()));
    if (isExpected) {
      system.listNodes().stream()
          .filter(node -> node.getProcess().equals(process))
          .forEach(
              node ->
                  system.simulation.schedule(
                      random.nextLong(MAX_RESTART_DELAY_NANOS), node::startIfStopped));
    }
    return isExpected;
  }
}
