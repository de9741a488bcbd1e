package io.crosscut.connector.source;

/**
 * One start of a service, whose writes a log contains up to {@code endPosition}. A disk that is
 * rolled back or cloned continues under another {@code id}.
 */
public record SourceRun(long id, long endPosition) {
  /** The number of runs that a source lists, which are the newest. */
  public static final int MAX_LISTED_COUNT = 64;
}
