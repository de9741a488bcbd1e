package io.crosscut.standby.catalog;

import io.crosscut.platform.Disk;
import io.crosscut.platform.Platform;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.Confirmed;
import io.crosscut.protocol.message.DecisionProtocol.Fence;
import io.crosscut.protocol.message.DecisionProtocol.Fenced;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.RequestSeal;
import io.crosscut.protocol.message.DecisionProtocol.SealAcknowledged;
import io.crosscut.protocol.message.DecisionProtocol.Unavailable;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.standby.store.OptionalValueFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's seal request and fence. The request lapses unless an operator renews it, so production
 * resumes if the switchover command ends early. The node confirms a fence that names its seal only
 * if that seal lasted until the node was fenced, by any operator. It stores this proof once the
 * fence is durable.
 */
final class FenceController {
  private static final Logger LOGGER = LoggerFactory.getLogger(FenceController.class);

  private static final Unavailable SEAL_UNCONFIRMED =
      new Unavailable("an agent has not confirmed that its source is intact and sealed");

  /** Exceeds the time in which a working agent unseals its source. */
  private static final long UNSEALING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** One uninterrupted request. */
  private static final class Seal {
    final long id;
    final int timeline;
    boolean acknowledged;
    boolean endedByFence;
    List<Long> verifiedIds = List.of();

    Seal(long id, int timeline) {
      this.id = id;
      this.timeline = timeline;
    }
  }

  /** A {@link Seal} that has lasted until the fence. */
  private record StoredSeal(long id, int timeline, List<Long> verifiedIds) {}

  private final Platform platform;
  private final OptionalValueFile<StoredSeal> sealFile;
  private final CatalogHost host;
  private final long processId;
  private final Map<Long, Long> renewedAtNanosByRequester = new HashMap<>();
  private @Nullable Seal seal;
  private int pendingFenceCount;

  /** After a withdrawn request, the watermark's epoch up to which sources may still be sealed. */
  private long lastSealedEpoch = -1;

  FenceController(Platform platform, Disk disk, Path dataDirectory, CatalogHost host)
      throws IOException {
    this.platform = platform;
    this.host = host;
    processId = platform.random().nextLong();
    sealFile =
        new OptionalValueFile<>(
            disk,
            dataDirectory.resolve("fenced-seal"),
            new FileFormat("XFSL", 1),
            StoredSeal.class);
    StoredSeal stored = sealFile.readValue().orElse(null);
    if (stored != null && stored.timeline() < host.getTimeline()) {
      seal = new Seal(stored.id(), stored.timeline());
      seal.acknowledged = true;
      seal.endedByFence = true;
      seal.verifiedIds = stored.verifiedIds();
    }
  }

  Outcome requestSeal(RequestSeal request) {
    if (request.timeline() != host.getTimeline()) {
      return request.timeline() < host.getTimeline()
          ? reportFence(request.timeline(), host.getWatermark())
          : reportTimeline();
    }
    if (seal == null || seal.timeline != request.timeline()) {
      LOGGER.info(
          "sealing the sources of timeline {} for a planned switchover", request.timeline());
      seal = new Seal(platform.random().nextLong(1, Long.MAX_VALUE), request.timeline());
      host.setSealRequested(true);
    }
    renewedAtNanosByRequester.put(request.requesterId(), platform.clock().getMonotonicNanos());
    if (!host.isSealAcknowledged()) {
      return SEAL_UNCONFIRMED;
    }
    seal.acknowledged = true;
    return new SealAcknowledged(seal.id);
  }

  /** A host that has stopped confirming the seal may have returned with a disk that lacks it. */
  Outcome checkSeal(int timeline) {
    return timeline < host.getTimeline() || host.isSealAcknowledged()
        ? new Confirmed()
        : SEAL_UNCONFIRMED;
  }

  /** Returns the timeline whose seal request has lasted until this node was fenced. */
  Optional<Integer> findSealedTimeline() {
    return Optional.ofNullable(seal).filter(last -> last.endedByFence).map(last -> last.timeline);
  }

  /**
   * Returns whether a withdrawn request may have left a source sealed. Whatever keeps an agent from
   * unsealing also stops the cuts.
   */
  boolean hasWithdrawnSeal() {
    return host.getWatermark().epoch() <= lastSealedEpoch;
  }

  void cancelSeal(long requesterId) {
    renewedAtNanosByRequester.remove(requesterId);
    removeUnusedSeal();
  }

  /** Ends the seal request if no operator renews it or its timeline is fenced. */
  void removeUnusedSeal() {
    if (seal == null || seal.endedByFence || pendingFenceCount > 0) {
      return;
    }
    long nowNanos = platform.clock().getMonotonicNanos();
    renewedAtNanosByRequester
        .values()
        .removeIf(
            renewedAtNanos -> nowNanos - renewedAtNanos > DecisionProtocol.SEAL_DURATION.toNanos());
    if (host.getTimeline() > seal.timeline) {
      seal.endedByFence = true;
      renewedAtNanosByRequester.clear();
      host.setSealRequested(false);
      int endedTimeline = seal.timeline;
      // The fence may have come from a peer, and need not be durable yet.
      host.fenceTimeline(endedTimeline + 1, _ -> storeSeal(endedTimeline));
    } else if (renewedAtNanosByRequester.isEmpty()) {
      LOGGER.warn(
          "the planned switchover ended before this node was fenced; withdrawing the seal request");
      seal = null;
      lastSealedEpoch = Long.MAX_VALUE;
      platform
          .loop()
          .schedule(UNSEALING_DELAY_NANOS, () -> lastSealedEpoch = host.getWatermark().epoch());
      host.setSealRequested(false);
    }
  }

  void fenceTimeline(Fence fence, Consumer<Outcome> callback) {
    int endedTimeline = fence.timeline() - 1;
    if (endedTimeline > host.getTimeline()) {
      callback.accept(reportTimeline());
      return;
    }
    List<Long> sealIds = fence.sealIds();
    if (sealIds != null) {
      Optional<Seal> named =
          findIntactSeal(endedTimeline).filter(intact -> sealIds.contains(intact.id));
      if (named.isEmpty()) {
        callback.accept(new Unavailable("its seal request was interrupted"));
        return;
      }
      if (checkSeal(endedTimeline) instanceof Unavailable unconfirmed) {
        callback.accept(unconfirmed);
        return;
      }
      named.get().verifiedIds = sealIds;
    }
    pendingFenceCount++;
    host.fenceTimeline(
        fence.timeline(),
        watermark -> {
          pendingFenceCount--;
          removeUnusedSeal();
          storeSeal(endedTimeline);
          callback.accept(reportFence(endedTimeline, watermark));
        });
  }

  private void storeSeal(int timeline) {
    findIntactSeal(timeline)
        .ifPresent(
            intact -> sealFile.writeValue(new StoredSeal(intact.id, timeline, intact.verifiedIds)));
  }

  private Optional<Seal> findIntactSeal(int timeline) {
    return Optional.ofNullable(seal).filter(last -> last.timeline == timeline && last.acknowledged);
  }

  private Fenced reportFence(int endedTimeline, Watermark watermark) {

    return findIntactSeal(endedTimeline)
        .map(intact -> new Fenced(watermark, intact.id, intact.verifiedIds, processId))
        .orElseGet(() -> new Fenced(watermark, null, List.of(), processId));
  }

  private Unavailable reportTimeline() {
    return new Unavailable("is still on timeline " + host.getTimeline());
  }
}
