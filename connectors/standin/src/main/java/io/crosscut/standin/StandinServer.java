package io.crosscut.standin;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.PrivateFiles;
import io.crosscut.platform.ResourceStack;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.backlog.FullDiskRecovery;
import io.crosscut.standin.backlog.Trimmer;
import io.crosscut.standin.log.ClientEvidence;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import io.crosscut.standin.server.CommitThread;
import io.crosscut.standin.server.ConnectionListener;
import io.crosscut.standin.server.PeriodicTask;
import io.crosscut.standin.server.ServerContext;
import io.crosscut.standin.server.WritePipeline;
import io.crosscut.standin.service.DatabaseService;
import io.crosscut.standin.service.ObjectService;
import io.crosscut.standin.service.QueueService;
import io.crosscut.standin.service.Service;
import io.crosscut.standin.service.UsageDetector;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StoredEpochKey;
import io.crosscut.standin.store.TrimmableStore;
import io.crosscut.standin.store.ValueFileCollector;
import io.crosscut.standin.store.WritePacer;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.wire.FrameLoop;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** A running server for the streams of one {@code [[standin]]} table. */
public final class StandinServer implements Closeable {
  private static final int ACCEPT_BACKLOG = 1024;
  private static final long ADMISSION_INTERVAL_MS = 20;
  private static final long EVIDENCE_INTERVAL_MS = 100;
  private static final long EPOCH_KEY_INTERVAL_MS = 100;
  private static final long CONTROL_BLOCK_INTERVAL_MS = 500;
  private static final long PACER_INTERVAL_MS = 50;
  private static final long TRIM_INTERVAL_MS = 100;
  private static final long COLLECTOR_INTERVAL_MS = 1000;

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  private final ResourceStack resources;
  private final String name;
  private final ServedStreams streams;
  private final Trimmer trimmer;
  private volatile ClusterConfig config;
  private volatile ServiceDirectory serviceDirectory;

  private StandinServer(
      ClusterConfig config,
      String name,
      Clock clock,
      Disk disk,
      ControlBlockDirectory controlBlocks,
      ResourceStack resources)
      throws IOException {
    this.config = config;
    this.name = name;

    this.resources = resources;
    StandinConfig standin = config.getSource(name, StandinConfig.class);
    serviceDirectory = ServiceDirectories.fromConfig(config);
    Path directory = standin.dataDirectory();
    resources.add(DataDirectory.lock(disk, directory, config.getIdentity(standin)));
    ServerSocket serverSocket = resources.add(ServerSocketChannel.open().socket());
    bindSocket(serverSocket, standin);
    resources.add(lockControlBlock(disk));
    FullDiskRecovery.freeSpace(
        disk, directory, controlBlocks, ControlBlockDirectory.getBlockName(config, name, clock));
    DirectoryLayout layout =
        DirectoryLayout.recover(disk, standin, config.findAgentOf(name).isPresent());
    TimelineGuard.checkEmptyDirectory(config, standin, layout);
    TimelineGuard timeline = new TimelineGuard(config, standin, disk);
    RoutingGuard.updateRouting(disk, directory, layout.streams(), serviceDirectory);
    StateStore store = resources.add(layout.openStore(directory));
    timeline.checkOutputTimeline(store);
    StoredEpochKey storedKey = new StoredEpochKey(store);
    storedKey.findKey().ifPresent(key -> CommitLog.restoreEpochKey(disk, directory, key));
    WritePipeline pipeline =
        resources.add(
            new WritePipeline(
                config, name, clock, disk, controlBlocks, store, layout.createApplier(store)));
    CommitLog log = pipeline.getLog();
    timeline.awaitEvidence(log, store);
    UsageDetector usage =
        new UsageDetector(
            () -> this.config.findAgentOf(name).isPresent(),
            () -> log.isConfirmedOn(config.getTimeline()),
            log::getShippedSavedEpoch);
    ClientEvidence evidence = new ClientEvidence(config, name, clock, disk, log);
    Service service =
        resources.add(
            switch (ServiceType.fromConfig(standin)) {
              case DATABASE ->
                  new DatabaseService(
                      layout.streams(),
                      serviceDirectory,
                      store,
                      clock,
                      new OwnLogObserver(log, evidence),
                      usage);
              case QUEUE -> new QueueService(standin, store, clock, usage);
              case OBJECTS -> new ObjectService(store, new BlobFiles(disk, directory));
            });
    FrameLoop loop = resources.add(new FrameLoop("standin-io"));
    CommitThread commitThread =
        resources.add(new CommitThread(pipeline, service, loop, failure::complete));
    streams = new ServedStreams(config, name, disk, layout, log, service);
    streams.serveAdmittedStreams();
    startTask(
        "standin-admission",
        ADMISSION_INTERVAL_MS,
        () -> {
          timeline.pollConfirmation(log);
          streams.serveAdmittedStreams();
        });
    // Added before the task, so that it runs after the task has stopped.
    Closeable _ = resources.add(() -> storedKey.storeKey(log.findEpochKey()));
    startTask(
        "standin-epoch-key", EPOCH_KEY_INTERVAL_MS, () -> storedKey.storeKey(log.findEpochKey()));
    startTask(
        "standin-control-block",
        CONTROL_BLOCK_INTERVAL_MS,
        log.getControlBlock()::repairDeletedName);
    WritePacer pacer = resources.add(new WritePacer(store));
    startTask("standin-pacer", PACER_INTERVAL_MS, pacer::updateRate);
    startTask(
        "standin-collector", COLLECTOR_INTERVAL_MS, new ValueFileCollector(store)::updateOption);
    startTask("standin-compactor", COLLECTOR_INTERVAL_MS, store::compactIfDamaged);
    trimmer = new Trimmer(clock, disk, directory, log, new TrimmableStore(store));
    startTask("standin-trimmer", TRIM_INTERVAL_MS, this::trimBacklog);
    startTask(
        "standin-evidence",
        EVIDENCE_INTERVAL_MS,
        () -> {
          evidence.repairLostWritesFile();
          evidence.storeSavedEpoch();
        });
    resources.add(
        new ConnectionListener(
            serverSocket,
            new ServerContext(
                config.clusterId(),
                config.getTimeline(),
                streams.streamIndexes,
                streams.hashedCountsByStream,
                () -> this.config.sources().stream().map(SourceConfig::name).toList(),
                () -> serviceDirectory,
                service,
                loop,
                commitThread,
                log,
                evidence)));
  }

  /**
   * A copy of the cluster on the same host would otherwise replace or share this server's block.
   */
  private Closeable lockControlBlock(Disk disk) throws IOException {
    PrivateFiles.createDirectories(config.getControlDirectory());
    return disk.tryLock(config.getControlLockFile(name))
        .orElseThrow(
            () ->
                new UsageException(
                    ("another stand-in '%s' of cluster %s is running with control_directory %s;"
                         + " stop it, or give this copy of the cluster another control_directory")
                        .formatted(name, config.clusterId(), config.getControlDirectory())));
  }

  /** Locks and recovers the data directory, and returns once the server accepts requests. */
  public static StandinServer start(ClusterConfig config, String name, Clock clock, Disk disk)
      throws IOException {
    return start(
        config, name, clock, disk, new MappedControlBlockDirectory(config.getControlDirectory()));
  }

  /** Starts a server that shares {@code controlBlocks} with its agent. */
  public static StandinServer start(
      ClusterConfig config,
      String name,
      Clock clock,
      Disk disk,
      ControlBlockDirectory controlBlocks)
      throws IOException {
    ResourceStack resources = new ResourceStack();
    try {
      return new StandinServer(config, name, clock, disk, controlBlocks, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /**
   * Applies an edited configuration: appended streams, other servers' streams, the presence of an
   * agent, and {@code backlog_limit_bytes}.
   *
   * @throws UsageException without any effect, if the edit is invalid or needs a restart
   */
  public synchronized void updateConfig(ClusterConfig edited) {
    StandinConfig previous = config.getSource(name, StandinConfig.class);
    StandinConfig standin = edited.getSource(name, StandinConfig.class);

    if (edited.getTimeline() != config.getTimeline()
        || !edited.getControlDirectory().equals(config.getControlDirectory())
        || !standin.address().equals(previous.address())
        || !standin.dataDirectory().equals(previous.dataDirectory())
        || !Objects.equals(standin.retentionS(), previous.retentionS())) {
      throw new UsageException(
          "timeline, control_directory, or the address, data_directory or retention_s of"
              + " [[standin]] '"
              + name
              + "' has changed; restart that stand-in");
    }
    try {
      streams.updateConfig(edited);
    } catch (IOException e) {
      throw new UsageException(
          "cannot store the streams in "
              + standin.dataDirectory()
              + " ("
              + e
              + "); repair the disk and edit the file again",
          e);
    }

    serviceDirectory = ServiceDirectories.fromConfig(edited);
    config = edited;
  }

  /**
   * Blocks until the server has failed to commit and so acknowledges nothing more; returns the
   * cause.
   */
  public Throwable awaitFailure() {
    return failure.join();
  }

  /** Returns the bytes that count towards {@code backlog_limit_bytes}. */
  public long getBacklogBytes() {
    return trimmer.getBacklogBytes();
  }

  private void startTask(String threadName, long intervalMs, PeriodicTask.Task task) {
    resources.add(new PeriodicTask(threadName, intervalMs, task, failure::complete));
  }

  private void trimBacklog() throws IOException {
    ClusterConfig current = config;
    trimmer.trimBacklog(
        current.findAgentOf(name).isPresent(),
        current.getSource(name, StandinConfig.class).getBacklogLimitBytes());
  }

  private static void bindSocket(ServerSocket serverSocket, StandinConfig standin)
      throws IOException {
    try {
      serverSocket.setReuseAddress(true);
      serverSocket.bind(standin.address().toSocketAddress(), ACCEPT_BACKLOG);
    } catch (BindException e) {
      throw new UsageException(
          "[[standin]] '"
              + standin.name()
              + "' cannot listen on "
              + standin.address()
              + " ("
              + e.getMessage()
              + "); free that address or change it",
          e);
    }
  }

  /** Stops serving, flushes the state store and releases the data directory. */
  @Override
  public void close() throws IOException {
    resources.close();
  }
}
