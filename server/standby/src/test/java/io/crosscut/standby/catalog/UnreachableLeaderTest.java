package io.crosscut.standby.catalog;

import static io.crosscut.standby.catalog.SimulatedCatalog.NAMES;
import static io.crosscut.standby.catalog.SimulatedCatalog.TIMEOUT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.admin.decision.DecisionSession.PromotionRequest;
import io.crosscut.standby.catalog.SimulatedCatalog.Operator;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The standbys reach each other, but the operator does not reach all of them. */
class UnreachableLeaderTest {
  /** Each run has the same leader, so one value of {@code nodeIndex} selects it. */
  private static SimulatedCatalog startCatalog(List<String> unreachableNames) {
    SimulatedCatalog catalog = new SimulatedCatalog(1, ofSeconds(10));
    catalog.simulation.runFor(ofSeconds(6));
    catalog.startOperator().runCall(DecisionSession::readCatalog);
    catalog.simulation.getNetwork().partition(List.of("operator"), unreachableNames);
    return catalog;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anyTwoStandbysPromote(int nodeIndex) {
    SimulatedCatalog catalog = startCatalog(List.of(NAMES.get(nodeIndex)));
    long announcedEpoch = catalog.getAnnouncedEpoch();
    PromotionRequest request = new PromotionRequest(2, new UUID(0, 0), "directory", null, TIMEOUT);

    assertThat(
            catalog
                .startOperator()
                .runCall(session -> session.promoteTimeline(request))
                .finalWatermark()
                .epoch())
        .isGreaterThanOrEqualTo(announcedEpoch);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anyTwoStandbysLeaseAndHoldACut(int nodeIndex) {
    SimulatedCatalog catalog = startCatalog(List.of(NAMES.get(nodeIndex)));
    long epoch = catalog.getAnnouncedEpoch();
    Operator operator = catalog.startOperator();

    operator.runCall(session -> session.acquireLease(epoch, "restore"));
    catalog.simulation.runFor(ofSeconds(90));

    assertThat(catalog.getRetention().floorEpoch()).isLessThanOrEqualTo(epoch);
    assertThat(operator.runCall(session -> session.holdCut(epoch)).retention().heldEpochs())
        .containsExactly(epoch);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void cutsExpireWhileTheOperatorsTwoStandbysCannotElectALeader(int nodeIndex) {
    SimulatedCatalog catalog = startCatalog(List.of(NAMES.get(nodeIndex)));
    catalog
        .simulation
        .getNetwork()
        .partition(
            List.of(NAMES.get((nodeIndex + 1) % 3)), List.of(NAMES.get((nodeIndex + 2) % 3)));
    Operator operator = catalog.startOperator();
    long epoch = catalog.getAnnouncedEpoch();

    for (int count = 0; count < 9; count++) {
      var _ = operator.startCall(DecisionSession::readCatalog);
      catalog.simulation.runFor(ofSeconds(10));
    }

    assertThat(catalog.getRetention().floorEpoch()).isGreaterThan(epoch);
  }

  @Test
  void oneReachableStandbyGrantsALeaseWhileTheCatalogWorks() {
    for (String name : NAMES) {
      SimulatedCatalog catalog =
          startCatalog(NAMES.stream().filter(other -> !other.equals(name)).toList());
      long epoch = catalog.getAnnouncedEpoch();

      assertThatCode(
              () -> catalog.startOperator().runCall(session -> session.acquireLease(epoch, "test")))
          .as("a lease through %s", name)
          .doesNotThrowAnyException();
    }
  }
}
