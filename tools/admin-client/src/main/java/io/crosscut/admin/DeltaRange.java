package io.crosscut.admin;

import io.crosscut.protocol.frame.SequenceId;

/**
 * Consecutive deltas, or parts of a base. It is empty if {@code last < first}.
 *
 * @param initialChains the streams' hash chains before {@code first}; absent elements are 0
 */
public record DeltaRange(SequenceId sequence, long first, long last, long[] initialChains) {}
