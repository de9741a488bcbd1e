package io.crosscut.bench.local;

import io.crosscut.admin.process.Launcher;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.services.RealServicesProvider;
import io.crosscut.bench.services.ServerType;
import io.crosscut.bench.services.Services;
import io.crosscut.bench.services.StandinServices;
import io.crosscut.platform.ResourceStack;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The directory and the processes of one run. Closing it, SIGINT and SIGTERM all kill the processes
 * and delete their data. In a directory that the user named, the configuration and the logs stay.
 */
public final class Workspace implements Closeable {
  private static final String RESTORE_DIRECTORY = "restores";

  private final Path directory;
  private final boolean temporary;
  private final Launcher launcher = new Launcher(Launcher.Lifetime.ATTACHED);
  private final Set<LocalCluster> clusters = new HashSet<>();
  private final ResourceStack servers = new ResourceStack();
  private final Thread shutdownHook = new Thread(this::cleanUpAtShutdown, "workspace-cleanup");
  private boolean closed;

  /** Uses {@code namedDirectory}, or a new temporary directory if that is null. */
  public Workspace(@Nullable Path namedDirectory) throws IOException {
    temporary = namedDirectory == null;
    if (namedDirectory == null) {
      directory = Files.createTempDirectory("crosscut-");
    } else {
      Directories.requireUnused(namedDirectory);
      directory = Files.createDirectories(namedDirectory.toAbsolutePath().normalize());
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public Launcher getLauncher() {
    return launcher;
  }

  public LocalCluster createCluster(ClusterPlan plan, boolean withBackup) throws IOException {
    return createCluster(plan, withBackup, Placement.LOCAL, new StandinServices());
  }

  /** Starts the servers of {@code type} that are no nodes of the cluster. */
  public synchronized Services startServices(ServerType type, ClusterPlan plan)
      throws IOException, InterruptedException {
    requireOpen();
    return type == ServerType.STANDIN
        ? new StandinServices()
        : registerServers(
            RealServicesProvider.loadProvider()
                .startServices(directory.resolve(LocalCluster.DATA_DIRECTORY), plan));
  }

  /** Makes the cleanup close {@code resource} before it deletes the data. */
  public synchronized <T extends Closeable> T registerServers(T resource) throws IOException {
    requireOpen();
    return servers.add(resource);
  }

  public synchronized LocalCluster createCluster(
      ClusterPlan plan, boolean withBackup, Placement placement, Services services)
      throws IOException {
    requireOpen();
    boolean withCertificates = withBackup && placement.tlsDirectory() == null;
    LocalCluster cluster =
        registerCluster(
            LocalCluster.create(
                directory, plan, withBackup, withCertificates, launcher, placement, services));
    // The runs of one hosts file share a cluster id, and one that was killed has left its blocks.
    cluster.deleteControlBlocks();
    return cluster;
  }

  /** Returns a new empty directory for one restore. */
  public synchronized Path createRestoreDirectory() throws IOException {
    requireOpen();
    return Files.createTempDirectory(
        Files.createDirectories(directory.resolve(RESTORE_DIRECTORY)), "restore-");
  }

  /** Opens the cluster that a restore has written into {@code outputDirectory}. */
  public synchronized LocalCluster openRestoredCluster(Path outputDirectory) throws IOException {
    requireOpen();
    return registerCluster(LocalCluster.open(outputDirectory, launcher));
  }

  /** Kills the nodes of {@code cluster} and deletes its control blocks. */
  public synchronized void discardCluster(LocalCluster cluster)
      throws IOException, InterruptedException {
    if (clusters.remove(cluster)) {
      try (cluster) {
        cluster.killNodes(cluster.listNodes());
        cluster.deleteControlBlocks();
      }
    }
  }

  /**
   * Does not return once the JVM is shutting down, so that killed nodes are not reported as errors.
   */
  @Override
  public void close() throws IOException {
    cleanUp();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shutdownInProgress) {
      while (true) {
        LockSupport.park();
      }
    }
  }

  private LocalCluster registerCluster(LocalCluster cluster) {
    clusters.add(cluster);
    return cluster;
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException("the run in " + directory + " is stopping");
    }
  }

  private synchronized void cleanUp() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    launcher.close();
    servers.close();
    for (LocalCluster cluster : clusters) {
      try (cluster) {
        cluster.deleteControlBlocks();
      }
    }
    Directories.deleteRecursively(directory.resolve(LocalCluster.DATA_DIRECTORY));
    Directories.deleteRecursively(directory.resolve(RESTORE_DIRECTORY));
    if (temporary) {
      Directories.deleteRecursively(directory);
    }
  }

  private void cleanUpAtShutdown() {
    try {
      cleanUp();
    } catch (IOException e) {
      System.err.println("crosscut: cannot clean up " + directory + ": " + e);
    }
  }
}
