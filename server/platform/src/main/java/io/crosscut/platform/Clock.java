package io.crosscut.platform;

import java.util.UUID;

/** The clocks of one host. Safe to call from any thread. */
public interface Clock {
  /** Returns nanoseconds on a clock that never steps, shared by all processes of one boot. */
  long getMonotonicNanos();

  /** Returns microseconds since the Unix epoch. The value can step in either direction. */
  long getWallMicros();

  /** Identifies the host's current boot, and so the origin of {@link #getMonotonicNanos}. */
  UUID getBootId();
}
