package io.crosscut.s3.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.s3.bucket.ObjectVersion;
import org.junit.jupiter.api.Test;

class VersionIndexTest {
  /** KB1030: 4,000 uploads a second, for the default of max_upload_s. */
  @Test
  void hasEveryVersionOfThePeak() {
    int versionCount = 3_600_000;
    VersionIndex index = new VersionIndex(0, 0);
    for (int number = 0; number < versionCount; number++) {
      index.addVersion(createVersion(number, 0));
    }

    UnseenVersions unseen = index.copyVersions();
    assertThat(unseen.countLost()).isEqualTo(versionCount);
    assertThat(index.mayInclude(10)).isFalse();
    for (int number = 0; number < versionCount; number += 1000) {
      ObjectVersion listed = createVersion(number, number % 3 - 1);
      assertThat(index.containsVersion(listed)).isTrue();
      assertThat(unseen.isLost(listed)).isTrue();
      unseen.recordListed(listed);
      assertThat(unseen.isLost(listed)).isFalse();
    }
    assertThat(unseen.countLost()).isEqualTo(versionCount - versionCount / 1000);
    assertThat(index.containsVersion(createVersion(-1, 0))).isFalse();
  }

  @Test
  void evictedVersionsBecomeUncertainAndNeverExcluded() {
    VersionIndex index = new VersionIndex(10, 10, 8);

    for (int second = 10; second < 100; second++) {
      index.addVersion(new ObjectVersion("key", "v" + second, second, 0, false));
    }

    // containsVersion also finds the last additions after their eviction, and isLost does not.
    UnseenVersions retained = index.copyVersions();
    assertThat(retained.countLost()).isBetween(1L, 8L);
    for (int second = 10; second < 100; second++) {
      ObjectVersion version = new ObjectVersion("key", "v" + second, second, 0, false);
      assertThat(retained.isLost(version) || index.mayInclude(second)).isTrue();
      assertThat(index.isListed(second)).isFalse();
    }
    assertThat(index.mayInclude(100)).isFalse();
  }

  private static ObjectVersion createVersion(int number, int roundingErrorS) {
    return new ObjectVersion("key", "v" + number, 10 + number / 4000 + roundingErrorS, 0, false);
  }
}
