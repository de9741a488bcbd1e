package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.election.HostIdentity;
import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.topology.LostProofs;
import io.crosscut.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs up to three {@link SourceCopy} instances at a time. The checker makes no allowance for them,
 * so a copy with the source's {@link HostIdentity} is stopped before it may rightly replace a
 * source that has reached no witness for the grace period. An image with another host name or MAC
 * address runs without that limit.
 */
final class SourceCopyFaults {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_UNREACHABLE_NANOS = MILLISECONDS.toNanos(1900);
  private static final int MAX_RUNNING_COUNT = 3;

  private final SimulatedSystem system;
  private final List<SourceCopy> unreportedCopies = new ArrayList<>();
  private int copyCount;
  private final List<RunningCopy> running = new ArrayList<>();

  SourceCopyFaults(SimulatedSystem system) {
    this.system = system;
  }

  boolean isIdle() {
    return running.isEmpty();
  }

  boolean hasCopyOf(ExpectedSource source) {
    return running.stream().anyMatch(copy -> copy.source.equals(source));
  }

  /** Starts the agents of the copies that a promotion has stopped before their report. */
  void startUnreportedAgents() {
    unreportedCopies.forEach(copy -> copy.startAgent(copy.host.getName()));
  }

  /**
   * Half of the images take requests; with the source's identity, only once they are refused.
   * Returns null if {@link #MAX_RUNNING_COUNT} copies are running.
   */
  Fault bootImage(ExpectedSource source, SimulatedDisk.Snapshot disk) {
    if (running.size() == MAX_RUNNING_COUNT) {
      return null;
    }
    String name = source.name + "-image-" + ++copyCount;
    SourceCopy copy = SourceCopy.bootClone(system, source, disk, name);
    if (copyCount == 1 && system.simulation.getRandom().nextInt(3) == 0) {
      // Without an agent, only the clients know of the image's writes.
      source.receivesEvidence = true;
      // Clients of an earlier release send no dependencies, and only present their proofs.
      system.getPrimary().sendsDependencies &= system.simulation.getRandom().nextBoolean();
      return superviseCopy(source, copy, true, /* mayReplaceSource= */ false);
    }
    boolean keepsHostName = system.simulation.getRandom().nextBoolean();
    String hostName = keepsHostName ? system.getPrimary().getHost(source).getName() : name;
    boolean keepsIdentity = keepsHostName && system.simulation.getRandom().nextBoolean();
    copy.startAgent(
        keepsIdentity
            ? PrimaryRegion.createHostIdentity(hostName)
            : new HostIdentity(hostName, List.of("mac-" + name)));
    boolean takesRequests = system.simulation.getRandom().nextBoolean();
    return superviseCopy(source, copy, takesRequests, keepsIdentity);
  }

  /** Returns null if {@link #MAX_RUNNING_COUNT} copies are running. */
  Fault startSecondAgent(ExpectedSource source) {
    if (running.size() == MAX_RUNNING_COUNT || !system.getPrimary().getHost(source).isPoweredOn()) {
      return null;
    }
    return superviseCopy(
        source,
        SourceCopy.startSecondAgent(system.getPrimary(), source, "/data/second-" + ++copyCount),
        false,
        /* mayReplaceSource= */ true);
  }

  /** Returns an epoch that has not ended yet. Coordinators that have just restarted show none. */
  private long findProbeEpoch() {
    long openEpoch = system.getPrimary().findOpenEpoch();
    return openEpoch > system.checker.getSavedEpoch() ? openEpoch : Long.MAX_VALUE;
  }

  private Fault superviseCopy(
      ExpectedSource source, SourceCopy copy, boolean takesRequests, boolean mayReplaceSource) {
    RunningCopy started = new RunningCopy(source, copy, takesRequests, mayReplaceSource);
    running.add(started);
    started.pollCopy();
    return new Fault(copy.host.getName(), () -> started.ended = true);
  }

  private final class RunningCopy {
    final ExpectedSource source;
    final SourceCopy copy;
    final boolean takesRequests;
    final boolean mayReplaceSource;
    boolean ended;

    /** The source's own agent has reached a witness since then, or the copy is younger. */
    long reachableSinceNanos = system.simulation.getNowNanos();

    long probeStartNanos = reachableSinceNanos;
    long probeEpoch = findProbeEpoch();

    RunningCopy(
        ExpectedSource source, SourceCopy copy, boolean takesRequests, boolean mayReplaceSource) {
      this.mayReplaceSource = mayReplaceSource;
      this.source = source;
      this.copy = copy;
      this.takesRequests = takesRequests;
    }

    void pollCopy() {
      long nowNanos = system.simulation.getNowNanos();
      if (system.checker.getAnnouncedEpoch() > probeEpoch) {
        reachableSinceNanos = probeStartNanos;
        probeStartNanos = nowNanos;
        probeEpoch = findProbeEpoch();
      }
      boolean isIneligible = !mayReplaceSource || copy.isRefused();
      boolean isPromoted = !system.getPrimary().sources.contains(source);
      boolean awaitsReport =
          copy.findLastOwnProof().filter(proof -> !isReported(proof)).isPresent();
      if (isPromoted
          || (isIneligible
              ? ended && !awaitsReport
              : ended || nowNanos - reachableSinceNanos > MAX_UNREACHABLE_NANOS)) {
        copy.stop();
        running.remove(this);
        if (isPromoted && awaitsReport) {
          unreportedCopies.add(copy);
        }
      } else {
        copy.updateConfig();
        if (takesRequests) {
          copy.setReceivesRequests(!ended && isIneligible);
        }
        system.simulation.schedule(POLL_INTERVAL_NANOS, this::pollCopy);
      }
    }

    /**
     * Returns whether an alert has the writes of {@code proof}, even if no write depends on them.
     */
    private boolean isReported(WriteProof proof) {
      Proof converted = new Proof(proof.position(), proof.fingerprint());
      return source.listAlerts(system.checker.expected.getTopology()).stream()
          .anyMatch(alert -> LostProofs.containsWrites(alert.lostProofs(), converted));
    }
  }
}
