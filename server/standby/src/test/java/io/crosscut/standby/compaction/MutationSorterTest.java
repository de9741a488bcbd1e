package io.crosscut.standby.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MutationSorterTest {
  /**
   * Without a filter, equal keys of one input and of different inputs meet in buffers and in
   * merges.
   */
  @ParameterizedTest
  @ValueSource(ints = {100, 5000, MutationSorter.DEFAULT_RUN_BYTES})
  void keepsTheLastEntryOfTheNewestInput(int runBytes, @TempDir Path directory) throws IOException {
    RandomGenerator random = new SplittableRandom(runBytes);
    Map<byte[], Long> expected = new TreeMap<>(Arrays::compareUnsigned);
    List<Long> actual = new ArrayList<>();
    try (MutationSorter sorter =
        new MutationSorter(new SystemDisk(), directory.resolve("runs"), runBytes, _ -> {})) {
      for (long inputIndex = 270; inputIndex >= 250; inputIndex--) {
        for (int index = 0; index < 100; index++) {
          ByteWriter sortKey = new ByteWriter().writeInt(0);
          random.ints(random.nextInt(10), -1, 1).forEach(sortKey::writeByte);
          long version = inputIndex * 100 + index;
          sorter.addEntry(inputIndex, sortKey, new ByteWriter().writeLong(version));
          expected.merge(Arrays.copyOf(sortKey.getArray(), sortKey.getSize()), version, Math::max);
        }
      }
      int mergeStepCount = 0;
      while (sorter.mergeRuns(1)) {
        mergeStepCount++;
      }
      assertThat(mergeStepCount > 0).isEqualTo(runBytes == 100);
      EntryCursor entries = sorter.openCursor();
      for (SortEntry entry = entries.readEntry(); entry != null; entry = entries.readEntry()) {
        actual.add(ByteBuffer.wrap(entry.bytes()).getLong(entry.mutationStart()));
      }
    }

    assertThat(actual).containsExactlyElementsOf(expected.values());
  }
}
