package io.crosscut.standby.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.ContinuityRecord;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.WriterProtocol.SourceMarker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest marker of each source that this node has witnessed, whether or not it stores the
 * manifest. See {@link MarkerWitness}.
 *
 * <p>A copy in shared memory survives a restart of the process, and costs no fsync. A node that has
 * lost its shared memory has also lost its {@link ContinuityRecord}, so it waits for both peers
 * (rule 11), and they send it their markers.
 */
public final class WitnessedMarkers {
  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessedMarkers.class);
  private static final FileFormat FORMAT = new FileFormat("XWIT", 1);
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  /**
   * The file's header and each source have one slot. The size divides that of a page, so that the
   * end of the process tears no write.
   */
  private static final int SLOT_BYTES = 128;

  private static final int CHECKSUM_OFFSET = SLOT_BYTES - Integer.BYTES;

  private record SourceId(int timeline, String source) {}

  private record Slot(long offset, NewestMarker marker) {}

  private final Disk disk;
  private final Path path;
  private final Map<SourceId, Slot> slots = new HashMap<>();
  private @Nullable DiskFile file;
  private long endOffset = SLOT_BYTES;
  private boolean hasLoggedFailure;

  /**
   * @param key names the file
   * @param isDiskCurrent if false, the file may be that of another backup, and is emptied
   */
  public WitnessedMarkers(Disk disk, String key, boolean isDiskCurrent) {
    this.disk = disk;
    path = getPath(key);
    try {
      disk.createDirectories(SHARED_MEMORY_DIRECTORY);
      file = disk.openForWriting(path);
      if (isDiskCurrent && hasHeader(file)) {
        readSlots(file);
      } else {
        file.truncate(0);
        file.write(FORMAT.encodeHeader(), 0);
      }
    } catch (IOException e) {
      discardFile(e);
    }
  }

  static Path getPath(String key) {
    return SHARED_MEMORY_DIRECTORY.resolve(
        "crosscut.markers." + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
  }

  /** Writes the file again if it was deleted. The {@link ContinuityRecord} waits for that. */
  public void repairDeletedFile() {
    if (disk.exists(path)) {
      return;
    }
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(endOffset)).put(FORMAT.encodeHeader());
    slots.forEach(
        (id, slot) -> content.position((int) slot.offset()).put(encodeSlot(id, slot.marker())));
    try {
      AtomicFiles.replace(disk, path, content.clear());
      if (file != null) {
        file.close();
      }
      file = disk.openForWriting(path);
    } catch (IOException e) {
      discardFile(e);
    }
  }

  NewestMarker getMarker(int timeline, String source) {
    Slot slot = slots.get(new SourceId(timeline, source));
    return slot == null ? NewestMarker.NONE : slot.marker();
  }

  /** Returns the greatest epoch of {@code timeline} that a marker shows to have been opened. */
  public long findHighestEpoch(int timeline) {
    return slots.entrySet().stream()
        .filter(entry -> entry.getKey().timeline() == timeline)
        .mapToLong(entry -> entry.getValue().marker().epoch() + 1)
        .reduce(0, Math::max);
  }

  void addMarker(SourceMarker added) {
    SourceId id = new SourceId(added.timeline(), added.source());
    if (added.marker().epoch() <= getMarker(id.timeline(), id.source()).epoch()) {
      return;
    }
    // The catalog keeps the saved cut that a manifest names only if a standby stores that manifest.
    NewestMarker newest = new NewestMarker(added.marker().epoch(), added.marker().hash(), 0, 0);
    Slot previousSlot = slots.get(id);
    long offset = previousSlot == null ? endOffset : previousSlot.offset();
    endOffset = Math.max(endOffset, offset + SLOT_BYTES);
    slots.put(id, new Slot(offset, newest));
    try {
      if (file != null) {
        file.write(encodeSlot(id, newest), offset);
      }
    } catch (IOException e) {
      discardFile(e);
    }
  }

  private static boolean hasHeader(DiskFile file) throws IOException {
    ByteBuffer header =
        ByteBuffer.allocate((int) Math.min(FileFormat.HEADER_BYTES, file.getSize()));
    file.read(header, 0);
    return header.flip().equals(FORMAT.encodeHeader());
  }

  private void readSlots(DiskFile source) throws IOException {
    for (; endOffset + SLOT_BYTES <= source.getSize(); endOffset += SLOT_BYTES) {
      ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
      source.read(slot, endOffset);
      slot.flip();
      // A failed write leaves a hole.
      if (slot.getInt(CHECKSUM_OFFSET) == Hashes.computeCrc32c(slot.array(), 0, CHECKSUM_OFFSET)) {
        NewestMarker marker = new NewestMarker(slot.getLong(), slot.getLong(), 0, 0);
        int timeline = slot.getInt();
        int nameLength = slot.get();
        String name = new String(slot.array(), slot.position(), nameLength, US_ASCII);
        slots.put(new SourceId(timeline, name), new Slot(endOffset, marker));
      }
    }
  }

  private static ByteBuffer encodeSlot(SourceId id, NewestMarker marker) {
    ByteBuffer slot =
        ByteBuffer.allocate(SLOT_BYTES)
            .putLong(marker.epoch())
            .putLong(marker.hash())
            .putInt(id.timeline())
            .put((byte) id.source().length())
            .put(id.source().getBytes(US_ASCII));
    return slot.putInt(CHECKSUM_OFFSET, Hashes.computeCrc32c(slot.array(), 0, CHECKSUM_OFFSET))
        .clear();
  }

  /**
   * Full shared memory stops no node. Without the file, the {@link ContinuityRecord} proves
   * nothing, so a restarted node gets the markers from its peers before it votes.
   */
  private void discardFile(IOException cause) {
    try {
      disk.delete(path);
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LOGGER.warn(
          "cannot write {} ({}); until that succeeds, a restart of this node needs both peers",
          path,
          cause.toString());
    }
  }
}
