package io.crosscut.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.DependencySink;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.connector.source.UploadListing;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.kafka.restore.KafkaRestore;
import io.crosscut.kafka.source.KafkaSource;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.restore.staging.StagingTarget;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Calls a source as an agent does, and applies its records to a restore's staging store. */
public final class TestBackup implements StagedSource, Closeable {
  /** What the records between two markers depend on. */
  public static final class Tokens implements DependencySink {
    public final List<ExternalDependency> dependencies = new ArrayList<>();
    public int untrackedCount;

    @Override
    public void acceptDependency(ExternalDependency dependency) {
      dependencies.add(dependency);
    }

    @Override
    public void acceptUntrackedWrite() {
      untrackedCount++;
    }
  }

  private static final int MAX_BYTES = 64 << 10;

  private final Path directory;
  private final StagingTarget staging;
  private final AtomicLong clockNanos = new AtomicLong();
  private KafkaConfig config;
  private KafkaSource source;
  private SourceCursor cursor;
  private Marker marker;
  private boolean hasLoaded;
  private Instant cutEndTime = Instant.now();

  public TestBackup(Path directory, KafkaCluster cluster, String... topics) {
    this(directory, createConfig(cluster, null, topics));
  }

  public TestBackup(Path directory, KafkaConfig config) {
    this.directory = directory;
    this.config = config;
    staging = new StagingTarget(new SystemDisk(), directory);
    source = new KafkaSource(() -> this.config, clockNanos::get);
  }

  public static KafkaConfig createConfig(
      KafkaCluster cluster, KafkaConfig.RestoreOptions options, String... topics) {
    return new KafkaConfig("bus", null, cluster.listAddresses(), List.of(topics), 8, null, options);
  }

  public KafkaSource getSource() {
    return source;
  }

  /**
   * Calls the source, and like an agent reconnects and repeats a call that a broker has delayed.
   */
  public <T> T callSource(KafkaClients.BrokerCall<T> call) throws IOException {
    return KafkaClients.callBrokers(
        () -> {
          try {
            return call.getResult();
          } catch (IOException e) {
            source.reconnect();
            throw e;
          }
        });
  }

  public Marker getMarker() {
    return marker;
  }

  public void setConfig(KafkaConfig newConfig) {
    config = newConfig;
  }

  /** Advances the clock that schedules the copies of compacted partitions. */
  public void advanceClock(Duration duration) {
    clockNanos.addAndGet(duration.toNanos());
  }

  /** Stores the source's listed uploads, as two standbys do. */
  public void storeUploads() throws IOException {
    for (UploadListing.Upload upload : source.listUploads()) {
      ByteBuffer content = ByteBuffer.allocate((int) upload.writtenBytes());
      assertThat(source.readBlob(upload.blobId(), 0, content)).isTrue();
      try (SourceWriter.BlobWriter blob =
          staging.openSource(getTopology()).createBlob(upload.blobId())) {
        blob.writeChunk(0, content.flip());
        blob.syncBlob();
      }
      source.recordStoredUpload(upload.blobId());
    }
  }

  public void setCutEndTime(Instant time) {
    cutEndTime = time;
  }

  /** Replaces the source by one that knows only the last marker, as on another host. */
  public void replaceAgent() throws IOException {
    source.close();
    source = new KafkaSource(() -> config, clockNanos::get);
    cursor =
        callSource(
            () -> {
              source.verifyMarker(marker);
              return source.openCursor(marker);
            });
  }

  public void seedSource() throws IOException {
    readSnapshot(callSource(source::openSnapshot));
  }

  public void seedSuccessor() throws IOException {
    readSnapshot(callSource(() -> source.openSuccessorSnapshot(marker)));
  }

  public void readSnapshot(SourceSnapshot opened) throws IOException {
    staging.deleteSource(config.name());
    try (SourceSnapshot snapshot = opened;
        SourceWriter.Batch batch = staging.openSource(getTopology()).createBatch()) {
      while (!snapshot.readRecords(MAX_BYTES, batch)) {}
      batch.commitRecords(new byte[0]);
      marker = snapshot.getMarker(0);
    }
    cursor = source.openCursor(marker);
  }

  public Marker proposeMarker() throws IOException {
    return callSource(() -> source.placeMarkers(marker.epoch() + 1, marker.epoch() + 1, marker))
        .getFirst();
  }

  /** Ships what the open epoch has, and then the rest of a new proposal. */
  public void takeCut() throws IOException {
    try (SourceWriter.Batch batch = staging.openSource(getTopology()).createBatch()) {
      callSource(
          () -> {
            cursor.readOpenEpoch(marker.epoch() + 1, MAX_BYTES, batch);
            return null;
          });
      batch.commitRecords(new byte[0]);
    }
    shipCut(proposeMarker());
  }

  public void shipCut(Marker end) throws IOException {
    try (SourceWriter.Batch batch = staging.openSource(getTopology()).createBatch()) {
      while (!callSource(() -> cursor.readToMarker(end, MAX_BYTES, batch))) {}
      batch.commitRecords(new byte[0]);
    }
    marker = end;
    source.retainFrom(end);
  }

  /** Extends {@code proposed} in a source that has not made that proposal. */
  public CutClosure.MarkerExtension extendMarker(Marker proposed, List<ExternalDependency> required)
      throws IOException {
    return KafkaClients.callBrokers(
        () -> {
          try (KafkaSource other = new KafkaSource(() -> config)) {
            return other.extendMarker(proposed, required);
          }
        });
  }

  public Tokens readTokens(Marker start, Marker end) throws IOException {
    return callSource(
        () -> {
          Tokens tokens = new Tokens();
          DependencyCursor reader = source.openDependencyCursor(start, end);
          while (!reader.readDependencies(MAX_BYTES, tokens)) {}
          return tokens;
        });
  }

  /** Loads the last cut into the shared destination, and returns the warnings. */
  public List<String> restoreCut(KafkaConfig.RestoreOptions options) throws Exception {
    return restoreInto(createConfig(SharedClusters.getDestination(), options));
  }

  public List<String> restoreInto(KafkaConfig destination) throws Exception {
    deleteSharedTopic();
    return loadInto(destination, this);
  }

  /** Runs the steps of {@code crosscut restore}, which a later call resumes. */
  public List<String> loadInto(KafkaConfig destination, StagedSource data) throws IOException {
    Path stateDirectory = directory.resolve("bus.load");
    KafkaConnector connector = new KafkaConnector();
    hasLoaded = true;
    KafkaClients.callBrokers(
        () -> {
          connector.validateDestination(
              destination,
              ClusterConfig.createWithDefaults(
                  UUID.randomUUID(), List.of(), List.of(), List.of(config), List.of()),
              stateDirectory);
          return null;
        });
    return connector.loadSource(data, destination, Files.createDirectories(stateDirectory));
  }

  /** Every cut has the topic of commit tokens, so an earlier test has restored it too. */
  public static void deleteSharedTopic() throws Exception {
    KafkaClients.deleteTopic(SharedClusters.getDestination(), KafkaDependencies.COMMIT_TOKEN_TOPIC);
  }

  @Override
  public SourceTopology getTopology() {
    return config.toSourceTopology();
  }

  @Override
  public Optional<Instant> getCutEndTime() {
    return Optional.of(cutEndTime);
  }

  @Override
  public void scanStream(int streamIndex, MutationVisitor visitor) throws IOException {
    staging.openSource(getTopology()).scanStream(streamIndex, visitor);
  }

  @Override
  public InputStream openBlob(BlobReference blob) throws IOException {
    staging.openSource(getTopology()).verifyBlob(blob);
    return staging.openSource(getTopology()).openBlob(blob);
  }

  @Override
  public void close() {
    source.close();
    staging.close();
    if (hasLoaded) {
      // After a failed load, this topic would make the destination refuse the next test's.
      String topic = KafkaRestore.getIncompleteTopic(config.name());
      assertThatCode(() -> KafkaClients.deleteTopic(SharedClusters.getDestination(), topic))
          .doesNotThrowAnyException();
    }
  }
}
