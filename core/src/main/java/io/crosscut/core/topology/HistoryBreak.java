package io.crosscut.core.topology;

/**
 * A source's loss of acknowledged writes. Later cuts can contain writes that depend on lost ones.
 *
 * @param generation the first epoch of the generation that the loss ended
 * @param lastClosedEpoch the newest cut whose markers were all certainly placed before the loss
 */
public record HistoryBreak(String source, long generation, long lastClosedEpoch, String detail) {}
