package io.crosscut.connector.source;

import java.io.IOException;

/** Receives records: atomic lists of mutations in the encoding of {@link MutationWriter}. */
@FunctionalInterface
public interface RecordSink {
  /** The largest encoded record. Larger values travel as blobs. */
  int MAX_RECORD_BYTES = 8 << 20;

  /**
   * Receives one record of stream {@code streamIndex}. The bytes are valid during the call only.
   */
  void acceptRecord(int streamIndex, byte[] bytes, int offset, int length) throws IOException;

  /**
   * Receives a position that a reply can have revealed, after the records before it.
   *
   * @param fingerprint what a marker at {@code position} would have
   */
  default void acceptCommit(long position, long fingerprint) {}

  /**
   * Receives a dependency of a record, before the marker that follows that record. The epoch of its
   * proof must not exceed the record's.
   */
  default void acceptDependency(Dependency dependency) {}

  /**
   * Counts one record that may have a dependency which {@link #acceptDependency} does not receive
   * (rule 22). Call it before the marker that follows that record.
   */
  default void acceptUntrackedWrite() {}
}
