package io.crosscut.s3.cut;

import io.crosscut.externalclient.DependencyToken;
import io.crosscut.s3.bucket.Bucket;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3.bucket.VersionListing;
import io.crosscut.s3client.BucketNames;
import io.crosscut.s3client.MetadataToken;
import java.io.IOException;
import java.util.List;

/**
 * Finds a write without the wrapper that has kept its key's metadata, such as a copy of an earlier
 * version. Each put of a wrapper has its own nonce, so only such a write repeats a token.
 */
final class InheritedTokens {
  private static final int PAGE_SIZE = 100;
  private static final int MAX_COMPARED_COUNT = 16;

  private InheritedTokens() {}

  /** Returns whether one of the versions just before {@code version} has its {@code token}. */
  static boolean isInherited(
      Bucket bucket, BucketNames names, ObjectVersion version, DependencyToken token)
      throws IOException {
    if (!MetadataToken.hasNonce(names, token)) {
      return false;
    }
    List<ObjectVersion> earlierVersions =
        new VersionListing(bucket, version.key(), PAGE_SIZE)
            .readPage().stream()
                .filter(listed -> listed.key().equals(version.key()) && !listed.isDeleteMarker())
                .dropWhile(listed -> !listed.versionId().equals(version.versionId()))
                .skip(1)
                .limit(MAX_COMPARED_COUNT)
                .toList();
    for (ObjectVersion earlier : earlierVersions) {
      if (bucket
          .describeVersion(earlier.key(), earlier.versionId())
          .map(found -> MetadataToken.readToken(bucket.getName(), earlier.key(), found.metadata()))
          .filter(token::equals)
          .isPresent()) {
        return true;
      }
    }
    return false;
  }
}
