package io.crosscut.platform.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Disk;
import io.crosscut.platform.Role;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.DataDirectory.Identity;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallFileDamageTest {
  private static final Identity OWNER = new Identity(new UUID(1, 2), Role.STANDBY, "standby-0");
  private static final Identity OTHER = new Identity(new UUID(1, 2), Role.STANDBY, "standby-1");

  private final Disk disk = new SystemDisk();
  @TempDir Path directory;
  private Path file;
  private byte[] content;

  @BeforeEach
  void claimDirectory() throws IOException {
    DataDirectory.lock(disk, directory, OWNER).close();
    Files.createDirectory(directory.resolve("log"));
    file = directory.resolve("identity");
    content = Files.readAllBytes(file);
  }

  @Test
  void correctsAnyOneByteAndStillRefusesAnotherNode() throws IOException {
    for (int offset = 0; offset < content.length; offset++) {
      for (int mask : new int[] {0x01, 0x80, 0x5a, 0xff}) {
        byte[] damaged = content.clone();
        damaged[offset] ^= (byte) mask;
        Files.write(file, damaged);

        assertThat(DataDirectory.readIdentity(disk, directory)).contains(OWNER);
        assertThatThrownBy(() -> DataDirectory.lock(disk, directory, OTHER))
            .isInstanceOf(UsageException.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoresALostIdentityFromItsCopyAndStillRefusesAnotherNode(boolean isDeleted)
      throws IOException {
    for (Path lostFile : List.of(file, directory.resolve("identity.copy"), file)) {
      Files.write(lostFile, new byte[content.length]);
      if (isDeleted) {
        Files.delete(lostFile);
      }

      assertThatThrownBy(() -> DataDirectory.lock(disk, directory, OTHER))
          .hasMessageContaining("belongs to");
      DataDirectory.lock(disk, directory, OWNER).close();

      assertThat(lostFile).hasBinaryContent(content);
    }
  }

  @Test
  void rebuildsAnUnreadableIdentityFromAConfirmedConfiguration() throws IOException {
    for (byte[] damaged :
        new byte[][] {new byte[0], new byte[content.length], Arrays.copyOf(content, 20)}) {
      Files.write(file, damaged);
      Files.delete(directory.resolve("identity.copy"));
      assertThatThrownBy(() -> DataDirectory.readIdentity(disk, directory))
          .isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> DataDirectory.lock(disk, directory, OWNER))
          .hasMessageContaining("identity.rewrite");
      Files.createFile(directory.resolve("identity.rewrite"));

      DataDirectory.lock(disk, directory, OWNER).close();

      assertThat(file).hasBinaryContent(content);
    }
  }
}
