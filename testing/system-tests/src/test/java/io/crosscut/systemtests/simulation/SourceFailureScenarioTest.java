package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A source's calls fail with an ordinary {@code IOException}. An agent that ends fails the test.
 */
final class SourceFailureScenarioTest extends Scenario {
  private ExpectedSource source;
  private SourceFailures failures;

  @BeforeEach
  void startSystem() {
    startSystem(
        SystemParameters.createBuilder().withBlobs(true).build(), ClusterLayout.ONE_GROUP, 10);
    source = getSource(0);
    failures = system.getPrimary().getFailures(source);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".*",
        "placeMarkers",
        "readToMarker",
        "getHighestEpoch",
        "isSealedAt",
        "retainFrom"
      })
  void failingCallBlocksCutsUntilItSucceeds(String methodPattern) {
    Runnable repair = failures.failCalls(method -> method.matches(methodPattern));
    requireBlockedCuts();

    repair.run();
    awaitRecovery();
    assertThat(getHistory(source).generations()).hasSize(1);
  }

  /** A retry can still ship the cuts that precede the first commit of an unread blob. */
  @Test
  void failingBlobReadBlocksEveryCutWithANewBlobUntilItSucceeds() throws IOException {
    Runnable repair = failures.failCalls("readBlob"::equals);
    system.runUntil("the agent reports the error", this::isFailureReported, TIMEOUT);
    // The failed read can be of an upload that is never committed, and so blocks no cut.
    List<BlobReference> earlierBlobs = listCommittedBlobs();
    system.runUntil(
        "a further blob is committed",
        () -> !earlierBlobs.containsAll(listCommittedBlobs()),
        TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    int savedBlobCount = countSavedBlobs();
    simulation.runFor(FAULT_DURATION);
    requireBlockedCuts();
    assertThat(countSavedBlobs()).isEqualTo(savedBlobCount);

    repair.run();
    awaitRecovery();
    assertThat(getHistory(source).generations()).hasSize(1);
  }

  @Test
  void retriesBackOff() {
    var _ = failures.failCalls(_ -> true);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(failures.getFailureCount()).isBetween(10, 20);
  }

  @Test
  void agentStartsWhileTheSourceFails() {
    SimulatedNode agent = system.getNode("agent-0");
    agent.getProcess().kill();
    Runnable repair = failures.failCalls(_ -> true);
    agent.startIfStopped();
    requireBlockedCuts();

    repair.run();
    awaitRecovery();
  }

  @ParameterizedTest
  @ValueSource(strings = {"openSnapshot", "readRecords", "getEstimatedBytes"})
  void seedingResumesAfterAFailure(String failingMethod) {
    Runnable repair = failures.failCalls(failingMethod::equals);
    operator.reseedSource(source);
    requireBlockedCuts();

    repair.run();
    awaitRecovery();
  }

  @Test
  void generationStartsAlthoughTheCallAfterItsJournalEntryFails() {
    system.runUntil("the log is released", () -> system.checker.getSavedEpoch() > 20, TIMEOUT);
    long[] openedCount = new long[1];
    var _ =
        failures.failCalls(
            method -> {
              openedCount[0] += method.equals("openSnapshot") ? 1 : 0;
              return openedCount[0] > 0
                  && method.equals("retainFrom")
                  && failures.getFailureCount() < 3;
            });
    operator.reseedSource(source);
    system.runUntil("the call has failed", () -> failures.getFailureCount() == 3, TIMEOUT);

    awaitRecovery();
    assertThat(getHistory(source).generations()).hasSize(2);
  }

  @Test
  void operatorCanReseedPastALogThatStaysUnreadable() {
    Runnable repair = failures.failCalls("readToMarker"::equals);
    requireBlockedCuts();

    operator.reseedSource(source);
    system.runUntil(
        "a generation has started", () -> getHistory(source).generations().size() == 2, TIMEOUT);
    repair.run();
    awaitRecovery();
  }

  @ParameterizedTest
  @ValueSource(strings = {"placeMarkers", "readToMarker", "readTail", "isSealedAt", "retainFrom"})
  void cancelledSwitchoverUnsealsTheSourceWhileAnotherCallFails(String failingMethod) {
    Runnable cancellation = sealSource();
    var _ = failures.failCalls(failingMethod::equals);
    requireBlockedCuts();

    cancellation.run();
    awaitUnsealedSource();
  }

  /** The failing call delays the inspection that an election on new connections needs. */
  @Test
  void sourceIsUnsealedAfterAReconnectionWhileAnotherCallFails() {
    Runnable cancellation = sealSource();
    var _ = failures.failCalls("placeMarkers"::equals);
    requireBlockedCuts();

    simulation
        .getNetwork()
        .resetConnections(
            List.of(system.getPrimary().getHost(source).getName()), system.listHosts());
    cancellation.run();
    awaitUnsealedSource();
  }

  @Test
  void queuedSealOfACancelledSwitchoverRefusesNoWrite() {
    Runnable repair = failures.failCalls("placeMarkers"::equals);
    requireBlockedCuts();
    Runnable cancellation = operator.getOperator().requestSeal();
    simulation.runFor(FAULT_DURATION);
    cancellation.run();
    simulation.runFor(FAULT_DURATION);

    repair.run();
    long epoch = system.getPrimary().findOpenEpoch();
    system.runUntil(
        "a new cut is announced",
        () -> {
          assertThat(isSourceSealed()).isFalse();
          return system.checker.getAnnouncedEpoch() > epoch;
        },
        TIMEOUT);
  }

  /** Returns the cancellation of the seal request. */
  private Runnable sealSource() {
    Runnable cancellation = operator.getOperator().requestSeal();
    system.runUntil("the source is sealed", this::isSourceSealed, TIMEOUT);
    return cancellation;
  }

  private void awaitUnsealedSource() {
    system.runUntil("the source is unsealed", () -> !isSourceSealed(), TIMEOUT);
  }

  private boolean isSourceSealed() {
    return system.getPrimary().getService(source.name).refusesWrites();
  }

  private void requireBlockedCuts() {
    system.runUntil("the agent reports the error", this::isFailureReported, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    long savedEpoch = system.checker.getSavedEpoch();
    simulation.runFor(FAULT_DURATION);
    assertThat(system.checker.getSavedEpoch()).isEqualTo(savedEpoch);
  }

  private List<BlobReference> listCommittedBlobs() {
    try {
      return source.getLineage().getContent().listBlobs();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int countSavedBlobs() throws IOException {
    return system
        .checker
        .savedCuts
        .getContent(system.checker.getSavedEpoch())
        .get(source)
        .listBlobs()
        .size();
  }

  private void awaitRecovery() {
    long epoch = system.getPrimary().findOpenEpoch();
    system.runUntil(
        "a new cut is announced", () -> system.checker.getAnnouncedEpoch() > epoch, TIMEOUT);
    awaitFreshCut();
    system.runUntil("the agent reports no error", () -> !isFailureReported(), TIMEOUT);
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  private boolean isFailureReported() {
    return system.getLatestReading().reports().stream()
        .flatMap(report -> report.sources().stream())
        .anyMatch(
            report ->
                report.agent() != null
                    && report.agent().state() == AgentState.SOURCE_FAILING
                    && report.agent().detail().contains(SourceFailures.MESSAGE));
  }
}
