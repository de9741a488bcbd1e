package io.crosscut.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PartialSetListTest {
  private static final int SET_COUNT = 3000;

  @Test
  void receiverOfTheChangesHasTheSetsOfEachSnapshot() {
    Random random = new Random(1);
    PartialSetList.Builder builder = new PartialSetList.Builder();
    Map<FrameSetId, IntervalSet> expectedSets = new HashMap<>();
    PartialSetTable sender = new PartialSetTable();
    PartialSetTable receiver = new PartialSetTable();
    for (int round = 0; round < 200; round++) {
      for (int count = 1 << random.nextInt(12); count > 0; count--) {
        FrameSetId set = createSetId(random.nextInt(SET_COUNT));
        if (random.nextInt(3) == 0) {
          builder.removeSet(set);
          expectedSets.remove(set);
        } else {
          IntervalSet indexes = IntervalSet.ofRange(0, random.nextInt(4));
          builder.putSet(set, indexes);
          expectedSets.put(set, indexes);
        }
      }
      Inventory inventory = new Inventory(IntervalSet.EMPTY, builder.createSnapshot());
      // A node that does not store the source acknowledges an empty inventory.
      boolean isStored = round % 10 != 9;

      receiver.applyChanges(sender.extractChanges(isStored ? inventory : Inventory.EMPTY));

      assertThat(inventory.indexPartialSets()).isEqualTo(expectedSets);
      for (int index = 0; index < SET_COUNT; index++) {
        FrameSetId set = createSetId(index);
        assertThat(receiver.getIndexes(set))
            .isEqualTo(
                isStored ? expectedSets.getOrDefault(set, IntervalSet.EMPTY) : IntervalSet.EMPTY);
      }
    }
  }

  private static FrameSetId createSetId(int index) {
    return FrameSetId.forBlob(new UUID(1, index));
  }
}
