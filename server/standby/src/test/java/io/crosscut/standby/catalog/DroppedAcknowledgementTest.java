package io.crosscut.standby.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.AcknowledgeBreaks;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.LogOperation;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Retention.Policy;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** An acknowledgement refers to a repair that only its own cut is known to have. */
final class DroppedAcknowledgementTest {
  @Test
  void promotionRemovesTheAcknowledgementsAfterItsFinalCut() throws IOException {
    Promotion promotion =
        new Promotion(
            2,
            new Watermark(1, IntervalSet.ofRange(1, 20), null),
            new UUID(0, 1),
            "host:/promoted",
            false);
    CatalogState state = CatalogState.INITIAL;

    for (LogOperation operation :
        List.of(
            new AcknowledgeBreaks(10),
            new AcknowledgeBreaks(20),
            new AcknowledgeBreaks(21),
            new CommitPromotion(promotion, List.of(), true))) {
      state =
          new CatalogStateMachine()
              .applyCommand(
                  state, BinaryCodec.encode(new Execute(0, operation), CatalogCommand.class));
    }

    assertThat(state.retention().getPolicy().acknowledgedEpochs()).containsExactly(10L, 20L);
  }

  @Test
  void returningMemberDoesNotRestoreADroppedAcknowledgement() {
    Promotion promotion =
        new Promotion(
            2,
            new Watermark(1, IntervalSet.ofRange(1, 20), null),
            new UUID(0, 1),
            "host:/promoted",
            false);
    Retention absent =
        new Retention(
            9, 0, List.of(), List.of(), new Policy(1000, 0, List.of(20L, 21L), List.of(), null, 0));
    Retention recovered =
        new Retention(
            5, 0, List.of(), List.of(), new Policy(1000, 0, List.of(30L), List.of(), promotion, 1));

    assertThat(absent.mergeWith(recovered).getPolicy().acknowledgedEpochs())
        .containsExactly(20L, 30L);
    assertThat(recovered.mergeWith(absent)).isEqualTo(absent.mergeWith(recovered));
  }
}
