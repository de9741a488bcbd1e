package io.crosscut.client;

/**
 * One start of a service, whose writes a log contains up to {@code endPosition}.
 *
 * @param runId see {@link WriteProof#runId}
 * @param endPosition {@link Long#MAX_VALUE} while the run lasts
 */
public record LogRun(long runId, long endPosition) {}
