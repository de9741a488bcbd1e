package io.crosscut.agent;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An epoch that lasted for a whole outage of the agent. A quadratic session needs hours for it. */
@Timeout(value = 3, unit = MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyUploadsTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void readsADeltaWithTheMostBlobsThatAManifestLists() {
    shipUploads(300_000);
    assertThat(cluster.source.unreadRecords.size()).isZero();
    assertThat(cluster.changes).isEmpty();
  }

  @Test
  void reseedsInsteadOfShippingAManifestThatNoStandbyAccepts() {
    shipUploads(735_000);
    assertThat(cluster.changes).singleElement().isInstanceOf(StartGeneration.class);
  }

  private void shipUploads(int uploadCount) {
    cluster.startAgent();
    cluster.openEpochs(3);
    ByteWriter record = new ByteWriter();
    new MutationWriter(record)
        .putBlob(ByteBuffer.allocate(1), new BlobReference(new UUID(1, 1), 0, new byte[32]));
    cluster.source.unreadRecords.addAll(
        Collections.nCopies(uploadCount, Arrays.copyOf(record.getArray(), record.getSize())));
    cluster.changes.clear();
    cluster.openEpochs(50);
  }
}
