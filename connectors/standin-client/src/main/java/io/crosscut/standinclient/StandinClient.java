package io.crosscut.standinclient;

import io.crosscut.client.CausalContext;
import java.io.Closeable;
import java.time.Duration;

/**
 * Thread-safe clients for the database, the queue and the object store, with one causal context.
 *
 * <p>Operations never block. They are retried across reconnects and server crashes, and a write is
 * applied once. Writes to one stream are applied in call order, except uploads, which include a
 * large {@code put}, and {@code insertAtomically}. An argument beyond {@link
 * io.crosscut.standinclient.wire.Limits} causes {@link IllegalArgumentException} at once; other
 * failures complete the future with {@link StandinException}. Futures complete on a thread that
 * connections share, so their callbacks must not block.
 */
public final class StandinClient implements Closeable {
  public static final Duration DEFAULT_OUTAGE_TIMEOUT = Duration.ofMinutes(1);

  private final boolean isScope;
  private final Transport transport;
  private final DatabaseClient database;
  private final QueueClient queue;
  private final ObjectStoreClient objectStore;

  public StandinClient(ServiceDirectory directory) {
    this(directory, DEFAULT_OUTAGE_TIMEOUT);
  }

  /**
   * Creates a client, which connects to each server on first use.
   *
   * @param outageTimeout how long a server may be unreachable before its requests fail
   */
  public StandinClient(ServiceDirectory directory, Duration outageTimeout) {
    SessionPool sessions = new SessionPool(directory, outageTimeout);
    isScope = false;
    transport = new Transport(sessions, sessions.getContext());
    database = new DatabaseClient(transport);
    queue = new QueueClient(transport);
    objectStore = new ObjectStoreClient(transport);
  }

  private StandinClient(StandinClient parent) {
    isScope = true;
    transport = new Transport(parent.transport.sessions(), parent.getCausalContext().createScope());
    database = new DatabaseClient(transport);
    queue = new QueueClient(transport);
    objectStore = new ObjectStoreClient(transport, parent.objectStore);
  }

  /**
   * Returns a client for one unit of work that ends in a wait, such as a payment. It shares this
   * client's connections and order, needs no closing, and has a {@linkplain
   * CausalContext#createScope scope} as its context.
   */
  public StandinClient createScope() {
    return new StandinClient(this);
  }

  /**
   * Adopts added shards, partitions, topics and servers. Operations in progress continue, and every
   * key keeps its stream.
   *
   * @throws IllegalArgumentException if {@code extended} removes or moves a stream, or moves a key
   */
  public void updateDirectory(ServiceDirectory extended) {
    transport.sessions().updateDirectory(extended);
  }

  /** Returns the context that exports and imports this client's causal token. */
  public CausalContext getCausalContext() {
    return transport.context();
  }

  public DatabaseClient getDatabase() {
    return database;
  }

  public QueueClient getQueue() {
    return queue;
  }

  public ObjectStoreClient getObjectStore() {
    return objectStore;
  }

  /** Returns the recovery steps of two-phase commit, which database servers use. */
  public TransactionDriver getTransactionDriver() {
    return new TransactionDriver(transport);
  }

  /** Closes the connections and fails all unanswered operations. Does nothing on a scope. */
  @Override
  public void close() {
    if (!isScope) {
      objectStore.stopTransfers();
      transport.sessions().close();
    }
  }
}
