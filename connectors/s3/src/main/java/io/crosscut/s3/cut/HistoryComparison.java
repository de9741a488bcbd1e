package io.crosscut.s3.cut;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3.log.MarkerNode.Entry;
import io.crosscut.s3.log.MarkerNode.Link;
import io.crosscut.s3.log.MarkerNode.Listing;
import io.crosscut.s3.log.MarkerNode.Progress;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.LifecycleExpiration;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.NoncurrentVersionExpiration;

/**
 * Compares the bucket with the last marker before a seeding, as that marker's next listing would
 * have done (rule 12). It follows the snapshot, so it also finds a loss during the seeding. Each
 * step is short, and can be repeated after a failure.
 */
public final class HistoryComparison {
  /** No lifecycle rule deletes a noncurrent version earlier. */
  private static final Duration MIN_EXPIRY_AGE = Duration.ofDays(1);

  private static final int NODES_PER_STEP = 64;

  private interface Step {
    /** Returns the next step; null after the last. */
    @Nullable Step runStep() throws IOException;
  }

  private interface EntryVisitor {
    void visitVersions(List<ObjectVersion> versions) throws IOException;
  }

  private final SourceConnection connection;
  private final Progress snapshot;
  private @Nullable Step step = this::startComparison;

  /** Compares nothing unless {@code snapshot} has a baseline or a newest version. */
  public HistoryComparison(SourceConnection connection, Progress snapshot) {
    this.connection = connection;
    this.snapshot = snapshot;
  }

  /** Runs one step, and returns whether the comparison has ended without finding a loss. */
  public boolean advanceComparison() throws IOException {
    if (step != null) {
      step = step.runStep();
    }
    return step == null;
  }

  private @Nullable Step startComparison() throws IOException {
    if (snapshot.newestVersion() != null) {
      connection.bucket().verifyVersion(snapshot.newestVersion());
    }
    Link baseline = snapshot.baseline();
    MarkerNode node = baseline == null ? null : findNode(baseline).orElse(null);
    if (baseline == null || node == null) {
      return null;
    }
    Listing listing = node.progress().listing();
    VersionIndex recentVersions = new VersionIndex(listing.listedSecond(), 0);
    return walkNodes(
        baseline,
        listing,
        versions -> versions.forEach(recentVersions::addVersion),
        () -> new ListingPass(baseline, listing, recentVersions.copyVersions(), false));
  }

  /** Visits the entries from {@code start} back to {@code listing}, and then runs {@code next}. */
  private Step walkNodes(Link start, Listing listing, EntryVisitor visitor, Step next) {
    return () -> {
      Link link = start;
      for (int count = 0; count < NODES_PER_STEP; count++) {
        MarkerNode node = findNode(link).orElse(null);
        if (node == null || node.progress().maxSecond() < listing.listedSecond()) {
          return next;
        }
        visitor.visitVersions(node.entries().stream().map(Entry::version).toList());
        if (node.parent() == null) {
          return next;
        }
        link = node.parent();
      }
      return walkNodes(link, listing, visitor, next);
    };
  }

  private Optional<MarkerNode> findNode(Link link) throws IOException {
    try {
      return Optional.of(connection.markers().readNode(link));
    } catch (SourceTrimmedException expired) {
      return Optional.empty();
    }
  }

  /**
   * Returns whether a lifecycle rule can have deleted a version that was current {@code age} ago.
   */
  private boolean canHaveExpired(Duration age) throws IOException {
    return age.compareTo(MIN_EXPIRY_AGE) >= 0
        && connection.bucket().readLifecycleRules().stream()
            .anyMatch(rule -> age.toDays() >= getExpiryDays(rule));
  }

  /** The SDK omits MinIO's own actions, which delete all versions of an expired or deleted key. */
  private static long getExpiryDays(LifecycleRule rule) {
    LifecycleExpiration current = rule.expiration();
    NoncurrentVersionExpiration noncurrent = rule.noncurrentVersionExpiration();
    if (current != null && (current.days() != null || current.date() != null)) {
      return 0;
    }
    if (noncurrent != null) {
      return Objects.requireNonNullElse(noncurrent.noncurrentDays(), 0);
    }
    boolean hasKnownAction =
        current != null
            || rule.abortIncompleteMultipartUpload() != null
            || rule.hasTransitions()
            || rule.hasNoncurrentVersionTransitions();
    return hasKnownAction ? Long.MAX_VALUE : 0;
  }

  /** Lists the bucket, one page in each step. */
  private final class ListingPass implements Step {
    private final Link baseline;
    private final Listing previous;
    private final UnseenVersions unseenVersions;
    private final boolean isRepeated;
    private final StateDigest state;
    private final VersionListing listing =
        new VersionListing(connection.bucket(), null, VersionListing.MAX_PAGE_SIZE);

    /** Such a write can have replaced a version of the digest, which is no loss. */
    private boolean hasUnversionedWrite;

    ListingPass(
        Link baseline, Listing previous, UnseenVersions unseenVersions, boolean isRepeated) {
      this.baseline = baseline;
      this.previous = previous;
      this.unseenVersions = unseenVersions;
      this.isRepeated = isRepeated;
      state = new StateDigest(previous.listedSecond());
    }

    @Override
    public @Nullable Step runStep() throws IOException {
      if (!listing.isFinished()) {
        for (ObjectVersion version : listing.readPage()) {
          unseenVersions.recordListed(version);
          state.addVersion(version);
          hasUnversionedWrite |=
              version.hasNullId() && version.modifiedSecond() >= previous.listedSecond();
        }
        return this;
      }
      if (previous.digest() != state.getDigest() && isDigestComparable()) {
        if (isRepeated) {
          throw describeDivergence(
              "bucket '%s' no longer has the state that it had at %s: the server has lost data, or a version was deleted by its id"
                  .formatted(
                      connection.config().bucket(),
                      Instant.ofEpochSecond(previous.listedSecond())));
        }
        // A listing is not atomic, so one pass is not enough evidence to stop the backup.
        return new ListingPass(baseline, previous, unseenVersions, true);
      }
      return unseenVersions.countLost() == 0
          ? null
          : walkNodes(baseline, previous, this::verifyUnseenVersions, () -> null);
    }

    private boolean isDigestComparable() throws IOException {
      return previous.digest() != 0
          && !hasUnversionedWrite
          && !canHaveExpired(
              Duration.ofSeconds(connection.readServerSecond() - previous.listedSecond()));
    }

    private void verifyUnseenVersions(List<ObjectVersion> versions) throws IOException {
      try {
        var _ =
            ParallelCalls.mapInParallel(
                versions.stream().filter(unseenVersions::isLost).toList(),
                version -> {
                  connection.bucket().verifyVersion(version);
                  return version;
                });
      } catch (SourceDivergedException e) {
        throw describeDivergence(String.valueOf(e.getMessage()));
      }
    }

    /** The loss can be as old as the start of the previous listing. */
    private SourceDivergedException describeDivergence(String message) {
      return new SourceDivergedException(
          message, previous.allItemsEpoch() == 0 ? Long.MAX_VALUE : previous.allItemsEpoch());
    }
  }
}
