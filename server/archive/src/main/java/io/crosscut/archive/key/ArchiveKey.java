package io.crosscut.archive.key;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.PredefinedAeadParameters;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;

/**
 * The operator's key, which encrypts only the {@link Keyring}. Its file is a Tink keyset in JSON.
 */
public final class ArchiveKey {
  private static final int MAX_FILE_BYTES = 64 << 10;

  static {
    try {
      AeadConfig.register();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private final Path file;
  private final Aead aead;

  private ArchiveKey(Path file, Aead aead) {
    this.file = file;
    this.aead = aead;
  }

  /** Writes a new key durably, or throws a {@link UsageException} if {@code file} exists. */
  public static ArchiveKey createFile(Path file) throws IOException {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new UsageException(
          file + " exists, and may be the only key of an archive; choose a new file");
    }
    try {
      PrivateFiles.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
      KeysetHandle keyset =
          KeysetHandle.generateNew(
              PredefinedAeadParameters.AES256_GCM, RegistryConfiguration.get());
      PrivateFiles.replaceFile(
          file,
          TinkJsonProtoKeysetFormat.serializeKeyset(
                  keyset, RegistryConfiguration.get(), InsecureSecretKeyAccess.get())
              + "\n",
          file,
          true);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    return readFile(file);
  }

  /** Throws a {@link UsageException} unless {@code file} is a private file with a key. */
  public static ArchiveKey readFile(Path file) throws IOException {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new UsageException(
          "the archive key " + file + " is not a readable file; check its path and owner");
    }
    try (InputStream input = Files.newInputStream(file)) {
      String text = new String(input.readNBytes(MAX_FILE_BYTES), UTF_8).replace("\uFEFF", "");
      Aead aead =
          TinkJsonProtoKeysetFormat.parseKeyset(
                  text, RegistryConfiguration.get(), InsecureSecretKeyAccess.get())
              .getPrimitive(RegistryConfiguration.get(), Aead.class);
      PrivateFiles.requirePrivate(file);
      return new ArchiveKey(file, aead);
    } catch (GeneralSecurityException _) {
      // The cause is omitted, because it can quote the file.
      throw new UsageException(
          file + " is not an archive key; name a file from 'crosscut archive create-key'");
    }
  }

  Aead getAead() {
    return aead;
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
