package io.crosscut.restore.fleet;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks every standby and every other host whether a timeline has ended, for a restarted host that
 * has not read the catalog. One answer proves an end, whereas the catalog needs two standbys and a
 * leader. It runs on the event loop.
 */
final class TimelineProbe {
  /** The time that the other hosts have to answer. */
  private static final long MIN_WAIT_NANOS = SECONDS.toNanos(2);

  /**
   * Production must not wait for a standby that neither answers nor refuses the connection (P5).
   */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(10);

  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  private final Platform platform;
  private final DecisionSession catalog;
  private final int timeline;
  private final Runnable changeListener;
  private final List<HostChannel> hosts = new ArrayList<>();
  private final long startedAtNanos;
  private boolean haveStandbysAnswered;
  private boolean isEndConfirmed;
  private boolean isClosed;

  /** Calls {@code changeListener} whenever a result of this object may have changed. */
  TimelineProbe(
      Platform platform,
      ClusterConfig config,
      String ownName,
      DecisionSession catalog,
      int timeline,
      Runnable changeListener) {
    this.platform = platform;
    this.catalog = catalog;
    this.timeline = timeline;
    this.changeListener = changeListener;
    startedAtNanos = platform.clock().getMonotonicNanos();
    for (HostConfig host : config.hosts()) {
      if (!host.name().equals(ownName)) {
        hosts.add(
            new HostChannel(platform, host, Hello.createOperator(config), _ -> {}, changeListener));
      }
    }
    queryStandbys();
    platform.loop().schedule(MIN_WAIT_NANOS, changeListener);
    platform.loop().schedule(MAX_WAIT_NANOS, changeListener);
  }

  private void queryStandbys() {
    if (!isClosed) {
      var _ =
          catalog
              .probePromotion(timeline + 1)
              .thenAccept(
                  hasPromotion -> {
                    haveStandbysAnswered = true;
                    isEndConfirmed |= hasPromotion;
                    platform.loop().execute(changeListener);
                    platform.loop().schedule(RETRY_DELAY_NANOS, this::queryStandbys);
                  });
    }
  }

  /** Returns whether a standby or a host knows a later timeline. */
  boolean hasTimelineEnded() {
    return isEndConfirmed
        || hosts.stream()
            .flatMap(host -> host.findReport().stream())
            .anyMatch(report -> report.timeline() > timeline);
  }

  /** Returns whether the host should stop waiting for evidence. A later answer still counts. */
  boolean hasTimedOut() {
    return platform.clock().getMonotonicNanos() - startedAtNanos
        >= (haveStandbysAnswered ? MIN_WAIT_NANOS : MAX_WAIT_NANOS);
  }

  void close() {
    isClosed = true;
    hosts.forEach(HostChannel::close);
  }
}
