package io.crosscut.agent.election;

import io.crosscut.agent.source.SourceContext;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads an external source for a {@link TakeoverElection}. For a candidate that only proves the
 * source reachable. The writer also compares it with the tails of the earlier writers (rule 12).
 */
final class SourceProbe {
  private final SourceContext context;
  private final WriterWitnesses witnesses;

  /** The grants whose predecessors' tails the source has. */
  private Set<Long> comparedGrantIds = Set.of();

  private @Nullable SourceInspection inspection;
  private long savedEpoch;
  private @Nullable Long succeededAtNanos;
  private long latencyNanos;
  private int pendingCount;

  SourceProbe(SourceContext context, WriterWitnesses witnesses) {
    this.context = context;
    this.witnesses = witnesses;
  }

  boolean isPending() {
    return pendingCount > 0;
  }

  /** Returns the time since the last successful read was submitted. */
  long getAgeNanos() {
    return succeededAtNanos == null
        ? Long.MAX_VALUE
        : context.platform().clock().getMonotonicNanos() - succeededAtNanos;
  }

  /** Returns the mean duration of the last few successful reads, with their wait for the thread. */
  long getLatencyNanos() {
    return latencyNanos;
  }

  /** Returns the last result of {@link #inspectSource}. */
  Optional<SourceInspection> findInspection() {
    return Optional.ofNullable(inspection);
  }

  /** Returns a cut that was saved before {@link #findInspection} began. */
  long getSavedEpoch() {
    return savedEpoch;
  }

  /** Returns whether this process's tail may replace the one that {@code ballot} has named. */
  boolean hasCompared(Ballot ballot) {
    return ballot.isGranted() && comparedGrantIds.contains(ballot.getLastGrantId());
  }

  void discardInspection() {
    inspection = null;
    comparedGrantIds = Set.of();
  }

  void readTail() {
    submitRead(context.source()::readTail, _ -> {});
  }

  /** The source thread finds any divergence before it runs a later task. */
  void inspectSource(SourceHistory source, long knownSavedEpoch) {
    List<WriterVote> grants =
        witnesses.listBallots().stream()
            .filter(Ballot::isGranted)
            .flatMap(ballot -> ballot.getVote().stream())
            .toList();
    // The witnesses mostly name the same predecessor.
    Map<LastWriter, WriterVote> uncompared = new LinkedHashMap<>();
    for (WriterVote vote : grants) {
      if (vote.predecessor() != null && !comparedGrantIds.contains(vote.grantId())) {
        uncompared.put(vote.predecessor(), vote);
      }
    }
    submitRead(
        () ->
            SourceInspection.inspectSource(
                context, source, List.of(), uncompared.values(), List.of()),
        result -> {
          inspection = result;
          savedEpoch = knownSavedEpoch;
          if (result.lostPredecessors().isEmpty()) {
            comparedGrantIds = grants.stream().map(WriterVote::grantId).collect(Collectors.toSet());
          }
        });
  }

  private <T> void submitRead(Worker.Task<T> read, Consumer<T> callback) {
    long startNanos = context.platform().clock().getMonotonicNanos();
    pendingCount++;
    context
        .access()
        .submitDespiteDivergence(
            read,
            result -> {
              pendingCount--;
              succeededAtNanos = startNanos;
              latencyNanos = (latencyNanos + getAgeNanos()) / 2;
              callback.accept(result);
            },
            () -> pendingCount--);
  }
}
