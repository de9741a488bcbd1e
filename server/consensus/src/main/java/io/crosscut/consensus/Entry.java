package io.crosscut.consensus;

/** A command or a snapshot at one log position. A new leader's first entry has no content. */
record Entry(int term, long index, byte[] content) {
  LogPosition getPosition() {
    return new LogPosition(term, index);
  }
}
