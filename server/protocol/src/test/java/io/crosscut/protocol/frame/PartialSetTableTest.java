package io.crosscut.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.message.ShippingProtocol.PartialSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartialSetTableTest {
  @Test
  void theReceiverFollowsAddedChangedAndDiscardedSets() {
    List<FrameSetId> sets =
        IntStream.range(1, 6).mapToObj(epoch -> FrameSetId.forRecords(epoch, 1)).toList();
    PartialSetTable sender = new PartialSetTable();
    PartialSetTable receiver = new PartialSetTable();
    Random random = new Random(1);
    for (int round = 0; round < 100; round++) {
      Inventory inventory =
          new Inventory(
              IntervalSet.EMPTY,
              sets.stream()
                  .filter(_ -> random.nextBoolean())
                  .map(set -> new PartialSet(set, IntervalSet.ofRange(0, random.nextInt(2))))
                  .toList());

      receiver.applyChanges(sender.extractChanges(inventory));

      for (FrameSetId set : sets) {
        assertThat(receiver.getIndexes(set))
            .isEqualTo(inventory.indexPartialSets().getOrDefault(set, IntervalSet.EMPTY));
      }
      assertThat(sender.extractChanges(inventory).partialSets()).isEmpty();
    }
  }
}
