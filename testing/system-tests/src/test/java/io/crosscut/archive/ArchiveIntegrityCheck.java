package io.crosscut.archive;

import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.pack.PackReader;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CutFlags;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks a simulated archive after each change, like {@link ArchiveVerifier}, but authenticates
 * each stored array only once.
 */
public final class ArchiveIntegrityCheck {
  private record ObjectId(Pack pack, long index) {}

  private record VerifiedObject(String name, byte[] content) {}

  private final ObjectStore store;
  private final Map<String, byte[]> contentsByName;
  private final ArchiveKey key;
  private final Map<ObjectId, VerifiedObject> verifiedObjects = new HashMap<>();
  private ArchiveIndex index;
  private PackReader packs;
  private IntervalSet cuts = IntervalSet.EMPTY;

  /** {@code contentsByName} has the objects of {@code store}, whose arrays never change. */
  public ArchiveIntegrityCheck(
      ObjectStore store, Map<String, byte[]> contentsByName, ArchiveKey key) {
    this.store = store;
    this.contentsByName = contentsByName;
    this.key = key;
  }

  /** Returns the retained cuts of the newest index, or throws unless all its objects are intact. */
  public IntervalSet verifyCuts() throws IOException {
    long number = IndexStore.openObject(store).findNewestNumber();
    if (number == 0) {
      return IntervalSet.EMPTY;
    }
    if (index == null || index.number() != number) {
      Keyring keyring = Keyring.readKeyring(store, key);
      index = new IndexStore(store, keyring).readNewestIndex().orElseThrow();
      packs = new PackReader(store, keyring);
      cuts =
          index.listRestorableCuts().intersect(index.metadata().retention().listRetainedEpochs());
    }
    for (Pack pack : index.listPacks()) {
      for (long objectIndex = 0; objectIndex < pack.countObjects(); objectIndex++) {
        ObjectId id = new ObjectId(pack, objectIndex);
        VerifiedObject verified = verifiedObjects.get(id);
        if (verified == null
            || !Arrays.equals(contentsByName.get(verified.name()), verified.content())) {
          var _ = packs.verifyObject(pack, objectIndex);
          String name = pack.formatObjectName(objectIndex);
          verifiedObjects.put(id, new VerifiedObject(name, contentsByName.get(name)));
        }
      }
    }
    return cuts;
  }

  /** Returns the flags of the index that {@link #verifyCuts} has read last. */
  public CutFlags getFlags() {
    return index.metadata().createFlags();
  }
}
