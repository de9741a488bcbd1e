package io.crosscut.consensus;

/** The term and index of a log entry, in the order by which Raft compares logs. */
record LogPosition(int term, long index) implements Comparable<LogPosition> {
  static final LogPosition START = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }

  boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }
}
