package io.crosscut.archive.pack;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadingCacheTest {
  @Test
  void evictsTheLeastRecentlyUsedValuesBeyondMaxBytes() throws IOException {
    LoadingCache<Integer, Boolean> cache = new LoadingCache<>(100, 10, size -> size);
    List<Integer> loadedSizes = new ArrayList<>();

    for (int size : List.of(4, 5, 4, 3, 4, 5, 20, 20, 4)) {
      var _ = cache.getValue(size, () -> loadedSizes.add(size));
    }

    assertThat(loadedSizes).containsExactly(4, 5, 3, 5, 20, 4);
  }
}
