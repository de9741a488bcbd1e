package io.crosscut.restore.fleet;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.HostProtocol.SourceDecisions;
import io.crosscut.protocol.message.HostProtocol.TransactionDecisions;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A host's durable part in a promotion. It is created only while the placement is not final, so it
 * proves that the disk is not empty. It is completed before the catalog activates the host, so an
 * incomplete record of an activated host is from an old disk.
 *
 * @param decisions those of all sources; empty until they have arrived
 * @param isCompleted whether the timeline's directory has been created
 */
record ActivationRecord(
    Promotion promotion,
    List<SourceDecisions> decisions,
    List<HistoryBreak> breaks,
    boolean isCompleted) {
  private static final String FILE_NAME = "activation";
  private static final FileFormat FORMAT = new FileFormat("XACT", 1);

  static Optional<ActivationRecord> readFrom(Disk disk, Path directory) throws IOException {
    return AtomicFiles.readValue(
        disk, directory.resolve(FILE_NAME), FORMAT, ActivationRecord.class);
  }

  static void deleteFrom(Disk disk, Path directory) throws IOException {
    disk.delete(directory.resolve(FILE_NAME));
    disk.syncDirectory(directory);
  }

  void writeTo(Disk disk, Path directory) throws IOException {
    AtomicFiles.writeValue(disk, directory.resolve(FILE_NAME), FORMAT, this);
  }

  /** Returns whether the catalog is known to have {@code hostName} as activated. */
  boolean isActivated(String hostName) {
    return requireNonNull(promotion.placement()).activatedHosts().contains(hostName);
  }

  TransactionDecisions toDecisionsMessage() {
    return new TransactionDecisions(promotion.timeline(), decisions, breaks);
  }
}
