package io.crosscut.archive.key;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.archive.store.DirectoryStore;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyringTest {
  private static final byte[] CONTENT = "receipt".getBytes(UTF_8);

  @TempDir Path directory;
  private DirectoryStore store;
  private ArchiveKey key;
  private Keyring keyring;

  @BeforeEach
  void createKeyring() throws IOException {
    store = new DirectoryStore(directory.resolve("archive"));
    key = ArchiveKey.createFile(directory.resolve("1.key"));
    keyring = Keyring.createKeyring(store, key);
  }

  @Test
  void rotationKeepsOldDataAndExcludesTheOldKey() throws IOException {
    byte[] oldPage = keyring.encryptContent(CONTENT, "old");
    ArchiveKey newKey = ArchiveKey.createFile(directory.resolve("2.key"));

    Keyring.rotateKey(store, key, newKey);
    Keyring.rotateKey(store, key, newKey);

    Keyring rotated = Keyring.readKeyring(store, newKey);
    assertThat(rotated.decryptContent(oldPage, "old")).isEqualTo(CONTENT);
    assertThatThrownBy(() -> keyring.decryptContent(rotated.encryptContent(CONTENT, "new"), "new"))
        .isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(() -> Keyring.readKeyring(store, key))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("1.key is not the key of the archive");
    assertThat(store.listNames("keys"))
        .containsExactly("keys/000000000000000002", "keys/000000000000000002.copy");
  }

  @Test
  void pageDecryptsOnlyAtItsOwnLocation() {
    byte[] page = keyring.encryptContent(CONTENT, "page 0");

    assertThat(page).hasSize(CONTENT.length + Keyring.OVERHEAD_BYTES);
    assertThatThrownBy(() -> keyring.decryptContent(page, "page 1"))
        .hasMessageContaining("wrong bytes for page 1");
  }

  @Test
  void damagedKeyringIsNotReportedAsAWrongKey() throws IOException {
    Path file = store.root().resolve("keys/000000000000000001");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThat(Keyring.readKeyring(store, key).listDamagedNames())
        .containsExactly("keys/000000000000000001");

    Files.write(Path.of(file + ".copy"), bytes);
    assertThatThrownBy(() -> Keyring.readKeyring(store, key))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("is damaged");
  }

  @Test
  void keyFileIsNeverReplaced() {
    assertThatThrownBy(() -> ArchiveKey.createFile(directory.resolve("1.key")))
        .hasMessageContaining("exists");
  }

  @Test
  void acceptsAKeyFileFromAWindowsEditor() throws IOException {
    Path file = directory.resolve("1.key");
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));

    assertThat(Keyring.findKeyring(store, ArchiveKey.readFile(file))).isPresent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "secret", "{}", "[1]", "{\"primaryKeyId\": 1, \"key\": [{\"secret\": 1}]}"})
  void refusesAnotherFileWithoutQuotingIt(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("1.key"), content);

    assertThatThrownBy(() -> ArchiveKey.readFile(file))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("is not an archive key")
        .hasMessageNotContaining("secret");
  }
}
