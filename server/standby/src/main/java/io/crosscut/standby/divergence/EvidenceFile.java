package io.crosscut.standby.divergence;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.protocol.message.EvidenceProtocol.ProvenLoss;
import io.crosscut.protocol.topology.LossAlert;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A standby's durable evidence of lost writes. Other standbys have the same evidence, so damage or
 * a failed write stops nothing.
 */
final class EvidenceFile {

  /**
   * Each list has its oldest element first.
   *
   * @param losses only release 2.0.0 has written any; {@link AlertService} converts them
   */
  record StoredEvidence(List<EpochKey> keys, List<ProvenLoss> losses, List<LossAlert> alerts) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(EvidenceFile.class);
  private static final FileFormat FORMAT = new FileFormat("XEVD", 1);
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** A timeline has one key, unless the primary region has lost every copy of it. */
  private static final int MAX_KEY_COUNT = 16;

  private final EventLoop loop;
  private final Worker worker;
  private final MirroredFile<StoredEvidence> file;
  private StoredEvidence content = new StoredEvidence(List.of(), List.of(), List.of());
  private boolean isStoring;
  private boolean isFailing;
  private List<Runnable> waiters = new ArrayList<>();

  EvidenceFile(Platform platform, Path dataDirectory) throws IOException {
    loop = platform.loop();
    worker = loop.createWorker("evidence");
    file =
        new MirroredFile<>(
            platform.disk(), dataDirectory.resolve("evidence"), FORMAT, StoredEvidence.class);
    try {
      content = file.readValue().orElse(content);
    } catch (CorruptDataException e) {
      LOGGER.warn("{}; the agents and the other standbys rebuild it", e.getMessage());
    }
    if (file.exists()) {
      storeContent();
    }
  }

  StoredEvidence getContent() {
    return content;
  }

  void addKey(EpochKey key) {
    if (content.keys().stream().noneMatch(key::hasSecretOf)) {
      List<EpochKey> keys =
          Stream.concat(content.keys().stream(), Stream.of(key))
              .skip(Math.max(0, content.keys().size() + 1 - MAX_KEY_COUNT))
              .toList();
      setContent(new StoredEvidence(keys, content.losses(), content.alerts()));
    }
  }

  /** Replaces the alerts, and deletes the {@link StoredEvidence#losses}. */
  void setAlerts(List<LossAlert> alerts) {
    StoredEvidence updated = new StoredEvidence(content.keys(), List.of(), alerts);
    if (!updated.equals(content)) {
      setContent(updated);
    }
  }

  /** Runs {@code callback} once the present content is durable, or a write has failed. */
  void runWhenStored(Runnable callback) {
    if (isStoring && !isFailing) {
      waiters.add(callback);
    } else {
      callback.run();
    }
  }

  private void setContent(StoredEvidence updated) {
    content = updated;
    if (!isStoring) {
      storeContent();
    }
  }

  private void storeContent() {
    isStoring = true;
    StoredEvidence stored = content;
    List<Runnable> coveredWaiters = takeWaiters();
    worker.submit(
        () -> tryWriteContent(stored),
        isWritten -> {
          isFailing = !isWritten;
          if (isWritten && !stored.equals(content)) {
            storeContent();
          } else {
            coveredWaiters.addAll(takeWaiters());
            isStoring = isFailing;
          }
          if (isFailing) {
            loop.schedule(RETRY_DELAY_NANOS, this::storeContent);
          }
          coveredWaiters.forEach(Runnable::run);
        });
  }

  private List<Runnable> takeWaiters() {
    List<Runnable> taken = waiters;
    waiters = new ArrayList<>();
    return taken;
  }

  private boolean tryWriteContent(StoredEvidence stored) {
    try {
      file.repairFiles(stored);
      return true;
    } catch (IOException e) {
      LOGGER.warn("cannot store {}, and will keep trying: {}", file.path(), e.getMessage());
      return false;
    }
  }
}
