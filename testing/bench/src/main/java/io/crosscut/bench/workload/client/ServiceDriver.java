package io.crosscut.bench.workload.client;

import io.crosscut.standinclient.ServiceDirectory;

/** How the load generator reaches a database, a queue and an object store. Thread-safe. */
public interface ServiceDriver extends AutoCloseable {
  /** Returns the workload's streams, as they were when the driver was created. */
  ServiceDirectory getDirectory();

  /** Creates a client with an empty token. */
  ServiceClient createClient(ServiceDirectory directory);

  /** Returns the stream in whose order the offsets of {@code group} in a partition are stored. */
  String getCommitStream(String partitionStream, String group);

  /** See {@link io.crosscut.bench.workload.history.History#isExternal}. */
  boolean isExternal();

  /** Releases what the clients share. */
  @Override
  void close();
}
