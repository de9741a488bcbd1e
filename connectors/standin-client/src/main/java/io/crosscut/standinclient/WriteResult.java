package io.crosscut.standinclient;

/**
 * Locates a durable write. A cut contains it exactly when {@code position} is at most the cut's
 * marker position in {@code stream}. Positions increase in a stream's commit order.
 */
public record WriteResult(String stream, long position) {}
