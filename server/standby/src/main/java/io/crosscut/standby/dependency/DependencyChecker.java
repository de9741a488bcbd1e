package io.crosscut.standby.dependency;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.Dependencies;
import io.crosscut.connector.source.Dependency;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyVersion;
import io.crosscut.standby.cut.CutConfirmer;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.read.ReadService;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Lets this node claim a stored cut only when the cut has the dependencies of the group's deltas,
 * or a committed break records their loss (rule 20). It finds the cuts with a dependency that it
 * cannot check (rule 22). See journal/kb11-write-dependencies.md.
 */
public final class DependencyChecker {
  /** How many consecutive cuts are checked concurrently. */
  private static final int WINDOW_CUT_COUNT = 16;

  private static final int MAX_QUERY_PROOF_COUNT = 512;
  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** Ignores the MAC, which differs between the connections that have seen one log state. */
  private static final Comparator<Proof> STATE_ORDER =
      Comparator.comparingLong(Proof::position)
          .thenComparingLong(Proof::fingerprint)
          .thenComparingLong(Proof::epoch);

  private static final class CutCheck {
    /** Null until the dependencies are read. */
    @Nullable List<DependencyQuery> queries;

    /** Whether {@link #queries} have every dependency of the cut's deltas. */
    boolean isComplete;

    boolean isReading;
    boolean isRetryScheduled;
    long retryDelayNanos = MIN_RETRY_DELAY_NANOS;

    boolean isSatisfied() {
      return queries != null && queries.stream().allMatch(DependencyQuery::isSatisfied);
    }

    boolean isUntracked() {
      return !isComplete
          || requireNonNull(queries).stream().anyMatch(DependencyQuery::hasUncheckedProof);
    }
  }

  private final EventLoop loop;
  private final StoreWriter writer;
  private final ReadService readService;
  private final GapReads gapReads;
  private final DependencyRouter router;
  private final Map<Long, CutCheck> checks = new HashMap<>();
  private TopologyVersion topologyVersion = Topology.NONE.getVersion();
  private IntervalSet storedCuts = IntervalSet.EMPTY;
  private IntervalSet checkedCuts = IntervalSet.EMPTY;

  /** Has each of the {@link #checkedCuts} with an untracked write. */
  private IntervalSet untrackedCuts = IntervalSet.EMPTY;

  private List<Long> epochsAfterGaps = List.of();

  /**
   * The stored cuts that are checked without waiting for their predecessor. The check of one that
   * can follow a gap covers all unsaved deltas. That of any other cut covers only its own, because
   * it is saved only after its predecessor, which another group may check.
   */
  private final Set<Long> startEpochs = new TreeSet<>();

  public DependencyChecker(
      Platform platform,
      ClusterConfig config,
      Hello hello,
      StoreWriter writer,
      ReadService readService) {
    loop = platform.loop();
    this.writer = writer;
    this.readService = readService;
    gapReads = new GapReads(loop, readService::readDependencies);
    router = new DependencyRouter(platform, config, hello, readService, this::claimCheckedCuts);
  }

  public void updateConfig(ClusterConfig edited) {
    router.updateConfig(edited);
  }

  /** Call it after each batch of the {@link StoreWriter}. */
  public void checkStoredCuts() {
    DurableState durableState = writer.getDurableState();
    Topology topology = durableState.getTopology();
    if (!topology.getVersion().equals(topologyVersion)) {
      topologyVersion = topology.getVersion();
      checkedCuts = IntervalSet.EMPTY;
      checks.clear();
      epochsAfterGaps =
          topology.listCurrentSources().stream()
              .flatMap(source -> source.generations().stream())
              .map(Generation::firstEpoch)
              .distinct()
              .filter(durableState.view()::canFollowGap)
              .toList();
    }
    storedCuts = CutConfirmer.findOpenEpochs(durableState).intersect(durableState.getStoredCuts());
    checkedCuts = checkedCuts.intersect(storedCuts);
    untrackedCuts = untrackedCuts.intersect(checkedCuts);
    checks.keySet().removeIf(epoch -> !storedCuts.contains(epoch));
    gapReads.retainCuts(storedCuts);
    startEpochs.clear();
    storedCuts.listRanges().forEach(range -> startEpochs.add(range.first()));
    epochsAfterGaps.stream().filter(storedCuts::contains).forEach(startEpochs::add);
    advanceChecks();
  }

  private void claimCheckedCuts() {
    IntervalSet previousCuts = checkedCuts;
    advanceChecks();
    if (!checkedCuts.equals(previousCuts)) {
      writer.publishClaims();
    }
  }

  private void advanceChecks() {
    for (long startEpoch : startEpochs) {
      long nextEpoch = checkedCuts.findFirstAbsent(startEpoch);
      while (checks.containsKey(nextEpoch) && checks.get(nextEpoch).isSatisfied()) {
        if (checks.remove(nextEpoch).isUntracked()) {
          untrackedCuts =
              untrackedCuts.add(nextEpoch).limitRangeCount(Watermark.MAX_UNTRACKED_RANGE_COUNT);
        }
        checkedCuts = checkedCuts.add(nextEpoch);
        nextEpoch = checkedCuts.findFirstAbsent(nextEpoch);
      }
      for (long epoch = nextEpoch;
          epoch - nextEpoch < WINDOW_CUT_COUNT
              && storedCuts.contains(epoch)
              && !checkedCuts.contains(epoch);
          epoch++) {
        if (!checks.containsKey(epoch)) {
          CutCheck check = new CutCheck();
          checks.put(epoch, check);
          continueCheck(epoch, check);
        }
      }
      scheduleRetry(nextEpoch);
    }
    writer.getCutSaver().setCheckedCuts(topologyVersion, checkedCuts, untrackedCuts);
  }

  /** Repeats the oldest check, because another group may not have stored its share yet. */
  private void scheduleRetry(long epoch) {
    CutCheck check = checks.get(epoch);
    if (check == null || check.isRetryScheduled) {
      return;
    }
    // First, because a node without the cut answers at once, which calls this method again.
    check.isRetryScheduled = true;
    continueCheck(epoch, check);
    loop.schedule(
        check.retryDelayNanos,
        () -> {
          check.isRetryScheduled = false;
          check.retryDelayNanos = Math.min(MAX_RETRY_DELAY_NANOS, check.retryDelayNanos * 9 / 8);
          scheduleRetry(epoch);
        });
  }

  private void continueCheck(long epoch, CutCheck check) {
    if (check.queries != null) {
      check.queries.forEach(router::sendQuery);
    } else if (!check.isReading) {
      check.isReading = true;
      long firstEpoch =
          startEpochs.contains(epoch) && writer.getDurableState().view().canFollowGap(epoch)
              ? writer.getDurableState().getWatermark().epoch() + 1
              : epoch;
      Consumer<Optional<Dependencies>> callback =
          dependencies -> {
            check.isReading = false;
            if (dependencies.isPresent() && check.equals(checks.get(epoch))) {
              check.queries = createQueries(epoch, dependencies.get().listed());
              check.isComplete = isCheckable(epoch, dependencies.get());
              continueCheck(epoch, check);
              claimCheckedCuts();
            }
          };
      if (firstEpoch < epoch) {
        List<SequenceId> sequences = writer.getDurableState().view().listSequencesAt(epoch);
        gapReads.readDependencies(firstEpoch, epoch, sequences, callback);
      } else {
        readService.readDependencies(firstEpoch, epoch, callback);
      }
    }
  }

  /** Returns whether {@code dependencies} are complete, and all on sources of cut {@code epoch}. */
  private boolean isCheckable(long epoch, Dependencies dependencies) {
    Set<String> sourceNames =
        writer.getDurableState().getTopology().listSourcesAt(epoch).stream()
            .map(SourceHistory::getName)
            .collect(Collectors.toSet());
    return dependencies.isComplete()
        && dependencies.listed().stream().map(Dependency::source).allMatch(sourceNames::contains);
  }

  /** Ignores the dependencies on a source that is not in cut {@code epoch}. */
  private List<DependencyQuery> createQueries(long epoch, List<Dependency> dependencies) {
    GroupView view = writer.getDurableState().view();

    Map<String, List<Dependency>> dependenciesBySource =
        dependencies.stream().collect(Collectors.groupingBy(Dependency::source));
    List<DependencyQuery> queries = new ArrayList<>();
    for (SourceHistory source : view.getTopology().listSourcesAt(epoch)) {
      if (dependenciesBySource.containsKey(source.getName())) {
        dependenciesBySource.get(source.getName()).stream()
            .map(Dependency::proof)
            .collect(Collectors.toCollection(() -> new TreeSet<>(STATE_ORDER)))
            .stream()
            .gather(Gatherers.windowFixed(MAX_QUERY_PROOF_COUNT))
            .forEach(
                proofs -> queries.add(new DependencyQuery(source, epoch, proofs, view.getGroup())));
      }
    }
    return queries;
  }
}
