package io.crosscut.standin.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.ControlBlock.Field;
import io.crosscut.standinclient.wire.SignedProof;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs the proofs that a service sends, and stores those that clients return and its log lacks.
 * One thread calls {@link #runChecks}, which does all I/O. Any thread may call the other methods.
 * See journal/client-evidence.md.
 */
public final class ClientEvidence {
  /** Keeps {@link SignedProof#savedEpoch} for a reboot after which the agent stays down. */
  private record SavedEpochFile(long epoch) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientEvidence.class);
  private static final FileFormat SAVED_EPOCH_FORMAT = new FileFormat("XSAV", 1);

  /** An older saved epoch is safe, and flags that many more cuts. */
  private static final long SAVED_EPOCH_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** Holds the handshakes of all 2,048 connections. */
  private static final int MAX_PENDING_COUNT = 16_384;

  private final String name;
  private final Clock clock;
  private final Disk disk;
  private final Path dataDirectory;
  private final Path savedEpochPath;
  private final CommitLog log;
  private final ControlBlock control;
  private final ProofSigner signer;

  /** Its runs do not change while the service runs, but its trim position does. */
  private final LogHistory history;

  private final Set<SignedProof> pendingProofs = ConcurrentHashMap.newKeySet();
  private volatile @Nullable SignedProof lastSignedProof;
  private volatile long storedSavedEpoch;
  private long nextStoreAtNanos;
  private LostWritesFile lostWrites;

  /** Creates the instance for {@code log}, which was opened with {@code controlBlocks}. */
  public ClientEvidence(
      ClusterConfig config,
      String name,
      Clock clock,
      Disk disk,
      ControlBlockDirectory controlBlocks,
      CommitLog log)
      throws IOException {
    this.name = name;
    this.clock = clock;
    this.disk = disk;
    this.log = log;
    dataDirectory = config.getSource(name, StandinConfig.class).dataDirectory();
    savedEpochPath = dataDirectory.resolve("saved-epoch");
    String blockName = ControlBlockDirectory.getBlockName(config, name, clock);
    control =
        controlBlocks
            .findBlock(blockName)
            .orElseThrow(
                () ->
                    new IOException(
                        "control block " + blockName + " was deleted during the start"));
    signer = new ProofSigner(config.clusterId(), config.getTimeline(), name);
    history = LogHistory.read(disk, dataDirectory).orElseThrow();
    storedSavedEpoch = readSavedEpoch();
    nextStoreAtNanos = clock.getMonotonicNanos();
    lostWrites = LostWritesFile.read(disk, dataDirectory);
    control.store(Field.LOST_WRITES_HASH, lostWrites.computeHash());
    // Links the code of the MAC, for which no reply should wait.
    var _ = signer.signProof(new EpochKey(0, 0, 0), log.readProof(), 0, 0);
  }

  /** Signs a result of {@link CommitLog#readProof}. Returns null until the service has a key. */
  public @Nullable SignedProof signProof(WriteProof proof) {
    SignedProof signed = lastSignedProof;
    if (signed == null || signed.position() != proof.position()) {
      EpochKey key = EpochKeyStore.findKey(control);
      if (key == null) {
        return null;
      }
      signed = signer.signProof(key, proof, log.readClock().epoch(), getSavedEpoch());
      lastSignedProof = signed;
    }
    return signed;
  }

  /** Queues the proofs of a handshake. Without a key, their MACs are verified later. */
  public void submitProofs(List<SignedProof> proofs) {
    EpochKey key = EpochKeyStore.findKey(control);
    for (SignedProof proof : proofs) {
      if (pendingProofs.size() < MAX_PENDING_COUNT
          && (key == null || signer.verifyProof(key, proof))) {
        pendingProofs.add(proof);
      }
    }
  }

  /** Checks the queued proofs, and stores the saved epoch. Can be repeated after a failure. */
  public void runChecks() throws IOException {
    EpochKey key = EpochKeyStore.findKey(control);
    if (key != null && !pendingProofs.isEmpty()) {
      List<SignedProof> proofs = List.copyOf(pendingProofs);
      recordLostProofs(proofs.stream().filter(proof -> signer.verifyProof(key, proof)).toList());
      proofs.forEach(pendingProofs::remove);
    }
    long savedEpoch = getSavedEpoch();
    if (savedEpoch > storedSavedEpoch && clock.getMonotonicNanos() - nextStoreAtNanos >= 0) {
      nextStoreAtNanos = clock.getMonotonicNanos() + SAVED_EPOCH_INTERVAL_NANOS;
      AtomicFiles.writeValue(
          disk, savedEpochPath, SAVED_EPOCH_FORMAT, new SavedEpochFile(savedEpoch));
      storedSavedEpoch = savedEpoch;
    }
  }

  private void recordLostProofs(List<SignedProof> proofs) throws IOException {
    LostWritesFile extended = lostWrites;
    try (LogReader reader = new LogReader(disk, CommitLog.getLogDirectory(dataDirectory))) {
      for (SignedProof proof : proofs) {
        if (!containsProof(reader, proof)) {
          extended = extended.addProof(proof, control.load(Field.OPEN_EPOCH));
        }
      }
    }
    if (!extended.equals(lostWrites)) {
      extended.write(disk, dataDirectory);
      lostWrites = extended;
      control.store(Field.LOST_WRITES_HASH, extended.computeHash());
      LOGGER.error(
          "a client has seen writes that {} lacks, so it was rolled back or cloned; see 'crosscut"
              + " status'",
          name);
    }
  }

  /** A proof names only synced records, which a crash keeps. Judges a deleted one by its run. */
  private boolean containsProof(LogReader reader, SignedProof proof) throws IOException {
    long position = proof.position();
    if (position > log.getCheckpoint().position() || history.findRunId(position) != proof.runId()) {
      return false;
    }
    try {
      return history.computeMarkerFingerprint(position, reader.readFingerprint(position))
          == proof.fingerprint();
    } catch (CorruptDataException absent) {
      return position < log.getTrimPosition();
    }
  }

  private long getSavedEpoch() {
    return Math.max(storedSavedEpoch, control.load(Field.SAVED_EPOCH));
  }

  private long readSavedEpoch() throws IOException {
    try {
      return AtomicFiles.readValue(disk, savedEpochPath, SAVED_EPOCH_FORMAT, SavedEpochFile.class)
          .map(SavedEpochFile::epoch)
          .orElse(0L);
    } catch (CorruptDataException e) {
      LOGGER.warn("ignoring {}, because the agent has a copy: {}", savedEpochPath, e.getMessage());
      return 0;
    }
  }
}
