package io.crosscut.standin.log;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The proofs that a service's log lacks. The service writes the file, and its agent reads it.
 *
 * @param branches in the order of their detection; at most {@value #MAX_BRANCH_COUNT}
 */
record LostWritesFile(List<Branch> branches) {
  /**
   * The greatest proven position of one lost history. A memory snapshot keeps its run id, so the
   * saved epoch is part of the identity.
   */
  record Branch(LostWrites writes) {
    boolean hasIdentityOf(WriteProof proof) {
      return ((writes.fingerprint() ^ proof.fingerprint()) & LogHistory.RUN_ID_MASK) == 0
          && writes.lastClosedEpoch() == proof.savedEpoch();
    }
  }

  static final LostWritesFile EMPTY = new LostWritesFile(List.of());
  static final int MAX_BRANCH_COUNT = 256;

  private static final FileFormat FORMAT = new FileFormat("XLOS", 1);

  static MirroredFile<LostWritesFile> getFile(Disk disk, Path dataDirectory) {
    return new MirroredFile<>(
        disk, dataDirectory.resolve("lost-writes"), FORMAT, LostWritesFile.class);
  }

  /** Returns the replacement of an unreadable file, whose losses can have started at any time. */
  static LostWritesFile createUnboundedLoss(long openEpoch) {
    return new LostWritesFile(
        List.of(new Branch(new LostWrites(0, openEpoch, openEpoch, Long.MAX_VALUE, 0))));
  }

  /** Fails until the service has replaced two damaged copies. */
  static LostWritesFile read(Disk disk, Path dataDirectory) throws IOException {
    try {
      return getFile(disk, dataDirectory).readValue().orElse(EMPTY);
    } catch (CorruptDataException e) {
      throw new IOException(e.getMessage() + "; start the stand-in, which rewrites it", e);
    }
  }

  boolean coversProof(WriteProof proof) {
    return branches.stream()
        .anyMatch(
            known -> known.hasIdentityOf(proof) && known.writes().position() >= proof.position());
  }

  /** Returns an equal value if {@code proof} shows no further lost write. */
  LostWritesFile addProof(WriteProof proof, long detectionEpoch) {
    if (coversProof(proof)) {
      return this;
    }
    List<Branch> others = branches.stream().filter(known -> !known.hasIdentityOf(proof)).toList();
    Branch added =
        new Branch(
            new LostWrites(
                proof.savedEpoch(),
                proof.epoch(),
                detectionEpoch,
                proof.position(),
                proof.fingerprint()));
    return new LostWritesFile(
        Stream.concat(others.stream(), Stream.of(added))
            .skip(Math.max(0, others.size() + 1 - MAX_BRANCH_COUNT))
            .toList());
  }

  /** Returns the value of {@link ControlBlock.Field#LOST_WRITES_HASH}. */
  long computeHash() {
    if (branches.isEmpty()) {
      return 0;
    }
    long hash = 0;
    for (Branch branch : branches) {

      hash =
          Hashes.extendChain(
              hash, Hashes.extendChain(branch.writes.position(), branch.writes.fingerprint()));
      hash = Hashes.extendChain(hash, branch.writes.lastClosedEpoch());
    }
    return hash | 1;
  }
}
