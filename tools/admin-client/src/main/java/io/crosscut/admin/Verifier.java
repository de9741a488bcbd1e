package io.crosscut.admin;

import io.crosscut.platform.Futures;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.Verification;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has every standby read all of its stored data, and waits for the repair of what is damaged. */
public final class Verifier {
  /**
   * The result for one standby.
   *
   * @param error why the node could not be checked; null if it was
   * @param damagedCount the deltas and base parts that were damaged or absent
   * @param missingCuts the cuts that the node still lacks, because no peer supplied an intact copy
   * @param corruptObjects the first objects whose stored content fails the SHA-256 in their record
   */
  public record NodeResult(
      String name,
      @Nullable String error,
      long checkedBytes,
      long damagedCount,
      List<IntervalSet.Range> missingCuts,
      List<String> corruptObjects) {
    boolean isIntact() {
      return error == null && missingCuts.isEmpty() && corruptObjects.isEmpty();
    }
  }

  /** The result of {@code verify}; {@code intact} if every node now stores every restorable cut. */
  public record Result(boolean intact, List<NodeResult> nodes) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);

  /** If a repair fetches no byte for this long, no peer has the data. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(5);

  /** A busy node can lose a connection, and its scrub continues meanwhile. */
  private static final int MAX_ATTEMPTS = 4;

  private Verifier() {}

  public static Result verifyStandbys(CatalogClient catalog) throws IOException {
    catalog.requireAllGroups();
    IntervalSet savedEpochs = catalog.readRestorableCuts().savedEpochs();
    Verify query = new Verify(new SecureRandom().nextLong());
    List<StandbyClient> nodes = catalog.getNodes();
    List<NodeResult> results =
        TaskScope.mapInParallel(nodes, nodes.size(), node -> verifyNode(node, query, savedEpochs));
    return new Result(results.stream().allMatch(NodeResult::isIntact), results);
  }

  static NodeResult verifyNode(StandbyClient node, Verify query, IntervalSet savedEpochs)
      throws InterruptedIOException {
    long repairedBytes = 0;
    int failureCount = 0;
    long progressAtNanos = System.nanoTime();
    while (true) {
      Verification answer;
      try {
        answer = Futures.awaitResult(node.sendQuery(query, Verification.class, ANSWER_TIMEOUT));
        failureCount = 0;
      } catch (IOException e) {
        if (++failureCount < MAX_ATTEMPTS) {
          Futures.sleepFor(POLL_INTERVAL);
          continue;
        }
        return new NodeResult(
            node.getName(), String.valueOf(e.getMessage()), 0, 0, List.of(), List.of());
      }
      if (!answer.finished() || answer.repairedBytes() != repairedBytes) {
        repairedBytes = answer.repairedBytes();
        progressAtNanos = System.nanoTime();
      }
      IntervalSet missing = answer.missingCuts().intersect(savedEpochs);
      if (answer.finished()
          && (missing.isEmpty()
              || System.nanoTime() - progressAtNanos > REPAIR_TIMEOUT.toNanos())) {
        return new NodeResult(
            node.getName(),
            null,
            answer.checkedBytes(),
            answer.damagedCount(),
            missing.listRanges(),
            answer.corruptObjects());
      }
      Futures.sleepFor(POLL_INTERVAL);
    }
  }
}
