package io.crosscut.platform.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The logs that keep zeros after their last entry. */
class PaddedLogTest {
  private final Disk disk = new SystemDisk();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readersAndRecoveryFindExactlyTheSyncedEntries(boolean direct) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> expected = new ArrayList<>();
    Path logDirectory = directory.resolve("0");
    for (int run = 1; run <= 4; run++) {
      List<byte[]> recovered = new ArrayList<>();
      try (RecordLog log =
              new RecordLog(disk, logDirectory, 2 << 20, 0, entry -> recovered.add(entry.body()));
          LogReader reader = new LogReader(disk, logDirectory)) {
        assertThat(recovered).containsExactlyElementsOf(expected);
        if (direct) {
          log.bypassCache();
        } else {
          log.preallocate();
        }
        for (int index = 0; index < 30; index++) {
          byte[] body = new byte[1 + random.nextInt(1 << random.nextInt(23))];
          random.nextBytes(body);
          expected.add(body);
          long position = log.append(body);
          log.sync();
          if (!direct && random.nextBoolean()) {
            log.prepareAppends();
          }
          assertThat(reader.readEntry(position).body()).isEqualTo(body);
        }
        // The next run opens the files as a killed process would leave them.
        Path copy = Files.createDirectory(directory.resolve(Integer.toString(run)));
        for (String name : disk.listNames(logDirectory)) {
          Files.copy(logDirectory.resolve(name), copy.resolve(name));
        }
        logDirectory = copy;
      }
    }
    assertThat(disk.listNames(logDirectory)).hasSizeGreaterThan(3);
  }
}
