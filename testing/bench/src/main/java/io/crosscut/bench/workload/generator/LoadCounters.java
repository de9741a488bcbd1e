package io.crosscut.bench.workload.generator;

/** The acknowledged writes and finished chain instances since the start of load. */
public record LoadCounters(
    long rows, long messages, long objects, long payloadBytes, long finishedInstances) {
  public static final LoadCounters NONE = new LoadCounters(0, 0, 0, 0, 0);

  public LoadCounters add(LoadCounters other) {
    return new LoadCounters(
        rows + other.rows,
        messages + other.messages,
        objects + other.objects,
        payloadBytes + other.payloadBytes,
        finishedInstances + other.finishedInstances);
  }

  public long getWriteCount() {
    return rows + messages + objects;
  }
}
