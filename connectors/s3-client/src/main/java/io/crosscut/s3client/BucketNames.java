package io.crosscut.s3client;

import io.crosscut.externalclient.StreamIds;

/** The names and ids that clients and agents derive from a bucket's name. */
public record BucketNames(String bucket, long objectStreamId, long journalStreamId) {
  /** Derives the stream ids of {@code bucket}. */
  public BucketNames(String bucket) {
    this(
        bucket,
        StreamIds.computeStreamId("s3", bucket),
        StreamIds.computeStreamId("s3-journal", bucket));
  }

  /** Returns the Kafka topic to whose partition 0 clients publish each {@link JournalEntry}. */
  public String getJournalTopic() {
    return "crosscut-s3-journal-" + bucket;
  }

  /** Returns the Kafka topic in whose partition 0 agents record what each marker adds. */
  public String getMarkerTopic() {
    return "crosscut-s3-markers-" + bucket;
  }
}
