package io.crosscut.bench.workload.client;

/**
 * The reply to a write. A cut has the write if its marker is at or above {@code maxPosition}, and
 * lacks it if its marker is below {@code position}.
 *
 * @param position orders the writes of a stream
 * @param offset that of a message, otherwise 0
 */
public record Acknowledgement(long position, long maxPosition, long offset) {
  public static Acknowledgement createExact(long position) {
    return new Acknowledgement(position, position, 0);
  }
}
