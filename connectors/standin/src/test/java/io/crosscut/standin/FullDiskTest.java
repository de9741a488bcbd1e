package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.createRandomBytes;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.ForwardingDisk.ForwardingFile;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standin.backlog.FullDiskRecovery;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException.Code;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An object server restarts on a disk that accepts no new file content until something is deleted.
 */
@Timeout(value = 3, unit = MINUTES)
class FullDiskTest {
  private static final String NAME = "objects";
  private static final int OBJECT_BYTES = 3 << 20;

  @AutoClose private TestCluster cluster;
  private Path dataDirectory;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    cluster.config = TestCluster.limitBacklog(cluster.config, 32 << 20);
    cluster.startServers(NAME).admitStreams(NAME, 2, 1);
    dataDirectory = cluster.getDirectory(NAME);
  }

  @Test
  void deletesAnAbandonedUploadAndKeepsACommittedOneAndTheBacklog() throws Exception {
    writeVersions(2, OBJECT_BYTES);
    BlobFiles blobs = new BlobFiles(cluster.disk, dataDirectory);
    List<String> committedNames = listBlobNames();
    for (String name : committedNames) {
      Files.createFile(dataDirectory.resolve("uploads").resolve(name));
    }
    try (BlobFiles.Writer upload = blobs.beginUpload(UUID.randomUUID())) {
      upload.writeChunk(0, ByteBuffer.allocate(3 * OBJECT_BYTES));
    }
    assertServesOnFullDisk(OBJECT_BYTES);
    assertThat(listBlobNames()).isEqualTo(committedNames);
  }

  @ParameterizedTest
  @CsvSource({"3, 3000000", "200, 60000"})
  void dropsTheBacklog(int versionCount, int objectBytes) throws Exception {
    writeVersions(versionCount, objectBytes);
    assertServesOnFullDisk(objectBytes);
    assertThatThrownBy(() -> cluster.openSource(NAME).openCursor(null))
        .isInstanceOf(SourceTrimmedException.class);
  }

  @Test
  void deletesTheBlobsThatOnlyTheUnflushedLogReplaces() throws Exception {
    writeVersions(3, OBJECT_BYTES);
    cluster.disk.deleteRecursively(dataDirectory.resolve("state"));
    StateStore.open(dataDirectory, true).close();
    for (String name : listBlobNames()) {
      Files.createFile(dataDirectory.resolve("uploads").resolve(name));
    }
    assertServesOnFullDisk(OBJECT_BYTES);
    assertThat(listBlobNames()).hasSize(1);
  }

  /** The first start ends before a flush, and the log is then damaged in the overwrite. */
  @Test
  void objectWhoseOverwriteIsDiscardedFailsItsReadsAndCanBeReplaced() throws Exception {
    writeVersions(2, OBJECT_BYTES);
    cluster.disk.deleteRecursively(dataDirectory.resolve("state"));
    StateStore.open(dataDirectory, true).close();
    FullDiskRecovery.freeSpace(new FullDisk(), dataDirectory, new MemoryControlBlocks(), NAME);
    List<Long> positions = new ArrayList<>();
    RecordLog.scanEntries(
        cluster.disk,
        CommitLog.getLogDirectory(dataDirectory),
        entry -> positions.add(entry.position()));
    CommitLog.discardLog(cluster.disk, dataDirectory, positions.getLast());

    StandinClient client = cluster.startServers(NAME).createClient();
    TestCluster.assertFailsWith(client.getObjectStore().get("report"), Code.STORAGE_FAILURE);
    client.getObjectStore().put("report", new byte[1]).join();
    assertThat(client.getObjectStore().get("report").join().orElseThrow()).hasSize(1);
  }

  /** Writes one object {@code versionCount} times, and stops the server. */
  private void writeVersions(int versionCount, int objectBytes) throws IOException {
    StandinClient client = cluster.createClient();
    for (int index = versionCount - 1; index >= 0; index--) {
      client.getObjectStore().put("report", createRandomBytes(objectBytes + index)).join();
    }
    cluster.stopServer(NAME);
  }

  private void assertServesOnFullDisk(int objectBytes) throws Exception {
    try (StandinServer _ =
        StandinServer.start(cluster.config, NAME, cluster.clock, new FullDisk())) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      StandinClient client = cluster.createClient();
      client.getObjectStore().put("receipt", new byte[100]).join();
      client.getObjectStore().download("report", content).join();
      assertThat(Arrays.equals(content.toByteArray(), createRandomBytes(objectBytes))).isTrue();
    }
  }

  private List<String> listBlobNames() throws IOException {
    return cluster.disk.listNames(dataDirectory.resolve("blobs"));
  }

  /** Its free space is what has been deleted of the log and the blobs. */
  private final class FullDisk extends ForwardingDisk {
    private final long capacityBytes = measureUsedBytes();

    FullDisk() {
      super(new SystemDisk());
    }

    @Override
    public long getFreeBytes(Path directory) {
      return Math.max(0, capacityBytes - measureUsedBytes());
    }

    @Override
    public DiskFile openForWriting(Path path) throws IOException {
      return new ForwardingFile(super.openForWriting(path)) {
        @Override
        public void write(ByteBuffer source, long offset) throws IOException {
          if (offset + source.remaining() - getSize() > getFreeBytes(path)) {
            throw new IOException("No space left on device");
          }
          super.write(source, offset);
        }
      };
    }

    private long measureUsedBytes() {
      return Stream.of("log", "blobs")
          .flatMap(name -> Stream.of(dataDirectory.resolve(name).toFile().listFiles()))
          .mapToLong(File::length)
          .sum();
    }
  }
}
