package io.crosscut.bench.run;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.hosts.HostExchange;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.check.Checker;
import io.crosscut.bench.workload.check.CutContentCheck;
import io.crosscut.bench.workload.check.DataLoss;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.check.LatencyHistogram;
import io.crosscut.bench.workload.check.Observations.CutMarkers;
import io.crosscut.bench.workload.history.History;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Everything that reads a {@link History}. A history stays on its load host: the observer shares
 * its {@link Facts}, and each load host returns a {@link Result}, whose size does not depend on the
 * number of writes. All times are on the observer's clock.
 */
final class LoadAnalysis {
  /**
   * What the observer knows about the run.
   *
   * @param backupOutages when a fault affected a part of the backup and no service
   * @param saturatedOutages those of them in which a host had no idle CPU
   * @param serviceFaults when a fault affected a service or a client
   */
  record Facts(
      Interval measured,
      CutContentCheck.Cuts cuts,
      List<DataLoss> losses,
      List<Restore> restores,
      List<Interval> backupOutages,
      List<Interval> saturatedOutages,
      List<Interval> serviceFaults,
      List<Restart> restarts) {}

  /** A completed restore, whose records have arrived with {@code attemptIndex}. */
  record Restore(int attemptIndex, long epoch, @Nullable CutMarkers markers) {}

  /** The servers of {@code streams} were started again at {@code nanos}. */
  record Restart(int faultIndex, List<String> streams, long nanos) {}

  /**
   * The findings in one history.
   *
   * @param restores in the order of {@link Facts#restores}
   * @param returnNanosByFault the first acknowledgement after each restart that has one
   */
  record Result(
      CutContentCheck.Result cuts,
      List<Checker.RestoredCutResult> restores,
      WriteStallCheck.Result stalls,
      Map<Integer, Long> returnNanosByFault) {}

  /** Seconds from the start of load. */
  record Phase(String name, double fromS, double toS) {}

  record Phases(List<Phase> phases) {}

  /** The write latency in each phase. */
  record Latencies(List<LatencyHistogram> withBackup, List<LatencyHistogram> withoutBackup) {}

  private final Workload workload;
  private final HostExchange exchange;
  private final ScheduleClock clock;
  private final @Nullable History history;
  private final RestoredContents contents;

  /** {@code history} is null on a host without load. */
  LoadAnalysis(
      Workload workload,
      HostExchange exchange,
      ScheduleClock clock,
      @Nullable History history,
      RestoredContents contents) {
    this.workload = workload;
    this.exchange = exchange;
    this.clock = clock;
    this.history = history;
    this.contents = contents;
  }

  /** Returns the results by host. Every host calls it; only the observer has {@code facts}. */
  Map<String, Result> checkHistories(@Nullable Facts facts)
      throws IOException, InterruptedException {
    return evaluateOnLoadHosts("checks", Facts.class, facts, Result.class, this::checkHistory);
  }

  /** Every host calls it; only the observer has {@code phases}. */
  List<Latencies> measureLatencies(@Nullable Phases phases, LoadAnalysis baseline)
      throws IOException, InterruptedException {
    return List.copyOf(
        evaluateOnLoadHosts(
                "latencies",
                Phases.class,
                phases,
                Latencies.class,
                shared ->
                    new Latencies(
                        shared.phases().stream().map(this::measureLatency).toList(),
                        shared.phases().stream().map(baseline::measureLatency).toList()))
            .values());
  }

  private <I, R> Map<String, R> evaluateOnLoadHosts(
      String key, Class<I> inputType, @Nullable I input, Class<R> resultType, Function<I, R> check)
      throws IOException, InterruptedException {
    List<String> loadHosts = exchange.getPlacement().listLoadHosts();
    if (history == null && !exchange.getPlacement().isObserver()) {
      return Map.of();
    }
    I shared = exchange.shareValue(key, loadHosts, inputType, () -> requireNonNull(input));
    return exchange.gatherValues(key, loadHosts, resultType, () -> check.apply(shared));
  }

  private Result checkHistory(Facts facts) {
    History ownHistory = requireNonNull(history);
    CompletableFuture<WriteStallCheck.Result> stalls =
        CompletableFuture.supplyAsync(
            () ->
                WriteStallCheck.checkWrites(
                    ownHistory,
                    facts.measured(),
                    facts.backupOutages(),
                    facts.saturatedOutages()::contains,
                    facts.serviceFaults()));
    Checker checker = new Checker(workload, ownHistory, facts.losses());
    CompletableFuture<List<Checker.RestoredCutResult>> restores =
        CompletableFuture.supplyAsync(
            () ->
                facts.restores().parallelStream()
                    .map(
                        restore ->
                            checker.checkRestoredCut(
                                contents.getCut(restore.attemptIndex(), restore.epoch()),
                                restore.markers(),
                                facts.measured().toNanos()))
                    .toList());
    Map<Integer, Long> returnNanosByFault = new HashMap<>();
    for (Restart restart : facts.restarts()) {
      findReturnNanos(ownHistory, restart)
          .ifPresent(nanos -> returnNanosByFault.put(restart.faultIndex(), nanos));
    }
    return new Result(
        checker.checkCutContents(facts.cuts()), restores.join(), stalls.join(), returnNanosByFault);
  }

  private static OptionalLong findReturnNanos(History history, Restart restart) {
    BitSet streams = new BitSet();
    restart.streams().stream()
        .mapToInt(history::findStream)
        .filter(stream -> stream >= 0)
        .forEach(streams::set);
    return IntStream.range(0, history.getWriteCount())
        .parallel()
        .filter(
            write -> history.isAcknowledged(write) && streams.get(history.getPositionStream(write)))
        .mapToLong(history::getAcknowledgedNanos)
        .filter(nanos -> nanos > restart.nanos())
        .min();
  }

  private LatencyHistogram measureLatency(Phase phase) {
    History ownHistory = requireNonNull(history);
    Interval interval = new Interval(clock.toNanos(phase.fromS()), clock.toNanos(phase.toS()));
    Histogram micros = new Histogram(3);
    IntStream.range(0, ownHistory.getWriteCount())
        .filter(
            write ->
                ownHistory.isAcknowledged(write)
                    && interval.contains(ownHistory.getIssuedNanos(write)))
        .forEach(write -> micros.recordValue(ownHistory.getLatencyNanos(write) / 1000));
    return LatencyHistogram.encode(micros);
  }
}
