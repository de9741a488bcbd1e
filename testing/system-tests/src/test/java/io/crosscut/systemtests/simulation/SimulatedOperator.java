package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.admin.decision.LeaseRenewer;
import io.crosscut.admin.decision.SealEvidence;
import io.crosscut.admin.decision.SealRequester;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.epoch.TopologyClient;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.Verification;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends an operator's requests with the production clients, and checks their results. */
final class SimulatedOperator {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private final SimulatedSystem system;

  /** The timeline of each unfinished topology change. A fenced timeline may never answer. */
  private final List<Integer> changingTimelines = new ArrayList<>();

  private final Set<Integer> definingTimelines = new HashSet<>();
  private final Map<Integer, DecisionSession> sessionsByGroupCount = new HashMap<>();
  private final Map<String, WatermarkReader> readersByStandby = new HashMap<>();
  private Platform platform;
  private WatermarkReader reader;
  private int pendingCount;

  SimulatedOperator(SimulatedSystem system, String host) {
    this.system = system;
    system
        .simulation
        .getHost(host)
        .startProcess("operator-on-" + host, started -> platform = started);
  }

  boolean isIdle() {
    return pendingCount == changingTimelines.size() && !isChangingTopology();
  }

  boolean isChangingTopology() {
    return changingTimelines.contains(system.getPrimary().config.getTimeline());
  }

  /** Holds a cut, and returns the action that releases it. A cut that has expired is refused. */
  Runnable holdCut(long epoch) {
    return keepCut(
        epoch,
        _ -> system.checker.heldEpochs,
        () -> getDecisions().holdCut(epoch),
        _ -> {
          system.checker.breaks.releasedEpochs.add(epoch);
          return getDecisions().releaseHold(epoch, null);
        });
  }

  /** Releases a hold, whoever has placed it. */
  void releaseHold(long epoch) {
    system.checker.heldEpochs.remove(epoch);
    system.checker.breaks.releasedEpochs.add(epoch);
    repeatUntilSuccess(() -> getDecisions().releaseHold(epoch, null));
  }

  /** Confirms the edit of the standbys' files. */
  void lowerRetention(Duration retention) {
    system.checker.allowRetention(retention);
    sendRequest(() -> getDecisions().setRetention(retention), _ -> {}, () -> {});
  }

  void acknowledgeBreaks(long epoch) {
    system.checker.flags.requestedAcknowledgements.add(epoch);
    sendRequest(
        () -> getDecisions().acknowledgeBreaks(epoch),
        _ -> system.checker.flags.confirmedAcknowledgements.add(epoch),
        () -> {});
  }

  /** Acts like {@link #holdCut} with a lease. */
  Runnable leaseCut(long epoch) {
    return keepCut(
        epoch,
        // An automatic hold lets a lease start below the floor. Its cut must stay restorable.
        lease ->
            lease.getFloorLimit() > epoch ? system.checker.heldEpochs : system.checker.leasedEpochs,
        () -> getDecisions().acquireLease(epoch, "simulation"),
        LeaseRenewer::releaseLease);
  }

  /** Seals the sources, and returns the action that cancels the request. */
  Runnable requestSeal() {
    int timeline = system.getPrimary().config.getTimeline();
    CompletableFuture<SealRequester> requester =
        CompletableFuture.supplyAsync(() -> getDecisions().requestSeal(timeline), platform.loop());
    return () ->
        sendRequest(() -> requester.thenCompose(SealRequester::cancelSeal), _ -> {}, () -> {});
  }

  void growTopology() {
    DefineSources change = DefineSources.fromConfig(system.getPrimary().config);
    defineSources(_ -> change);
  }

  /** Moves each source of the topology to its configured group. */
  void applyGroups() {
    ClusterLayout layout = system.getLayout();
    defineSources(
        topology ->
            new DefineSources(
                topology.listCurrentSources().stream()
                    .map(
                        source ->
                            new SourceDefinition(
                                source.definition(),
                                source.agent(),
                                layout.getGroup(source.getName())))
                    .toList()));
  }

  boolean isDefiningSources() {
    return definingTimelines.contains(system.getPrimary().config.getTimeline());
  }

  private void defineSources(Function<Topology, TopologyChange> factory) {
    int timeline = system.getPrimary().config.getTimeline();
    definingTimelines.add(timeline);
    changeTopology(factory, () -> definingTimelines.remove(timeline));
  }

  void reseedSource(ExpectedSource source) {
    changeTopology(
        topology -> {
          SourceHistory history = topology.findSource(source.timeline, source.name).orElseThrow();
          source.recordReseedRequest(history);
          return RequestReseed.fromHistory(history);
        },
        () -> {});
  }

  /** Repeats an unplanned promotion until it succeeds. */
  void promoteTimeline(Consumer<Promotion> callback) {
    promoteTimeline(IntervalSet.EMPTY, callback);
  }

  void promoteTimeline(IntervalSet droppedCuts, Consumer<Promotion> callback) {
    sendRequest(
        () -> requestPromotion(getDecisions(), null, droppedCuts),
        callback,
        () -> promoteTimeline(droppedCuts, callback));
  }

  /** Repeats a promotion of the cut that {@code rewindEpoch} supplies, or else of the final one. */
  void rewindTimeline(Supplier<Long> rewindEpoch, Consumer<Promotion> callback) {
    sendRequest(
        () -> requestPromotion(getDecisions(), null, IntervalSet.EMPTY, rewindEpoch.get()),
        callback,
        () -> rewindTimeline(rewindEpoch, callback));
  }

  /** Repeats the steps of {@code PlannedSwitchover}, which blocks, until they succeed. */
  void switchTimeline(Consumer<Promotion> callback) {
    platform
        .loop()
        .execute(() -> promoteWhenSealed(getDecisions(), getDecisions().requestSeal(1), callback));
  }

  void verifyStandbys() {
    for (String standby : system.getLayout().listStandbys()) {
      sendRequest(
          () -> requestVerification(standby, new Verify(platform.random().nextLong())),
          _ -> {},
          () -> {});
    }
  }

  /** Starts a verification of one standby, and repeats the request until it has finished. */
  void awaitVerification(String standby, Verify query, Runnable callback) {
    Runnable retry =
        () ->
            platform
                .loop()
                .schedule(POLL_INTERVAL_NANOS, () -> awaitVerification(standby, query, callback));
    sendRequest(
        () -> requestVerification(standby, query),
        verification -> (verification.finished() ? callback : retry).run(),
        retry);
  }

  private CompletableFuture<Verification> requestVerification(String standby, Verify query) {
    ClusterConfig config = system.getPrimary().config;
    return readersByStandby
        .computeIfAbsent(
            standby,
            _ ->
                new WatermarkReader(
                    platform, Hello.createOperator(config), List.of(config.getStandby(standby))))
        .getNodes()
        .getFirst()
        .sendQuery(query, Verification.class, TIMEOUT);
  }

  private void promoteWhenSealed(
      DecisionSession session, SealRequester requester, Consumer<Promotion> callback) {
    Runnable retry =
        () ->
            platform
                .loop()
                .schedule(
                    POLL_INTERVAL_NANOS, () -> promoteWhenSealed(session, requester, callback));
    Optional<SealEvidence> evidence = requester.findEvidence();
    Consumer<Promotion> completion =
        callback.andThen(_ -> sendRequest(requester::cancelSeal, _ -> {}, () -> {}));
    Runnable promotion =
        () ->
            sendRequest(
                () -> requestPromotion(session, evidence.get(), IntervalSet.EMPTY),
                completion,
                retry);
    if (evidence.filter(SealEvidence::verified).isPresent()) {
      promotion.run();
    } else if (requester.isFenced()) {
      promoteTimeline(completion);
    } else if (evidence.isEmpty()) {
      retry.run();
    } else {
      sendRequest(
          () -> getReader().readWatermark(0, Duration.ZERO),
          reading -> {
            if (!evidence.get().coversTopology(system.checker.expected.getTopology())) {
              sendRequest(requester::cancelSeal, _ -> {}, () -> {});
              switchTimeline(callback);
            } else if (evidence.get().coversReading(reading, platform.clock().getMonotonicNanos())
                && system.checker.expected.isCutSealed(reading.watermark().epoch())) {
              promotion.run();
            } else {
              retry.run();
            }
          },
          retry);
    }
  }

  private CompletableFuture<Promotion> requestPromotion(
      DecisionSession session, SealEvidence seal, IntervalSet droppedCuts) {
    return requestPromotion(session, seal, droppedCuts, null);
  }

  private CompletableFuture<Promotion> requestPromotion(
      DecisionSession session, SealEvidence seal, IntervalSet droppedCuts, Long rewindEpoch) {
    return session.promoteTimeline(
        new DecisionSession.PromotionRequest(
            2,
            platform.clock().getBootId(),
            "simulation",
            seal,
            Duration.ofSeconds(2),
            droppedCuts,
            null,
            rewindEpoch));
  }

  /** Has {@code epoch} in {@code keptEpochs} from the grant until the request to release it. */
  private <T, R> Runnable keepCut(
      long epoch,
      Function<T, Set<Long>> keptEpochs,
      Supplier<CompletableFuture<T>> acquisition,
      Function<T, CompletableFuture<R>> release) {
    CompletableFuture<T> granted = new CompletableFuture<>();
    sendRequest(
        acquisition,
        grant -> {
          keptEpochs.apply(grant).add(epoch);
          granted.complete(grant);
        },
        () -> {});
    return () -> {
      var _ =
          granted.thenAccept(
              grant -> {
                keptEpochs.apply(grant).remove(epoch);
                repeatUntilSuccess(() -> release.apply(grant));
              });
    };
  }

  private <T> void repeatUntilSuccess(Supplier<CompletableFuture<T>> request) {
    sendRequest(request, _ -> {}, () -> repeatUntilSuccess(request));
  }

  private void changeTopology(Function<Topology, TopologyChange> factory, Runnable callback) {
    ClusterConfig config = system.getPrimary().config;
    changingTimelines.add(config.getTimeline());
    Runnable completion =
        () -> {
          changingTimelines.remove((Object) config.getTimeline());
          callback.run();
        };
    sendRequest(
        () ->
            TopologyClient.submitChange(
                platform, config, TIMEOUT, topology -> Optional.of(factory.apply(topology))),
        _ -> completion.run(),
        () -> {
          requireTrue(
              config.getTimeline() < system.getPrimary().config.getTimeline(),
              "the coordinators refused a valid topology change");
          completion.run();
        });
  }

  /** The callbacks run in tasks of their own, because a future would swallow their exceptions. */
  private <T> void sendRequest(
      Supplier<CompletableFuture<T>> request, Consumer<T> callback, Runnable failureCallback) {
    pendingCount++;
    platform
        .loop()
        .execute(
            () -> {
              var _ =
                  request
                      .get()
                      .whenComplete(
                          (result, failure) ->
                              platform
                                  .loop()
                                  .schedule(
                                      MILLISECONDS.toNanos(failure == null ? 0 : 50),
                                      () -> {
                                        pendingCount--;
                                        if (failure == null) {
                                          callback.accept(result);
                                        } else {
                                          failureCallback.run();
                                        }
                                      }));
            });
  }

  private DecisionSession getDecisions() {
    return sessionsByGroupCount.computeIfAbsent(
        system.getLayout().groupCount(),
        _ -> new DecisionSession(platform, system.getPrimary().config));
  }

  private WatermarkReader getReader() {
    if (reader == null) {
      reader = new WatermarkReader(platform, system.getPrimary().config);
    }
    return reader;
  }
}
