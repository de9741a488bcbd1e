package io.crosscut.bench.services;

import io.crosscut.admin.Cut;
import io.crosscut.bench.hosts.AddressAllocator;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.bench.workload.client.ServiceDriver;
import io.crosscut.bench.workload.history.History;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The database, queue and object store of one test cluster. Whatever the servers are, the runner
 * names their streams {@code db/N}, {@code queue/TOPIC/N} and {@code objects/N}. Thread-safe.
 */
public interface Services extends Closeable {
  /** A running server that is no node of the configuration. */
  record Server(String name, long pid, Path dataDirectory) {}

  ServerType getType();

  /** Returns the source tables of a new cluster. */
  List<? extends SourceConfig> createSources(
      ClusterPlan plan, Path dataRoot, AddressAllocator ports) throws IOException;

  /** Returns the names of the agents of {@code source}. */
  List<String> listAgentNames(String source);

  /** Connects to the sources of {@code config}; without the client wrappers if it has no agent. */
  ServiceDriver createDriver(ClusterConfig config) throws IOException;

  /** Returns the streams of {@code config}, with the partitions that were added. */
  ServiceDirectory readDirectory(ClusterConfig config);

  /** Appends a partition, which the runner names {@code stream}, to {@code topic}. */
  void addPartition(LocalCluster cluster, String topic, String stream)
      throws IOException, InterruptedException;

  /** Returns the marker of {@code cut} by stream name, on the scale of the history's positions. */
  Map<String, Long> readMarkerPositions(Cut cut);

  /** Completes the positions of the finished {@code history} that depend on the saved cuts. */
  void resolvePositions(History history, List<Cut> cuts) throws IOException;

  /** Prepares one restore, which has the empty {@code directory} to itself. */
  RestoreDestination createDestination(Workspace workspace, Path directory)
      throws IOException, InterruptedException;

  List<Server> listServers();

  /** Returns the same servers by source, for faults. */
  default List<ServerSet> listServerSets() {
    return List.of();
  }

  /** Kills every server that is no node of the configuration, for good. */
  void destroyServers() throws IOException, InterruptedException;
}
