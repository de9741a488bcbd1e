package io.crosscut.agent.shipping;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.source.SourceContext;
import io.crosscut.agent.source.SourceFailedException;
import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer.BlobTransfer;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The committed blobs that one session cannot read intact. Their deltas stay incomplete on the
 * standbys, so no cut that needs them is saved (rule 17). Each blob is read again until its file is
 * repaired. If its object is overwritten or deleted instead, only a new generation avoids it.
 */
public final class DamagedBlobs {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamagedBlobs.class);
  private static final int MAX_COUNT = 1024;
  private static final int MAX_NAMED_COUNT = 5;
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  /** An attempt may hash the whole blob, so attempts are limited to 100 MB/s. */
  private static final long RETRY_NANOS_PER_BYTE = 10;

  private static final class DamagedBlob {
    final BlobTransfer transfer;
    final String damage;
    long retryAtNanos;
    boolean retrying;
    boolean obsolete;

    DamagedBlob(BlobTransfer transfer, String damage) {
      this.transfer = transfer;
      this.damage = damage;
    }
  }

  private final SourceContext context;
  private final SequenceId sequence;
  private final Map<UUID, DamagedBlob> blobs = new LinkedHashMap<>();
  private long checkAtNanos;
  private boolean checking;

  DamagedBlobs(SourceContext context, SequenceId sequence) {
    this.context = context;
    this.sequence = sequence;
    checkAtNanos = context.platform().clock().getMonotonicNanos();
  }

  /** Returns whether {@code sessions} have damaged blobs, and a new snapshot would have none. */
  public static boolean needsReseed(Collection<DamagedBlobs> sessions) {
    return !sessions.isEmpty() && listLiveBlobs(sessions).isEmpty();
  }

  /** Names the first damaged objects of {@code sessions}, and the remedy. */
  public static String describeDamage(Collection<DamagedBlobs> sessions, List<String> streams) {
    List<DamagedBlob> live = listLiveBlobs(sessions);
    if (live.isEmpty()) {
      return "the damaged objects are overwritten or deleted, so the source is seeded again";
    }
    return live.stream()
            .limit(MAX_NAMED_COUNT)
            .map(
                blob ->
                    "object %s in %s is damaged (%s)"
                        .formatted(
                            blob.transfer.object().formatKey(),
                            streams.get(blob.transfer.object().streamIndex()),
                            blob.damage))
            .collect(Collectors.joining(", "))
        + (live.size() > MAX_NAMED_COUNT
            ? ", and the agent's log names " + (live.size() - MAX_NAMED_COUNT) + " more"
            : "")
        + "; overwrite or delete the object, or put back an intact copy of its file";
  }

  public boolean isEmpty() {
    return blobs.isEmpty();
  }

  /** Returns whether the session must read no further records. */
  boolean isFull() {
    return blobs.size() >= MAX_COUNT;
  }

  boolean containsEpoch(long epoch) {
    return blobs.values().stream().anyMatch(blob -> blob.transfer.epoch() == epoch);
  }

  void addBlob(BlobTransfer transfer, String damage) {
    BlobObject object = transfer.object();
    DamagedBlob blob = blobs.get(object.blob().id());
    if (blob == null) {
      LOGGER.error(
          "object {} in stream {} of {} is damaged, so no cut is saved until it is overwritten,"
              + " deleted or repaired: {}",
          object.formatKey(),
          object.streamIndex(),
          sequence.source(),
          damage);
      blob = new DamagedBlob(transfer.moveToIndex(0), damage);
      blobs.put(object.blob().id(), blob);
      context.progress().damagedBlobs.add(this);
    }
    blob.retrying = false;
    blob.retryAtNanos =
        context.platform().clock().getMonotonicNanos()
            + INTERVAL_NANOS
            + object.blob().size() * RETRY_NANOS_PER_BYTE;
  }

  /** Call this when no chunk of {@code blobId} remains to be read. */
  void removeBlob(UUID blobId) {
    if (blobs.remove(blobId) != null && blobs.isEmpty()) {
      close();
    }
  }

  /** Passes the blobs that are due for another attempt to {@code retryQueue}. */
  void runTimers(Consumer<BlobTransfer> retryQueue) {
    if (blobs.isEmpty()) {
      return;
    }
    long nowNanos = context.platform().clock().getMonotonicNanos();
    for (DamagedBlob blob : blobs.values()) {
      if (!blob.retrying && nowNanos - blob.retryAtNanos >= 0) {
        blob.retrying = true;
        retryQueue.accept(blob.transfer);
      }
    }
    if (!checking && nowNanos - checkAtNanos >= 0) {
      checkAtNanos = nowNanos + INTERVAL_NANOS;
      markObsoleteBlobs();
    }
  }

  void close() {
    blobs.clear();
    context.progress().damagedBlobs.remove(this);
  }

  private static List<DamagedBlob> listLiveBlobs(Collection<DamagedBlobs> sessions) {
    return sessions.stream()
        .flatMap(session -> session.blobs.values().stream())
        .filter(blob -> !blob.obsolete)
        .toList();
  }

  private void markObsoleteBlobs() {
    List<DamagedBlob> live = listLiveBlobs(List.of(this));
    if (live.isEmpty()) {
      return;
    }
    List<BlobTransfer> transfers = live.stream().map(blob -> blob.transfer).toList();
    checking = true;
    context
        .access()
        .submit(
            () -> listObsoleteIds(transfers),
            ids -> {
              checking = false;
              live.forEach(
                  blob -> blob.obsolete = ids.contains(blob.transfer.object().blob().id()));
            },
            () -> checking = false);
  }

  /** Runs on the source thread. */
  private List<UUID> listObsoleteIds(List<BlobTransfer> transfers) throws IOException {
    try {
      return context
          .source()
          .listObsoleteBlobs(transfers.stream().map(BlobTransfer::object).toList());
    } catch (SourceDamagedException | SourceFailedException e) {
      LOGGER.error("{}", e.getMessage());
      return List.of();
    }
  }
}
