package io.crosscut.platform;

/** A value that a {@link Connection} carries. The protocol module defines the variants. */
public interface Message {
  /** The largest encoded message. */
  int MAX_BYTES = 32 << 20;
}
