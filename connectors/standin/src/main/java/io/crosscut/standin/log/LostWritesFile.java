package io.crosscut.standin.log;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

  private static final Logger LOGGER = LoggerFactory.getLogger(LostWritesFile.class);
  private static final FileFormat FORMAT = new FileFormat("XLOS", 1);
  private static final String FILE_NAME = "lost-writes";

  /** Treats a damaged file as empty, because it must stop neither the service nor the agent. */
  static LostWritesFile read(Disk disk, Path dataDirectory) throws IOException {
    try {
      return AtomicFiles.readValue(
              disk, dataDirectory.resolve(FILE_NAME), FORMAT, LostWritesFile.class)
          .orElse(EMPTY);
    } catch (CorruptDataException e) {
      LOGGER.error("ignoring {} in {}: {}", FILE_NAME, dataDirectory, e.getMessage());
      return EMPTY;
    }
  }

  void write(Disk disk, Path dataDirectory) throws IOException {
    AtomicFiles.writeValue(disk, dataDirectory.resolve(FILE_NAME), FORMAT, this);
  }

  /** Returns an equal value if {@code proof} shows no further lost write. */
  LostWritesFile addProof(WriteProof proof, long detectionEpoch) {
    if (branches.stream()
        .anyMatch(
            known -> known.hasIdentityOf(proof) && known.writes().position() >= proof.position())) {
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
      // The agent can be of another release, so the hash must not depend on the encoding.
      hash =
          Hashes.extendChain(
              hash, Hashes.extendChain(branch.writes.position(), branch.writes.fingerprint()));
      hash = Hashes.extendChain(hash, branch.writes.lastClosedEpoch());
    }
    return hash | 1;
  }
}
