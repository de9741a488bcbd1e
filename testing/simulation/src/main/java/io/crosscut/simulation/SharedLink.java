package io.crosscut.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/** A bandwidth limit in one direction, which the sending connections share in round-robin order. */
public final class SharedLink {
  private static final int QUANTUM_BYTES = 16 << 10;

  private final Simulation simulation;

  /** The head is transmitting. */
  private final Queue<SimulatedConnection> senders = new ArrayDeque<>();

  private long bytesPerSecond;
  private long sentBytes;

  SharedLink(Simulation simulation, long bytesPerSecond) {
    this.simulation = simulation;
    this.bytesPerSecond = bytesPerSecond;
  }

  public void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  public long getSentBytes() {
    return sentBytes;
  }

  void addSender(SimulatedConnection sender) {
    senders.add(sender);
    if (senders.size() == 1) {
      transmitQuantum();
    }
  }

  private void transmitQuantum() {
    SimulatedConnection sender = senders.element();
    int byteCount = (int) Math.min(QUANTUM_BYTES, sender.getQueuedBytes());
    simulation.schedule(
        SECONDS.toNanos(byteCount) / bytesPerSecond,
        () -> {
          sentBytes += byteCount;
          senders.remove();
          if (!senders.isEmpty()) {
            transmitQuantum();
          }
          sender.completeTransmission(byteCount);
        });
  }
}
