package io.crosscut.bench.workload.client;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.standinclient.ContentSource;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The operations of one client process, which share one causal token. No call blocks, and none
 * fails because a server is unreachable: it waits, and is applied once. Thread-safe.
 */
public interface ServiceClient extends AutoCloseable {
  CompletableFuture<Acknowledgement> putRow(int shard, String key, byte[] payload);

  CompletableFuture<Acknowledgement> deleteRow(int shard, String key);

  /** Inserts all rows or none. The position is in the stream of the first row's shard. */
  CompletableFuture<Acknowledgement> insertRows(List<Row> rows);

  CompletableFuture<Optional<byte[]>> getRow(int shard, String key);

  CompletableFuture<Acknowledgement> putObject(int partition, String key, byte[] payload);

  /** Streams an object. A failure of {@code content} aborts the upload, and is the cause. */
  CompletableFuture<Acknowledgement> uploadObject(int partition, String key, ContentSource content);

  CompletableFuture<Acknowledgement> deleteObject(int partition, String key);

  CompletableFuture<Optional<byte[]>> getObject(int partition, String key);

  /** Streams an object to {@code output}, and returns its size if it exists. */
  CompletableFuture<OptionalLong> downloadObject(int partition, String key, OutputStream output);

  CompletableFuture<Acknowledgement> publishMessage(
      String topic, int partition, String key, byte[] payload);

  /** Returns the messages from {@code offset} on; none if none arrives within {@code timeout}. */
  CompletableFuture<List<QueueMessage>> pollMessages(
      ChainSpec.Consume source, int partition, long offset, Duration timeout);

  CompletableFuture<OptionalLong> fetchOffset(ChainSpec.Consume source, int partition);

  /** The position is in {@link ServiceDriver#getCommitStream}. */
  CompletableFuture<Acknowledgement> commitOffset(
      ChainSpec.Consume source, int partition, long offset);

  String exportToken();

  void importToken(String token);

  /** Starts to use the partitions that {@code directory} adds. */
  void updateDirectory(ServiceDirectory directory);

  /** Fails the unanswered operations, which the servers may still apply. */
  @Override
  void close();
}
