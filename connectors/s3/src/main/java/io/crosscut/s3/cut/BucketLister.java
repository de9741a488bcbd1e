package io.crosscut.s3.cut;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.Retries.Attempt;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3.cut.SourceConnection.UnversionedBucketException;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Listing;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists all versions again and again on its own thread, at a bounded rate (anti-entropy). It finds
 * the versions that no journal entry names, and detects versions that the bucket has lost.
 */
final class BucketLister implements AutoCloseable {
  /** What the lister passes to the source's thread, in order. */
  sealed interface Event {}

  record VersionFound(ObjectVersion version) implements Event {}

  /** Follows the versions that the pass has found. */
  record PassCompleted(long passNumber, Listing listing, @Nullable ObjectVersion newestVersion)
      implements Event {}

  private static final Logger LOGGER = LoggerFactory.getLogger(BucketLister.class);
  private static final int MAX_QUEUED_EVENT_COUNT = 10_000;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final SourceConnection connection;
  private final VersionIndex index;
  private final UnversionedWrites unversionedWrites;
  private final HiddenVersions hiddenVersions;
  private final BlockingQueue<Event> events = new ArrayBlockingQueue<>(MAX_QUEUED_EVENT_COUNT);
  private final Semaphore passRequests = new Semaphore(0);
  private final Semaphore passCommits = new Semaphore(0);
  private final CountDownLatch firstEpoch = new CountDownLatch(1);
  private final AtomicLong startedPassCount = new AtomicLong();
  private final Thread thread;
  private volatile long endedEpoch;
  private volatile long requestedPassNumber;
  private volatile @Nullable IOException failure;
  private volatile boolean isClosed;

  /** Only the lister's thread uses this. */
  private long completedPassNumber;

  BucketLister(
      SourceConnection connection,
      VersionIndex index,
      UnversionedWrites unversionedWrites,
      Link start,
      Listing listing) {
    this.unversionedWrites = unversionedWrites;
    this.connection = connection;
    this.index = index;
    hiddenVersions = new HiddenVersions(connection.bucket(), index);
    index.startLoading();
    thread =
        Thread.ofPlatform()
            .name("s3-lister-" + connection.config().name())
            .daemon()
            .start(() -> runPasses(start, listing));
  }

  /**
   * Records that epoch {@code epoch + 1} has opened, and so precedes every later pass. The first
   * pass waits for this.
   */
  void recordEndedEpoch(long epoch) {
    endedEpoch = epoch;
    firstEpoch.countDown();
  }

  /**
   * Returns the number of a pass that starts after this call. No cut is saved until it ends, so it
   * replaces a running pass, and is not paced.
   */
  long requestPass() {
    long passNumber = startedPassCount.get() + 1;
    requestedPassNumber = passNumber;
    passRequests.release();
    return passNumber;
  }

  void drainEvents(List<Event> destination, int maxCount) {
    events.drainTo(destination, maxCount);
  }

  /** Lets the next pass start, after a marker has included a {@link PassCompleted}. */
  void confirmPass() {
    passCommits.release();
  }

  /** Throws a failure that forbids further markers. An unreachable server does not. */
  void checkBucket() throws IOException {
    IOException current = failure;
    if (current instanceof SourceDivergedException
        || current instanceof SourceTrimmedException
        || current instanceof UnversionedBucketException
        || (current != null && !thread.isAlive())) {
      throw current;
    }
  }

  /** Throws the failure of the last request, if it has failed. */
  void checkProgress() throws IOException {
    IOException current = failure;
    if (current != null) {
      throw current;
    }
  }

  boolean hasCrashed() {
    return !thread.isAlive()
        && !(failure instanceof SourceDivergedException
            || failure instanceof SourceTrimmedException);
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }

  private void runPasses(Link start, Listing startListing) {
    try {
      repeatUntilSuccess(() -> loadRecentVersions(start));
      index.recordLoaded(Long.MIN_VALUE);
      firstEpoch.await();
      Listing listing = startListing;
      while (true) {
        PassCompleted pass;
        try {
          pass = runPass(listing);
        } catch (SourceDivergedException unconfirmed) {
          // A listing is not atomic, so one pass is not enough evidence to stop the backup.
          LOGGER.warn("{}; listing again", unconfirmed.getMessage());
          pass = runPass(listing);
        }
        completedPassNumber = pass.passNumber();
        events.put(pass);
        passCommits.acquire();
        listing = pass.listing();
        var _ =
            passRequests.tryAcquire(
                connection.config().getListingInterval().toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (SourceDivergedException | SourceTrimmedException e) {
      failure = e;
    } catch (InterruptedException e) {
      failure = new IOException("the listing was stopped", e);
    } catch (RuntimeException e) {
      failure = new IOException("the listing has failed: " + e, e);
    }
  }

  /** Fills the index from the marker topic, so that a takeover does not ship versions twice. */
  private boolean loadRecentVersions(Link start) throws IOException {
    try {
      for (Link link = start; link != null; ) {
        MarkerNode node = connection.markers().readNode(link);
        node.entries().forEach(entry -> index.addVersion(entry.version()));
        index.recordLoaded(node.progress().maxSecond());
        link = index.isListed(node.progress().maxSecond()) ? null : node.parent();
      }
      return true;
    } catch (SourceTrimmedException expired) {
      return false;
    }
  }

  private PassCompleted runPass(Listing previous)
      throws InterruptedException, SourceDivergedException, SourceTrimmedException {
    PassCompleted pass = null;
    while (pass == null) {
      pass = attemptPass(previous);
    }
    return pass;
  }

  /** Returns null if a pass was requested meanwhile. */
  private @Nullable PassCompleted attemptPass(Listing previous)
      throws InterruptedException, SourceDivergedException, SourceTrimmedException {
    passRequests.drainPermits();
    long passNumber = startedPassCount.incrementAndGet();
    long epoch = endedEpoch;
    // An upload gets its time before it is visible, by at most max_upload_s.
    long listedSecond =
        Math.max(
            previous.listedSecond(),
            repeatUntilSuccess(connection::readServerSecond) - connection.config().getMaxUploadS());
    UnseenVersions unseenVersions = index.copyVersions();
    hiddenVersions.startListing();
    StateDigest previousState = new StateDigest(previous.listedSecond());
    StateDigest state = new StateDigest(listedSecond);
    ObjectVersion newestVersion = null;
    boolean isPaced = requestedPassNumber <= completedPassNumber;
    int versionsPerS = isPaced ? connection.config().getListingVersionsPerS() : Integer.MAX_VALUE;
    VersionListing listing =
        new VersionListing(
            connection.bucket(), null, Math.min(VersionListing.MAX_PAGE_SIZE, versionsPerS));
    while (!listing.isFinished()) {
      if (requestedPassNumber > completedPassNumber
          && (requestedPassNumber > passNumber || isPaced)) {
        return null;
      }
      long startNanos = System.nanoTime();
      List<ObjectVersion> page = repeatUntilSuccess(listing::readPage);
      for (ObjectVersion version : page) {
        if (version.hasNullId()
            && !repeatUntilSuccess(
                () -> unversionedWrites.precedesSnapshot(version.modifiedSecond()))) {
          throw unversionedWrites.describeWrite(version);
        }
        unseenVersions.recordListed(version);
        previousState.addVersion(version);
        hiddenVersions.recordListed(version, state.addVersion(version));
        // A delete marker that hides nothing can expire at once, and so proves no loss.
        if (!version.isDeleteMarker()) {
          newestVersion = ObjectVersion.selectNewer(newestVersion, version);
        }
        if (!index.isListed(version.modifiedSecond()) && !index.containsVersion(version)) {
          events.put(new VersionFound(version));
        }
      }
      if (!listing.isFinished()) {
        Thread.sleep(
            Duration.ofSeconds(page.size())
                .dividedBy(versionsPerS)
                .minusNanos(System.nanoTime() - startNanos));
      }
    }
    long lostCount = repeatUntilSuccess(() -> hiddenVersions.countLost(unseenVersions));
    if (lostCount > 0) {
      throw describeDivergence(
          previous, "has lost %d recent versions that the backup has".formatted(lostCount), "");
    }
    if (previous.digest() != 0 && previous.digest() != previousState.getDigest()) {
      previousState.addParts(repeatUntilSuccess(hiddenVersions::computeHiddenDigest));
    }
    if (previous.digest() != 0 && previous.digest() != previousState.getDigest()) {
      throw describeDivergence(
          previous,
          "no longer has the state that it had at "
              + Instant.ofEpochSecond(previous.listedSecond()),
          " an upload took longer than max_upload_s,");
    }
    hiddenVersions.finishListing();
    return new PassCompleted(
        passNumber, new Listing(listedSecond, state.getDigest(), epoch), newestVersion);
  }

  /**
   * The loss can be as old as the start of the {@code previous} pass, so later cuts are flagged.
   */
  private SourceDivergedException describeDivergence(
      Listing previous, String problem, String otherCause) {
    return new SourceDivergedException(
        ("bucket '%s' %s: the server has lost data, a version was deleted by its id,%s or an object"
                + " 'a' hides 'a/b' from MinIO's listings")
            .formatted(connection.config().bucket(), problem, otherCause),
        previous.allItemsEpoch() == 0 ? Long.MAX_VALUE : previous.allItemsEpoch());
  }

  private <T> T repeatUntilSuccess(Attempt<T> attempt) throws InterruptedException {
    // A client library may clear the thread's interrupt status.
    while (!isClosed) {
      try {
        T result = attempt.runAttempt();
        if (!isClosed) {
          failure = null;
          return result;
        }
      } catch (IOException e) {
        if (failure == null && !isClosed) {
          LOGGER.warn("the listing is delayed: {}", e.getMessage());
        }
        failure = e;
        Thread.sleep(RETRY_INTERVAL);
      }
    }
    throw new InterruptedException();
  }
}
