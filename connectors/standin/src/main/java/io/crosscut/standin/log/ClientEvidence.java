package io.crosscut.standin.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.Dependencies;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.ControlBlock.Field;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs the proofs that a service sends, checks those that clients return, and stores those that
 * its log lacks. One thread calls {@link #storeSavedEpoch} and {@link #repairLostWritesFile}. Any
 * thread may call the other methods. See journal/client-evidence.md.
 */
public final class ClientEvidence {
  /** Keeps {@link WriteProof#savedEpoch} for a reboot after which the agent stays down. */
  private record SavedEpochFile(long epoch) {}

  private record SignedProof(EpochKey key, WriteProof proof) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientEvidence.class);
  private static final FileFormat SAVED_EPOCH_FORMAT = new FileFormat("XSAV", 1);

  /** An older saved epoch is safe, and extends an alert to that many more cuts. */
  private static final long SAVED_EPOCH_INTERVAL_NANOS = SECONDS.toNanos(5);

  private final String name;
  private final Clock clock;
  private final Disk disk;
  private final Path dataDirectory;
  private final Path savedEpochPath;
  private final CommitLog log;
  private final ControlBlock control;
  private final Function<String, ProofSigner> signerFactory;
  private final ProofSigner signer;

  /** Has only sources with an authentic proof, because a client can name any. */
  private final Map<String, ProofSigner> signersBySource = new ConcurrentHashMap<>();

  private final MirroredFile<LostWritesFile> lostWritesFile;

  private volatile @Nullable SignedProof lastSignedProof;
  private volatile long storedSavedEpoch;
  private long nextStoreAtNanos;

  // Guarded by this.
  private LostWritesFile lostWrites;

  public ClientEvidence(ClusterConfig config, String name, Clock clock, Disk disk, CommitLog log)
      throws IOException {
    this.name = name;
    this.clock = clock;
    this.disk = disk;
    this.log = log;
    dataDirectory = config.getSource(name, StandinConfig.class).dataDirectory();
    savedEpochPath = dataDirectory.resolve("saved-epoch");
    control = log.getControlBlock();
    signerFactory = source -> new ProofSigner(config.clusterId(), config.getTimeline(), source);
    signer = signerFactory.apply(name);
    storedSavedEpoch =
        Math.max(readSavedEpoch(), new PlacedEpochFile(disk, dataDirectory).readSavedEpoch());
    nextStoreAtNanos = clock.getMonotonicNanos();
    lostWritesFile = LostWritesFile.getFile(disk, dataDirectory);
    lostWrites = readLostWrites();

    publishHash();
    // Links the code of the MAC, for which no reply should wait.
    var _ = signer.signProof(new EpochKey(0, 0, 0), log.readProof(), 0, 0);
  }

  /**
   * Signs a result of {@link CommitLog#readProof}, unless the service has no key.
   *
   * @param connectionId the id that the client has chosen; 0 for one of release 2.0.0
   */
  public WriteProof signProof(WriteProof proof, long connectionId) {
    SignedProof signed = lastSignedProof;
    if (signed == null || signed.proof().position() != proof.position()) {
      EpochKey key = EpochKeyStore.findKey(control);
      if (key == null) {
        return proof.withConnection(connectionId, 0);
      }
      signed =
          new SignedProof(
              key, signer.signProof(key, proof, log.readClock().epoch(), getSavedEpoch()));
      lastSignedProof = signed;
    }
    return connectionId == 0
        ? signed.proof()
        : signer.bindProof(signed.key(), signed.proof(), connectionId);
  }

  /**
   * Returns for each of {@code proofs} whether the log contains it, and stores the authentic ones
   * that it lacks. A client presents those again, so none is missed for lack of a key. A proof with
   * a wrong MAC is not confirmed, because it can have replaced another import. Blocks.
   */
  public List<Boolean> checkProofs(List<WriteProof> proofs) throws IOException {
    List<Boolean> results = new ArrayList<>();
    List<WriteProof> lostProofs = new ArrayList<>();

    EpochKey key = EpochKeyStore.findKey(control);
    try (LogReader reader = new LogReader(disk, CommitLog.getLogDirectory(dataDirectory))) {
      for (WriteProof proof : proofs) {
        Optional<Boolean> isContained =
            proof.source().equals(name) ? log.findProof(proof, reader) : Optional.empty();
        boolean isAuthentic = key != null && signer.verifyProof(key, proof);
        results.add(isContained.orElse(false) && (isAuthentic || proof.mac() == 0));
        if (isContained.equals(Optional.of(false))
            && isAuthentic
            && !isRecorded(proof)
            && log.confirmAbsence(proof, reader)) {
          lostProofs.add(proof);
        }
      }
    }
    if (!lostProofs.isEmpty()) {
      recordLostProofs(lostProofs);
    }

    return results;
  }

  /**
   * Returns the authentic ones of {@code proofs}, which can be of any source. The result is
   * incomplete if another one names a write: it is forged, or its service or this one had no key.
   * Does not block.
   */
  public Dependencies verifyDependencies(List<WriteProof> proofs) {
    EpochKey key = EpochKeyStore.findKey(control);
    List<Dependency> dependencies = new ArrayList<>();
    boolean isComplete = true;
    for (WriteProof proof : proofs) {
      if (key != null && verifyProof(key, proof)) {
        dependencies.add(
            new Dependency(
                proof.source(),
                proof.connectionId(),
                new Proof(
                    proof.position(),
                    proof.fingerprint(),
                    proof.epoch(),
                    proof.savedEpoch(),
                    proof.mac())));
      } else if (!new LogPosition(proof.position(), proof.fingerprint())
          .equals(LogPosition.START)) {
        isComplete = false;
      }
    }
    return new Dependencies(dependencies, isComplete);
  }

  private boolean verifyProof(EpochKey key, WriteProof proof) {
    ProofSigner known = signersBySource.get(proof.source());
    if (known != null) {
      return known.verifyProof(key, proof);
    }
    ProofSigner created = signerFactory.apply(proof.source());
    boolean isAuthentic = created.verifyProof(key, proof);
    if (isAuthentic) {
      signersBySource.put(proof.source(), created);
    }
    return isAuthentic;
  }

  /** Copies the saved epoch from the control block to disk. Can be repeated after a failure. */
  public void storeSavedEpoch() throws IOException {
    long savedEpoch = getSavedEpoch();
    if (savedEpoch > storedSavedEpoch && clock.getMonotonicNanos() - nextStoreAtNanos >= 0) {
      nextStoreAtNanos = clock.getMonotonicNanos() + SAVED_EPOCH_INTERVAL_NANOS;
      AtomicFiles.writeValue(
          disk, savedEpochPath, SAVED_EPOCH_FORMAT, new SavedEpochFile(savedEpoch));
      storedSavedEpoch = savedEpoch;
    }
  }

  private LostWritesFile readLostWrites() throws IOException {
    try {
      return lostWritesFile.readValue().orElse(LostWritesFile.EMPTY);
    } catch (CorruptDataException e) {
      LOGGER.error(
          "{}; it recorded lost writes, so the agent raises an alert for every cut",
          e.getMessage());
      return LostWritesFile.createUnboundedLoss(Math.max(log.readClock().epoch(), getSavedEpoch()));
    }
  }

  private synchronized boolean isRecorded(WriteProof proof) {
    return lostWrites.coversProof(proof);
  }

  /** Rewrites a damaged copy. Can be repeated after a failure. */
  public synchronized void repairLostWritesFile() throws IOException {
    if (!lostWrites.equals(LostWritesFile.EMPTY)) {
      lostWritesFile.repairFiles(lostWrites);
    }
  }

  private void publishHash() {
    control.store(Field.LOST_WRITES_HASH, lostWrites.computeHash());
  }

  private synchronized void recordLostProofs(List<WriteProof> proofs) throws IOException {
    LostWritesFile extended = lostWrites;
    for (WriteProof proof : proofs) {
      extended = extended.addProof(proof, control.load(Field.OPEN_EPOCH));
    }
    if (!extended.equals(lostWrites)) {
      lostWritesFile.writeValue(extended);
      lostWrites = extended;
      publishHash();
      LOGGER.error(
          "a client has seen writes that {} lacks, so it was rolled back or cloned; see 'crosscut"
              + " status'",
          name);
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
