package io.crosscut.standins;

import io.crosscut.core.UsageException;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig.StandinConfig;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Disk;
import io.crosscut.core.storage.DataDirectory;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standins.log.ControlBlockDirectory;
import io.crosscut.standins.log.MappedControlBlockDirectory;
import io.crosscut.standins.server.CommitThread;
import io.crosscut.standins.server.ConnectionListener;
import io.crosscut.standins.server.ServerContext;
import io.crosscut.standins.server.WritePipeline;
import io.crosscut.standins.service.DatabaseService;
import io.crosscut.standins.service.ObjectService;
import io.crosscut.standins.service.QueueService;
import io.crosscut.standins.service.Service;
import io.crosscut.standins.store.BlobFiles;
import io.crosscut.standins.store.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A running server for the streams of one {@code [[standin]]} table. */
public final class StandinServer implements Closeable {
  private static final int ACCEPT_BACKLOG = 1024;

  private final ResourceStack resources = new ResourceStack();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  private StandinServer() {}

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
    StandinServer server = new StandinServer();
    try {
      server.openResources(config, config.getStandin(name), clock, disk, controlBlocks);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  /**
   * Blocks until the server has failed to commit and so acknowledges nothing more; returns the
   * cause.
   */
  public Throwable awaitFailure() {
    return failure.join();
  }

  private void openResources(
      ClusterConfig config,
      StandinConfig standin,
      Clock clock,
      Disk disk,
      ControlBlockDirectory controlBlocks)
      throws IOException {
    ServiceDirectory serviceDirectory = ServiceDirectories.fromConfig(config);
    Path directory = standin.dataDirectory();
    resources.add(DataDirectory.lock(disk, directory, config.getIdentity(standin)));
    ServerSocket serverSocket = resources.add(new ServerSocket());
    bindSocket(serverSocket, standin);
    StateStore store = resources.add(DirectoryLayout.update(disk, standin).openStore(directory));
    WritePipeline pipeline =
        resources.add(new WritePipeline(config, standin.name(), clock, disk, controlBlocks, store));
    Service service =
        resources.add(
            switch (ServiceType.of(standin)) {
              case DATABASE ->
                  new DatabaseService(
                      standin.streams(), serviceDirectory, store, clock, pipeline::readClock);
              case QUEUE -> new QueueService(standin, store, clock);
              case OBJECTS -> new ObjectService(store, new BlobFiles(disk, directory));
            });
    CommitThread commitThread =
        resources.add(new CommitThread(pipeline, service, failure::complete));
    Map<String, Integer> streamIndexes = new HashMap<>();
    standin.streams().forEach(stream -> streamIndexes.put(stream, streamIndexes.size()));
    resources.add(
        new ConnectionListener(
            serverSocket,
            new ServerContext(
                config.clusterId(),
                config.getTimeline(),
                streamIndexes,
                service,
                commitThread,
                pipeline::readClock)));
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
