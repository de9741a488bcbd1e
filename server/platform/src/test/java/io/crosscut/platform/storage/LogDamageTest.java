package io.crosscut.platform.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the synced entries of the last segment is never taken for a torn tail (rule 19). */
class LogDamageTest {
  private static final int SEGMENT_BYTES = 1 << 20;

  private final Disk disk = new SystemDisk();
  private final List<byte[]> bodies = new ArrayList<>();
  private final List<Long> positions = new ArrayList<>();
  @TempDir Path directory;
  private Path segment;
  private byte[] content;
  private long endPosition;

  @BeforeEach
  void writeLog() throws IOException {
    Random random = new Random(1);
    try (RecordLog log = new RecordLog(disk, directory, SEGMENT_BYTES, 0, _ -> {})) {
      for (int length : new int[] {20, 1, 32}) {
        bodies.add(new byte[length]);
        random.nextBytes(bodies.getLast());
        positions.add(log.append(bodies.getLast()));
        log.sync();
      }
      endPosition = log.getEndPosition();
    }
    segment = LogFormat.getSegmentPath(directory, 0);
    content = Files.readAllBytes(segment);
  }

  /** A power loss can drop every update of the synced position, and release 1.0 stored none. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noFlippedBitRemovesAnEntrySilently(boolean hasSyncedPosition) throws IOException {
    for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
      byte[] damaged = Arrays.copyOf(content, content.length + 100);
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      Files.write(segment, damaged);
      if (!hasSyncedPosition) {
        Files.deleteIfExists(directory.resolve("synced"));
      }

      try {
        assertThat(recoverBodies()).as("bit %d", bit).containsExactlyElementsOf(bodies);
        assertThat(recoverBodies()).as("bit %d, again", bit).containsExactlyElementsOf(bodies);
      } catch (DamagedLogException e) {
        assertThat(positions).contains(e.getPosition());
        assertThat(segment).hasBinaryContent(damaged);
      }
    }
  }

  @Test
  void sectorOfZerosExcusesOnlyABitInsideIt() throws IOException {
    int bodyOffset = content.length + LogFormat.ENTRY_HEADER_BYTES;
    int setBitOffset = 1024;
    byte[] body = new byte[2000];
    body[0] = 7;
    body[setBitOffset - bodyOffset] = 1;
    try (RecordLog log = new RecordLog(disk, directory, SEGMENT_BYTES, 0, _ -> {})) {
      log.append(body);
      log.sync();
    }
    byte[] intact = Files.readAllBytes(segment);
    Files.delete(directory.resolve("synced"));

    for (int offset :
        List.of(bodyOffset, setBitOffset - 1, setBitOffset + 512, bodyOffset + body.length - 1)) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 1;
      Files.write(segment, damaged);
      assertThatThrownBy(this::recoverBodies, "offset %d", offset)
          .isInstanceOf(DamagedLogException.class);
    }

    // A power loss that omits this sector leaves the same bytes.
    intact[setBitOffset] = 0;
    Files.write(segment, intact);
    assertThat(recoverBodies()).containsExactlyElementsOf(bodies);
  }

  /** A power loss leaves zeros, and never other bytes, in a log that reuses no segment. */
  @Test
  void reportsAnyTwoFlippedBitsOfTheLastBodyWithoutTheSyncedPosition() throws IOException {
    int bodyOffset =
        (int) LogFormat.getFileOffset(0, positions.getLast()) + LogFormat.ENTRY_HEADER_BYTES;
    for (int offset = bodyOffset + 1; offset < content.length; offset++) {
      byte[] damaged = Arrays.copyOf(content, content.length + 100);
      damaged[bodyOffset] ^= 1;
      damaged[offset] ^= 1;

      assertThat(listDamagedPositions(damaged)).containsExactly(positions.getLast());
    }
  }

  /** The leading bytes of a length are zero, like a sector that was never written. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void reportsDamageOfAnEntryWhoseLengthCrossesASectorBoundary(int leadingBytes)
      throws IOException {
    long position;
    try (RecordLog log = new RecordLog(disk, directory, SEGMENT_BYTES, 0, _ -> {})) {
      log.append(new byte[512 - leadingBytes - content.length - (int) LogFormat.getEntryBytes(0)]);
      position = log.append(bodies.getLast());
      log.sync();
    }
    byte[] damaged = Files.readAllBytes(segment);
    damaged[520] ^= 0x55;

    assertThat(listDamagedPositions(damaged)).containsExactly(position);
  }

  @Test
  void correctsAnyDamageToOneFieldOfTheLastEntry() throws IOException {
    int lengthOffset = (int) LogFormat.getFileOffset(0, positions.getLast());
    for (int offset : List.of(lengthOffset, content.length - 12, content.length - 4)) {
      byte[] damaged = content.clone();
      Arrays.fill(damaged, offset, offset + Integer.BYTES, (byte) 0x55);
      Files.write(segment, damaged);
      Files.delete(directory.resolve("synced"));

      assertThat(recoverBodies()).containsExactlyElementsOf(bodies);
      assertThat(segment).hasBinaryContent(content);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sectorOfZerosIsDamageOnlyBeforeALaterBatch(boolean hasLaterBatch) throws IOException {
    byte[] body = new byte[2000];
    Arrays.fill(body, (byte) 1);
    try (RecordLog log = new RecordLog(disk, directory, SEGMENT_BYTES, 0, _ -> {})) {
      log.append(body);
      if (hasLaterBatch) {
        log.sync();
      }
      log.append(body);
      log.sync();
    }
    byte[] damaged = Files.readAllBytes(segment);
    Arrays.fill(damaged, content.length, 1024, (byte) 0);

    assertThat(listDamagedPositions(damaged))
        .isEqualTo(hasLaterBatch ? List.of(endPosition) : List.of());
  }

  @Test
  void reportsTruncationAndZerosAtEveryOffset() throws IOException {
    for (int size = 0; size < content.length; size++) {
      Files.write(segment, Arrays.copyOf(content, size));
      assertThatThrownBy(this::recoverBodies).isInstanceOf(DamagedLogException.class);
      Files.write(segment, Arrays.copyOf(Arrays.copyOf(content, size), content.length));
      assertThatThrownBy(this::recoverBodies).isInstanceOf(DamagedLogException.class);
    }
  }

  @Test
  void reportsADeletedSegment() throws IOException {
    try (RecordLog log = new RecordLog(disk, directory, SEGMENT_BYTES, 0, _ -> {})) {
      log.startSegment();
      log.append(new byte[1]);
      log.sync();
    }
    Files.delete(LogFormat.getSegmentPath(directory, endPosition));
    assertThatThrownBy(this::recoverBodies).isInstanceOf(DamagedLogException.class);
    Files.delete(segment);
    assertThatThrownBy(this::recoverBodies).isInstanceOf(DamagedLogException.class);
  }

  @Test
  void refusesASegmentOfTheNextVersionWithoutCallingItDamaged() throws IOException {
    try (DiskFile file = disk.openForWriting(segment)) {
      file.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, 2), Integer.BYTES);
    }
    assertThatThrownBy(this::recoverBodies)
        .isNotInstanceOf(CorruptDataException.class)
        .hasMessageContaining("another release");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void skippingLosesOnlyTheDamagedEntryAndReusesNoPosition(int index) throws IOException {
    int offset = (int) LogFormat.getFileOffset(0, positions.get(index));
    Arrays.fill(content, offset, offset + 5, (byte) 0x55);
    Files.write(segment, content);
    assertThatThrownBy(() -> RecordLog.scanEntries(disk, directory, _ -> {}))
        .isInstanceOf(DamagedLogException.class);
    bodies.remove(index);

    for (int run = 0; run < 2; run++) {
      List<byte[]> recovered = new ArrayList<>();
      List<Long> damagedPositions = new ArrayList<>();
      try (RecordLog log =
          RecordLog.openSkippingDamage(
              disk,
              directory,
              SEGMENT_BYTES,
              0,
              entry -> recovered.add(entry.body()),
              damage -> damagedPositions.add(damage.getPosition()))) {
        assertThat(recovered).containsExactlyElementsOf(bodies);
        assertThat(damagedPositions).containsExactly(positions.get(index));
        bodies.add(new byte[] {1});
        assertThat(log.append(bodies.getLast())).isGreaterThanOrEqualTo(endPosition);
        log.sync();
      }
    }
  }

  /** Opens a log with one segment and no synced position, as after a power loss. */
  private List<Long> listDamagedPositions(byte[] segmentContent) throws IOException {
    for (String name : disk.listNames(directory)) {
      disk.delete(directory.resolve(name));
    }
    Files.write(segment, segmentContent);
    List<Long> damagedPositions = new ArrayList<>();
    RecordLog.openSkippingDamage(
            disk,
            directory,
            SEGMENT_BYTES,
            0,
            _ -> {},
            damage -> damagedPositions.add(damage.getPosition()))
        .close();
    return damagedPositions;
  }

  private List<byte[]> recoverBodies() throws IOException {
    List<byte[]> recovered = new ArrayList<>();
    new RecordLog(disk, directory, SEGMENT_BYTES, 0, entry -> recovered.add(entry.body())).close();
    return recovered;
  }
}
