package io.crosscut.bench.workload.check;

/** Whether each write is in one restored cut, as far as the restored content shows. */
final class Presence {
  /** Neither state is certain, as for a put that a delete may have removed. */
  static final byte UNKNOWN = 0;

  /** The write's value was read back. */
  static final byte VISIBLE = 1;

  /** The write is in the cut, but it is a delete, or was overwritten or expired. */
  static final byte IMPLIED = 2;

  static final byte ABSENT = 3;

  /** The write is absent, and its key has an earlier value. */
  static final byte ABSENT_WITH_OLDER_VALUE = 4;

  private final byte[] states;

  Presence(int writeCount) {
    states = new byte[writeCount];
  }

  byte getState(int write) {
    return states[write];
  }

  void setState(int write, byte state) {
    states[write] = state;
  }

  boolean isPresent(int write) {
    return states[write] == VISIBLE || states[write] == IMPLIED;
  }

  boolean isAbsent(int write) {
    return states[write] >= ABSENT;
  }

  /** Returns the first cut of {@code write} for a {@link ClosureCheck} of this cut alone. */
  int getFirstCut(int write) {
    if (states[write] == UNKNOWN) {
      return ClosureCheck.UNKNOWN;
    }
    return isAbsent(write) ? 1 : 0;
  }
}
