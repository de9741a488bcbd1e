package io.crosscut.s3.cut;

import io.crosscut.platform.codec.Hashes;
import io.crosscut.s3.S3Config;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ValueCache;
import io.crosscut.s3.log.Journal;
import io.crosscut.s3.log.KafkaConnection;
import io.crosscut.s3.log.MarkerLog;
import io.crosscut.s3client.BucketNames;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Properties;

/**
 * A bucket and its two topics.
 *
 * @param filesHash of the files that the clients read only when they are created
 */
public record SourceConnection(
    S3Config config,
    BucketNames names,
    Bucket bucket,
    ValueCache values,
    KafkaConnection kafka,
    Journal journal,
    MarkerLog markers,
    long filesHash)
    implements Closeable {
  public static SourceConnection openConnection(S3Config config) throws IOException {
    BucketNames names = new BucketNames(config.bucket());
    long filesHash = hashFiles(config);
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
          new MarkerLog(kafka, names.getMarkerTopic()),
          filesHash);
    } catch (IOException e) {
      bucket.close();
      if (kafka != null) {
        kafka.close();
      }
      throw e;
    }
  }

  /** Returns whether a new connection would have the same certificates and Kafka settings. */
  public boolean hasCurrentFiles() throws IOException {
    return hashFiles(config) == filesHash;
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

  private static long hashFiles(S3Config config) throws IOException {
    Properties properties = KafkaConnection.readProperties(config);
    long hash = 0;
    for (Path file :
        Arrays.asList(
            config.caFile(),
            config.journalPropertiesFile(),
            Path.of(properties.getProperty("ssl.truststore.location", "").trim()),
            Path.of(properties.getProperty("ssl.keystore.location", "").trim()))) {
      // The client that needs an unreadable file reports it.
      if (file != null && Files.isRegularFile(file) && Files.isReadable(file)) {
        byte[] bytes = Files.readAllBytes(file);
        hash = Hashes.extendChain(hash, Hashes.computeHash(bytes, 0, bytes.length));
      }
    }
    return hash;
  }

  /** Without versions, a marker's records could change. */
  static final class UnversionedBucketException extends IOException {
    UnversionedBucketException(String bucket, Bucket.Status status) {
      super("versioning of bucket '" + bucket + "' is " + status.describeProblem() + "; enable it");
    }
  }
}
