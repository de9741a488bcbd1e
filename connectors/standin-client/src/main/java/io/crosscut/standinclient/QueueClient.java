package io.crosscut.standinclient;

import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Operation;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The partitioned message queue. Offsets of a partition count from 0 without gaps. */
public final class QueueClient {
  private final Transport transport;

  QueueClient(Transport transport) {
    this.transport = transport;
  }

  public int getPartitionCount(String topic) {
    return transport.getDirectory().getTopicStreams(topic).size();
  }

  /** Returns the partition that {@code key} routes to. */
  public int getPartition(String topic, String key) {
    return transport.getDirectory().routeKey(key, transport.getDirectory().getTopicStreams(topic));
  }

  public String getStream(String topic, int partition) {
    return ServiceDirectory.selectStream(
        transport.getDirectory().getTopicStreams(topic), partition);
  }

  public CompletableFuture<PublishResult> publish(String topic, String key, byte[] value) {
    return publish(topic, getPartition(topic, key), key, value);
  }

  public CompletableFuture<PublishResult> publish(
      String topic, int partition, String key, byte[] value) {
    String stream = getStream(topic, partition);
    return transport.sendRequest(
        Operation.PUBLISH,
        stream,
        arguments -> arguments.writeKey(key).writeValue(value),
        reply -> new PublishResult(stream, reply.readLong(), partition, reply.readLong()));
  }

  /**
   * Reads up to {@code maxCount} messages from {@code offset}, or from the oldest retained message
   * if that is later. If there is none, waits up to {@code timeout} for one.
   */
  public CompletableFuture<MessageBatch> consume(
      String topic, int partition, long offset, int maxCount, Duration timeout) {
    Limits.checkRange("offset", offset, 0, Long.MAX_VALUE);
    Limits.checkRange("maxCount", maxCount, 1, Limits.MAX_PAGE_ENTRIES);
    Limits.checkRange("timeout in ms", timeout.toMillis(), 0, Limits.MAX_POLL_TIMEOUT_MS);
    return transport.sendRequest(
        Operation.CONSUME,
        getStream(topic, partition),
        arguments ->
            arguments.writeLong(offset).writeInt(maxCount).writeInt((int) timeout.toMillis()),
        reply ->
            new MessageBatch(
                reply.readList(
                    () -> new QueueMessage(reply.readLong(), reply.readKey(), reply.readValue())),
                reply.readLong(),
                reply.readLong()));
  }

  /** Stores the offset of the next message that {@code group} must process. */
  public CompletableFuture<WriteResult> commitOffset(
      String topic, int partition, String group, long nextOffset) {
    return transport.sendWrite(
        Operation.COMMIT_OFFSET,
        getStream(topic, partition),
        arguments -> arguments.writeKey(group).writeLong(nextOffset));
  }

  /** Returns the offset that {@code group} committed last; empty if it has committed none. */
  public CompletableFuture<OptionalLong> fetchOffset(String topic, int partition, String group) {
    return transport.sendRequest(
        Operation.FETCH_OFFSET,
        getStream(topic, partition),
        arguments -> arguments.writeKey(group),
        reply -> reply.readBoolean() ? OptionalLong.of(reply.readLong()) : OptionalLong.empty());
  }
}
