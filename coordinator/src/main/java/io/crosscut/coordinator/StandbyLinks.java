package io.crosscut.coordinator;

import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.net.Dialer;
import io.crosscut.core.net.Endpoint;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.ClockReading;
import io.crosscut.core.protocol.EpochProtocol.CoordinatorReport;
import io.crosscut.core.protocol.EpochProtocol.StandbyBeacon;
import io.crosscut.core.protocol.Message;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The connections to the standbys, and what their beacons prove about their clocks. */
final class StandbyLinks {
  private static final long MAX_QUEUED_BYTES = 4 << 10;

  /**
   * A standby's clock had reached {@code reading} when the local one showed {@code
   * receivedAtNanos}.
   */
  private record ClockBound(ClockReading reading, long receivedAtNanos) {
    ClockReading extrapolateReading(long nowNanos) {
      return new ClockReading(
          reading.node(),
          reading.bootId(),
          reading.monotonicNanos() + ClockReading.subtractDriftMargin(nowNanos - receivedAtNanos));
    }
  }

  private final Clock clock;
  private final List<Dialer> dialers;
  private final Map<String, ClockBound> clockBounds = new TreeMap<>();
  private long highestEpoch;

  StandbyLinks(Platform platform, ClusterConfig config, Hello self) {
    clock = platform.clock();
    dialers =
        config.standbys().stream()
            .map(
                standby ->
                    new Dialer(
                        platform,
                        Endpoint.ofStandby(standby.name(), standby.getAddressFromPrimary()),
                        self,
                        message -> handleMessage(standby.name(), message)))
            .toList();
  }

  void sendReport(CoordinatorReport report) {
    for (Dialer dialer : dialers) {
      if (dialer.getQueuedBytes() < MAX_QUEUED_BYTES) {
        dialer.send(report);
      }
    }
  }

  /**
   * Returns for each standby that has sent a beacon the greatest reading that its clock has
   * certainly reached.
   */
  List<ClockReading> listClockReadings() {
    long nowNanos = clock.getMonotonicNanos();
    return clockBounds.values().stream().map(bound -> bound.extrapolateReading(nowNanos)).toList();
  }

  boolean hasBeaconMajority() {
    return clockBounds.size() > dialers.size() / 2;
  }

  long getHighestEpoch() {
    return highestEpoch;
  }

  private void handleMessage(String standby, Message message) {
    if (message instanceof StandbyBeacon(ClockReading reading, long beaconEpoch, _, _)) {
      highestEpoch = Math.max(highestEpoch, beaconEpoch);
      long nowNanos = clock.getMonotonicNanos();
      ClockBound best = clockBounds.get(standby);
      if (best == null
          || !best.reading.bootId().equals(reading.bootId())
          || reading.monotonicNanos() > best.extrapolateReading(nowNanos).monotonicNanos()) {
        clockBounds.put(standby, new ClockBound(reading, nowNanos));
      }
    }
  }
}
