package io.crosscut.standby.catalog;

import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.DecisionProtocol;
import io.crosscut.core.protocol.DecisionProtocol.Fence;
import io.crosscut.core.protocol.DecisionProtocol.Fenced;
import io.crosscut.core.protocol.DecisionProtocol.Outcome;
import io.crosscut.core.protocol.DecisionProtocol.RequestSeal;
import io.crosscut.core.protocol.DecisionProtocol.SealAcknowledged;
import io.crosscut.core.protocol.DecisionProtocol.Unavailable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's seal request and fence. The request lapses unless an operator renews it, so production
 * resumes when a planned switchover dies. A fence that names a seal follows it without
 * interruption.
 */
final class FenceController {
  private static final Logger LOGGER = LoggerFactory.getLogger(FenceController.class);
  private static final long NO_SEAL = 0;

  private final Platform platform;
  private final CatalogHost host;
  private final Map<Long, Long> renewedAtNanosByRequester = new HashMap<>();
  private long sealId = NO_SEAL;
  private int sealTimeline;
  private int pendingFenceCount;

  FenceController(Platform platform, CatalogHost host) {
    this.platform = platform;
    this.host = host;
  }

  Outcome requestSeal(RequestSeal request) {
    if (request.timeline() != host.getTimeline()) {
      return request.timeline() < host.getTimeline()
          ? new Fenced(host.getWatermark())
          : reportTimeline();
    }
    if (sealId == NO_SEAL) {
      LOGGER.info(
          "sealing the sources of timeline {} for a planned switchover", request.timeline());
      sealId = platform.random().nextLong(1, Long.MAX_VALUE);
      sealTimeline = request.timeline();
      host.setSealRequested(true);
    }
    renewedAtNanosByRequester.put(request.requesterId(), platform.clock().getMonotonicNanos());
    return host.isSealAcknowledged()
        ? new SealAcknowledged(sealId)
        : new Unavailable("an agent has not acknowledged the seal request");
  }

  void cancelSeal(long requesterId) {
    renewedAtNanosByRequester.remove(requesterId);
    removeUnusedSeal();
  }

  /** Ends the seal request if no operator renews it or its timeline is durably fenced. */
  void removeUnusedSeal() {
    if (sealId == NO_SEAL || pendingFenceCount > 0) {
      return;
    }
    long nowNanos = platform.clock().getMonotonicNanos();
    renewedAtNanosByRequester
        .values()
        .removeIf(
            renewedAtNanos -> nowNanos - renewedAtNanos > DecisionProtocol.SEAL_DURATION.toNanos());
    boolean isFenced = host.getTimeline() > sealTimeline;
    if (isFenced || renewedAtNanosByRequester.isEmpty()) {
      if (!isFenced) {
        LOGGER.warn(
            "the planned switchover ended before this node was fenced; withdrawing the seal"
                + " request");
      }
      renewedAtNanosByRequester.clear();
      sealId = NO_SEAL;
      host.setSealRequested(false);
    }
  }

  void fenceTimeline(Fence fence, Consumer<Outcome> callback) {
    Long requiredSealId = fence.sealId();
    if (fence.timeline() > host.getTimeline() + 1) {
      callback.accept(reportTimeline());
    } else if (fence.timeline() > host.getTimeline()
        && requiredSealId != null
        && (sealId == NO_SEAL || requiredSealId != sealId)) {
      callback.accept(new Unavailable("its seal request was interrupted"));
    } else {
      pendingFenceCount++;
      host.fenceTimeline(
          fence.timeline(),
          watermark -> {
            pendingFenceCount--;
            removeUnusedSeal();
            callback.accept(new Fenced(watermark));
          });
    }
  }

  private Unavailable reportTimeline() {
    return new Unavailable("is still on timeline " + host.getTimeline());
  }
}
