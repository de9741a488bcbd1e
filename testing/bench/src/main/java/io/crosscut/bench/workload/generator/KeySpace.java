package io.crosscut.bench.workload.generator;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.workload.Workload;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;
import org.jspecify.annotations.Nullable;

/** Draws the keys of one entry of {@code [keys]}. It is immutable. */
final class KeySpace {
  private final String keyPrefix;
  private final String keySuffix;
  private final int keyCount;
  private final double[] hotShares;
  private final @Nullable SharedStateDiscreteSampler zipfSampler;

  /** By the time from which it applies, the index of the busiest key. */
  private final NavigableMap<Double, Integer> rotations =
      new TreeMap<>(Map.of(Double.NEGATIVE_INFINITY, 0));

  KeySpace(String name, String keySuffix, Workload.KeySpaceSpec spec, SplittableRandom random) {
    this.keySuffix = keySuffix;
    keyPrefix = name + "-";
    keyCount = Math.toIntExact(spec.count());
    hotShares = spec.hot().stream().mapToDouble(share -> share).toArray();
    zipfSampler =
        spec.getZipf() > 0 && keyCount > hotShares.length
            ? RejectionInversionZipfSampler.of(
                random::nextLong, keyCount - hotShares.length, spec.getZipf())
            : null;
    long rotation = 0;
    for (double timeS : new TreeSet<>(spec.reshuffleAtS())) {
      // A move by 25% to 75% of the space makes other keys busy.
      rotation =
          (rotation + (long) Math.ceil(keyCount * random.nextDouble(0.25, 0.75) - 0.5)) % keyCount;
      rotations.put(timeS, (int) rotation);
    }
  }

  int getKeyCount() {
    return keyCount;
  }

  String getKey(int index) {
    return keyPrefix + index + keySuffix;
  }

  String drawKey(SplittableRandom random, double timeS) {
    long rotation =
        rotations.size() == 1 ? 0 : requireNonNull(rotations.floorEntry(timeS)).getValue();
    return getKey((int) ((drawRank(random) + rotation) % keyCount));
  }

  private int drawRank(SplittableRandom random) {
    if (hotShares.length > 0) {
      double share = random.nextDouble();
      for (int rank = 0; rank < hotShares.length; rank++) {
        share -= hotShares[rank];
        if (share < 0 || rank == keyCount - 1) {
          return rank;
        }
      }
    }
    return hotShares.length
        + (zipfSampler == null
            ? random.nextInt(keyCount - hotShares.length)
            : zipfSampler.withUniformRandomProvider(random::nextLong).sample() - 1);
  }
}
