package io.crosscut.admin;

import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import io.crosscut.protocol.message.CatalogProtocol.StorageReport;
import io.crosscut.protocol.message.CatalogProtocol.Verification;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyVersion;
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

  /** A node whose unfinished pass reads no byte for this long has failed. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  /** A busy node can lose a connection, and its scrub continues meanwhile. */
  private static final int MAX_ATTEMPTS = 4;

  private Verifier() {}

  public static Result verifyStandbys(CatalogClient catalog) throws IOException {
    catalog.requireAllGroups();
    RestorableCuts cuts = catalog.readRestorableCuts();
    IntervalSet retainedEpochs = cuts.retention().selectRestorable(cuts.savedEpochs());
    requireGroupsOf(catalog, retainedEpochs);
    Verify query = new Verify(new SecureRandom().nextLong());
    List<StandbyClient> nodes = catalog.getNodes();
    List<NodeResult> results =
        TaskScope.mapInParallel(
            nodes, nodes.size(), node -> verifyCuts(node, query, retainedEpochs, ANSWER_TIMEOUT));
    return new Result(results.stream().allMatch(NodeResult::isIntact), results);
  }

  /** A group that no longer has a source can still have the only copies of {@code epochs}. */
  private static void requireGroupsOf(CatalogClient catalog, IntervalSet epochs)
      throws IOException {
    Topology topology = catalog.getTopology();
    for (SourceHistory source : topology.sources()) {
      IntervalSet sourceEpochs = epochs.intersect(topology.getEpochsOf(source));
      source
          .placement()
          .mapGroupsToEpochs()
          .forEach(
              (group, assignedEpochs) -> {
                IntervalSet storedEpochs = assignedEpochs.intersect(sourceEpochs);
                if (!storedEpochs.isEmpty() && catalog.listStandbys(group).isEmpty()) {
                  throw new UsageException(
                      "cuts %s of source %s cannot be verified: %s"
                          .formatted(
                              storedEpochs,
                              source.getName(),
                              CatalogClient.describeUnknownGroup(group)));
                }
              });
    }
  }

  /**
   * Verifies {@code node} once it has persisted the newest of {@code retainedEpochs} as saved, with
   * its topology, or fails after {@code timeout}. A node does not report cuts as missing that it
   * does not know.
   */
  static NodeResult verifyCuts(
      StandbyClient node, Verify query, IntervalSet retainedEpochs, Duration timeout)
      throws InterruptedIOException {
    long startNanos = System.nanoTime();
    while (true) {
      NodeReport report;
      try {
        report = sendQuery(node, new ReadLocalReport(), NodeReport.class);
      } catch (IOException e) {
        return createFailure(node, String.valueOf(e.getMessage()), IntervalSet.EMPTY);
      }
      StorageReport storage = report.storage();
      long knownEpoch =
          report
                  .watermark()
                  .topologyVersion()
                  .isNewerThan(
                      new TopologyVersion(storage.topologyTimeline(), storage.topologyEpoch()))
              ? 0
              : report.watermark().epoch();
      if (knownEpoch >= retainedEpochs.getLast()) {
        NodeResult result = verifyNode(node, query, retainedEpochs, READ_TIMEOUT);
        return result.isIntact() ? verifyFloor(node, result) : result;
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return createFailure(
            node,
            "cut %d is saved, but the node has recorded none after %d; check its disk, and that the other standbys have its address"
                .formatted(retainedEpochs.getLast(), knownEpoch),
            retainedEpochs.subtract(IntervalSet.ofRange(0, knownEpoch)));
      }
      Futures.sleepFor(POLL_INTERVAL);
    }
  }

  /** The cuts that {@code node} lacked may have expired meanwhile, instead of being repaired. */
  private static NodeResult verifyFloor(StandbyClient node, NodeResult result) {
    try {
      StorageReport storage = sendQuery(node, new ReadLocalReport(), NodeReport.class).storage();
      return storage.missingCuts().contains(storage.retention().floorEpoch())
          ? new NodeResult(
              result.name(),
              null,
              result.checkedBytes(),
              result.damagedCount(),
              storage.missingCuts().listRanges(),
              result.corruptObjects())
          : result;
    } catch (IOException e) {
      return createFailure(node, String.valueOf(e.getMessage()), IntervalSet.EMPTY);
    }
  }

  private static <T extends Answer> T sendQuery(
      StandbyClient node, Query query, Class<T> answerType) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return Futures.awaitResult(node.sendQuery(query, answerType, ANSWER_TIMEOUT));
      } catch (IOException e) {
        if (attemptCount == MAX_ATTEMPTS) {
          throw e;
        }
        Futures.sleepFor(POLL_INTERVAL);
      }
    }
  }

  private static NodeResult createFailure(
      StandbyClient node, String error, IntervalSet missingCuts) {
    return new NodeResult(node.getName(), error, 0, 0, missingCuts.listRanges(), List.of());
  }

  static NodeResult verifyNode(
      StandbyClient node, Verify query, IntervalSet savedEpochs, Duration readTimeout)
      throws InterruptedIOException {
    long repairedBytes = 0;
    long checkedBytes = -1;
    long readAtNanos = 0;
    long progressAtNanos = System.nanoTime();
    while (true) {
      Verification answer;
      try {
        answer = sendQuery(node, query, Verification.class);
      } catch (IOException e) {
        return createFailure(node, String.valueOf(e.getMessage()), IntervalSet.EMPTY);
      }
      if (answer.finished() || answer.checkedBytes() != checkedBytes) {
        checkedBytes = answer.checkedBytes();
        readAtNanos = System.nanoTime();
      } else if (System.nanoTime() - readAtNanos > readTimeout.toNanos()) {
        return createFailure(
            node,
            "the node has read nothing for " + readTimeout.toSeconds() + " s; check its disk",
            IntervalSet.EMPTY);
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
