package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.Workload;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The part of a workload that load host {@code index} of {@code count} runs.
 *
 * <p>Every host draws all arrivals from the seed, and starts every {@code count}-th instance. No
 * write depends on one of another host, so each history can be checked alone: a row or object key
 * has a suffix for its host, which does not change its stream, and a consumed topic has its
 * producers and consumers on the first host.
 */
public record LoadShare(int index, int count) {
  public static final LoadShare WHOLE = new LoadShare(0, 1);

  /** Returns whether {@code chain} consumes a topic, or can publish to one that is consumed. */
  public static boolean usesConsumedTopic(Workload workload, ChainSpec chain) {
    return chain.consume() != null
        || workload.chains().stream()
            .flatMap(other -> Stream.ofNullable(other.consume()))
            .anyMatch(
                consume ->
                    chain.steps().stream()
                        .anyMatch(
                            step ->
                                step.op() == Operation.QUEUE_PUBLISH
                                    && (step.topic() == null
                                        || Objects.equals(step.topic(), consume.topic()))));
  }

  /** Returns whether this host has element {@code number} of a sequence that the hosts divide. */
  boolean contains(long number) {
    return number % count == index;
  }

  /** Returns how many of the first {@code total} elements this host has. */
  int countElements(int total) {
    return Math.ceilDiv(total - index, count);
  }

  /** The suffix starts with the separator that ends the routed part of a key. */
  String getKeySuffix() {
    return count == 1 ? "" : ":h" + index;
  }
}
