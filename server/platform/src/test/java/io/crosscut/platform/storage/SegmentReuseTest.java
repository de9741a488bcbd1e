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
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentReuseTest {
  private static final int SEGMENT_BYTES = 20_000;

  private final Disk disk = new SystemDisk();
  private final Random random = new Random(1);
  private final NavigableMap<Long, byte[]> bodiesByPosition = new TreeMap<>();

  @TempDir Path directory;

  @Test
  void readerFollowsTheLogAndFindsItsEndInReusedFiles() throws IOException {
    try (RecordLog log = openLog(_ -> {});
        LogReader reader = new LogReader(disk, directory)) {
      int staleTailCount = 0;
      for (int index = 0; index < 200; index++) {
        long position = appendEntry(log);
        assertThat(reader.readFingerprint(log.getEndPosition())).isEqualTo(log.getFingerprint());
        assertThat(reader.readEntry(position).body()).isEqualTo(bodiesByPosition.get(position));
        assertThat(reader.findStoredEndPosition()).isEqualTo(log.getEndPosition());
        staleTailCount += countStaleBytes(log) > 0 ? 1 : 0;
        log.trimBefore(position);
      }
      assertThat(staleTailCount).isGreaterThan(100);
    }
  }

  @Test
  void recoveryIgnoresTheEarlierContentOfAReusedFile() throws IOException {
    try (RecordLog log = openLog(_ -> {})) {
      appendUntilReuse(log);
    }
    List<Long> positions = new ArrayList<>();
    try (RecordLog log = openLog(entry -> positions.add(entry.position()))) {
      assertThat(positions)
          .isNotEmpty()
          .containsExactlyElementsOf(bodiesByPosition.tailMap(log.getStartPosition()).keySet());
      assertThat(countStaleBytes(log)).isZero();
    }
  }

  @Test
  void readerGetsNoBytesFromAnOpenSegmentThatWasReused() throws IOException {
    try (RecordLog log = openLog(_ -> {});
        LogReader reader = new LogReader(disk, directory)) {
      long endPosition = reader.readEntry(appendEntry(log)).endPosition();
      appendUntilReuse(log);

      assertThatThrownBy(() -> reader.readEntry(0)).isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> reader.readFingerprint(endPosition))
          .isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> reader.readEntryPrefix(0, ByteBuffer.allocate(1)))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void zeroedEntryIsNotTakenForTheEndOfTheLog() throws IOException {
    try (RecordLog log = openLog(_ -> {});
        LogReader reader = new LogReader(disk, directory)) {
      appendUntilReuse(log);
      try (DiskFile file =
          disk.openForWriting(LogFormat.getSegmentPath(directory, findLastBasePosition()))) {
        file.write(ByteBuffer.allocate(100), LogFormat.getFileOffset(0, 0));
      }

      assertThat(reader.findStoredEndPosition()).isGreaterThan(log.getEndPosition());
    }
  }

  @Test
  void keepsFewSparesAndOverwritesNoneThatIsLinkedOrGone(@TempDir Path copyDirectory)
      throws IOException {
    try (RecordLog log = openLog(_ -> {})) {
      while (log.getEndPosition() < 8 * SEGMENT_BYTES) {
        appendEntry(log);
      }
      log.trimBefore(log.getEndPosition());
      List<String> names =
          disk.listNames(directory).stream().filter(name -> !name.equals("synced")).toList();
      assertThat(names).hasSize(SpareSegments.MAX_COUNT + 1);
      Path link = Files.createLink(copyDirectory.resolve("link"), directory.resolve(names.get(0)));
      byte[] expectedContent = Files.readAllBytes(link);
      Files.delete(directory.resolve(names.get(1)));

      appendUntilReuse(log);

      assertThat(link).hasBinaryContent(expectedContent);
    }
  }

  private RecordLog openLog(RecordLog.EntryVisitor visitor) throws IOException {
    RecordLog log = new RecordLog(disk, directory, SEGMENT_BYTES, 0, visitor);
    log.reuseSegments();
    return log;
  }

  private long appendEntry(RecordLog log) throws IOException {
    byte[] body = new byte[random.nextInt(1, 4000)];
    random.nextBytes(body);
    long position = log.append(body);
    log.sync();
    bodiesByPosition.put(position, body);
    return position;
  }

  private void appendUntilReuse(RecordLog log) throws IOException {
    while (countStaleBytes(log) == 0) {
      log.trimBefore(appendEntry(log));
      assertThat(log.getEndPosition()).isLessThan(20 * SEGMENT_BYTES);
    }
  }

  private long countStaleBytes(RecordLog log) throws IOException {
    long basePosition = findLastBasePosition();
    return Files.size(LogFormat.getSegmentPath(directory, basePosition))
        - LogFormat.getFileOffset(basePosition, log.getEndPosition());
  }

  private long findLastBasePosition() throws IOException {
    return LogFormat.listBasePositions(disk, directory).last();
  }
}
