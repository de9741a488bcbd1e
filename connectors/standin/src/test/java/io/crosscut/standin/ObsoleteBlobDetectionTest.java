package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer.BlobTransfer;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** When a source reports that no later snapshot has a blob. */
final class ObsoleteBlobDetectionTest {
  @Test
  void flushedOverwriteIsReportedBeforeTheRestOfItsEpochIsFlushed() throws IOException {
    SimulatedStandin standin = new SimulatedStandin(1);
    // With three keys, blob 3 overwrites blob 0, and blob 4 overwrites blob 1.
    for (int index = 0; index < 4; index++) {
      standin.writeBlob();
    }
    standin.state.flushState();
    standin.writeBlob();
    DeltaEncoder encoder = new DeltaEncoder(new SequenceId("source-0", 1, 1, 0), 1, null);
    standin.source.openCursor(null).readToMarker(standin.placeMarker(), 1 << 20, encoder);
    List<BlobObject> objects =
        encoder.takeTransfers().stream()
            .map(transfer -> ((BlobTransfer) transfer).object())
            .toList();
    assertThat(objects).hasSize(5);

    // The flushed state also lacks blob 4, which is live.
    assertThat(standin.source.listObsoleteBlobs(objects)).containsExactly(new UUID(0, 0));

    standin.state.flushState();

    assertThat(standin.source.listObsoleteBlobs(objects))
        .containsExactly(new UUID(0, 0), new UUID(0, 1));
  }
}
