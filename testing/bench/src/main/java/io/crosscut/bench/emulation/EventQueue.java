package io.crosscut.bench.emulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.ProtocolMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One direction of a connection. It runs its events in order, when no effect delays them. */
final class EventQueue {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

  private record Event(long dueNanos, int byteCount, Runnable action) {}

  private final Platform platform;
  private final EffectTable table;
  private final String sender;
  private final String receiver;
  private final Queue<Event> events = new ArrayDeque<>();
  private long delayedBytes;
  private boolean isPollScheduled;

  EventQueue(Platform platform, EffectTable table, String sender, String receiver) {
    this.platform = platform;
    this.table = table;
    this.sender = sender;
    this.receiver = receiver;
  }

  /** A delayed message is encoded, because its sender may reuse its arrays. */
  void submitMessage(Message message, Consumer<Message> destination) {
    if (isIdle()) {
      destination.accept(message);
      return;
    }
    byte[] encoded = BinaryCodec.encode((ProtocolMessage) message, ProtocolMessage.class);
    delayEvent(encoded.length, () -> destination.accept(decodeMessage(encoded)));
  }

  void submitAction(Runnable action) {
    if (isIdle()) {
      action.run();
    } else {
      delayEvent(0, action);
    }
  }

  long getDelayedBytes() {
    return delayedBytes;
  }

  boolean isBlocked() {
    return table.isBlocked(sender, receiver);
  }

  private boolean isIdle() {
    return events.isEmpty() && !isBlocked() && getDelayNanos() == 0;
  }

  private long getDelayNanos() {
    return Stream.of(sender, receiver)
        .flatMap(host -> table.listEffects(host, HostEffect.Delay.class).stream())
        .mapToLong(HostEffect.Delay::delayNanos)
        .sum();
  }

  private void delayEvent(int byteCount, Runnable action) {
    events.add(
        new Event(platform.clock().getMonotonicNanos() + getDelayNanos(), byteCount, action));
    delayedBytes += byteCount;
    schedulePoll();
  }

  private void schedulePoll() {
    if (!isPollScheduled && !events.isEmpty()) {
      isPollScheduled = true;
      long waitNanos = events.element().dueNanos() - platform.clock().getMonotonicNanos();
      platform
          .loop()
          .schedule(isBlocked() ? POLL_INTERVAL_NANOS : Math.max(0, waitNanos), this::runDueEvents);
    }
  }

  private void runDueEvents() {
    isPollScheduled = false;
    long nowNanos = platform.clock().getMonotonicNanos();
    while (!events.isEmpty() && events.element().dueNanos() <= nowNanos && !isBlocked()) {
      Event event = events.remove();
      delayedBytes -= event.byteCount();
      event.action().run();
    }
    schedulePoll();
  }

  private static Message decodeMessage(byte[] encoded) {
    try {
      return BinaryCodec.decode(encoded, ProtocolMessage.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
