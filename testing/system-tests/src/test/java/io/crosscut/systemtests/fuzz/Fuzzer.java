package io.crosscut.systemtests.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Requires a decoder to accept a valid input, and to accept each mutation of it or throw its
 * declared exception, with bounded allocation. {@code -Dfuzz.seed} sets the first seed, and {@code
 * -Dfuzz.scale} multiplies the number of seeds.
 */
final class Fuzzer {
  /** Decodes {@code input}, and asserts what must hold for any input that it accepts. */
  @FunctionalInterface
  interface Decoder {
    void decodeInput(byte[] input) throws Exception;
  }

  record Sample(byte[] validInput, Decoder decoder) {}

  @FunctionalInterface
  interface SampleFactory {
    Sample createSample(RandomGenerator random) throws Exception;
  }

  private static final int MUTATIONS_PER_SEED = 50;

  /** Inputs have a few kilobytes. The rest is for class loading and parser buffers. */
  private static final long MAX_ALLOCATED_BYTES = 8 << 20;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private Fuzzer() {}

  static void fuzzDecoder(
      String name, int seedCount, Class<? extends Exception> refusal, SampleFactory factory) {
    fuzzDecoder(name, seedCount, refusal::isInstance, factory);
  }

  static void fuzzDecoder(
      String name, int seedCount, Predicate<Exception> refusal, SampleFactory factory) {
    long firstSeed = Long.getLong("fuzz.seed", 1);
    long scaledSeedCount = seedCount * Long.getLong("fuzz.scale", 1);
    long refusalCount = 0;
    for (long seed = firstSeed; seed < firstSeed + scaledSeedCount; seed++) {
      try {
        refusalCount += countRefusals(new SplittableRandom(seed), refusal, factory);
      } catch (Throwable e) {
        throw new AssertionError(name + " fails with -Dfuzz.seed=" + seed + ": " + e, e);
      }
    }
    System.out.printf(
        "%s: %d inputs, %d refused%n", name, scaledSeedCount * MUTATIONS_PER_SEED, refusalCount);
    assertThat(refusalCount).as("refusals of %s", name).isPositive();
  }

  private static int countRefusals(
      RandomGenerator random, Predicate<Exception> refusal, SampleFactory factory)
      throws Exception {
    Sample sample = factory.createSample(random);
    sample.decoder().decodeInput(sample.validInput());
    int refusalCount = 0;
    for (int index = 0; index < MUTATIONS_PER_SEED; index++) {
      byte[] input = Mutator.mutateBytes(sample.validInput(), random);
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      try {
        sample.decoder().decodeInput(input);
      } catch (Exception e) {
        if (!refusal.test(e)) {
          throw e;
        }
        refusalCount++;
      }
      assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
          .as("bytes allocated for an input of %d bytes", input.length)
          .isLessThan(MAX_ALLOCATED_BYTES);
    }
    return refusalCount;
  }
}
