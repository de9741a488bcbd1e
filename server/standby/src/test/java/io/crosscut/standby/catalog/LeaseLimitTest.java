package io.crosscut.standby.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.DecisionProtocol.Outcome;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.DecisionProtocol.PutLease;
import io.crosscut.protocol.message.DecisionProtocol.ReleaseHold;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LeaseLimitTest {
  private static final long FLOOR_EPOCH = 1000;
  private static final long RETENTION_MS = 3_600_000;

  private final CatalogStateMachine machine = new CatalogStateMachine();
  private CatalogState state = machine.createInitialState();

  @Test
  void releasedHoldsDoNotExhaustTheLeases() throws IOException {
    for (long epoch = 1; epoch <= OperationValidator.MAX_HOLD_COUNT; epoch++) {
      applyCommand(new CatalogCommand.Execute(0, new PlaceHold(epoch)));
    }
    applyCommand(
        new CatalogCommand.Tick(0, RETENTION_MS, FLOOR_EPOCH, List.of(), FLOOR_EPOCH, 0L, 0, 0));
    assertThat(findLeaseRefusal("restore")).as("refusal before the releases").isEmpty();

    for (long epoch : state.retention().heldEpochs()) {
      applyCommand(
          new CatalogCommand.Execute(0, new ReleaseHold(epoch, state.version(), RETENTION_MS)));
    }

    assertThat(findLeaseRefusal("restore")).as("refusal of the only restore's lease").isEmpty();
  }

  @Test
  void restoresDoNotExhaustTheLeasesOfAPromotion() throws IOException {
    for (long id = 1; id <= 256; id++) {
      applyCommand(new CatalogCommand.Execute(0, new PutLease(id, FLOOR_EPOCH, null, "restore")));
    }

    assertThat(findLeaseRefusal("restore")).as("refusal of a further restore").isPresent();
    assertThat(findLeaseRefusal(PutLease.PROMOTION_PURPOSE)).as("refusal of a promotion").isEmpty();
  }

  /** The validation of a lease does not use the {@link CatalogHost}. */
  private Optional<Outcome> findLeaseRefusal(String purpose) {
    return OperationValidator.findRejection(
        new PutLease(Long.MAX_VALUE, FLOOR_EPOCH, null, purpose),
        state.createView(),
        null,
        RETENTION_MS);
  }

  private void applyCommand(CatalogCommand command) throws IOException {
    state = machine.applyCommand(state, BinaryCodec.encode(command, CatalogCommand.class));
  }
}
