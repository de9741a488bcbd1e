package io.crosscut.archive;

import io.crosscut.archive.ArchiveVerifier.PackObject;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.pack.PackReader;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Samples the objects of an archive, and has the damaged ones rewritten. Damage is recorded as an
 * empty object {@code damage/NUMBER-ID-N}, so that it outlasts the leader, and so that {@code
 * verify} can report it without competing for the next index. Such a report is only a hint: the
 * object is read again, and locked again if it is intact.
 */
final class ArchiveScrubber {
  private static final String REPORT_DIRECTORY = "damage";
  private static final int MAX_REPAIRS_PER_ROUND = 16;

  private final ObjectStore store;
  private final PackReader reader;
  private final Archiver archiver;
  private final RandomGenerator random;

  ArchiveScrubber(ObjectStore store, PackReader reader, Archiver archiver, RandomGenerator random) {
    this.store = store;
    this.reader = reader;
    this.archiver = archiver;
    this.random = random;
  }

  /** Asks the catalog's leader to rewrite the pack of {@code object}. */
  static void reportDamage(ObjectStore store, PackObject object) throws IOException {
    var _ = store.tryCreateObject(formatReportPrefix(object.pack()) + object.index(), new byte[0]);
  }

  private static String formatReportPrefix(Pack pack) {
    return REPORT_DIRECTORY + "/" + pack.indexNumber() + "-" + Long.toHexString(pack.id()) + "-";
  }

  /**
   * Reads one random object, reports the damage that this round has met, and repairs the reported
   * objects. Throws if one remains damaged.
   */
  void scrubObjects() throws IOException {
    List<Pack> packs = archiver.getStoredIndex().listPacks();
    if (!packs.isEmpty()) {
      Pack pack = packs.get(random.nextInt(packs.size()));
      var _ = reader.isObjectIntact(pack, random.nextLong(pack.countObjects()));
    }
    // In the order of the index, so that a simulation is deterministic.
    Map<Pack, Long> damagedIndexes = reader.listDamagedObjects();
    for (Pack pack : packs) {
      if (damagedIndexes.containsKey(pack)) {
        reportDamage(store, new PackObject(pack, damagedIndexes.get(pack)));
      }
    }
    List<String> reportNames = new ArrayList<>(store.listNames(REPORT_DIRECTORY));
    if (reportNames.isEmpty()) {
      return;
    }
    Map<String, Pack> packsByPrefix = new HashMap<>();
    packs.forEach(pack -> packsByPrefix.put(formatReportPrefix(pack), pack));
    // Irreparable objects must not starve the others.
    Collections.shuffle(reportNames, random);
    List<String> damagedNames = new ArrayList<>();
    for (String name : reportNames.stream().limit(MAX_REPAIRS_PER_ROUND).toList()) {
      int separatorIndex = name.lastIndexOf('-') + 1;
      Pack pack = packsByPrefix.get(name.substring(0, separatorIndex));
      String objectIndex = name.substring(separatorIndex);
      if (pack == null
          || !objectIndex.matches("\\d{1,18}")
          || Long.parseLong(objectIndex) >= pack.countObjects()) {
        store.deleteObject(name);
      } else if (reader.isObjectIntact(pack, Long.parseLong(objectIndex))) {
        // An object that has been put back has no lock.
        archiver.relockPack(pack);
        store.deleteObject(name);
      } else if (archiver.tryRepairPack(pack)) {
        store.deleteObject(name);
      } else {
        damagedNames.add(pack.formatObjectName(Long.parseLong(objectIndex)));
      }
    }
    if (!damagedNames.isEmpty()) {
      throw new CorruptDataException(
          "object %s of the archive %s is damaged or absent, and the standbys lack its data; 'crosscut verify' lists the affected cuts"
              .formatted(Collections.min(damagedNames), store));
    }
  }
}
