package io.crosscut.standby.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.PartialSetTable;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class OpenSetCostTest {
  /** A standby takes a snapshot after each commit, so a cost for each open set is quadratic. */
  @Test
  void oneFurtherUploadCostsLessThanAPassOverTheEarlierOnes() throws IOException {
    int uploadCount = 100_000;
    SequenceId sequence = new SequenceId("objects", 1, 1, 0);
    DeltaAssembler assembler = new DeltaAssembler(sequence);
    for (int index = 0; index < uploadCount; index++) {
      assembler.addFrame(createChunk(sequence, index), index);
    }
    PartialSetTable table = new PartialSetTable();
    var _ = table.extractChanges(assembler.createSnapshot().inventory());
    // Loads the classes of a comparison.
    var _ = table.extractChanges(assembler.createSnapshot().inventory());
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assembler.addFrame(createChunk(sequence, uploadCount), uploadCount);
    Inventory changes = table.extractChanges(assembler.createSnapshot().inventory());

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .as("bytes that one further upload allocates")
        .isLessThan(uploadCount);
    assertThat(changes.partialSets()).hasSize(1);
  }

  private static Frame createChunk(SequenceId sequence, int blobNumber) {
    return Frames.encode(sequence, FrameSetId.forBlob(new UUID(1, blobNumber)), 0, new byte[1], 1);
  }
}
