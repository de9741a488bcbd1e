package io.crosscut.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Futures;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gets the answer to a query from any standby. A query goes to the node with the fewest pending
 * queries, and also to the next one if that node fails, does not reply in time or lacks the data.
 * Thread-safe.
 */
final class StandbyPool {
  /** Long, because it applies only when no other node has a usable answer. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(15);

  /** A node that answers no query for this long is suspected, and is asked last. */
  private static final long READ_IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  /** After this time the next node is asked even if the first one answers other queries. */
  private static final long HEDGE_DELAY_NANOS = SECONDS.toNanos(3);

  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final long EPOCHS_PER_STRIPE = 8;

  /** A node whose last answer took longer gets only the queries that its speed allows. */
  private static final long SLOW_ANSWER_NANOS = MILLISECONDS.toNanos(250);

  private record Attempt<T>(Node node, CompletableFuture<T> answer, long sentAtNanos) {}

  /** Bounds the replies, of about 1 MiB each, that the nodes buffer for this process. */
  private final Semaphore queryPermits = new Semaphore(96, true);

  private final List<Node> nodes;

  /** Each element of {@code connectionsByNode} has the connections to one node. */
  StandbyPool(List<List<StandbyClient>> connectionsByNode) {
    nodes = connectionsByNode.stream().map(Node::new).toList();
  }

  /** Returns the first answer that {@code isUsable}. {@code subject} names it in the error. */
  <T extends Answer> T queryAnyNode(
      Query query, Class<T> answerType, Predicate<T> isUsable, String subject) throws IOException {
    List<String> failures = new ArrayList<>();
    return findAnswer(query, answerType, isUsable, failures::add)
        .orElseThrow(() -> createUnavailableError(subject, failures));
  }

  static DataUnavailableException createUnavailableError(String subject, List<String> failures) {
    return new DataUnavailableException(
        "cannot read " + subject + " from any standby (" + String.join("; ", failures) + ")", null);
  }

  /** Returns the first answer that {@code isUsable}, or else reports each node's failure. */
  <T extends Answer> Optional<T> findAnswer(
      Query query, Class<T> answerType, Predicate<T> isUsable, Consumer<String> failureConsumer)
      throws InterruptedIOException {
    try {
      queryPermits.acquire();
    } catch (InterruptedException _) {
      throw Futures.convertInterruption();
    }
    try {
      return queryNodes(query, answerType, isUsable, failureConsumer);
    } finally {
      queryPermits.release();
    }
  }

  private <T extends Answer> Optional<T> queryNodes(
      Query query, Class<T> answerType, Predicate<T> isUsable, Consumer<String> failureConsumer)
      throws InterruptedIOException {
    nodes.forEach(node -> node.probeIfSuspected(query));
    List<Node> remainingNodes = new ArrayList<>(nodes);
    Collections.shuffle(remainingNodes);
    BlockingQueue<Attempt<T>> finishedAttempts = new LinkedBlockingQueue<>();
    List<String> failures = new ArrayList<>();
    Attempt<T> newest = queryBestNode(remainingNodes, query, answerType, finishedAttempts);
    while (failures.size() < nodes.size()) {
      Attempt<T> finished = pollAttempt(finishedAttempts);
      if (finished != null) {
        try {
          T answer = Futures.awaitResult(finished.answer());
          if (isUsable.test(answer)) {
            return Optional.of(answer);
          }
          failures.add(finished.node().connections.getFirst().getName() + ": no intact copy");
        } catch (IOException e) {
          failures.add(e.getMessage());
        }
      }
      boolean needsAnotherNode =
          finished != null
              || newest.node().suspectIfUnresponsive()
              || System.nanoTime() - newest.sentAtNanos() > HEDGE_DELAY_NANOS;
      if (needsAnotherNode && !remainingNodes.isEmpty()) {
        newest = queryBestNode(remainingNodes, query, answerType, finishedAttempts);
      }
    }
    failures.stream().sorted().forEach(failureConsumer);
    return Optional.empty();
  }

  private <T extends Answer> Attempt<T> queryBestNode(
      List<Node> remainingNodes,
      Query query,
      Class<T> answerType,
      BlockingQueue<Attempt<T>> finishedAttempts) {
    Optional<Node> preferred = findPreferredNode(query);
    Node node =
        Collections.min(
            remainingNodes,
            Comparator.<Node, Boolean>comparing(candidate -> candidate.isSuspected)
                .thenComparing(candidate -> !candidate.hasConnection())
                .thenComparing(candidate -> !preferred.equals(Optional.of(candidate)))
                .thenComparingInt(candidate -> candidate.pendingCount.get()));
    remainingNodes.remove(node);
    Attempt<T> attempt = new Attempt<>(node, node.sendQuery(query, answerType), System.nanoTime());
    var _ = attempt.answer().whenComplete((_, _) -> finishedAttempts.add(attempt));
    return attempt;
  }

  /**
   * Divides the epochs among the nodes that answer quickly. A node's disk reads ahead, so requests
   * that alternate between nodes make each read all data.
   */
  private Optional<Node> findPreferredNode(Query query) {
    List<Node> fastNodes =
        nodes.stream().filter(node -> !node.isSuspected && !node.isSlow).toList();
    return query instanceof ReadFrames read && !fastNodes.isEmpty()
        ? Optional.of(
            fastNodes.get(Math.floorMod(read.epoch() / EPOCHS_PER_STRIPE, fastNodes.size())))
        : Optional.empty();
  }

  private static <T> @Nullable Attempt<T> pollAttempt(BlockingQueue<Attempt<T>> attempts)
      throws InterruptedIOException {
    try {
      return attempts.poll(READ_IDLE_TIMEOUT_NANOS, NANOSECONDS);
    } catch (InterruptedException _) {
      throw Futures.convertInterruption();
    }
  }

  private static final class Node {
    final List<StandbyClient> connections;
    final AtomicInteger sentCount = new AtomicInteger();
    final AtomicInteger pendingCount = new AtomicInteger();
    volatile boolean isSuspected;
    volatile boolean isSlow;
    private volatile long answeredAtNanos = System.nanoTime();
    private volatile long probedAtNanos = System.nanoTime();

    Node(List<StandbyClient> connections) {
      this.connections = connections;
    }

    <T extends Answer> CompletableFuture<T> sendQuery(Query query, Class<T> answerType) {
      pendingCount.incrementAndGet();
      long sentAtNanos = System.nanoTime();
      return connections
          .get(Math.floorMod(sentCount.getAndIncrement(), connections.size()))
          .sendQuery(query, answerType, ANSWER_TIMEOUT)
          .whenComplete(
              (_, failure) -> {
                pendingCount.decrementAndGet();
                isSuspected = failure != null;
                isSlow = System.nanoTime() - sentAtNanos > SLOW_ANSWER_NANOS;
                answeredAtNanos = System.nanoTime();
              });
    }

    /** A host without power refuses no connection, so a query to it would only time out. */
    boolean hasConnection() {
      return connections.stream().anyMatch(StandbyClient::hasConnection);
    }

    boolean suspectIfUnresponsive() {
      if (System.nanoTime() - answeredAtNanos >= READ_IDLE_TIMEOUT_NANOS) {
        isSuspected = true;
      }
      return isSuspected;
    }

    /**
     * Sends a copy of {@code query} to a suspected node, without waiting for it. A reply marks the
     * node as responsive.
     */
    void probeIfSuspected(Query query) {
      if (isSuspected && System.nanoTime() - probedAtNanos > PROBE_INTERVAL_NANOS) {
        probedAtNanos = System.nanoTime();
        var _ = sendQuery(query, Answer.class);
      }
    }
  }
}
