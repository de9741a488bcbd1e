package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.DependencySink;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.StagedUploads;
import io.crosscut.connector.source.UploadListing;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.platform.Address;
import io.crosscut.platform.Disk;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Plays the agent and the standbys of one source, with the records in memory. */
final class TestBackup implements Closeable {
  static final String SOURCE_NAME = "ledger";

  record View(UUID clusterId, List<? extends SourceConfig> sources, int timeline)
      implements ClusterView {
    View(UUID clusterId, List<? extends SourceConfig> sources) {
      this(clusterId, sources, 1);
    }

    @Override
    public int getTimeline() {
      return timeline;
    }

    @Override
    public Path getControlDirectory() {
      throw new UnsupportedOperationException();
    }
  }

  /** What a dependency cursor has reported. */
  static final class Dependencies implements DependencySink {
    final List<ExternalDependency> dependencies = new ArrayList<>();
    int untrackedCount;

    @Override
    public void acceptDependency(ExternalDependency dependency) {
      dependencies.add(dependency);
    }

    @Override
    public void acceptUntrackedWrite() {
      untrackedCount++;
    }
  }

  final View view;
  PostgresSource source;
  Marker lastMarker;

  private final PostgresCluster cluster;
  private final Path directory;
  private final List<byte[]> records = new ArrayList<>();
  private final Map<Marker, Integer> recordCounts = new HashMap<>();
  private final Map<UUID, ByteBuffer> blobs = new HashMap<>();
  private SourceCursor cursor;

  /** {@code directory} is that of {@code cluster}, so that the server's user can reach copies. */
  TestBackup(PostgresCluster cluster, Path directory) {
    this(cluster, directory, createConfig(cluster, directory, 60_000));
  }

  TestBackup(PostgresCluster cluster, Path directory, PostgresConfig config) {
    this.cluster = cluster;
    this.directory = directory;
    view = new View(UUID.randomUUID(), List.of(config));
    source = createSource();
  }

  static PostgresConfig createConfig(PostgresCluster cluster, Path directory, int timeoutMs) {
    return createConfig(cluster, cluster.listAddresses(), directory, timeoutMs);
  }

  static PostgresConfig createConfig(
      PostgresCluster cluster, List<Address> addresses, Path directory, int timeoutMs) {
    return createConfig(cluster, addresses, directory, timeoutMs, null);
  }

  static PostgresConfig createConfig(
      PostgresCluster cluster,
      List<Address> addresses,
      Path directory,
      int timeoutMs,
      Long newBaseWalBytes) {
    return new PostgresConfig(
        SOURCE_NAME,
        "localhost",
        addresses,
        PostgresCluster.BACKUP_USER,
        cluster.getPasswordFile(),
        directory.resolve("spool"),
        null,
        null,
        null,
        null,
        null,
        timeoutMs,
        newBaseWalBytes);
  }

  /** Returns the source of another agent. */
  PostgresSource createSource() {
    return createSource(new SystemDisk());
  }

  private PostgresSource createSource(Disk disk) {
    return (PostgresSource)
        new PostgresConnector().createSource(() -> view, SOURCE_NAME, new SystemClock(), disk);
  }

  /** Continues at the last marker with a new process. */
  void replaceAgent() throws IOException {
    replaceAgent(new SystemDisk());
  }

  void replaceAgent(Disk disk) throws IOException {
    source.close();
    source = createSource(disk);
    records.subList(recordCounts.get(lastMarker), records.size()).clear();
    cursor = source.openCursor(lastMarker);
  }

  Marker seedSource() throws IOException {
    return storeSnapshot(source.openSnapshot());
  }

  /** Seeds as the agent does unless a break is recorded. */
  Marker seedWithoutLoss() throws IOException {
    return storeSnapshot(source.openSuccessorSnapshot(lastMarker));
  }

  private Marker storeSnapshot(SourceSnapshot snapshot) throws IOException {
    records.clear();
    try (snapshot) {
      records.addAll(readSnapshot(snapshot));
      lastMarker = snapshot.getMarker(lastMarker == null ? 0 : lastMarker.epoch() + 1);
    }
    recordCounts.put(lastMarker, records.size());
    source.retainFrom(lastMarker);
    cursor = source.openCursor(lastMarker);
    return lastMarker;
  }

  /** Stores the first listed upload, if there is one. */
  void storeUpload() throws IOException {
    for (UploadListing.Upload upload : source.listUploads().stream().limit(1).toList()) {
      ByteBuffer content = ByteBuffer.allocate((int) upload.writtenBytes());
      for (int offset = 0; offset < content.limit(); offset += StagedUploads.CHUNK_BYTES) {
        ByteBuffer chunk = content.slice(offset, StagedUploads.CHUNK_BYTES);
        assertThat(source.readBlob(upload.blobId(), offset, chunk)).isTrue();
      }
      blobs.put(upload.blobId(), content);
      source.recordStoredUpload(upload.blobId());
    }
  }

  /** Writes every stored upload, also those that no record of the restored cut names. */
  void writeBlobs(SourceWriter writer) throws IOException {
    for (Map.Entry<UUID, ByteBuffer> blob : blobs.entrySet()) {
      try (SourceWriter.BlobWriter file = writer.createBlob(blob.getKey())) {
        file.writeChunk(0, blob.getValue().duplicate());
      }
    }
  }

  void readOpenEpoch() throws IOException {
    cursor.readOpenEpoch(lastMarker.epoch() + 1, Integer.MAX_VALUE, createSink(records));
  }

  Marker proposeMarker() throws IOException {
    long epoch = lastMarker.epoch() + 1;
    return source.placeMarkers(epoch, epoch, lastMarker).getFirst();
  }

  Marker saveCut() throws IOException {
    return saveCut(proposeMarker());
  }

  Marker saveCut(Marker marker) throws IOException {
    records.addAll(readDelta(cursor, marker));
    source.verifyMarker(marker);
    recordCounts.put(marker, records.size());
    lastMarker = marker;
    return marker;
  }

  Dependencies readDependencies(Marker start, Marker end) throws IOException {
    Dependencies result = new Dependencies();
    DependencyCursor dependencies = source.openDependencyCursor(start, end);
    while (!dependencies.readDependencies(10_000, result)) {}
    return result;
  }

  /** Saves a cut, and returns the dependencies of its delta. */
  Dependencies saveCutAndReadDependencies() throws IOException {
    return readDependencies(lastMarker, saveCut());
  }

  /** Returns the base and the deltas of {@code cut}. */
  List<byte[]> listRecords(Marker cut) {
    return records.subList(0, recordCounts.get(cut));
  }

  /** Returns the data directory. */
  Path restoreCut(Marker cut) throws IOException {
    Path output = createOutputDirectory();
    try (RestoreTarget target = openTarget(output)) {
      SourceWriter writer = openWriter(target);
      writeBlobs(writer);
      commitBatch(writer, listRecords(cut), new byte[] {1});
      writer.syncRecords();
      target.completeRestore(view);
    }
    return output.resolve(SOURCE_NAME);
  }

  PostgresServer startCopy(Marker cut) throws IOException {
    return cluster.startCopy(restoreCut(cut));
  }

  Path createOutputDirectory() throws IOException {
    return Files.createDirectory(directory.resolve("restored-" + UUID.randomUUID()));
  }

  static RestoreTarget openTarget(Path output) {
    return new PostgresConnector().openRestoreTarget(new SystemDisk(), output, true);
  }

  SourceWriter openWriter(RestoreTarget target) throws IOException {
    return target.openSource(view.sources().getFirst().toSourceTopology());
  }

  static void commitBatch(SourceWriter writer, List<byte[]> records, byte[] progress)
      throws IOException {
    try (SourceWriter.Batch batch = writer.createBatch()) {
      for (byte[] record : records) {
        batch.acceptRecord(0, record, 0, record.length);
      }
      batch.commitRecords(progress);
    }
  }

  static List<byte[]> readSnapshot(SourceSnapshot snapshot) throws IOException {
    List<byte[]> records = new ArrayList<>();
    while (!snapshot.readRecords(1 << 20, createSink(records))) {}
    return records;
  }

  static List<byte[]> readDelta(SourceCursor cursor, Marker marker) throws IOException {
    List<byte[]> records = new ArrayList<>();
    while (!cursor.readToMarker(marker, 200_000, createSink(records))) {}
    return records;
  }

  @Override
  public void close() {
    source.close();
  }

  private static RecordSink createSink(List<byte[]> records) {
    return (_, bytes, offset, length) ->
        records.add(Arrays.copyOfRange(bytes, offset, offset + length));
  }
}
