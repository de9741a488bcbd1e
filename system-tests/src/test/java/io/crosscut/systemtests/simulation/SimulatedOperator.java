package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.catalog.WatermarkReader;
import io.crosscut.catalog.decision.DecisionSession;
import io.crosscut.core.epoch.TopologyClient;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.CatalogProtocol.Verification;
import io.crosscut.core.protocol.CatalogProtocol.Verify;
import io.crosscut.core.protocol.DecisionProtocol.Promotion;
import io.crosscut.core.topology.Topology;
import io.crosscut.core.topology.TopologyChange;
import io.crosscut.core.topology.TopologyChange.DefineSources;
import io.crosscut.core.topology.TopologyChange.RequestReseed;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends an operator's requests with the production clients, and checks their results. */
final class SimulatedOperator {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final SimulatedSystem system;
  private Platform platform;
  private DecisionSession decisions;
  private WatermarkReader reader;
  private int pendingCount;
  private Promotion promotion;

  SimulatedOperator(SimulatedSystem system, String host) {
    this.system = system;
    system
        .simulation
        .getHost(host)
        .startProcess("operator-on-" + host, started -> platform = started);
  }

  boolean isIdle() {
    return pendingCount == 0;
  }

  /** Returns the result of {@link #promoteTimeline}, or null. */
  Promotion getPromotion() {
    return promotion;
  }

  /** Holds a cut, and returns the action that releases it. A cut that has expired is refused. */
  Runnable holdCut(long epoch) {
    CompletableFuture<Void> placed = new CompletableFuture<>();
    sendRequest(
        () -> getDecisions().holdCut(epoch),
        _ -> {
          system.checker.heldEpochs.add(epoch);
          placed.complete(null);
        },
        () -> {});
    return () -> {
      var _ =
          placed.thenRun(
              () -> {
                system.checker.heldEpochs.remove(epoch);
                sendRequest(() -> getDecisions().releaseHold(epoch), _ -> {}, () -> {});
              });
    };
  }

  void growTopology() {
    changeTopology(_ -> DefineSources.fromConfig(system.getPrimary().config));
  }

  void reseedSource(String source) {
    changeTopology(
        topology ->
            new RequestReseed(
                source,
                topology
                    .findSource(topology.timeline(), source)
                    .orElseThrow()
                    .generations()
                    .getLast()
                    .firstEpoch()));
  }

  /** Repeats a promotion until it succeeds. */
  void promoteTimeline(UUID ownerId) {
    sendRequest(
        () ->
            getDecisions()
                .promoteTimeline(
                    new DecisionSession.PromotionRequest(
                        2, ownerId, "simulation", null, Duration.ofSeconds(2))),
        result -> promotion = result,
        () -> promoteTimeline(ownerId));
  }

  void verifyStandbys() {
    for (int index : List.of(0, 1, 2)) {
      sendRequest(
          () ->
              getReader()
                  .getNodes()
                  .get(index)
                  .sendQuery(new Verify(platform.random().nextLong()), Verification.class, TIMEOUT),
          _ -> {},
          () -> {});
    }
  }

  private void changeTopology(Function<Topology, TopologyChange> factory) {
    sendRequest(
        () ->
            TopologyClient.submitChange(
                platform,
                system.getPrimary().config,
                TIMEOUT,
                topology -> Optional.of(factory.apply(topology))),
        _ -> {},
        () -> {
          throw new AssertionError("the coordinators refused a valid topology change");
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
    if (decisions == null) {
      decisions = new DecisionSession(platform, system.getPrimary().config);
    }
    return decisions;
  }

  private WatermarkReader getReader() {
    if (reader == null) {
      reader =
          new WatermarkReader(
              platform, system.getPrimary().config, system.getPrimary().config.standbys());
    }
    return reader;
  }
}
