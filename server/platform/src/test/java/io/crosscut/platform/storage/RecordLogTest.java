package io.crosscut.platform.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordLogTest {
  private static final int SEGMENT_BYTES = 50;

  private final Disk disk = new SystemDisk();
  private final List<String> replayed = new ArrayList<>();
  @TempDir Path directory;

  @Test
  void deletesTheTemporaryFileOfAnUnfinishedSegment() throws IOException {
    writeEntries(1);
    Path temporaryFile = Files.createFile(directory.resolve("0000000000000000099.log.tmp"));

    writeEntries(1);

    assertThat(temporaryFile).doesNotExist();
  }

  @Test
  void replaysEntriesAcrossSegmentsAndContinuesTheFingerprint() throws IOException {
    long fingerprint = writeEntries(10);
    try (RecordLog log = openLog(0);
        LogReader reader = new LogReader(disk, directory)) {
      assertThat(replayed).hasSize(10).startsWith("entry-0").endsWith("entry-9");
      assertThat(log.getFingerprint())
          .isEqualTo(fingerprint)
          .isEqualTo(reader.readFingerprint(log.getEndPosition()));
      assertThat(disk.listNames(directory)).filteredOn(name -> !name.equals("synced")).hasSize(4);
    }
  }

  @Test
  void removesTornTailAndAppendsAfterIt() throws IOException {
    writeEntries(4);
    byte[] syncedPosition = Files.readAllBytes(directory.resolve("synced"));
    try (RecordLog log = openLog(0)) {
      log.append("entry-4".getBytes(UTF_8));
      log.sync();
    }
    // The state after a power loss during that sync.
    Files.write(directory.resolve("synced"), syncedPosition);
    long basePosition = LogFormat.listBasePositions(disk, directory).last();
    try (DiskFile segment =
        disk.openForWriting(LogFormat.getSegmentPath(directory, basePosition))) {
      segment.truncate(segment.getSize() - 3);
    }
    try (RecordLog log = openLog(0)) {
      log.append("new".getBytes(UTF_8));
      log.sync();
    }
    openLog(0).close();
    assertThat(replayed).containsExactly("entry-0", "entry-1", "entry-2", "entry-3", "new");
  }

  @Test
  void refusesDamageBeforeTheLastSegment() throws IOException {
    writeEntries(5);
    try (DiskFile segment =
        disk.openForWriting(directory.resolve(disk.listNames(directory).getFirst()))) {
      segment.write(ByteBuffer.wrap(new byte[] {0}), 22);
    }
    assertThatThrownBy(() -> openLog(0)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void refusesReplayPositionBeyondItsEnd() throws IOException {
    writeEntries(2);
    assertThatThrownBy(() -> openLog(1000)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void trimsWholeSegmentsOnly() throws IOException {
    writeEntries(10);
    try (RecordLog log = openLog(0)) {
      log.trimBefore(4 * LogFormat.getEntryBytes("entry-0".length()));
    }
    openLog(0).close();
    assertThat(replayed).hasSize(7).startsWith("entry-3");
  }

  private long writeEntries(int count) throws IOException {
    try (RecordLog log = openLog(0)) {
      for (int index = 0; index < count; index++) {
        log.append(("entry-" + index).getBytes(UTF_8));
      }
      log.sync();
      return log.getFingerprint();
    }
  }

  private RecordLog openLog(long replayPosition) throws IOException {
    replayed.clear();
    return new RecordLog(
        disk,
        directory,
        SEGMENT_BYTES,
        replayPosition,
        entry -> replayed.add(new String(entry.body(), UTF_8)));
  }
}
