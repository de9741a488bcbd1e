package io.crosscut.realservices;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.client.Acknowledgement;
import io.crosscut.bench.workload.client.ServiceClient;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.standinclient.ContentSource;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** One client process: its own {@link DependencyContext}, on the drivers that all clients share. */
final class RealClient implements ServiceClient {
  private final DependencyContext context = new DependencyContext();
  private final Set<Runnable> cancellations = ConcurrentHashMap.newKeySet();
  private final DatabaseDriver database;
  private final QueueDriver queue;
  private final ObjectDriver objects;
  private volatile boolean isClosed;

  RealClient(DatabaseDriver database, QueueDriver queue, ObjectDriver objects) {
    this.database = database;
    this.queue = queue;
    this.objects = objects;
  }

  @Override
  public CompletableFuture<Acknowledgement> putRow(int shard, String key, byte[] payload) {
    return insertRows(List.of(new Row(shard, key, payload)));
  }

  @Override
  public CompletableFuture<Acknowledgement> deleteRow(int shard, String key) {
    return startRequest(
        () -> database.writeRows(context, new int[] {shard}, new String[] {key}, new byte[1][]));
  }

  @Override
  public CompletableFuture<Acknowledgement> insertRows(List<Row> rows) {
    return startRequest(
        () ->
            database.writeRows(
                context,
                rows.stream().mapToInt(Row::shard).toArray(),
                rows.stream().map(Row::key).toArray(String[]::new),
                rows.stream().map(Row::value).toArray(byte[][]::new)));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> getRow(int shard, String key) {
    return startRequest(() -> database.getRow(context, shard, key));
  }

  @Override
  public CompletableFuture<Acknowledgement> putObject(int partition, String key, byte[] payload) {
    return startRequest(
        () -> objects.putObject(context, ObjectDriver.formatKey(partition, key), payload));
  }

  @Override
  public CompletableFuture<Acknowledgement> uploadObject(
      int partition, String key, ContentSource content) {
    return startRequest(
        () -> objects.uploadObject(context, ObjectDriver.formatKey(partition, key), content));
  }

  @Override
  public CompletableFuture<Acknowledgement> deleteObject(int partition, String key) {
    return startRequest(
        () -> objects.deleteObject(context, ObjectDriver.formatKey(partition, key)));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> getObject(int partition, String key) {
    return startRequest(() -> objects.getObject(context, ObjectDriver.formatKey(partition, key)));
  }

  @Override
  public CompletableFuture<OptionalLong> downloadObject(
      int partition, String key, OutputStream output) {
    return startRequest(
        () -> objects.downloadObject(context, ObjectDriver.formatKey(partition, key), output));
  }

  @Override
  public CompletableFuture<Acknowledgement> publishMessage(
      String topic, int partition, String key, byte[] payload) {
    return startRequest(() -> queue.publishMessage(context, topic, partition, key, payload));
  }

  @Override
  public CompletableFuture<List<QueueMessage>> pollMessages(
      ChainSpec.Consume source, int partition, long offset, Duration timeout) {
    return startRequest(() -> queue.pollMessages(context, source, partition, offset, timeout));
  }

  @Override
  public CompletableFuture<OptionalLong> fetchOffset(ChainSpec.Consume source, int partition) {
    return startRequest(() -> queue.fetchOffset(context, source, partition));
  }

  @Override
  public CompletableFuture<Acknowledgement> commitOffset(
      ChainSpec.Consume source, int partition, long offset) {
    return startRequest(() -> queue.commitOffset(context, source, partition, offset));
  }

  @Override
  public String exportToken() {
    return context.exportToken();
  }

  @Override
  public void importToken(String token) {
    context.importToken(token);
  }

  /** Kafka's clients learn of new partitions from the brokers. */
  @Override
  public void updateDirectory(ServiceDirectory directory) {}

  @Override
  public void close() {
    isClosed = true;
    cancellations.forEach(Runnable::run);
  }

  private <T> CompletableFuture<T> startRequest(Supplier<CompletableFuture<T>> sender) {
    if (isClosed) {
      return CompletableFuture.failedFuture(new CancellationException());
    }
    CompletableFuture<T> request = sender.get();
    Runnable cancellation = () -> request.cancel(false);
    cancellations.add(cancellation);
    Future<?> _ = request.whenComplete((_, _) -> cancellations.remove(cancellation));
    if (isClosed) {
      request.cancel(false);
    }
    return request;
  }
}
