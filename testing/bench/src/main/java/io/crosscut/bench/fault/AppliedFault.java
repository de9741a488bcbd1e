package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.hosts.ClockMapping;
import io.crosscut.bench.run.BackgroundTasks.Task;
import io.crosscut.bench.workload.FaultTarget.Kind;
import io.crosscut.bench.workload.Schedule.Fault;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.platform.Role;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one fault of the schedule did. Thread-safe. */
public final class AppliedFault {
  /** When one host applied and undid a fault, and what that did to its disks. */
  public record Timing(
      int faultIndex,
      long appliedNanos,
      long undoneNanos,
      @Nullable Integer diskChangeCount,
      @Nullable Long diskNanos) {}

  private final Fault fault;
  private final int index;
  private volatile long appliedNanos = System.nanoTime();
  private final Set<LocalNode> nodes = new LinkedHashSet<>();
  private volatile long undoneNanos = Long.MAX_VALUE;
  private @Nullable Integer diskChangeCount;
  private volatile @Nullable Long diskNanos;
  private volatile boolean isServiceAffected;

  AppliedFault(Fault fault, int index) {
    this.fault = fault;
    this.index = index;
  }

  /** Returns the index in the order of application, which is the same on every host. */
  public int getIndex() {
    return index;
  }

  public Timing getTiming(ClockMapping clock) {
    Long nanos = diskNanos;
    return new Timing(
        index,
        clock.toObserverNanos(appliedNanos),
        clock.toObserverNanos(undoneNanos),
        getDiskChangeCount(),
        nanos == null ? null : clock.toObserverNanos(nanos));
  }

  /** Returns a copy that lasts from the first to the last of {@code timings}. */
  public AppliedFault withTimings(List<Timing> timings) {
    AppliedFault merged = new AppliedFault(fault, index);
    merged.addNodes(listNodes());
    merged.isServiceAffected = isServiceAffected;
    merged.appliedNanos = timings.stream().mapToLong(Timing::appliedNanos).min().orElseThrow();
    merged.undoneNanos = timings.stream().mapToLong(Timing::undoneNanos).max().orElseThrow();
    timings.stream()
        .flatMap(timing -> Stream.ofNullable(timing.diskChangeCount()))
        .forEach(merged::addDiskChanges);
    timings.stream()
        .flatMap(timing -> Stream.ofNullable(timing.diskNanos()))
        .min(Long::compare)
        .ifPresent(merged::setDiskNanos);
    return merged;
  }

  /** Starts the fault's time again, after a wait for another host's observation. */
  void markApplied() {
    appliedNanos = System.nanoTime();
  }

  public Fault getFault() {
    return fault;
  }

  public long getAppliedNanos() {
    return appliedNanos;
  }

  /** Returns {@link Long#MAX_VALUE} while the fault lasts. */
  public long getUndoneNanos() {
    return undoneNanos;
  }

  public Interval getInterval() {
    return new Interval(appliedNanos, undoneNanos);
  }

  /** Returns the names of the nodes with {@code role} that the fault hit. */
  public List<String> listNames(Role role) {
    return listNodes().stream()
        .filter(node -> node.role() == role)
        .map(LocalNode::name)
        .distinct()
        .toList();
  }

  public synchronized List<LocalNode> listNodes() {
    return List.copyOf(nodes);
  }

  /** Returns how many disk changes the fault undid or bits it flipped; null for other faults. */
  public synchronized @Nullable Integer getDiskChangeCount() {
    return diskChangeCount;
  }

  /**
   * Returns whether the fault hit a service or a client, and not only its backup traffic or clock.
   */
  public boolean affectsService() {
    return switch (fault.action()) {
      case DELAY_BACKUP_TRAFFIC, LIMIT_NETWORK, STEP_CLOCK, MOVE_SOURCE -> false;
      case PARTITION ->
          isServiceAffected
              || listNodes().stream().anyMatch(LocalNode::isClient)
              || (!listNames(Role.STANDIN).isEmpty()
                  && fault.parsePeers().stream()
                      .anyMatch(
                          peer -> peer.kind() == Kind.CLIENT || peer.kind() == Kind.PREVIOUS));
      case ADD_PARTITIONS -> true;
      default ->
          listNodes().stream().anyMatch(node -> node.role() == Role.STANDIN || node.isClient());
    };
  }

  /** Returns whether the schedule undoes the fault. */
  boolean isTemporary() {
    return switch (fault.action()) {
      case KILL, WIPE, POWER_LOSS, ROLLBACK, PAUSE_REPEATEDLY, ROLLING_RESTART -> true;
      case DESTROY, ADD_PARTITIONS, MOVE_SOURCE -> false;
      default -> fault.forS() != null;
    };
  }

  /** Returns the time whose disk changes a wipe or rollback removed; empty for other faults. */
  public Optional<Interval> findLostTime() {
    return Optional.ofNullable(diskNanos).map(nanos -> new Interval(nanos, undoneNanos));
  }

  /** Records that a partition has separated a server from its replicas. */
  void markServiceAffected() {
    isServiceAffected = true;
  }

  void setDiskNanos(long nanos) {
    diskNanos = nanos;
  }

  synchronized void addDiskChanges(int changeCount) {
    diskChangeCount = requireNonNullElse(diskChangeCount, 0) + changeCount;
  }

  /** Returns a task that runs {@code undo} after {@code for_s}, or never without it. */
  Task scheduleUndo(ScheduleClock clock, Task undo) {
    return fault.forS() == null ? () -> {} : scheduleRestart(clock, undo);
  }

  /**
   * Returns a task that runs {@code restart} after {@code for_s}, or at once without it. The time
   * counts from this call, so a fault that was applied late is not shorter.
   */
  Task scheduleRestart(ScheduleClock clock, Task restart) {
    double endS = clock.getElapsedS() + requireNonNullElse(fault.forS(), 0.0);
    return () -> {
      clock.sleepUntil(endS);
      markUndone();
      restart.run();
    };
  }

  synchronized void addNodes(List<LocalNode> affectedNodes) {
    nodes.addAll(affectedNodes);
  }

  void markUndone() {
    undoneNanos = System.nanoTime();
  }
}
