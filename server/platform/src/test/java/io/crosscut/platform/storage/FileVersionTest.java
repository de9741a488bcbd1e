package io.crosscut.platform.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Disk;
import io.crosscut.platform.Role;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.UnsupportedFormatException;
import io.crosscut.platform.storage.DataDirectory.Identity;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The identity files of earlier and later releases. */
class FileVersionTest {
  private static final Identity OWNER =
      new Identity(UUID.fromString("fd5def8a-5cdd-4dd4-a317-562333d8b85a"), Role.AGENT, "a");

  /** What release 1.0.0 encoded for {@link #OWNER}. */
  private static final byte[] CBOR_BODY =
      HexFormat.of()
          .parseHex(
              "bf69636c7573746572496450fd5def8a5cdd4dd4a317562333d8b85a"
                  + "64726f6c65656167656e74646e616d656161ff");

  private final Disk disk = new SystemDisk();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void correctsAnyFlippedBitOfEachReleasedVersion(int version) throws IOException {
    byte[] content =
        writeIdentity(
            version, version == 1 ? CBOR_BODY : BinaryCodec.encode(OWNER, Identity.class));
    for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
      byte[] damaged = content.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(getFile(), damaged);
      assertThat(DataDirectory.readIdentity(disk, directory)).as("bit %d", bit).contains(OWNER);
    }
  }

  /** Release 1.0.0 reads the identity first, and would take later log entries for damage. */
  @Test
  void makesADirectoryUnreadableForRelease1BeforeItIsUsed() throws IOException {
    byte[] content = writeIdentity(1, CBOR_BODY);
    // The state after a kill between the two renames of the first start.
    AtomicFiles.writeValue(
        disk, directory.resolve("identity.copy"), new FileFormat("XIDN", 2), OWNER);
    assertThat(getFile()).hasBinaryContent(content);

    DataDirectory.lock(disk, directory, OWNER).close();

    assertThatThrownBy(() -> new FileFormat("XIDN", 1).openForReading(disk, getFile()))
        .isInstanceOf(UnsupportedFormatException.class);
    assertThat(DataDirectory.readIdentity(disk, directory)).contains(OWNER);
  }

  @Test
  void makesADirectoryUnreadableForRelease2BeforeItIsUsed() throws IOException {
    FileFormat release2Format = new FileFormat("XIDN", 2, 1);
    MirroredFile<Identity> release2File =
        new MirroredFile<>(disk, getFile(), release2Format, Identity.class);
    release2File.writeValue(OWNER);

    DataDirectory.lock(disk, directory, OWNER).close();

    assertThatThrownBy(release2File::readValue).isInstanceOf(UnsupportedFormatException.class);
    assertThat(DataDirectory.readIdentity(disk, directory)).contains(OWNER);
  }

  @Test
  void refusesAndKeepsAFileOfALaterRelease() throws IOException {
    byte[] body = BinaryCodec.encode(OWNER, Identity.class);
    byte[] bodyWithField15 =
        ByteBuffer.allocate(body.length + 2).put(body).put((byte) 0x78).put((byte) 1).array();

    assertRefusedAndKept(writeIdentity(4, body), "version 4 of another release");
    assertRefusedAndKept(writeIdentity(2, bodyWithField15), "has the field 15 of a later release");
  }

  private void assertRefusedAndKept(byte[] content, String expectedMessage) {
    assertThatThrownBy(() -> DataDirectory.lock(disk, directory, OWNER))
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining(getFile().toString())
        .hasMessageContaining(expectedMessage);
    assertThat(getFile()).hasBinaryContent(content);
  }

  private byte[] writeIdentity(int version, byte[] body) throws IOException {
    AtomicFiles.writeBody(disk, getFile(), new FileFormat("XIDN", version), body);
    return Files.readAllBytes(getFile());
  }

  private Path getFile() {
    return directory.resolve("identity");
  }
}
