package io.crosscut.archive;

import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.archive.store.VersionedObject;
import io.crosscut.platform.codec.BinaryCodec;
import java.io.IOException;
import java.util.Optional;

/** Reads and writes the encrypted indexes of an archive. */
final class IndexStore {
  private final VersionedObject object;
  private final Keyring keyring;

  IndexStore(ObjectStore store, Keyring keyring) {
    object = openObject(store);
    this.keyring = keyring;
  }

  static VersionedObject openObject(ObjectStore store) {
    return new VersionedObject(store, "index", "XAIX");
  }

  Optional<ArchiveIndex> readNewestIndex() throws IOException {
    VersionedObject.Version version = object.readNewest().orElse(null);
    return version == null
        ? Optional.empty()
        : Optional.of(
            StartCodec.decodeStarts(
                BinaryCodec.decode(
                    keyring.decryptContent(version.content(), object.formatName(version.number())),
                    ArchiveIndex.class)));
  }

  /**
   * Tries to add {@code index}, and returns the newest one as the store has it, which may be
   * another writer's.
   */
  ArchiveIndex offerIndex(ArchiveIndex index) throws IOException {
    object.offerVersion(
        index.number(),
        keyring.encryptContent(
            BinaryCodec.encode(StartCodec.encodeStarts(index), ArchiveIndex.class),
            object.formatName(index.number())));
    return readNewestIndex()
        .filter(newest -> newest.number() >= index.number())
        .orElseThrow(
            () ->
                new IOException(
                    "the archive does not list its new object "
                        + object.formatName(index.number())));
  }

  /** Keeps the predecessor of {@code newest}, which a reader may just have listed. */
  void deleteOldIndexes(ArchiveIndex newest) throws IOException {
    object.deleteVersionsBefore(newest.number() - 1);
  }

  /** Frees the space for the successor of {@code newest}. A reader then repeats its listing. */
  void deletePredecessors(ArchiveIndex newest) throws IOException {
    object.deleteVersionsBefore(newest.number());
  }
}
