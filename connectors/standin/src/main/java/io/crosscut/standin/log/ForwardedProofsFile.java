package io.crosscut.standin.log;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The proofs that waits have refused. The agent writes the file, and its service checks them. */
record ForwardedProofsFile(List<Proof> proofs) {
  static final ForwardedProofsFile EMPTY = new ForwardedProofsFile(List.of());

  private static final FileFormat FORMAT = new FileFormat("XFWD", 1);
  private static final String FILE_NAME = "forwarded-proofs";

  /** Treats two damaged copies as empty, because the standbys store the losses that they prove. */
  static ForwardedProofsFile read(Disk disk, Path dataDirectory) throws IOException {
    try {
      return getFile(disk, dataDirectory).readValue().orElse(EMPTY);
    } catch (CorruptDataException _) {
      return EMPTY;
    }
  }

  void write(Disk disk, Path dataDirectory) throws IOException {
    getFile(disk, dataDirectory).writeValue(this);
  }

  private static MirroredFile<ForwardedProofsFile> getFile(Disk disk, Path dataDirectory) {
    return new MirroredFile<>(
        disk, dataDirectory.resolve(FILE_NAME), FORMAT, ForwardedProofsFile.class);
  }

  static WriteProof convertProof(String source, Proof proof) {
    return new WriteProof(
        source,
        proof.position(),
        proof.fingerprint(),
        proof.epoch(),
        proof.savedEpoch(),
        proof.mac(),
        0);
  }
}
