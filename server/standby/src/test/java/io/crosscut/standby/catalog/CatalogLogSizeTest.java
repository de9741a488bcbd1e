package io.crosscut.standby.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Watermark;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A promotion is the only operation whose size has no small limit. */
final class CatalogLogSizeTest {
  @Test
  void repeatedPromotionIsAnsweredWithoutBeingLogged() throws IOException {
    byte[] command =
        BinaryCodec.encode(
            new CatalogCommand.Execute(0, createCommit("first")), CatalogCommand.class);
    CatalogView view =
        new CatalogStateMachine().applyCommand(CatalogState.INITIAL, command).createView();

    assertThat(
            OperationValidator.findRejection(
                createCommit("x".repeat(1 << 20)), view, new FakeStandby(_ -> {}), 0))
        .contains(view);
  }

  private static CommitPromotion createCommit(String location) {
    return new CommitPromotion(new Promotion(2, Watermark.NONE, new UUID(0, 0), location, false));
  }
}
