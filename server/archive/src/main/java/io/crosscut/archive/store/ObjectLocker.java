package io.crosscut.archive.store;

import java.io.IOException;
import java.time.Instant;

/** S3 Object Lock in compliance mode. The methods block and are thread-safe. */
public interface ObjectLocker {
  /**
   * Returns the store's time. A lock cannot be undone, so its date must not depend on a node's
   * clock.
   *
   * @throws IOException also if the bucket lacks Object Lock
   */
  Instant readStoreTime() throws IOException;

  /**
   * Prevents the deletion of the object's present version until {@code endTime} at least.
   *
   * @throws java.nio.file.NoSuchFileException if the object does not exist
   */
  void lockObject(String name, Instant endTime) throws IOException;
}
