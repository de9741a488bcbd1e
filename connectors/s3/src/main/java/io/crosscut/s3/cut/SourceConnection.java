package io.crosscut.s3.cut;

import io.crosscut.s3.S3Config;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ValueCache;
import io.crosscut.s3.log.Journal;
import io.crosscut.s3.log.KafkaConnection;
import io.crosscut.s3.log.MarkerLog;
import io.crosscut.s3client.BucketNames;
import java.io.Closeable;
import java.io.IOException;

/** A bucket and its two topics. */
public record SourceConnection(
    S3Config config,
    BucketNames names,
    Bucket bucket,
    ValueCache values,
    KafkaConnection kafka,
    Journal journal,
    MarkerLog markers)
    implements Closeable {
  public static SourceConnection openConnection(S3Config config) throws IOException {
    BucketNames names = new BucketNames(config.bucket());
    Bucket bucket = new Bucket(config, config.getRequestTimeout());
    KafkaConnection kafka = null;
    try {
      kafka = new KafkaConnection(config);
      return new SourceConnection(
          config,
          names,
          bucket,
          new ValueCache(),
          kafka,
          new Journal(kafka, names.getJournalTopic()),
          new MarkerLog(kafka, names.getMarkerTopic()));
    } catch (IOException e) {
      bucket.close();
      if (kafka != null) {
        kafka.close();
      }
      throw e;
    }
  }

  /** Returns the server's clock in Unix seconds, and fails unless versioning is enabled. */
  public long readServerSecond() throws IOException {
    Bucket.Status status = bucket.readStatus();
    if (!status.isVersioned()) {
      throw new UnversionedBucketException(config.bucket(), status);
    }
    return status.serverSecond();
  }

  @Override
  public void close() {
    kafka.close();
    bucket.close();
  }

  /** Without versions, a marker's records could change. */
  static final class UnversionedBucketException extends IOException {
    UnversionedBucketException(String bucket, Bucket.Status status) {
      super("versioning of bucket '" + bucket + "' is " + status.describeProblem() + "; enable it");
    }
  }
}
