package io.crosscut.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.BlobAccess;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.BlobSpool;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.platform.codec.ByteWriter;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cursor that reads ahead, and has downloaded its blobs. */
class SpooledBlobsTest {
  private static final int CHUNK_COUNT = 6;

  private final FakeCluster cluster = new FakeCluster();
  private final Set<UUID> spooledIds = new HashSet<>();
  private final List<Integer> spoolReadIndexes = new ArrayList<>();
  private final List<Long> serverReadIndexes = new ArrayList<>();
  private final List<Long> announcedEpochs = new ArrayList<>();
  private final List<Long> reachedEpochs = new ArrayList<>();
  private int damagedIndex = -1;
  private boolean isServerSlow;

  private final class SpoolingCursor implements SourceCursor, BlobSpool {
    private final SourceCursor records = cluster.source.openCursor(null);

    @Override
    public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) {}

    @Override
    public boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException {
      return !isServerSlow
          && records.readToMarker(marker, maxBytes, sink)
          && reachedEpochs.add(marker.epoch());
    }

    @Override
    public boolean needsLaterMarker() {
      return announcedEpochs.size() - reachedEpochs.size() < 5;
    }

    @Override
    public void addLaterMarker(Marker marker) {
      announcedEpochs.add(marker.epoch());
    }

    @Override
    public BlobSpool openBlobSpool() {
      return this;
    }

    @Override
    public boolean containsBlob(UUID blobId) {
      return spooledIds.contains(blobId);
    }

    @Override
    public boolean readChunk(UUID blobId, int chunkIndex, ByteBuffer destination) {
      return chunkIndex != damagedIndex && spoolReadIndexes.add(chunkIndex);
    }

    @Override
    public void releaseBlob(UUID blobId) {
      spooledIds.remove(blobId);
    }

    @Override
    public void close() {
      spooledIds.clear();
    }
  }

  @BeforeEach
  void startAgent() {
    cluster.decoratedSource =
        (Source)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                Stream.concat(
                        Stream.of(FakeSource.class.getInterfaces()), Stream.of(BlobAccess.class))
                    .toArray(Class<?>[]::new),
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "openCursor" -> new SpoolingCursor();
                      case "readBlob" ->
                          serverReadIndexes.add((long) arguments[1] / BlobSpool.CHUNK_BYTES);
                      case "verifiesChunks" -> true;
                      default -> method.invoke(cluster.source, arguments);
                    });
    cluster.startAgent();
    cluster.openEpochs(3);
  }

  @Test
  void shipsABlobFromTheSpoolAndReleasesIt() {
    shipBlob();

    assertThat(spoolReadIndexes).containsExactly(0, 1, 2, 3, 4, 5);
    assertThat(serverReadIndexes).isEmpty();
    assertThat(spooledIds).isEmpty();
  }

  @Test
  void readsFromTheServerWhatTheSpoolCannotSupply() {
    damagedIndex = 4;

    shipBlob();

    assertThat(spoolReadIndexes).containsExactly(0, 1, 2, 3);
    assertThat(serverReadIndexes).containsExactly(4L, 5L);
    assertThat(spooledIds).isEmpty();
  }

  @Test
  void announcesEachMarkerOnceAndAsFarAheadAsTheCursorAsks() {
    isServerSlow = true;
    cluster.openEpochs(10);
    assertThat(announcedEpochs).hasSize(reachedEpochs.size() + 5);

    isServerSlow = false;
    cluster.openEpochs(3);

    assertThat(reachedEpochs)
        .hasSizeGreaterThan(10)
        .isEqualTo(announcedEpochs)
        .isEqualTo(
            LongStream.rangeClosed(reachedEpochs.getFirst(), reachedEpochs.getLast())
                .boxed()
                .toList());
  }

  private void shipBlob() {
    BlobReference blob =
        new BlobReference(new UUID(1, 1), (long) CHUNK_COUNT * BlobSpool.CHUNK_BYTES, new byte[32]);
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).putBlob(ByteBuffer.allocate(1), blob);
    spooledIds.add(blob.id());
    cluster.source.unreadRecords.add(Arrays.copyOf(record.getArray(), record.getSize()));
    cluster.openEpochs(5);
  }
}
