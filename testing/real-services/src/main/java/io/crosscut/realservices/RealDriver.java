package io.crosscut.realservices;

import io.crosscut.bench.workload.client.ServiceClient;
import io.crosscut.bench.workload.client.ServiceDriver;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.IOException;

/** Reaches the servers of a configuration through their official clients. */
final class RealDriver implements ServiceDriver {
  private final ServiceDirectory directory;
  private final DatabaseDriver database;
  private final QueueDriver queue;
  private final ObjectDriver objects;

  /** Uses the client wrappers if {@code config} has a backup. */
  RealDriver(ClusterConfig config, StreamLayout layout) throws IOException {
    Sources sources = Sources.fromConfig(config);
    boolean isTracked = !config.agents().isEmpty();
    directory = layout.createDirectory(config, layout.topics());
    database = new DatabaseDriver(sources.database(), isTracked);
    queue = new QueueDriver(sources.queue(), isTracked);
    objects = new ObjectDriver(sources.objects(), isTracked);
  }

  @Override
  public ServiceDirectory getDirectory() {
    return directory;
  }

  @Override
  public ServiceClient createClient(ServiceDirectory currentDirectory) {
    return new RealClient(database, queue, objects);
  }

  @Override
  public String getCommitStream(String partitionStream, String group) {
    return StreamLayout.formatCommitStream(partitionStream, group);
  }

  @Override
  public boolean isExternal() {
    return true;
  }

  @Override
  public void close() {
    database.close();
    queue.close();
    objects.close();
  }
}
