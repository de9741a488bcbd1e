package io.crosscut.s3.log;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.TopicReader.Batch;
import io.crosscut.s3.log.TopicReader.TopicRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.producer.RecordMetadata;

/** The marker topic, with a cache from which an agent that is caught up reads. Thread-safe. */
public final class MarkerLog {
  private static final long MAX_CACHE_BYTES = 32 << 20;

  /** A cache miss also reads the neighbours, because readers walk paths in both directions. */
  private static final int BLOCK_RECORD_COUNT = 64;

  private final KafkaConnection kafka;
  private final String topic;
  private final TopicReader reader;

  /** Values by offset, from the least recently used. */
  private final SequencedMap<Long, byte[]> cache = new LinkedHashMap<>(16, 0.75f, true);

  private long cacheBytes;

  /** The offset that the next node gets unless another process appends one; -1 if unknown. */
  private volatile long predictedOffset = -1;

  public MarkerLog(KafkaConnection kafka, String topic) throws IOException {
    this.kafka = kafka;
    this.topic = topic;
    reader = kafka.openReader(topic);
  }

  public Link appendNode(MarkerNode node) throws IOException {
    byte[] value = node.encodeNode();
    return awaitAppend(value, kafka.sendRecord(topic, value));
  }

  /**
   * Appends a path from {@code parent}, and returns its end. All nodes are sent at once, with the
   * predicted offsets of their parents. Nothing refers to those after a wrong prediction, which are
   * appended again one at a time.
   *
   * @param factories each creates a node from its parent
   */
  public Link appendPath(Link parent, List<Function<Link, MarkerNode>> factories)
      throws IOException {
    long firstOffset = predictedOffset;
    List<byte[]> values = new ArrayList<>();
    List<Future<RecordMetadata>> replies = new ArrayList<>();
    Link link = parent;
    for (int index = 0; firstOffset >= 0 && index < factories.size(); index++) {
      byte[] value = factories.get(index).apply(link).encodeNode();
      values.add(value);
      replies.add(kafka.sendRecord(topic, value));
      link = new Link(firstOffset + index, computeHash(value));
    }
    link = parent;
    boolean isPredicted = firstOffset >= 0;
    for (int index = 0; index < factories.size(); index++) {
      link =
          isPredicted
              ? awaitAppend(values.get(index), replies.get(index))
              : appendNode(factories.get(index).apply(link));
      isPredicted &= link.offset() == firstOffset + index;
    }
    return link;
  }

  /** Throws {@link SourceTrimmedException} if the topic has no such node. */
  public MarkerNode readNode(Link link) throws IOException {
    byte[] value = readValue(link.offset());
    if (computeHash(value) != link.hash()) {
      // The cached value may be from before the topic was truncated or created again.
      value = fetchValue(link.offset());
    }
    if (computeHash(value) != link.hash()) {
      throw reader.describeLoss(link.offset());
    }
    return MarkerNode.decodeNode(value);
  }

  /** Reads a node whose link an earlier call has verified. */
  public MarkerNode readNode(long offset) throws IOException {
    return MarkerNode.decodeNode(readValue(offset));
  }

  /** Returns the newest record, of any branch; empty if the topic has none that is a node. */
  public Optional<MarkerNode> readLastNode() throws IOException {
    long endOffset = reader.readEndOffset();
    try {
      return endOffset == 0
          ? Optional.empty()
          : Optional.of(MarkerNode.decodeNode(fetchValue(endOffset - 1)));
    } catch (SourceTrimmedException | CorruptDataException e) {
      return Optional.empty();
    }
  }

  /** Returns the first node whose parent is {@code parent}. */
  public Optional<Link> findFirstChild(Link parent) throws IOException {
    long endOffset = reader.readEndOffset();
    for (long offset = parent.offset() + 1; offset < endOffset; ) {
      Batch batch = reader.readBatch(offset, endOffset);
      for (TopicRecord record : batch.records()) {
        if (parent.equals(MarkerNode.decodeNode(record.value()).parent())) {
          return Optional.of(new Link(record.offset(), computeHash(record.value())));
        }
      }
      offset = batch.endOffset();
    }
    return Optional.empty();
  }

  /** Returns the nodes after {@code start} up to {@code end}, which must descend from it. */
  public Deque<Link> findPath(Link start, Link end) throws IOException {
    Deque<Link> path = new ArrayDeque<>();
    Link link = end;
    while (link != null && link.offset() > start.offset()) {
      path.addFirst(link);
      link = readNode(link).parent();
    }
    if (!start.equals(link)) {
      throw new IOException(
          "the marker at offset %d of topic '%s' does not descend from the one at offset %d"
              .formatted(end.offset(), topic, start.offset()));
    }
    return path;
  }

  private Link awaitAppend(byte[] value, Future<RecordMetadata> reply) throws IOException {
    predictedOffset = -1;
    long offset = kafka.awaitReply("write to topic '" + topic + "'", reply).offset();
    predictedOffset = offset + 1;
    cacheValue(offset, value);
    return new Link(offset, computeHash(value));
  }

  private byte[] readValue(long offset) throws IOException {
    byte[] value;
    synchronized (this) {
      value = cache.get(offset);
    }
    return value == null ? fetchValue(offset) : value;
  }

  private byte[] fetchValue(long offset) throws IOException {
    long blockStart = offset - offset % BLOCK_RECORD_COUNT;
    long nextOffset = Math.max(blockStart, reader.readStartOffset());
    long endOffset = Math.min(blockStart + BLOCK_RECORD_COUNT, reader.readEndOffset());
    byte[] result = null;
    while (nextOffset < endOffset) {
      Batch batch = reader.readBatch(nextOffset, endOffset);
      for (TopicRecord record : batch.records()) {
        cacheValue(record.offset(), record.value());
        if (record.offset() == offset) {
          result = record.value();
        }
      }
      nextOffset = batch.endOffset();
    }
    if (result == null) {
      throw reader.describeLoss(offset);
    }
    return result;
  }

  private synchronized void cacheValue(long offset, byte[] value) {
    byte[] replaced = cache.put(offset, value);
    cacheBytes += value.length - (replaced == null ? 0 : replaced.length);
    while (cacheBytes > MAX_CACHE_BYTES) {
      cacheBytes -= cache.pollFirstEntry().getValue().length;
    }
  }

  private static long computeHash(byte[] value) {
    return Hashes.computeHash(value, 0, value.length);
  }
}
