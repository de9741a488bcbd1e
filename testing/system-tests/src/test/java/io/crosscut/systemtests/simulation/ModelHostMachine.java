package io.crosscut.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostProtocol.SourceDecisions;
import io.crosscut.protocol.message.HostProtocol.TransactionDecisions;
import io.crosscut.restore.fleet.HostMachine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A warm copy and services that take a random time, for one process of a {@link FleetRun}. */
final class ModelHostMachine implements HostMachine {
  /** The output of {@link #completeCopy}. Two of them never have the same writes. */
  static final class TimelineDirectory {
    final String hostName;
    final HostPlacement placement;
    final List<SourceDecisions> decisions;

    TimelineDirectory(String hostName, HostPlacement placement, List<SourceDecisions> decisions) {
      this.hostName = hostName;
      this.placement = placement;
      this.decisions = decisions;
    }
  }

  /** What outlives the host's process. */
  static final class State {
    final Map<Integer, TimelineDirectory> directoriesByTimeline = new HashMap<>();

    /** The timeline whose services run, or 0. */
    int servedTimeline;
  }

  private static final long MAX_TASK_NANOS = MILLISECONDS.toNanos(1500);

  private final Platform platform;
  private final String hostName;
  private final State state;
  private final FleetChecker checker;
  private long taskNumber;
  private int firstTimeline;

  ModelHostMachine(Platform platform, String hostName, State state, FleetChecker checker) {
    this.platform = platform;
    this.hostName = hostName;
    this.state = state;
    this.checker = checker;
  }

  @Override
  public CompletableFuture<Void> checkEvictedLayers(HostPlacement placement) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> checkPlacement(int timeline, HostPlacement placement) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> followSources(Set<String> nodeNames) {
    cancelTask();
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Long> applyCut(Set<String> nodeNames, Long earlierEpoch) {
    return startTask(() -> 1L);
  }

  @Override
  public CompletableFuture<List<SourceDecisions>> applyFinalCut(Set<String> nodeNames, long epoch) {
    return startTask(
        () -> {
          checker.recordFinalCut(hostName, nodeNames);
          return checker.selectSources(nodeNames).stream()
              .map(source -> new SourceDecisions(source, source.getBytes(UTF_8)))
              .toList();
        });
  }

  @Override
  public CompletableFuture<Void> completeCopy(Promotion promotion, TransactionDecisions decisions) {
    return startTask(
        () -> {
          state.directoriesByTimeline.putIfAbsent(
              promotion.timeline(),
              new TimelineDirectory(hostName, promotion.placement(), decisions.decisions()));
          return null;
        });
  }

  @Override
  public void cancelTask() {
    taskNumber++;
  }

  @Override
  public boolean hasTimelineDirectory(int timeline) {
    return state.directoriesByTimeline.containsKey(timeline);
  }

  @Override
  public void prestartNodes(int timeline, Set<String> nodeNames) {}

  @Override
  public CompletableFuture<Void> startNodes(Promotion promotion) {
    int timeline = promotion.timeline();
    CompletableFuture<Void> result = new CompletableFuture<>();
    scheduleAfterRandomDelay(
        () -> {
          if (timeline >= firstTimeline) {
            checker.checkServiceStart(timeline, state.directoriesByTimeline.get(timeline));
            state.servedTimeline = timeline;
            result.complete(null);
          }
        });
    return result;
  }

  @Override
  public void stopNodesBefore(int timeline) {
    firstTimeline = timeline;
    if (state.servedTimeline < timeline) {
      state.servedTimeline = 0;
    }
  }

  private <T> CompletableFuture<T> startTask(Supplier<T> task) {
    long ownNumber = ++taskNumber;
    CompletableFuture<T> result = new CompletableFuture<>();
    scheduleAfterRandomDelay(
        () -> {
          if (ownNumber == taskNumber) {
            result.complete(task.get());
          }
        });
    return result;
  }

  private void scheduleAfterRandomDelay(Runnable action) {
    platform.loop().schedule(platform.random().nextLong(MAX_TASK_NANOS), action);
  }
}
