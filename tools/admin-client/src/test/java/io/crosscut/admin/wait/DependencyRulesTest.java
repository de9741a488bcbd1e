package io.crosscut.admin.wait;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.wait.DependencyRules.Loss;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.connector.external.WaitSupport.MarkerContent;
import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.WaitToken;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DependencyRulesTest {
  private static final long ENDED_AT_MS = 100_000;

  @ParameterizedTest
  @CsvSource({
    "PRESENT, PENDING, SAVED",
    "ABSENT, PENDING, HISTORY_BREAK",
    "DELAYED, PENDING, PENDING",
    "FOREIGN, PENDING, INVALID",
    "LOST, HISTORY_BREAK, HISTORY_BREAK",
    "EXPIRED, UNPROVEN, UNPROVEN",
    "UNVERIFIABLE, UNPROVEN, UNPROVEN",
    "UNKNOWN, UNPROVEN, UNPROVEN"
  })
  void onlyACutThatFollowsTheRequestDecidesARecentToken(
      Presence presence, State expectedBefore, State expectedAfter) {
    DependencyRules rules = createRules(presence, false, null);
    WaitToken token = createToken(ENDED_AT_MS - 5000);

    assertThat(rules.evaluateToken(token, false).state()).isEqualTo(expectedBefore);
    assertThat(rules.evaluateToken(token, true).state()).isEqualTo(expectedAfter);
  }

  @Test
  void staleCutConfirmsAnOldTokenButRefusesNoneByWallClocks() {
    WaitToken token = createToken(ENDED_AT_MS - 5001);

    assertThat(createRules(Presence.PRESENT, false, null).evaluateToken(token, false).state())
        .isEqualTo(State.SAVED);
    assertThat(createRules(Presence.ABSENT, false, null).evaluateToken(token, false).state())
        .isEqualTo(State.PENDING);
  }

  @Test
  void reusedPositionConfirmsOnlyATokenFromAfterTheLoss() {
    DependencyRules rules = createRules(Presence.PRESENT, false, new Loss("a loss", 50_000));

    assertThat(rules.evaluateToken(createToken(55_000), true).state())
        .isEqualTo(State.HISTORY_BREAK);
    assertThat(rules.evaluateToken(createToken(55_001), true).state()).isEqualTo(State.SAVED);
    assertThat(rules.evaluateToken(createToken(40_000, 90_000), true).state())
        .as("exported again after the loss")
        .isEqualTo(State.HISTORY_BREAK);
  }

  @Test
  void possiblyReusedPositionConfirmsOnlyALaterToken() {
    MarkerContent content =
        new MarkerContent() {
          @Override
          public Presence findDependency(ExternalDependency dependency) {
            return Presence.PRESENT;
          }

          @Override
          public OptionalLong findPossibleLossMs(ExternalDependency dependency) {
            return OptionalLong.of(50_000);
          }
        };
    DependencyRules rules =
        new DependencyRules(7, Map.of("bus", content), ENDED_AT_MS, false, false, null);

    assertThat(rules.evaluateToken(createToken(55_000), true).state()).isEqualTo(State.UNPROVEN);
    assertThat(rules.evaluateToken(createToken(55_001), true).state()).isEqualTo(State.SAVED);
  }

  @Test
  void positionInOneOfTwoSourcesWithTheSameStreamIdConfirmsNothing() {
    Map<String, MarkerContent> contents =
        new TreeMap<>(Map.of("clone", _ -> Presence.PRESENT, "ledger", _ -> Presence.ABSENT));
    DependencyRules rules = new DependencyRules(7, contents, ENDED_AT_MS, false, false, null);

    assertThat(rules.evaluateToken(createToken(0), false).state()).isEqualTo(State.PENDING);
  }

  @Test
  void onlyTheCloneThatClaimsAPositionDecidesAndAnUnclaimedOneWaitsForALaterCut() {
    MarkerContent owner =
        new MarkerContent() {
          @Override
          public Presence findDependency(ExternalDependency dependency) {
            return Presence.PRESENT;
          }

          @Override
          public boolean claimsDependency(ExternalDependency dependency) {
            return true;
          }
        };
    MarkerContent clone = _ -> Presence.UNVERIFIABLE;
    DependencyRules claimed =
        new DependencyRules(
            7, Map.of("clone", clone, "ledger", owner), ENDED_AT_MS, false, false, null);
    DependencyRules unclaimed =
        new DependencyRules(
            7, Map.of("clone", clone, "ledger", clone), ENDED_AT_MS, false, false, null);

    assertThat(claimed.evaluateToken(createToken(0), false).state()).isEqualTo(State.SAVED);
    assertThat(unclaimed.evaluateToken(createToken(0), false).state()).isEqualTo(State.PENDING);
    assertThat(unclaimed.evaluateToken(createToken(0), true).state()).isEqualTo(State.UNPROVEN);
  }

  @Test
  void finalCutConfirmsNoTokenThatCanBeOfThePromotedServices() {
    DependencyRules rules = createRules(Presence.PRESENT, true, null);

    assertThat(rules.evaluateToken(createToken(ENDED_AT_MS), false).state())
        .isEqualTo(State.UNPROVEN);
    assertThat(rules.evaluateToken(createToken(0), false).state()).isEqualTo(State.SAVED);
  }

  private static DependencyRules createRules(Presence presence, boolean isFinal, Loss loss) {
    return new DependencyRules(
        7, Map.of("ledger", _ -> presence), ENDED_AT_MS, false, isFinal, loss);
  }

  private static WaitToken createToken(long exportedAtMs) {
    return createToken(exportedAtMs, exportedAtMs);
  }

  private static WaitToken createToken(long observedAtMs, long exportedAtMs) {
    return new WaitToken(
        DependencyToken.createToken(List.of(new PositionDependency(1, 0, 95))),
        Optional.of(new WaitToken.Period(observedAtMs, exportedAtMs)));
  }
}
