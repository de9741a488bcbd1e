package io.crosscut.systemtests.simulation;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Stops a backup node, and flips bits in one of its files or erases the end of a log. A standby's
 * or coordinator's damage counts as a lost disk in the failure model of {@link DiskLossFaults}.
 */
final class FileDamageFaults {
  /** The caller restarts the nodes of {@code host}. */
  record Damage(SimulatedHost host, String description) {}

  private static final int MAX_TAIL_BYTES_EXPONENT = 17;

  private final SimulatedSystem system;
  private final DiskLossFaults diskLosses;
  private final RandomGenerator random;

  FileDamageFaults(SimulatedSystem system, DiskLossFaults diskLosses) {
    this.system = system;
    this.diskLosses = diskLosses;
    random = system.simulation.getRandom();
  }

  /** Returns null if the failure model permits no damage now. */
  Damage damageAnyFile(SimulatedHost standby, SimulatedHost coordinator, ExpectedSource source) {
    ClusterConfig config = system.getPrimary().config;
    return switch (random.nextInt(5)) {
      case 0 ->
          diskLosses.tryAdmitCoordinatorLoss()
              ? damageFile(coordinator, findCoordinator(config, coordinator), _ -> true)
              : null;
      case 1 ->
          damageAgent(
              system.getPrimary().getHost(source), config.findAgentOf(source.name).orElseThrow());
      case 2 ->
          damageFile(
              system.getPrimary().getHost(source),
              config.getSource(source.name, StandinConfig.class),
              file -> file.endsWith("epoch-key"));
      default -> damageStandby(standby, _ -> true);
    };
  }

  /** Acts like {@link #damageAnyFile} on the last segment of the log of the deltas. */
  Damage damageLogTail(SimulatedHost standby) {
    Path directory = getStandby(standby).dataDirectory().resolve("log");
    Disk disk = standby.getDisk().openDurableView();
    return damageStandby(
        standby,
        file ->
            file.equals(
                listFiles(disk, directory).stream()
                    .filter(LogReader::isSegment)
                    .reduce(null, (_, later) -> later)));
  }

  /** A second fault can reach the other identity file, so the operator confirms its rewrite. */
  private Damage damageAgent(SimulatedHost host, NodeConfig agent) {
    Damage damage = damageFile(host, agent, file -> !file.getParent().endsWith("markers"));
    Disk disk = host.getDisk().openDirectly();
    try {
      try {
        var _ = DataDirectory.readIdentity(disk, agent.dataDirectory());
      } catch (CorruptDataException _) {
        AtomicFiles.replace(
            disk, agent.dataDirectory().resolve("identity.rewrite"), ByteBuffer.allocate(0));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return damage;
  }

  private Damage damageStandby(SimulatedHost host, Predicate<Path> filter) {
    if (!diskLosses.tryAdmitStandbyLoss(host)) {
      return null;
    }
    system.checker.getGroupOf(host.getName()).recordFileDamage(host.getName());
    return damageFile(host, getStandby(host), filter);
  }

  private NodeConfig getStandby(SimulatedHost host) {
    return system.getPrimary().config.getStandby(host.getName());
  }

  private static NodeConfig findCoordinator(ClusterConfig config, SimulatedHost host) {
    return config.coordinators().stream()
        .filter(node -> node.address().host().equals(host.getName()))
        .findFirst()
        .orElseThrow();
  }

  private Damage damageFile(SimulatedHost host, NodeConfig owner, Predicate<Path> filter) {
    if (random.nextBoolean()) {
      host.losePower();
    } else {
      system.listNodes().stream()
          .filter(node -> node.host.equals(host) && node.name.startsWith(owner.name()))
          .forEach(node -> node.getProcess().kill());
    }
    Disk disk = host.getDisk().openDurableView();
    // The durable view still has a file whose deletion was not synced before the kill.
    List<Path> presentFiles = listFiles(host.getDisk().openDirectly(), owner.dataDirectory());
    List<Path> files =
        listFiles(disk, owner.dataDirectory()).stream()
            .filter(presentFiles::contains)
            .filter(filter)
            .toList();
    if (files.isEmpty()) {
      return new Damage(host, "no file");
    }
    Path file = files.get(random.nextInt(files.size()));
    if (file.endsWith("identity") && random.nextBoolean()) {
      deleteFile(host.getDisk().openDirectly(), file);
      return new Damage(host, "deletion of " + file);
    }
    byte[] content = readContent(disk, file);
    int offset = selectOffset(file, content);
    if (LogReader.isSegment(file)
        && offset > LogImage.SEGMENT_HEADER_BYTES
        && random.nextInt(3) == 0) {
      return eraseSegmentTail(host, owner, file, offset);
    }
    // Two bytes exceed what a small file's checksum corrects.
    int byteCount =
        LogReader.isSegment(file) ? selectByteCount(disk, file, offset) : random.nextInt(1, 3);
    for (int index = offset; index < Math.min(offset + byteCount, content.length); index++) {
      host.getDisk().flipDurableBit(file, index);
    }
    if (owner instanceof NodeConfig.StandbyConfig) {
      system.checker.getImage(owner.name()).recordDamage(file, offset);
    }
    return new Damage(host, "%d bytes at offset %d of %s".formatted(byteCount, offset, file));
  }

  /**
   * Truncates {@code segment} at {@code offset}, or fills it from there with zeros or random bytes.
   */
  private Damage eraseSegmentTail(SimulatedHost host, NodeConfig owner, Path segment, int offset) {
    String method = List.of("truncation", "zeros", "random bytes").get(random.nextInt(3));
    try (DiskFile file = host.getDisk().openDirectly().openForWriting(segment)) {
      byte[] tail = new byte[(int) Math.max(0, file.getSize() - offset)];
      // Marks the range as damaged for the checker.
      for (int index = 0; index < tail.length; index++) {
        host.getDisk().flipDurableBit(segment, (long) offset + index);
      }
      if (method.equals("random bytes")) {
        random.nextBytes(tail);
      }
      if (method.equals("truncation")) {
        file.truncate(offset);
      } else {
        file.write(ByteBuffer.wrap(tail), offset);
      }
      file.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (owner instanceof NodeConfig.StandbyConfig) {
      system.checker.recordErasedRange(owner.name());
    }
    return new Damage(host, "%s from offset %d of %s".formatted(method, offset, segment));
  }

  /** Keeps flipped bits inside the body of one entry, because {@link LogImage} tracks one frame. */
  private int selectByteCount(Disk disk, Path segment, int offset) {
    long basePosition = LogImage.parseSegmentStart(segment.getFileName().toString());
    long position = basePosition + offset - LogImage.SEGMENT_HEADER_BYTES;
    AtomicLong maxByteCount = new AtomicLong(1);
    try (LogReader reader = new LogReader(disk, segment.getParent())) {
      reader.scanEntries(
          basePosition,
          entry -> {
            long index = position - entry.position() - Integer.BYTES;
            if (index >= 0 && index < entry.body().length) {
              maxByteCount.set(entry.body().length - index);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (int) Math.min(maxByteCount.get(), 1 << random.nextInt(10));
  }

  /** Prefers the last entries of a log. */
  private int selectOffset(Path file, byte[] content) {
    if (!LogReader.isSegment(file)) {
      return random.nextInt(Math.max(1, content.length));
    }
    int size = content.length;
    while (size > 1 && content[size - 1] == 0) {
      size--;
    }
    return size - 1 - random.nextInt(Math.min(size, 2 << random.nextInt(MAX_TAIL_BYTES_EXPONENT)));
  }

  private static void deleteFile(Disk disk, Path file) {
    try {
      disk.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> listFiles(Disk disk, Path directory) {
    List<Path> files = new ArrayList<>();
    for (String name : listNames(disk, directory)) {
      Path path = directory.resolve(name);
      if (readContent(disk, path).length > 0) {
        files.add(path);
      } else {
        files.addAll(listFiles(disk, path));
      }
    }
    return files;
  }

  private static List<String> listNames(Disk disk, Path directory) {
    try {
      return disk.listNames(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns no bytes for a directory. */
  private static byte[] readContent(Disk disk, Path path) {
    try (DiskFile file = disk.openForReading(path)) {
      ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
      file.read(content, 0);
      return content.array();
    } catch (IOException _) {
      return new byte[0];
    }
  }
}
