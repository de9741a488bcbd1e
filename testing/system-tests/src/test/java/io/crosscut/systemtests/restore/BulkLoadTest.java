package io.crosscut.systemtests.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.restore.Restorer;
import io.crosscut.standin.StandinRestoreTarget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares the table files of a bulk load with the memtable path that running services use. */
@Timeout(120)
class BulkLoadTest {
  private static final SequenceId SEQUENCE = new SequenceId("queue", 1, 1, 0);
  private static final SourceTopology SOURCE =
      new SourceTopology("queue", "queue", List.of("queue/a/0", "queue/a/1"));

  /** Keys of these bytes are often prefixes of each other, and differ in sign and padding. */
  private static final byte[] KEY_BYTES = {0, 1, (byte) 0xFF};

  private final FakeBackup backup = new FakeBackup();
  private final Random random = new Random(2);
  private final long[] endOffsets = new long[2];
  @TempDir Path directory;

  @Test
  void tableFilesContainTheSameStateAsMemtables() throws IOException {
    backup.recordsPerFrame = 100;
    List<RestorePlan> plans = Stream.generate(() -> addRandomDelta(3000)).limit(4).toList();
    List<ByteBuffer> expectedState = restoreCuts("memtables", false, plans.subList(3, 4));
    assertThat(restoreCuts("one-table", true, plans.subList(3, 4))).isEqualTo(expectedState);
    assertThat(restoreCuts("four-tables", true, plans)).isEqualTo(expectedState);
  }

  @Test
  void compactsWhenThereAreTooManyTableFiles() throws IOException {
    backup.recordsPerFrame = 100;
    RestorePlan plan = addRandomDelta(20);
    try (StandinRestoreTarget target =
        new StandinRestoreTarget(new SystemDisk(), directory.resolve("tables"), true)) {
      Restorer restorer =
          new Restorer(
              _ -> {
                throw new AssertionError("no read fails");
              },
              backup,
              target,
              Duration.ZERO);
      while (plan.epoch() < 160) {
        restorer.applyCut(plan);
        restorer.syncSources();
        plan = addRandomDelta(20);
      }
    }
    assertThat(
            directory
                .resolve("tables/queue/state")
                .toFile()
                .list((_, name) -> name.endsWith(".sst")))
        .hasSizeBetween(1, 150);
    assertThat(restoreCuts("tables", true, List.of(plan)))
        .isEqualTo(restoreCuts("memtables", false, List.of(plan)));
  }

  /** Returns the digest and each stream's state after the last of {@code plans}. */
  private List<ByteBuffer> restoreCuts(String name, boolean isBulkLoad, List<RestorePlan> plans)
      throws IOException {
    List<ByteBuffer> state = new ArrayList<>();
    for (RestorePlan plan : plans) {
      try (StandinRestoreTarget target =
          new StandinRestoreTarget(new SystemDisk(), directory.resolve(name), isBulkLoad)) {
        state.clear();
        state.add(
            UTF_8.encode(
                new Restorer(_ -> plan, backup, target, Duration.ZERO)
                    .restoreCut(plan, directory.resolve("digest.tmp"), true)));
        for (int streamIndex = 0; streamIndex < endOffsets.length; streamIndex++) {
          ByteWriter content = new ByteWriter();
          target.openSource(SOURCE).scanStream(streamIndex, new MutationWriter(content));
          assertThat(content.getSize()).isGreaterThan(1000);
          state.add(content.asByteBuffer());
        }
      }
    }
    return state;
  }

  private RestorePlan addRandomDelta(int recordCount) {
    DeltaRange range =
        backup.addDelta(
            SEQUENCE,
            endOffsets.length,
            random
                .ints(recordCount, 0, endOffsets.length)
                .mapToObj(
                    stream ->
                        FakeBackup.Write.createRecord(
                            stream, writer -> writeMutation(stream, writer)))
                .toList());
    return new RestorePlan(
        range.last(), List.of(new SourcePlan(SOURCE, List.of(range))), List.of());
  }

  private void writeMutation(int streamIndex, MutationWriter writer) {
    ByteBuffer key = ByteBuffer.allocate(random.nextInt(12));
    IntStream.range(0, key.capacity())
        .forEach(index -> key.put(index, KEY_BYTES[random.nextInt(KEY_BYTES.length)]));
    ByteBuffer value = UTF_8.encode(Integer.toString(random.nextInt()).repeat(random.nextInt(3)));
    switch (random.nextInt(10)) {
      case 0, 1 -> writer.delete(key);
      case 2, 3, 4 -> writer.append(endOffsets[streamIndex]++, key, value);
      case 5 -> writer.trim(endOffsets[streamIndex] / 2);
      default -> writer.put(key, value);
    }
  }
}
