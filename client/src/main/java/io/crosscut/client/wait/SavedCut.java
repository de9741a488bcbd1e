package io.crosscut.client.wait;

/**
 * An announced cut that contains every write that a causal token covers.
 *
 * @param epoch the number of the cut
 * @param flagged false, because a cut that may not be causally closed confirms no wait. Only a
 *     standby that still runs an earlier release confirms such a cut, and sets this
 */
public record SavedCut(long epoch, boolean flagged) {}
