package io.crosscut.standby.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.decision.DecisionSession.PromotionRequest;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.ReadCatalog;
import io.crosscut.protocol.message.NodeVersion;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import io.crosscut.standby.catalog.CatalogCommand.RecoverRetention;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A command of protocol 3 must yield the same retention version as on a member of that protocol.
 * Such a leader takes a higher version for a lost log, and discards the grace periods.
 */
final class CatalogUpgradeTest {
  private static final Promotion PROMOTION =
      new Promotion(2, Watermark.NONE, new UUID(0, 1), "host:/promoted", false);

  /** In protocol 3, only {@link CatalogState#promotions} has the promotion. */
  private static final CatalogState PROTOCOL_3_SNAPSHOT =
      new CatalogState(
          1,
          0,
          AnnouncementHistory.EMPTY,
          Retention.NONE,
          new TreeMap<>(),
          new TreeMap<>(),
          List.of(PROMOTION),
          null,
          List.of(),
          0,
          null,
          null);

  @Test
  void promotionInASnapshotKeepsTheRetentionVersion() throws IOException {
    assertThat(computeRetention(PROTOCOL_3_SNAPSHOT, new Execute(0, new ReadCatalog())))
        .isEqualTo(Retention.NONE);
  }

  @Test
  void promotionInTheLogKeepsTheRetentionVersion() throws IOException {
    Execute command = new Execute(0, new CommitPromotion(PROMOTION));

    assertThat(computeRetention(CatalogState.INITIAL, command)).isEqualTo(Retention.NONE);
  }

  @Test
  void nextRetentionVersionHasThePromotion() throws IOException {
    for (CatalogCommand command :
        List.of(
            new Execute(0, new PlaceHold(7)),
            new RecoverRetention(0, new Retention(5, 0, List.of(), List.of())))) {
      assertThat(computeRetention(PROTOCOL_3_SNAPSHOT, command).getPolicy().promotion())
          .as("promotion after %s", command)
          .isEqualTo(PROMOTION);
    }
  }

  @Test
  void currentLeaderStoresAPromotionWithoutAnotherChange() {
    SimulatedCatalog catalog = new SimulatedCatalog(1, Duration.ofDays(1));
    catalog.simulation.runFor(Duration.ofSeconds(10));
    PromotionRequest request =
        new PromotionRequest(
            2, PROMOTION.ownerId(), PROMOTION.location(), null, SimulatedCatalog.TIMEOUT);

    Promotion promotion =
        catalog.startOperator().runCall(session -> session.promoteTimeline(request));

    assertThat(catalog.getRetention().getPolicy().promotion()).isEqualTo(promotion);
  }

  /** It would take the version of a promotion for a lost log once it leads. */
  @Test
  void memberOfProtocol3TakesNoPartInTheCatalogLog() {
    SimulatedCatalog catalog = new SimulatedCatalog(1, Duration.ofDays(1));
    catalog.simulation.runFor(Duration.ofSeconds(10));
    String memberName = SimulatedCatalog.NAMES.getLast();
    catalog.standbys.get(memberName).process.kill();
    catalog.simulation.runFor(Duration.ofSeconds(10));
    catalog.versionsByName.put(memberName, new NodeVersion("earlier", 3, 3));
    catalog.startStandby(memberName);
    catalog.simulation.runFor(Duration.ofSeconds(10));
    PromotionRequest request =
        new PromotionRequest(
            2, PROMOTION.ownerId(), PROMOTION.location(), null, SimulatedCatalog.TIMEOUT);

    catalog.standbys.get(SimulatedCatalog.NAMES.getFirst()).process.kill();

    CompletableFuture<Promotion> promotion =
        catalog.startOperator().startCall(session -> session.promoteTimeline(request));
    catalog.simulation.runFor(SimulatedCatalog.TIMEOUT.multipliedBy(2));

    assertThat(promotion).isCompletedExceptionally();
    assertThat(catalog.getRetention().getPolicy().promotion()).isNull();
  }

  private static Retention computeRetention(CatalogState state, CatalogCommand command)
      throws IOException {
    return new CatalogStateMachine()
        .applyCommand(state, BinaryCodec.encode(command, CatalogCommand.class))
        .retention();
  }
}
