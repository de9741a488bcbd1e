package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.ProofReader;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.StandbyClient;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.wait.TokenEvaluator;
import io.crosscut.client.CausalToken;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Evaluates tokens as {@code crosscut wait} does, against the running standbys. No token is
 * confirmed by a cut that lacks one of its writes, and without a loss none is reported as broken.
 */
final class TokenChecker {
  /**
   * A token, and the writes that it names.
   *
   * @param isDuplicate the token also names a write that a memory snapshot made in the same run
   */
  private record Sample(CausalToken token, List<Write> writes, boolean isDuplicate) {}

  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final Platform platform;
  private final PromiseChecker checker;
  private final ClusterConfig config;
  private final Map<Integer, List<StandbyClient>> nodesByGroup = new HashMap<>();
  private final ProofReader reader = new ProofReader(this::getNodes);
  private long nextCheckNanos;

  TokenChecker(Platform platform, PromiseChecker checker, ClusterConfig config) {
    this.platform = platform;
    this.checker = checker;
    this.config = config;
    nextCheckNanos = platform.clock().getMonotonicNanos();
  }

  void checkReading(WatermarkReader.Reading reading) {
    if (!reading.confirmed()) {
      return;
    }
    SavedHistory history =
        SavedHistory.create(
            reading,
            reading.reports().stream()
                .map(
                    report ->
                        checker.expected.getTopology(
                            report.storage().topologyTimeline(), report.storage().topologyEpoch()))
                .reduce(Topology.NONE, Topology::getNewest));
    checkProvenLosses(reading);
    List<Sample> samples = listMissingSamples(history);
    if (checker.waitsForOldTokens && platform.clock().getMonotonicNanos() - nextCheckNanos >= 0) {
      nextCheckNanos = platform.clock().getMonotonicNanos() + INTERVAL_NANOS;
      addRandomSamples(samples);
    }
    List<CompletableFuture<WaitResult>> results =
        TokenEvaluator.evaluateTokens(
            samples.stream().map(sample -> removeEvidence(sample.token())).toList(),
            history,
            reader);
    for (int index = 0; index < samples.size(); index++) {
      Sample sample = samples.get(index);
      CompletableFuture<WaitResult> result = results.get(index);
      if (result.isDone()) {
        checkResult(sample, history, result.join());
      } else {
        // The check runs in a task of its own, because the future would swallow its exception.
        var _ =
            result.whenComplete(
                (_, _) ->
                    platform.loop().execute(() -> checkResult(sample, history, result.join())));
      }
    }
  }

  /** These waits present the proofs of saved and of stranded writes too. */
  private void checkProvenLosses(WatermarkReader.Reading reading) {
    reading.reports().stream()
        .flatMap(report -> report.storage().alerts().stream())
        .filter(loss -> !loss.lostProofs().isEmpty())
        .forEach(
            loss ->
                requireTrue(
                    checker.expected.getSources().stream()
                        .filter(source -> source.name.equals(loss.source()))
                        .anyMatch(source -> source.mayHaveBreak() || source.hasWritingClone()),
                    "rule 12: nothing is lost, but the standbys have proven %s",
                    loss));
  }

  /** Removes the MACs that no client presents either; see {@link ExpectedSource#receivesMacs}. */
  private CausalToken removeEvidence(CausalToken token) {
    return new CausalToken(
        token.clusterId(),
        token.timeline(),
        token.timestamp(),
        token.isComplete(),
        token.proofs().stream()
            .map(
                proof ->
                    checker.expected.getSource(token.timeline(), proof.source()).receivesMacs()
                        ? proof
                        : new WriteProof(
                            proof.source(),
                            proof.position(),
                            proof.fingerprint(),
                            proof.epoch(),
                            proof.savedEpoch(),
                            0,
                            proof.connectionId()))
            .toList());
  }

  /** Returns the oldest and the newest missing write of each lineage. */
  private List<Sample> listMissingSamples(SavedHistory history) {
    List<Sample> samples = new ArrayList<>();
    for (ExpectedSource source : checker.expected.getSources()) {
      Lineage.Prefix saved =
          checker.savedCuts.getContent(history.findNewestEpoch(source.timeline)).get(source);
      for (Lineage lineage = source.firstLineage;
          saved != null && lineage != null;
          lineage = lineage.successor) {
        saved
            .findOldestMissingWrite(lineage)
            .ifPresent(write -> addSamples(samples, source, write));
        if (!lineage.writes.isEmpty() && !saved.contains(lineage.writes.getLast())) {
          addSamples(samples, source, lineage.writes.getLast());
        }
      }
    }
    return samples;
  }

  /** Adds one random write, with the writes of clones that it depends on. */
  private void addRandomSamples(List<Sample> samples) {
    List<ExpectedSource> sources = List.copyOf(checker.expected.getSources());
    ExpectedSource source = sources.get(platform.random().nextInt(sources.size()));
    List<Write> writes = source.getLineage().writes;
    if (!writes.isEmpty()) {
      int range = platform.random().nextBoolean() ? writes.size() : Math.min(writes.size(), 100);
      Write write = writes.get(writes.size() - 1 - platform.random().nextInt(range));
      addSamples(samples, source, write);
      for (Write dependency : write.dependencies) {
        ExpectedSource other = checker.expected.getSource(source.timeline, dependency.source);
        if (write.logIndex >= source.firstLineage.restoredCount
            && other.isWrittenByClone(dependency)) {
          addSamples(samples, other, dependency);
        }
      }
    }
  }

  private static void addSamples(List<Sample> samples, ExpectedSource source, Write write) {
    WriteProof proof = write.replyProof;
    if (proof == null || write.logIndex < source.firstLineage.restoredCount) {
      return;
    }
    WriteProof twin =
        new WriteProof(
            proof.source(),
            proof.position(),
            proof.fingerprint() ^ 1,
            proof.epoch(),
            proof.savedEpoch(),
            proof.mac(),
            proof.connectionId() + 1);
    samples.add(createSample(source, write, List.of(proof)));
    samples.add(createSample(source, write, List.of(proof, twin)));
    if (write.clientToken != null) {
      samples.add(
          new Sample(
              CausalToken.parse(write.clientToken),
              Stream.concat(Stream.of(write), write.dependencies.stream()).toList(),
              false));
    }
  }

  private static Sample createSample(ExpectedSource source, Write write, List<WriteProof> proofs) {
    return new Sample(
        new CausalToken(
            new UUID(0, 0), source.timeline, write.replyClock, /* isComplete= */ true, proofs),
        List.of(write),
        proofs.size() > 1);
  }

  private void checkResult(Sample sample, SavedHistory history, WaitResult result) {
    int timeline = sample.token().timeline();
    if (result.state() == State.SAVED) {
      requireTrue(!result.flagged(), "wait: flagged cut %d confirms a token", result.epoch());
      requireTrue(
          !sample.isDuplicate(), "wait: cut %d confirms another fingerprint", result.epoch());
      // A node can have the promotion's watermark before its record.
      Promotion promotion = history.retention().getPolicy().promotion();
      long keptEpoch =
          promotion != null && promotion.isRewind() && timeline < promotion.timeline()
              ? promotion.getEpoch()
              : result.epoch();
      for (Write write : sample.writes()) {
        requireTrue(
            checker
                .savedCuts
                .getContent(keptEpoch)
                .get(checker.expected.getSource(timeline, write.source))
                .contains(write),
            "wait: cut %d lacks %s, but confirms its token of epoch %d",
            keptEpoch,
            write,
            sample.token().timestamp().epoch());
      }
    } else if (!sample.isDuplicate()
        && !sample.writes().getFirst().clientObservedBreak
        && sample.writes().getFirst().lineage.breakCount == 0
        && checker.expected.getSources().stream().noneMatch(ExpectedSource::mayHaveBreak)) {
      requireTrue(
          result.state() != State.HISTORY_BREAK
              && (result.state() != State.UNPROVEN
                  || mayLackDependencies(sample.token(), history, result)
                  || sample.token().proofs().stream()
                      .anyMatch(proof -> mayBeInBase(timeline, proof, history))),
          "wait: no write is lost, but the token of %s is refused: %s",
          sample.writes().getFirst(),
          result.detail());
    }
  }

  /** Returns whether a flagged final cut, or a flag of the token's own cut, is the only cause. */
  private static boolean mayLackDependencies(
      CausalToken token, SavedHistory history, WaitResult result) {
    long epoch =
        token.proofs().stream()
            .mapToLong(WriteProof::epoch)
            .reduce(token.timestamp().epoch(), Math::max);
    return result.detail().contains("may lack their dependencies")
        && (result.flagged()
            ? history.hasEnded(token.timeline())
            : !history.flags().listBreaks(epoch).isEmpty());
  }

  /**
   * Returns whether {@code proof} can name a commit in a compacted base, which has no fingerprints.
   * Standbys may have advanced beyond {@code history}.
   */
  private boolean mayBeInBase(int timeline, WriteProof proof, SavedHistory history) {
    long floorEpoch = checker.expected.getRetention().floorEpoch();
    long generation =
        checker
            .expected
            .getTopology()
            .findSource(timeline, proof.source())
            .map(source -> source.generations().getLast().firstEpoch())
            .orElse(0L);
    if (floorEpoch == 0
        || (floorEpoch < generation && generation <= history.findNewestEpoch(timeline))) {
      return false;
    }
    long baseEpoch = history.watermark().savedEpochs().findFirstPresent(floorEpoch);
    if (baseEpoch >= history.findNewestEpoch(timeline)) {
      return true;
    }
    Lineage.Prefix base =
        checker
            .savedCuts
            .getContent(baseEpoch)
            .get(checker.expected.getSource(timeline, proof.source()));
    return base == null || !base.endsBefore(proof.position());
  }

  private List<StandbyClient> getNodes(int group) {
    return nodesByGroup.computeIfAbsent(
        group,
        _ ->
            new WatermarkReader(
                    platform, Hello.createOperator(config), checker.standbysByGroup.get(group))
                .getNodes());
  }
}
