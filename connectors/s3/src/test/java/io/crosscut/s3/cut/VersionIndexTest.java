package io.crosscut.s3.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.s3.bucket.ObjectVersion;
import org.junit.jupiter.api.Test;

class VersionIndexTest {
  @Test
  void evictedVersionsBecomeUncertainAndNeverExcluded() {
    VersionIndex index = new VersionIndex(10, 10, 8);

    for (int second = 10; second < 100; second++) {
      index.addVersion(new ObjectVersion("key", "v" + second, second, 0, false));
    }

    assertThat(index.copyVersions().countLost()).isBetween(1L, 8L);
    for (int second = 10; second < 100; second++) {
      assertThat(index.containsVersion("key", "v" + second) || index.mayInclude(second)).isTrue();
      assertThat(index.isListed(second)).isFalse();
    }
    assertThat(index.mayInclude(100)).isFalse();
  }
}
