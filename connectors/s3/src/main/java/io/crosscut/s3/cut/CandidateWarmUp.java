package io.crosscut.s3.cut;

import io.crosscut.s3.bucket.ValueCache;
import io.crosscut.s3.log.TopicFollower;
import io.crosscut.s3client.JournalEntry;
import io.crosscut.s3client.VersionReference;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the next journaled objects and discards them. A candidate has then loaded the code of
 * both clients before it takes over. See journal/real-services-latency.md.
 */
public final class CandidateWarmUp implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CandidateWarmUp.class);
  private static final int DOWNLOAD_COUNT = 100;

  private final SourceConnection connection;
  private final AtomicInteger remainingCount = new AtomicInteger(DOWNLOAD_COUNT);
  private final TopicFollower follower;

  public CandidateWarmUp(SourceConnection connection) {
    this.connection = connection;
    follower = connection.journal().followEntries(this::downloadVersion);
  }

  @Override
  public void close() {
    follower.close();
  }

  private void downloadVersion(JournalEntry entry) {
    if (entry.kind() != JournalEntry.Kind.WRITE || entry.items().isEmpty()) {
      return;
    }
    if (remainingCount.getAndDecrement() > 0) {
      VersionReference.parseItemId(entry.items().getFirst()).ifPresent(this::sendRequests);
    } else {
      close();
    }
  }

  private void sendRequests(VersionReference version) {
    try {
      var _ = connection.bucket().downloadNewest(version.key(), new ValueCache());
      var _ = connection.bucket().hasVersion(version.key(), version.versionId());
    } catch (IOException e) {
      // The writer sends the same requests, and reports their failures.
      LOGGER.debug("cannot download '{}' for the warm-up", version.key(), e);
    }
  }
}
