package io.crosscut.bench.workload.generator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a step, or an instance's trigger.
 *
 * @param records one for each operation; empty if the step was skipped
 * @param referenceDependencies what a payload that refers to these records must not be restored
 *     without
 */
record StepResult(Progress progress, List<KeyedRecord> records, long[] referenceDependencies) {
  /**
   * What one operation wrote or read.
   *
   * @param exists false for a delete and for a read that found nothing
   * @param referencedKey the key that the payload refers to
   */
  record KeyedRecord(String key, boolean exists, int checksum, @Nullable String referencedKey) {}

  static StepResult createEmpty(Progress progress) {
    return new StepResult(progress, List.of(), Recorder.NO_DEPENDENCIES);
  }

  /** Returns the record that operation {@code index} of a later step uses. */
  KeyedRecord selectRecord(int index) {
    return records.get(index % records.size());
  }
}
