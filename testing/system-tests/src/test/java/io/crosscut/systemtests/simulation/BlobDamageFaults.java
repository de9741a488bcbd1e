package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Flips a bit of a source's blob, or deletes its file. When the fault ends, the operator repairs
 * the file or deletes the object, and does so again whenever an old disk brings the damage back.
 */
final class BlobDamageFaults {
  private static final long REPAIR_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** For systems whose disk limit has no space for large blobs. */
  private static final int MAX_SMALL_BLOB_BYTES = 2000;

  /** One fault, from its start until the end of the run. */
  private final class Damage {
    final PrimaryRegion region = system.getPrimary();
    final ExpectedSource source;
    Step remedy = () -> {};
    boolean ended;

    Damage(ExpectedSource source) {
      this.source = source;
    }

    Fault createFault(String target) {
      return new Fault(source.name + " " + target, this::repeatRepair);
    }

    Disk openDisk() {
      return region.getHost(source).getDisk().openDirectly();
    }

    Path getBlobDirectory() {
      return region
          .config
          .getSource(source.name, StandinConfig.class)
          .dataDirectory()
          .resolve("blobs");
    }

    void flipBit(Path path) throws IOException {
      byte[] content = readFile(path);
      if (content.length > 0) {
        int offset = random.nextInt(content.length);
        writeByte(path, offset, (byte) (content[offset] ^ (1 << random.nextInt(Byte.SIZE))));
        remedy = () -> writeByte(path, offset, content[offset]);
      }
    }

    void deleteFile(Path path) throws IOException {
      byte[] content = readFile(path);
      openDisk().delete(path);
      openDisk().syncDirectory(getBlobDirectory());
      remedy =
          () -> {
            if (openDisk().exists(getBlobDirectory()) && !openDisk().exists(path)) {
              try (DiskFile file = openDisk().openForWriting(path)) {
                file.write(ByteBuffer.wrap(content), 0);
                file.sync();
              }
              openDisk().syncDirectory(getBlobDirectory());
            }
          };
    }

    void commitBlob(ModelService service, BlobReference blob, boolean deletesObject)
        throws IOException {
      Path path = getBlobDirectory().resolve(blob.id().toString());
      if (ended || !openDisk().exists(path) || !markDamaged(source, path)) {
        return;
      }
      if (random.nextBoolean()) {
        flipBit(path);
      } else {
        deleteFile(path);
      }
      byte[] key = blob.sha256();
      Write put = createWrite(source, writer -> writer.putBlob(ByteBuffer.wrap(key), blob));
      service.submitWrite(put, HybridTimestamp.ZERO, _ -> {});
      if (deletesObject) {
        List<Write> deletes = new ArrayList<>();
        Step repair = remedy;
        remedy =
            () -> {
              Lineage.Prefix log = source.getLineage().getContent();
              if (region.getService(source.name).isSealed()) {
                // The simulated operator never cancels a switchover, which refuses the delete.
                repair.run();
              } else if (log.contains(put) && deletes.stream().noneMatch(log::contains)) {
                deletes.add(createWrite(source, writer -> writer.delete(ByteBuffer.wrap(key))));
                region
                    .getService(source.name)
                    .submitWrite(deletes.getLast(), HybridTimestamp.ZERO, _ -> {});
              }
            };
      }
    }

    private void repeatRepair() {
      ended = true;
      runStep(remedy);
      system.simulation.schedule(REPAIR_INTERVAL_NANOS, this::repeatRepair);
    }

    private byte[] readFile(Path path) throws IOException {
      try (DiskFile file = openDisk().openForReading(path)) {
        ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
        file.read(content, 0);
        return content.array();
      }
    }

    private void writeByte(Path path, int offset, byte value) throws IOException {
      if (openDisk().exists(path)) {
        try (DiskFile file = openDisk().openForWriting(path)) {
          ByteBuffer stored = ByteBuffer.allocate(1);
          if (offset < file.getSize()) {
            file.read(stored, offset);
            if (stored.get(0) != value) {
              file.write(ByteBuffer.wrap(new byte[] {value}), offset);
              file.sync();
            }
          }
        }
      }
    }
  }

  @FunctionalInterface
  private interface Step {
    void run() throws IOException;
  }

  private final SimulatedSystem system;
  private final RandomGenerator random;
  private final Set<Path> damagedPaths = new HashSet<>();

  BlobDamageFaults(SimulatedSystem system) {
    this.system = system;
    random = system.simulation.getRandom();
  }

  /** Returns null if the fault does not apply. */
  Fault damageBlob(ExpectedSource source) {
    return random.nextBoolean()
        ? damageStoredBlob(source)
        : damageNewBlob(source, random.nextInt(3) == 0);
  }

  /** Uploads a blob, and damages it just before its commit. One upload in three is abandoned. */
  Fault damageNewBlob(ExpectedSource source, boolean deletesObject) {
    Damage damage = new Damage(source);
    ModelService service = damage.region.getService(source.name);
    int byteCount =
        damage.region.hasBlobs()
            ? BlobUpload.selectSize(random)
            : random.nextInt(MAX_SMALL_BLOB_BYTES);
    new BlobUpload(
            system.simulation,
            service,
            byteCount,
            blob -> runStep(() -> damage.commitBlob(service, blob, deletesObject)))
        .start();
    return damage.createFault(deletesObject ? "new blob, then deleted" : "new blob");
  }

  /** The blob may be shipped already, or still be uploading. */
  private Fault damageStoredBlob(ExpectedSource source) {
    Damage damage = new Damage(source);
    try {
      List<String> names = damage.openDisk().listNames(damage.getBlobDirectory());
      if (names.isEmpty()) {
        return null;
      }
      Path path = damage.getBlobDirectory().resolve(names.get(random.nextInt(names.size())));
      if (!markDamaged(source, path)) {
        return null;
      }
      damage.flipBit(path);
      return damage.createFault(path.getFileName().toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns false for a file that already has a remedy. */
  private boolean markDamaged(ExpectedSource source, Path path) {
    source.allowCause(Generation.Cause.DAMAGED_DATA);
    return damagedPaths.add(path);
  }

  static Write createWrite(ExpectedSource source, Consumer<MutationWriter> encoder) {
    ByteWriter record = new ByteWriter();
    encoder.accept(new MutationWriter(record));
    return new Write(source.name, 0, Arrays.copyOf(record.getArray(), record.getSize()), List.of());
  }

  private static void runStep(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
