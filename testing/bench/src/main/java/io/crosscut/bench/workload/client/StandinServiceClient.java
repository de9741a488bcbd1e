package io.crosscut.bench.workload.client;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.standinclient.ContentSource;
import io.crosscut.standinclient.MessageBatch;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.WriteResult;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Sends each operation through the stand-ins' client library. */
record StandinServiceClient(StandinClient library) implements ServiceClient {
  private static final int MAX_BATCH_MESSAGES = 1000;

  @Override
  public CompletableFuture<Acknowledgement> putRow(int shard, String key, byte[] payload) {
    return convertReply(library.getDatabase().put(shard, key, payload));
  }

  @Override
  public CompletableFuture<Acknowledgement> deleteRow(int shard, String key) {
    return convertReply(library.getDatabase().delete(shard, key));
  }

  @Override
  public CompletableFuture<Acknowledgement> insertRows(List<Row> rows) {
    return convertReply(library.getDatabase().insertAtomically(rows));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> getRow(int shard, String key) {
    return library.getDatabase().get(shard, key);
  }

  @Override
  public CompletableFuture<Acknowledgement> putObject(int partition, String key, byte[] payload) {
    return convertReply(library.getObjectStore().put(partition, key, payload));
  }

  @Override
  public CompletableFuture<Acknowledgement> uploadObject(
      int partition, String key, ContentSource content) {
    return convertReply(library.getObjectStore().upload(partition, key, content));
  }

  @Override
  public CompletableFuture<Acknowledgement> deleteObject(int partition, String key) {
    return convertReply(library.getObjectStore().delete(partition, key));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> getObject(int partition, String key) {
    return library.getObjectStore().get(partition, key);
  }

  @Override
  public CompletableFuture<OptionalLong> downloadObject(
      int partition, String key, OutputStream output) {
    return library.getObjectStore().download(partition, key, output);
  }

  @Override
  public CompletableFuture<Acknowledgement> publishMessage(
      String topic, int partition, String key, byte[] payload) {
    return library
        .getQueue()
        .publish(topic, partition, key, payload)
        .thenApply(
            reply -> new Acknowledgement(reply.position(), reply.position(), reply.offset()));
  }

  @Override
  public CompletableFuture<List<QueueMessage>> pollMessages(
      ChainSpec.Consume source, int partition, long offset, Duration timeout) {
    return library
        .getQueue()
        .consume(source.topic(), partition, offset, MAX_BATCH_MESSAGES, timeout)
        .thenApply(MessageBatch::messages);
  }

  @Override
  public CompletableFuture<OptionalLong> fetchOffset(ChainSpec.Consume source, int partition) {
    return library.getQueue().fetchOffset(source.topic(), partition, source.group());
  }

  @Override
  public CompletableFuture<Acknowledgement> commitOffset(
      ChainSpec.Consume source, int partition, long offset) {
    return convertReply(
        library.getQueue().commitOffset(source.topic(), partition, source.group(), offset));
  }

  @Override
  public String exportToken() {
    return library.getCausalContext().exportToken();
  }

  @Override
  public void importToken(String token) {
    library.getCausalContext().importToken(token);
  }

  @Override
  public void updateDirectory(ServiceDirectory directory) {
    library.updateDirectory(directory);
  }

  @Override
  public void close() {
    library.close();
  }

  private static CompletableFuture<Acknowledgement> convertReply(
      CompletableFuture<WriteResult> reply) {
    return reply.thenApply(result -> Acknowledgement.createExact(result.position()));
  }
}
