package io.crosscut.simulation;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The direction from one host to another. */
final class Route {
  private final Simulation simulation;
  private final List<Runnable> blockedArrivals = new ArrayList<>();
  long latencyNanos = 100_000;
  long jitterNanos = 100_000;
  long sentBytes;
  @Nullable SharedLink link;
  final List<SharedLink> hostLinks = new ArrayList<>();
  private boolean blocked;

  Route(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Runs {@code arrival} after the route's delay, and not while the route is blocked. */
  void transmit(Runnable arrival) {
    simulation.schedule(
        latencyNanos + simulation.getRandom().nextLong(jitterNanos + 1),
        () -> {
          if (blocked) {
            blockedArrivals.add(arrival);
          } else {
            arrival.run();
          }
        });
  }

  /** Returns the slowest of the route's bandwidth limits, which models all of them. */
  @Nullable SharedLink findBottleneck() {
    SharedLink slowest = link;
    for (SharedLink hostLink : hostLinks) {
      if (slowest == null || hostLink.getBytesPerSecond() < slowest.getBytesPerSecond()) {
        slowest = hostLink;
      }
    }
    return slowest;
  }

  void block() {
    blocked = true;
  }

  void unblock() {
    blocked = false;
    blockedArrivals.forEach(this::transmit);
    blockedArrivals.clear();
  }
}
