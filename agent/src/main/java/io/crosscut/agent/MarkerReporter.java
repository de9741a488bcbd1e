package io.crosscut.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.core.epoch.EpochFeed;
import io.crosscut.core.protocol.ShippingProtocol.NewestMarker;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Gives the coordinators the newest marker while no standby has a recent one (rule 12). */
final class MarkerReporter {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Exceeds the usual delay of an acknowledgement, so that a healthy agent reports nothing. */
  private static final Duration MAX_UNREPORTED_LAG = Duration.ofMillis(200);

  private final SourceContext context;
  private final ReplicaGroups groups;
  private final EpochFeed feed;
  private final LongSupplier markerEpoch;
  private long reportedEpoch;

  private MarkerReporter(
      SourceContext context, ReplicaGroups groups, EpochFeed feed, LongSupplier markerEpoch) {
    this.context = context;
    this.groups = groups;
    this.feed = feed;
    this.markerEpoch = markerEpoch;
  }

  static void start(
      SourceContext context, ReplicaGroups groups, EpochFeed feed, LongSupplier markerEpoch) {
    context
        .platform()
        .loop()
        .scheduleRepeatedly(
            INTERVAL_NANOS,
            new MarkerReporter(context, groups, feed, markerEpoch)::reportIfUnshipped);
  }

  private void reportIfUnshipped() {
    long epoch = markerEpoch.getAsLong();
    long shippedEpoch =
        groups.listAcknowledgements().stream()
            .mapToLong(ack -> ack.newestMarker().epoch())
            .reduce(0, Math::max);
    long maxLagEpochs =
        Math.max(1, MAX_UNREPORTED_LAG.dividedBy(context.config().getEpochInterval()));
    if (epoch > Math.max(reportedEpoch, shippedEpoch + maxLagEpochs)) {
      reportedEpoch = epoch;
      context
          .access()
          .submit(
              () -> Optional.ofNullable(context.journal().getLastEntry()),
              last ->
                  last.ifPresent(
                      entry ->
                          feed.reportMarker(
                              new NewestMarker(entry.getEpoch(), entry.computeHash(), 0, 0))),
              () -> {});
    }
  }
}
