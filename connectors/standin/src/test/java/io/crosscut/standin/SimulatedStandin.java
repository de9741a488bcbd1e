package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Disk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import io.crosscut.standin.backlog.Trimmer;
import io.crosscut.standin.log.Checkpoint;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.RequestIdentity;
import io.crosscut.standin.store.BlobFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** A service and its source on a simulated host, which a test advances step by step. */
final class SimulatedStandin {
  /** Steps that a fault may interrupt, or the check that follows them. */
  interface Steps {
    void run(SimulatedStandin standin) throws IOException;
  }

  /** About 22 overwrites, with 6 records in a segment. */
  static final long BACKLOG_LIMIT_BYTES = 4000;

  private static final String NAME = "source-0";

  final ClusterConfig config = TestCluster.limitBacklog(createConfig(), BACKLOG_LIMIT_BYTES);
  final Path directory = config.getSource(NAME, StandinConfig.class).dataDirectory();
  final MemoryControlBlocks controlBlocks = new MemoryControlBlocks();
  final Simulation simulation;
  final SimulatedHost host;
  SimulatedProcess serviceProcess;
  SimulatedProcess agentProcess;
  ModelState state;
  CommitLog log;
  StandinSource source;

  /** The marker that {@link #releaseHistory} last placed. */
  Marker retainedMarker;

  UUID acknowledgedBlobId;
  private BlobFiles blobs;
  Trimmer trimmer;
  private long blobCount;

  SimulatedStandin(long seed) throws IOException {
    simulation = new Simulation(seed);
    host = simulation.getHost(NAME);
    restartService();
    restartAgent();
  }

  /**
   * Interrupts {@code steps} before each disk modification in turn, by a kill of both processes and
   * by a power loss. Each time, it restarts both and runs {@code check}.
   */
  static void interruptAtEachStep(Steps preparation, Steps steps, Steps check) throws IOException {
    for (boolean losesPower : List.of(false, true)) {
      boolean wasInterrupted = true;
      for (int operationCount = 0; wasInterrupted; operationCount++) {
        SimulatedStandin standin = new SimulatedStandin(operationCount);
        preparation.run(standin);
        wasInterrupted = standin.runUntilFault(steps, operationCount, losesPower);
        assertThat(wasInterrupted || operationCount > 0).isTrue();
        standin.restartService();
        standin.restartAgent();
        check.run(standin);
      }
    }
  }

  private boolean runUntilFault(Steps steps, int operationCount, boolean losesPower)
      throws IOException {
    if (losesPower) {
      host.losePowerAfterDiskOperations(operationCount);
    } else {
      // One process runs both roles, so that the kill ends whichever is modifying the disk.
      agentProcess = serviceProcess;
      openSource();
      serviceProcess.killAfterDiskOperations(operationCount);
    }
    try {
      steps.run(this);
    } catch (Error e) {
      if (serviceProcess.isRunning()) {
        throw e;
      }
      return true;
    }
    host.getDisk().cancelScheduledFault();
    if (losesPower) {
      host.losePower();
    }
    return false;
  }

  void restartService() throws IOException {
    serviceProcess = replaceProcess(serviceProcess);
    Disk disk = serviceProcess.getPlatform().disk();
    state = new ModelState(disk, directory);
    Checkpoint checkpoint = new Checkpoint(state.content.position(), HybridTimestamp.ZERO);
    log = new CommitLog(config, NAME, host.getClock(), disk, controlBlocks, checkpoint, state);
    trimmer = new Trimmer(host.getClock(), disk, directory, log, state);
    blobs = new BlobFiles(disk, directory);
    blobs.createDirectories();
    for (UUID blobId : blobs.listUploadIds()) {
      blobs.endUpload(
          blobId,
          listLiveBlobIds().contains(blobId)
              || state.content.obsoleteBlobs().stream().anyMatch(blob -> blob.id().equals(blobId)));
    }
  }

  void restartAgent() throws IOException {
    agentProcess = replaceProcess(agentProcess);
    openSource();
  }

  void rebootHost() throws IOException {
    host.losePower();
    restartService();
    restartAgent();
  }

  /** Uploads and commits a blob under one of three keys in turn; false if the service is sealed. */
  boolean writeBlob() throws IOException {
    return writeBlob(ModelState.BLOB_BYTES);
  }

  boolean writeBlob(int blobBytes) throws IOException {
    UUID blobId = new UUID(0, blobCount++);
    try (BlobFiles.Writer writer = blobs.beginUpload(blobId)) {
      writer.writeChunk(0, ByteBuffer.allocate(blobBytes));
      writer.syncBlob();
    }
    boolean isAccepted = log.tryBeginWrites();
    if (isAccepted) {
      ByteBuffer record = ModelState.encodePut("key-" + blobCount % 3, blobId).asByteBuffer();
      log.appendRecord(0, HybridTimestamp.ZERO, RequestIdentity.NONE, 0, record);
      log.commitRecords(state);
      acknowledgedBlobId = blobId;
    }
    blobs.endUpload(blobId, isAccepted);
    return isAccepted;
  }

  void writeAndTrim(int writeCount) throws IOException {
    for (int index = 0; index < writeCount; index++) {
      assertThat(writeBlob()).isTrue();
      trimmer.trimBacklog(true, BACKLOG_LIMIT_BYTES);
    }
  }

  /** Lets the service discard everything that it has committed, and trims. */
  void releaseHistory() throws IOException {
    retainedMarker = placeMarker();
    source.retainFrom(retainedMarker);
    flushAndTrim(true);
  }

  void flushAndTrim(boolean hasAgent) throws IOException {
    state.flushState();
    trimmer.trimBacklog(hasAgent, BACKLOG_LIMIT_BYTES);
  }

  Marker placeMarker() throws IOException {
    return StateCopy.placeMarker(source, retainedMarker);
  }

  List<UUID> listLiveBlobIds() {
    return state.content.liveBlobs().values().stream().map(ModelState.LiveBlob::id).toList();
  }

  List<UUID> listStoredBlobIds() throws IOException {
    return listNames("blobs").stream().map(UUID::fromString).toList();
  }

  List<String> listNames(String subdirectory) throws IOException {
    return host.getDisk().openDirectly().listNames(directory.resolve(subdirectory));
  }

  private void openSource() throws IOException {
    Disk disk = agentProcess.getPlatform().disk();
    source =
        new StandinSource(
            () -> config,
            NAME,
            host.getClock(),
            disk,
            (dataDirectory, _) -> ModelState.openReader(disk, dataDirectory),
            _ -> controlBlocks);
    assertThat(source.isReady()).isTrue();
  }

  private SimulatedProcess replaceProcess(SimulatedProcess previous) {
    if (previous != null) {
      previous.kill();
    }
    return host.startProcess(NAME, _ -> {});
  }

  /** Returns a cluster with one database stand-in of two streams. */
  static ClusterConfig createConfig() {
    ClusterConfig config = SimulatedClusters.createConfig(1, 2, 100);
    return config.withSources(
        config.sources().stream()
            .map(
                source ->
                    new StandinConfig(
                        source.name(),
                        source.service(),
                        SimulatedClusters.getAddress(source.name()),
                        SimulatedClusters.getDataDirectory(source.name()),
                        source.streams(),
                        null))
            .toList());
  }
}
