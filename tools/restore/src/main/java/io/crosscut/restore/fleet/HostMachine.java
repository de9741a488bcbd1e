package io.crosscut.restore.fleet;

import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostProtocol.SourceDecisions;
import io.crosscut.protocol.message.HostProtocol.TransactionDecisions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The warm copy and the processes of one host, which a {@link HostController} directs. No method
 * blocks, and results complete on any thread. A task on the copy cancels the preceding one, and
 * starts after its end.
 */
public interface HostMachine {
  /** Fails unless this host's keys, ports and configuration suffice for {@code placement}. */
  CompletableFuture<Void> checkPlacement(int timeline, HostPlacement placement);

  /** Fails unless this host finds the evicted layers of its sources in {@code placement}. */
  CompletableFuture<Void> checkEvictedLayers(HostPlacement placement);

  /** A task: keeps the sources among {@code nodeNames} at the newest cut, until it fails. */
  CompletableFuture<Void> followSources(Set<String> nodeNames);

  /** A task: applies {@code earlierEpoch} or else the newest cut, and returns that cut's epoch. */
  CompletableFuture<Long> applyCut(Set<String> nodeNames, @Nullable Long earlierEpoch);

  /** A task: applies the final cut, and returns the decisions of the sources in it. */
  CompletableFuture<List<SourceDecisions>> applyFinalCut(Set<String> nodeNames, long epoch);

  /**
   * A task: applies the final cut, resolves transactions, and durably makes the copy the directory
   * of the promoted timeline, unless that exists.
   */
  CompletableFuture<Void> completeCopy(Promotion promotion, TransactionDecisions decisions);

  /** Cancels the task on the copy. */
  void cancelTask();

  /** Returns whether {@link #completeCopy} has created a directory that still exists. */
  boolean hasTimelineDirectory(int timeline);

  /**
   * Starts processes that {@link #startNodes} can use for {@code nodeNames} and their agents in
   * {@code timeline}, and ends those of earlier calls that it cannot. They serve nothing until
   * then.
   */
  void prestartNodes(int timeline, Set<String> nodeNames);

  /**
   * Starts this host's nodes, and restarts each that exits. Completes when its services accept
   * requests.
   */
  CompletableFuture<Void> startNodes(Promotion promotion);

  /** Stops the nodes of all earlier timelines, before any later call starts one. */
  void stopNodesBefore(int timeline);
}
