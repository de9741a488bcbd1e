package io.crosscut.s3.log;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.s3.log.TopicReader.Batch;
import io.crosscut.s3.log.TopicReader.TopicRecord;
import io.crosscut.s3client.JournalEntry;
import io.crosscut.s3client.MetadataToken;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The topic to which a bucket's clients publish. For one thread. */
public final class Journal {
  /** Returns whether the reading continues. */
  public interface EntryConsumer {
    boolean acceptEntry(JournalEntry entry, long nextOffset) throws IOException;
  }

  /** Any client can publish a record that is no entry. It counts as one untracked write. */
  private static final JournalEntry INVALID_ENTRY =
      new JournalEntry(JournalEntry.Kind.INTENT, MetadataToken.UNKNOWN, List.of());

  private final KafkaConnection kafka;
  private final String topic;
  private final TopicReader reader;
  private long lastEndOffset = -1;
  private long endReadAtNanos;
  private long journalId;

  public Journal(KafkaConnection kafka, String topic) throws IOException {
    this.kafka = kafka;
    this.topic = topic;
    reader = kafka.openReader(topic);
  }

  /**
   * Returns a number that changes when the topic is created again, as of the last {@link
   * #readEndOffset}.
   */
  public long getJournalId() {
    return journalId;
  }

  public long readEndOffset() throws IOException {
    long startNanos = System.nanoTime();
    PartitionLeader.Answer end = reader.readEnd();
    if (!end.isConfirmed()) {
      // With min.insync.replicas of 2, that broker accepts no entry, but a successor would.
      throw new IOException(
          "topic '%s' has only one in-sync replica, broker %d; start its other brokers"
              .formatted(topic, end.broker().id()));
    }
    lastEndOffset = end.offset();
    journalId = end.topicId();
    endReadAtNanos = startNanos;
    return lastEndOffset;
  }

  /** Repeats the result of {@link #readEndOffset} if that is less than {@code maxAge} old. */
  public long readRecentEndOffset(Duration maxAge) throws IOException {
    return lastEndOffset >= 0 && System.nanoTime() - endReadAtNanos < maxAge.toNanos()
        ? lastEndOffset
        : readEndOffset();
  }

  /** Throws {@link SourceTrimmedException} unless the journal continues {@code progress}. */
  public long readEndOffset(MarkerNode.Progress progress) throws IOException {
    long endOffset = readEndOffset();
    if (journalId != progress.journalId()) {
      throw new SourceTrimmedException("topic '" + topic + "' was deleted and created again");
    }
    if (endOffset < progress.journalOffset()) {
      throw reader.describeLoss(endOffset);
    }
    return endOffset;
  }

  /** Passes entries to {@code listener} as they are published; see {@link TopicFollower}. */
  public TopicFollower followEntries(Consumer<JournalEntry> listener) {
    return new TopicFollower(
        kafka, topic, value -> JournalEntry.decodeEntry(value).ifPresent(listener));
  }

  /**
   * Passes the entries from {@code startOffset} to {@code consumer}, with the offset after each.
   * Returns {@code endOffset}, or the offset after the entry for which {@code consumer} returned
   * false.
   */
  public long readEntries(long startOffset, long endOffset, EntryConsumer consumer)
      throws IOException {
    for (long offset = startOffset; offset < endOffset; ) {
      Batch batch = reader.readBatch(offset, endOffset);
      for (TopicRecord record : batch.records()) {
        JournalEntry entry = JournalEntry.decodeEntry(record.value()).orElse(INVALID_ENTRY);
        if (!consumer.acceptEntry(entry, record.offset() + 1)) {
          return record.offset() + 1;
        }
      }
      offset = batch.endOffset();
    }
    return endOffset;
  }
}
