package io.crosscut.monitor;

import java.io.IOException;

/** Supplies the present status of the cluster. */
@FunctionalInterface
interface StatusSource {
  /** Returns a reading with {@code historySeconds} of age history. */
  StatusReading readStatus(int historySeconds) throws IOException;
}
