package io.crosscut.client;

/** A causal token is from before a failover, which may have lost the writes that it names. */
public final class EndedTimelineException extends InvalidTokenException {
  EndedTimelineException(int tokenTimeline, int timeline) {
    super(
        "the causal token belongs to timeline "
            + tokenTimeline
            + ", and the failover to timeline "
            + timeline
            + " may have lost its writes; repeat them or read them from the promoted services, or"
            + " call importOrdering if nothing here depends on them");
  }
}
