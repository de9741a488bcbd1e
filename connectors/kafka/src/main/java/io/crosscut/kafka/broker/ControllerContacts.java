package io.crosscut.kafka.broker;

import io.crosscut.platform.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;

/**
 * Proves that brokers still receive their controller's log, and so would hear of a successor. An
 * idle controller appends a record every {@code metadata.max.idle.interval.ms}, which is 500 by
 * default. Not thread-safe.
 */
final class ControllerContacts {
  /** Reads how far each broker has applied the controller's log. */
  @FunctionalInterface
  interface OffsetReader {
    Map<Node, Long> readMetadataOffsets(Collection<Node> brokers) throws IOException;
  }

  /** A controller replaces a silent leader only after {@code broker.session.timeout.ms}. */
  private static final Duration CONTACT_LIFETIME = Duration.ofMillis(1500);

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  /** The broker has received a record after {@code contactNanos}. */
  private record Sample(long offset, long requestedAtNanos, long contactNanos) {}

  private final OffsetReader reader;
  private final Map<Node, Sample> samplesByBroker = new HashMap<>();

  ControllerContacts(OffsetReader reader) {
    this.reader = reader;
  }

  /**
   * Waits until each of {@code brokers} has received a record recently, or else fails. Returns
   * whether that was known before this call. If not, their earlier answers can be stale.
   */
  boolean requireRecentContact(Collection<Node> brokers) throws IOException {
    long startNanos = System.nanoTime();
    boolean hadContact = brokers.stream().allMatch(this::hasContact);
    sampleOffsets(brokers);
    while (true) {
      List<Node> silent = brokers.stream().filter(broker -> !hasContact(broker)).toList();
      if (silent.isEmpty()) {
        return hadContact;
      }
      if (System.nanoTime() - startNanos > ClusterClient.REQUEST_TIMEOUT.toNanos()) {
        throw new IOException(
            ("broker %s:%d receives nothing from its controller, and half of the replicas of one of"
                    + " its partitions are not in sync, so another broker can have replaced it")
                .formatted(silent.getFirst().host(), silent.getFirst().port()));
      }
      Futures.sleepFor(SAMPLE_INTERVAL);
      sampleOffsets(silent);
    }
  }

  private boolean hasContact(Node broker) {
    Sample sample = samplesByBroker.get(broker);
    return sample != null && System.nanoTime() - sample.contactNanos < CONTACT_LIFETIME.toNanos();
  }

  private void sampleOffsets(Collection<Node> brokers) throws IOException {
    long nowNanos = System.nanoTime();
    List<Node> due = brokers.stream().filter(broker -> isSampleDue(broker, nowNanos)).toList();
    if (due.isEmpty()) {
      return;
    }
    reader
        .readMetadataOffsets(due)
        .forEach(
            (broker, offset) ->
                samplesByBroker.merge(
                    broker,
                    new Sample(offset, nowNanos, nowNanos - CONTACT_LIFETIME.toNanos()),
                    (last, _) ->
                        new Sample(
                            offset,
                            nowNanos,
                            offset > last.offset ? last.requestedAtNanos : last.contactNanos)));
  }

  private boolean isSampleDue(Node broker, long nowNanos) {
    Sample last = samplesByBroker.get(broker);
    return last == null || nowNanos - last.requestedAtNanos >= SAMPLE_INTERVAL.toNanos();
  }
}
