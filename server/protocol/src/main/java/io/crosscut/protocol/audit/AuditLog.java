package io.crosscut.protocol.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Disk;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.message.AuditEntry;
import io.crosscut.protocol.message.AuditEntry.AuditKind;
import io.crosscut.protocol.message.AuditEntry.AuditResult;
import io.crosscut.protocol.message.AuditProtocol.AuditEntriesReceived;
import io.crosscut.protocol.message.AuditProtocol.ShareAuditEntries;
import io.crosscut.protocol.session.AccessPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's copy of the audit log, on its event loop. Copies merge by union, so recording needs no
 * leader and no quorum. See journal/access-control.md.
 */
public final class AuditLog {
  public static final String FILE_NAME = "audit";

  /** The content of the file. */
  record StoredAuditLog(List<AuditEntry> entries) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final FileFormat FORMAT = new FileFormat("XAUD", 1);
  static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** Restores and promotions must also work with a disk that hangs, and without the peers. */
  private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final long REPLICATION_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final Duration DENIAL_INTERVAL = Duration.ofMinutes(1);

  private final Platform platform;
  private final Disk disk;
  private final Path file;
  private final String nodeName;
  private final AuditTable table = new AuditTable();
  private final List<AuditReplica> replicas = new ArrayList<>();
  private final Map<Long, CompletableFuture<Void>> replicationsById = new HashMap<>();
  private @Nullable Runnable firstEntryListener;
  private @Nullable Worker worker;

  /** Each has whether the write that it stands for succeeds. Null if there is no such write. */
  private @Nullable CompletableFuture<Boolean> runningWrite;

  private @Nullable CompletableFuture<Boolean> nextWrite;
  private boolean hasWriteFailed;
  private boolean isRetryScheduled;

  /** Reads the file in {@code dataDirectory}. A failed write to {@code disk} is only repeated. */
  public AuditLog(Platform platform, Disk disk, Path dataDirectory, String nodeName)
      throws IOException {
    this.platform = platform;
    this.disk = disk;
    this.nodeName = nodeName;
    file = dataDirectory.resolve(FILE_NAME);
    try {
      AtomicFiles.readValue(disk, file, FORMAT, StoredAuditLog.class)
          .ifPresent(stored -> stored.entries().forEach(table::addEntry));
    } catch (CorruptDataException e) {
      Path damagedFile = file.resolveSibling(FILE_NAME + ".damaged");
      LOGGER.error(
          "{}; moving it to {}, because the standbys have copies", e.getMessage(), damagedFile);
      disk.rename(file, damagedFile);
    }
    if (disk.exists(file)) {
      // The file can have a corrected byte, or a name that a killed process did not sync.
      requestWrite();
    }
  }

  /** Runs {@code listener} once, as soon as this log has an entry. */
  public void runWhenNonEmpty(Runnable listener) {
    if (listEntries().isEmpty()) {
      firstEntryListener = listener;
    } else {
      listener.run();
    }
  }

  /** Returns the sender of this log to one standby, whose connection {@code sender} uses. */
  public AuditReplica addReplica(Consumer<Message> sender) {
    replicas.add(new AuditReplica(platform.loop(), table, sender, this::confirmReplication));
    return replicas.getLast();
  }

  /** Returns the entries, oldest first. */
  public List<AuditEntry> listEntries() {
    return table.listEntries();
  }

  /**
   * Returns the entries of {@code operator} and {@code kind} that are at most {@code maxAge} old.
   */
  public Stream<AuditEntry> streamRecentEntries(String operator, AuditKind kind, Duration maxAge) {
    long nowMs = getWallMs();
    // An entry from before a backward step of the clock must not stand for later requests.
    return table
        .streamNewestFirst(operator, kind)
        .takeWhile(entry -> nowMs - entry.timeMs() <= maxAge.toMillis())
        .filter(entry -> entry.timeMs() - nowMs <= maxAge.toMillis());
  }

  public AuditEntry createEntry(
      PeerIdentity operator, AuditKind kind, String action, String detail, AuditResult result) {
    return new AuditEntry(
        platform.random().nextLong(),
        getWallMs(),
        nodeName,
        operator.name(),
        requireNonNull(operator.accessRole()).toString(),
        kind,
        action,
        detail,
        result);
  }

  /** Adds an entry of this node, or its result, without waiting. */
  public void addEntry(AuditEntry entry) {
    LOGGER.info(
        "operator '{}' ({}): {} {}: {}",
        entry.operator(),
        entry.accessRole(),
        entry.action(),
        entry.detail(),
        entry.result());
    mergeEntries(List.of(entry));
  }

  /**
   * Adds {@code entry}, and runs {@code callback} in a later task once it is durable or a timeout
   * has passed. A {@link AuditKind#DECISION} must also be durable on another node.
   */
  void addEntry(AuditEntry entry, Runnable callback) {
    CompletableFuture<Void> replication = new CompletableFuture<>();
    boolean needsReplica = entry.kind() == AuditKind.DECISION;
    if (needsReplica) {
      replicationsById.put(entry.id(), replication);
    } else {
      replication.complete(null);
    }
    addEntry(entry);
    CompletableFuture<Void> completion = CompletableFuture.allOf(getLastWrite(), replication);
    platform
        .loop()
        .schedule(
            needsReplica ? REPLICATION_TIMEOUT_NANOS : WRITE_TIMEOUT_NANOS,
            () -> {
              replicationsById.remove(entry.id());
              if (completion.complete(null)) {
                LOGGER.warn(
                    "continuing the {} of operator '{}', although its audit entry is not yet"
                        + " durable{}",
                    entry.action(),
                    entry.operator(),
                    needsReplica ? " on two nodes" : "");
              }
            });
    var _ = completion.thenRun(() -> platform.loop().execute(callback));
  }

  /** Records that {@code operator} may not send {@code message}, at a bounded rate. */
  public void recordDenial(PeerIdentity operator, Message message) {
    String detail =
        "%s needs the role '%s'"
            .formatted(
                AccessPolicy.getRequestName(message),
                AccessPolicy.getRequiredRole(operator.name(), message));
    if (streamRecentEntries(operator.name(), AuditKind.DENIAL, DENIAL_INTERVAL)
        .noneMatch(entry -> entry.detail().equals(detail))) {
      addEntry(createEntry(operator, AuditKind.DENIAL, "denied", detail, AuditResult.REFUSED));
    }
  }

  /** Stores the entries of another node, and answers on {@code connection}. */
  public void acceptSharedEntries(ShareAuditEntries message, Connection connection) {
    mergeEntries(message.entries());
    var _ =
        getLastWrite()
            .thenAccept(isDurable -> connection.send(new AuditEntriesReceived(isDurable)));
  }

  private void confirmReplication(long id) {
    CompletableFuture<Void> replication = replicationsById.remove(id);
    if (replication != null) {
      replication.complete(null);
    }
  }

  private void mergeEntries(List<AuditEntry> entries) {
    List<Long> changedIds = new ArrayList<>();
    for (AuditEntry entry : entries) {
      if (table.addEntry(entry)) {
        changedIds.add(entry.id());
      }
    }
    if (changedIds.isEmpty()) {
      return;
    }
    requestWrite();
    replicas.forEach(replica -> replica.sendEntries(changedIds));
    Runnable listener = firstEntryListener;
    firstEntryListener = null;
    if (listener != null) {
      listener.run();
    }
  }

  /** Returns the write that has the present content. */
  private CompletableFuture<Boolean> getLastWrite() {
    if (nextWrite != null) {
      return nextWrite;
    }
    return runningWrite != null ? runningWrite : CompletableFuture.completedFuture(!hasWriteFailed);
  }

  private void requestWrite() {
    if (nextWrite == null) {
      nextWrite = new CompletableFuture<>();
    }
    if (runningWrite == null) {
      startWrite();
    }
  }

  private void startWrite() {
    CompletableFuture<Boolean> write = requireNonNull(nextWrite);
    runningWrite = write;
    nextWrite = null;
    if (worker == null) {
      worker = platform.loop().createWorker("audit-log");
    }
    StoredAuditLog content = new StoredAuditLog(listEntries());
    boolean logsFailure = !hasWriteFailed;
    worker.submit(
        () -> tryWriteFile(content, logsFailure),
        isWritten -> {
          if (!isWritten && !isRetryScheduled) {
            isRetryScheduled = true;
            platform.loop().schedule(RETRY_DELAY_NANOS, this::repeatFailedWrite);
          }
          hasWriteFailed = !isWritten;
          runningWrite = null;
          if (nextWrite != null) {
            startWrite();
          }
          write.complete(isWritten);
        });
  }

  private void repeatFailedWrite() {
    isRetryScheduled = false;
    if (hasWriteFailed) {
      requestWrite();
    }
  }

  private boolean tryWriteFile(StoredAuditLog content, boolean logsFailure) {
    try {
      AtomicFiles.writeValue(disk, file, FORMAT, content);
      return true;
    } catch (IOException e) {
      if (logsFailure) {
        LOGGER.error("cannot store {}, and will keep trying: {}", file, e.getMessage());
      }
      return false;
    }
  }

  private long getWallMs() {
    return platform.clock().getWallMicros() / 1000;
  }
}
