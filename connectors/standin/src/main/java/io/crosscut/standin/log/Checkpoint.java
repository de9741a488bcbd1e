package io.crosscut.standin.log;

import io.crosscut.client.HybridTimestamp;

/** A durable log position, with the timestamp of the last record before it. */
public record Checkpoint(long position, HybridTimestamp timestamp) {
  public static final Checkpoint START = new Checkpoint(0, HybridTimestamp.ZERO);
}
