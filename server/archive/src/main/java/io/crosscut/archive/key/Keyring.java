package io.crosscut.archive.key;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.TinkProtoKeysetFormat;
import com.google.crypto.tink.aead.PredefinedAeadParameters;
import io.crosscut.archive.store.ObjectLocker;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.archive.store.VersionedObject;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The keys of an archive's data. They are stored in the archive, encrypted with the {@link
 * ArchiveKey}. They are XAES-256-GCM keys, whose random nonces do not limit the number of pages.
 */
public final class Keyring {
  /** The key's id, the nonce and the tag. */
  public static final int OVERHEAD_BYTES = 5 + 24 + 16;

  private final VersionedObject object;
  private final VersionedObject.Version version;
  private final KeysetHandle keyset;
  private final Aead aead;

  private Keyring(VersionedObject object, VersionedObject.Version version, ArchiveKey key)
      throws GeneralSecurityException {
    this.object = object;
    this.version = version;
    keyset =
        TinkProtoKeysetFormat.parseEncryptedKeyset(
            version.content(),
            key.getAead(),
            object.formatName(version.number()).getBytes(UTF_8),
            RegistryConfiguration.get());
    aead = keyset.getPrimitive(RegistryConfiguration.get(), Aead.class);
  }

  /** Is empty if {@code store} has no archive. Throws a {@link UsageException} for a wrong key. */
  public static Optional<Keyring> findKeyring(ObjectStore store, ArchiveKey key)
      throws IOException {
    VersionedObject object = openObject(store);
    Optional<VersionedObject.Version> version = object.readNewest();
    try {
      return version.isEmpty()
          ? Optional.empty()
          : Optional.of(new Keyring(object, version.get(), key));
    } catch (GeneralSecurityException e) {
      throw new UsageException(
          key
              + " is not the key of the archive "
              + store
              + "; use the file with which it was created or last rotated",
          e);
    }
  }

  /** Acts like {@link #findKeyring}, but throws a {@link UsageException} without an archive. */
  public static Keyring readKeyring(ObjectStore store, ArchiveKey key) throws IOException {
    return findKeyring(store, key)
        .orElseThrow(() -> new UsageException(store + " contains no archive; check the location"));
  }

  /** Creates the first keyring, and returns that of the writer who was first. */
  public static Keyring createKeyring(ObjectStore store, ArchiveKey key) throws IOException {
    offerKeyring(openObject(store), 1, KeysetHandle.newBuilder(), key);
    return readKeyring(store, key);
  }

  /**
   * Makes {@code newKey} the only key of the archive, and adds a data key for new objects. No other
   * object changes. A repetition completes an interrupted call.
   */
  public static void rotateKey(ObjectStore store, ArchiveKey oldKey, ArchiveKey newKey)
      throws IOException {
    if (!isCurrentKey(store, newKey)) {
      Keyring previous = readKeyring(store, oldKey);
      offerKeyring(
          previous.object,
          previous.version.number() + 1,
          KeysetHandle.newBuilder(previous.keyset),
          newKey);
    }
    Keyring current = readKeyring(store, newKey);
    current.object.deleteVersionsBefore(current.version.number());
  }

  /** Writes the next version if a copy of this one is damaged or absent. */
  public void repairCopies(ObjectStore store, ArchiveKey key) throws IOException {
    if (!object.hasIntactCopies(version.number())
        && object.findNewestNumber() == version.number()) {
      offerKeyring(object, version.number() + 1, KeysetHandle.newBuilder(keyset), key);
      object.deleteVersionsBefore(readKeyring(store, key).version.number());
    }
  }

  /** Locks the newest keys of {@code store}, which include all earlier data keys. */
  public static void lockKeys(ObjectStore store, ObjectLocker locker, Instant endTime)
      throws IOException {
    VersionedObject object = openObject(store);
    object.lockVersion(locker, object.findNewestNumber(), endTime);
  }

  /** Returns the date that {@link #lockKeys} has set on the newest keys. */
  public static Instant readLockEnd(ObjectStore store) throws IOException {
    VersionedObject object = openObject(store);
    return object.readLockEnd(object.findNewestNumber());
  }

  private static boolean isCurrentKey(ObjectStore store, ArchiveKey key) throws IOException {
    try {
      return findKeyring(store, key).isPresent();
    } catch (UsageException _) {
      return false;
    }
  }

  private static void offerKeyring(
      VersionedObject object, long number, KeysetHandle.Builder keys, ArchiveKey key)
      throws IOException {
    try {
      keys.addEntry(
          KeysetHandle.generateEntryFromParameters(
                  PredefinedAeadParameters.XAES_256_GCM_192_BIT_NONCE)
              .withRandomId()
              .makePrimary());
      object.offerVersion(
          number,
          TinkProtoKeysetFormat.serializeEncryptedKeyset(
              keys.build(),
              key.getAead(),
              object.formatName(number).getBytes(UTF_8),
              RegistryConfiguration.get()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static VersionedObject openObject(ObjectStore store) {
    return new VersionedObject(store, "keys", "XAKY");
  }

  /** See {@link VersionedObject#requireConditionalWrites}. */
  public void requireConditionalWrites() throws IOException {
    object.requireConditionalWrites(version);
  }

  /** See {@link VersionedObject#listDamagedNames}. */
  public List<String> listDamagedNames() throws IOException {
    return object.listDamagedNames();
  }

  /** Returns a ciphertext that decrypts only with the same {@code location}. */
  public byte[] encryptContent(byte[] plaintext, String location) {
    try {
      return aead.encrypt(plaintext, location.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public byte[] decryptContent(byte[] ciphertext, String location) throws CorruptDataException {
    try {
      return aead.decrypt(ciphertext, location.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new CorruptDataException("the archive returned wrong bytes for " + location, e);
    }
  }
}
