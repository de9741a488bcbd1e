package io.crosscut.agent;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.BlobAccess;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.Source;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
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

  /** No simulated time passes within one task of the source thread. */
  @Test
  void readsABacklogOfSmallBlobsInFewTasks() {
    int blobCount = 1000;
    List<Long> readTimesNanos = new ArrayList<>();
    cluster.decoratedSource =
        (Source)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                Stream.concat(
                        Stream.of(FakeSource.class.getInterfaces()), Stream.of(BlobAccess.class))
                    .toArray(Class<?>[]::new),
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "readBlob" -> readTimesNanos.add(cluster.getNowNanos());
                      case "verifiesChunks" -> true;
                      default -> method.invoke(cluster.source, arguments);
                    });
    cluster.startAgent();
    cluster.openEpochs(3);
    for (int index = 0; index < blobCount; index++) {
      cluster.source.unreadRecords.add(createBlobRecord(index, 1));
    }

    cluster.openEpochs(20);

    assertThat(readTimesNanos).hasSize(blobCount);
    assertThat(Set.copyOf(readTimesNanos).size()).as("tasks that read").isLessThan(blobCount / 10);
  }

  private static byte[] createBlobRecord(int blobNumber, long byteCount) {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record)
        .putBlob(
            ByteBuffer.allocate(1),
            new BlobReference(new UUID(1, blobNumber), byteCount, new byte[32]));
    return Arrays.copyOf(record.getArray(), record.getSize());
  }

  private void shipUploads(int uploadCount) {
    cluster.startAgent();
    cluster.openEpochs(3);
    cluster.source.unreadRecords.addAll(Collections.nCopies(uploadCount, createBlobRecord(1, 0)));
    cluster.changes.clear();
    cluster.openEpochs(50);
  }
}
