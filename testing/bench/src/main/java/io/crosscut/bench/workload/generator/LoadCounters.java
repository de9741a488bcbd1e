package io.crosscut.bench.workload.generator;

/** The acknowledged writes and finished chain instances since the start of load. */
public record LoadCounters(
    long rows, long messages, long objects, long payloadBytes, long finishedInstances) {
  public long getWriteCount() {
    return rows + messages + objects;
  }
}
