package io.crosscut.standby.scrub;

import static io.crosscut.standby.StandbyFixture.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.standby.StandbyFixture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that are intact in the page cache and damaged on the device. */
class DeviceDamageTest {
  private final StandbyFixture node = new StandbyFixture();

  @ParameterizedTest
  @CsvSource({"log, 3", "index, 3", "absent, 0"})
  void verifyReadsTheDevice(String damagedDirectory, long expectedCount) throws IOException {
    node.storeDeltas(FIRST, 3, 1);
    Platform platform = node.platform;
    Disk disk =
        new DamagedDevice(platform.disk(), node.layout.dataDirectory().resolve(damagedDirectory));
    Scrubber scrubber =
        new Scrubber(
            new Platform(
                platform.clock(), platform.loop(), platform.network(), disk, platform.random()),
            node.layout,
            node.writer);

    var _ = scrubber.verifyStore(new Verify(1), 0);
    node.finishWrites();

    assertThat(scrubber.verifyStore(new Verify(1), 0).damagedCount()).isEqualTo(expectedCount);
  }

  /** Flips a bit in each read of a file in {@code directory} that bypasses the cache. */
  private static final class DamagedDevice extends ForwardingDisk {
    private final Path directory;

    DamagedDevice(Disk disk, Path directory) {
      super(disk);
      this.directory = directory;
    }

    @Override
    public DiskFile openForReading(Path path) throws IOException {
      return new ForwardingFile(super.openForReading(path)) {
        private boolean readsDamage;

        @Override
        public void bypassReadCache(int readAheadBytes) {
          readsDamage = path.startsWith(directory);
        }

        @Override
        public void read(ByteBuffer destination, long offset) throws IOException {
          super.read(destination, offset);
          if (readsDamage) {
            int index = destination.position() - 1;
            destination.put(index, (byte) (destination.get(index) ^ 1));
          }
        }
      };
    }
  }
}
