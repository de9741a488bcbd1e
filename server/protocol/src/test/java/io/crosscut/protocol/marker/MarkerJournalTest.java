package io.crosscut.protocol.marker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.UnsupportedFormatException;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkerJournalTest {
  private final Disk disk = new SystemDisk();
  @TempDir Path directory;

  @Test
  void keepsPositionsOfAnyLengthAndHashesAllTheirBytes() throws IOException {
    List<Position> positions =
        IntStream.of(0, 1, 16, 17, Position.MAX_BYTES, Position.MAX_BYTES, Position.MAX_BYTES)
            .mapToObj(
                length -> {
                  byte[] bytes = new byte[length];
                  new Random(length).nextBytes(bytes);
                  return new Position(bytes);
                })
            .toList();
    MarkerEntry entry = new MarkerEntry(1, new Marker(1, positions), null, 0);
    try (MarkerJournal journal = new MarkerJournal(disk, directory)) {
      journal.append(List.of(entry));
    }
    try (MarkerJournal journal = new MarkerJournal(disk, directory)) {
      MarkerEntry stored = journal.readEntry(1);
      assertThat(stored.marker()).isEqualTo(entry.marker());
      assertThat(stored.computeHash()).isEqualTo(entry.computeHash());
      positions.get(3).bytes()[16]++;
      assertThat(stored.computeHash()).isNotEqualTo(entry.computeHash());
    }
  }

  @Test
  void findsEveryRetainedMarkerAfterTrimAndRestart() throws IOException {
    try (MarkerJournal journal = new MarkerJournal(disk, directory)) {
      journal.append(
          LongStream.rangeClosed(1, 3000).mapToObj(MarkerJournalTest::createEntry).toList());
      journal.trimBefore(2500);
      assertThat(journal.getFirstEpoch()).isBetween(2L, 2500L);
      assertThat(journal.readEntry(journal.getFirstEpoch()).getEpoch())
          .isEqualTo(journal.getFirstEpoch());
    }
    assertThat(MarkerJournal.readLastEpoch(disk, directory)).isEqualTo(3000);
    try (MarkerJournal journal = new MarkerJournal(disk, directory)) {
      for (long epoch : new long[] {2999, 3000, 2500, 2501, 2560, 2559}) {
        assertThat(journal.readEntry(epoch).computeHash())
            .isEqualTo(createEntry(epoch).computeHash());
      }
    }
  }

  @Test
  void refusesGap() throws IOException {
    try (MarkerJournal journal = new MarkerJournal(disk, directory)) {
      assertThatThrownBy(() -> journal.append(List.of(createEntry(2))))
          .hasMessageContaining("does not follow");
    }
    assertThat(MarkerJournal.readLastEpoch(disk, directory)).isZero();
  }

  @Test
  void keepsOnlyTheMarkersAfterADamagedByteAndAcceptsANewGeneration() throws IOException {
    // Generation 2 is seeded, so it starts with the position of its snapshot.
    try (MarkerJournal journal = new MarkerJournal(disk, directory)) {
      journal.append(LongStream.rangeClosed(1, 4).mapToObj(e -> createSmallEntry(2, e)).toList());
    }
    Path segment = Path.of("markers", "0".repeat(19) + ".log");
    byte[] content = Files.readAllBytes(directory.resolve(segment));
    Set<List<Long>> retainedRanges = new HashSet<>();
    for (int offset = 0; offset < content.length; offset++) {
      Path copy = directory.resolve("copy-" + offset);
      Files.createDirectories(copy.resolve("markers"));
      Files.copy(directory.resolve("markers/synced"), copy.resolve("markers/synced"));
      content[offset] ^= (byte) 0xff;
      Files.write(copy.resolve(segment), content);
      content[offset] ^= (byte) 0xff;

      try (MarkerJournal journal = new MarkerJournal(disk, copy)) {
        retainedRanges.add(List.of(journal.getFirstEpoch(), journal.getLastEpoch()));
        assertThat(journal.hasLostLastEntry()).isEqualTo(journal.getLastEpoch() == 0);
        for (long epoch = journal.getFirstEpoch(); epoch <= journal.getLastEpoch(); epoch++) {
          assertThat(journal.readEntry(epoch).computeHash())
              .isEqualTo(createSmallEntry(2, epoch).computeHash());
        }
        journal.append(List.of(createSmallEntry(9, 8), createSmallEntry(9, 9)));
      }
      try (MarkerJournal journal = new MarkerJournal(disk, copy)) {
        assertThat(journal.getFirstEpoch()).isEqualTo(8);
        assertThat(journal.getLastEpoch()).isEqualTo(9);
      }
    }
    assertThat(retainedRanges)
        .containsOnly(List.of(1L, 4L), List.of(3L, 4L), List.of(4L, 4L), List.of(1L, 0L));
  }

  @Test
  void refusesAnEntryOfALaterReleaseWithoutTakingItForDamage() throws IOException {
    byte[] known = BinaryCodec.encode(createSmallEntry(1, 1), MarkerEntry.class);
    try (RecordLog log = new RecordLog(disk, directory.resolve("markers"), 1 << 20, 0, _ -> {})) {
      // The field 15, with the value 1.
      log.append(
          ByteBuffer.allocate(known.length + 2).put(known).put((byte) 0x78).put((byte) 1).array());
      log.sync();
    }

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> new MarkerJournal(disk, directory))
          .isInstanceOf(UnsupportedFormatException.class);
    }
  }

  private static MarkerEntry createSmallEntry(long generation, long epoch) {
    return new MarkerEntry(
        generation, new LogPosition(epoch, -epoch).toMarker(epoch, 1), null, epoch);
  }

  private static MarkerEntry createEntry(long epoch) {
    long[] values = new Random(epoch).longs(64).toArray();
    return new MarkerEntry(
        1,
        new Marker(
            epoch,
            Arrays.stream(values)
                .mapToObj(position -> new LogPosition(position, position).encode())
                .toList()),
        null,
        epoch);
  }
}
