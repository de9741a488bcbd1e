package io.crosscut.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalToken;
import io.crosscut.standinclient.FailoverClient;
import io.crosscut.standinclient.ObjectInfo;
import io.crosscut.standinclient.Page;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs payments, records what was acknowledged, and checks promoted services against that. A
 * payment is a receipt, then one atomic row on each of shards 0 and 1, then a message.
 */
final class PaymentRecord implements AutoCloseable {
  static final String TOPIC = "settlement";
  private static final String PREFIX = "payment-";
  private static final int THREAD_COUNT = 8;
  private static final int PAGE_ENTRIES = 1000;

  private record Acknowledgement(int timeline, long epoch) {}

  private final AtomicLong nextId = new AtomicLong();
  private final Map<String, Acknowledgement> acknowledgementsByKey = new ConcurrentHashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private FailoverClient client;
  private volatile boolean isRunning;
  private volatile String newestToken;

  /** Sends payments until {@link #close}, despite failures. Takes ownership of {@code cluster}. */
  void startLoad(FailoverClient cluster) {
    client = cluster;
    resumeLoad();
  }

  void resumeLoad() {
    isRunning = true;
    for (int index = 0; index < THREAD_COUNT; index++) {
      threads.add(Thread.ofPlatform().start(this::sendPayments));
    }
  }

  private void sendPayments() {
    while (isRunning) {
      String key = PREFIX + nextId.incrementAndGet();
      byte[] value = key.getBytes(UTF_8);
      StandinClient scope = client.getClient().createScope();
      try {
        scope.getObjectStore().put(key, value).join();
        scope
            .getDatabase()
            .insertAtomically(List.of(new Row(0, key, value), new Row(1, key, value)))
            .join();
        scope.getQueue().publish(TOPIC, 0, key, value).join();
        String token = scope.getCausalContext().exportToken();
        newestToken = token;
        acknowledgementsByKey.put(
            key,
            new Acknowledgement(
                CausalToken.parse(token).timeline(),
                scope.getCausalContext().getTimestamp().epoch()));
      } catch (CompletionException _) {
        // The services are sealed or lost, and the payment counts as unacknowledged.
      }
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  long countAcknowledged(int timeline) {
    return acknowledgementsByKey.values().stream()
        .filter(entry -> entry.timeline() == timeline)
        .count();
  }

  long findNewestEpoch(int timeline) {
    return acknowledgementsByKey.values().stream()
        .filter(entry -> entry.timeline() == timeline)
        .mapToLong(Acknowledgement::epoch)
        .max()
        .orElseThrow();
  }

  /** Returns the token of a payment that was acknowledged last. */
  String getNewestToken() {
    return newestToken;
  }

  /** Returns the acknowledged payments of earlier timelines, and those up to {@code lastEpoch}. */
  Set<String> listKeysThrough(int timeline, long lastEpoch) {
    Set<String> keys = new HashSet<>();
    acknowledgementsByKey.forEach(
        (key, entry) -> {
          if (entry.timeline() < timeline
              || (entry.timeline() == timeline && entry.epoch() <= lastEpoch)) {
            keys.add(key);
          }
        });
    return keys;
  }

  /** Writes the receipt of each row that has none, and returns their keys. Needs a paused load. */
  Set<String> repairReceipts() {
    StandinClient writer = client.getClient().createScope();
    Set<String> keys = listRowKeys(writer, 0);
    keys.removeAll(listReceiptKeys(writer));
    keys.forEach(key -> writer.getObjectStore().put(key, key.getBytes(UTF_8)).join());
    return keys;
  }

  /**
   * Asserts that production has no partial payment. Returns the acknowledged payments that it
   * lacks, and removes them from the record. Needs a paused load.
   */
  Set<String> removeLostPayments() throws Exception {
    StandinClient reader = client.getClient().createScope();
    // A server that was killed during a transfer finishes it after its restart.
    CrosscutProcess.waitUntil(
        "each transfer has both rows", () -> listRowKeys(reader, 0).equals(listRowKeys(reader, 1)));
    Set<String> debits = listRowKeys(reader, 0);
    requireSubset("rows without a receipt", debits, listReceiptKeys(reader));
    Set<String> messages = listMessageKeys(reader);
    requireSubset("messages without a row", messages, debits);
    Set<String> lostKeys = new HashSet<>(acknowledgementsByKey.keySet());
    lostKeys.removeAll(messages);
    acknowledgementsByKey.keySet().removeAll(lostKeys);
    return lostKeys;
  }

  private static Set<String> listReceiptKeys(StandinClient reader) {
    return listKeys(
        start -> reader.getObjectStore().list(0, start, PAGE_ENTRIES).join(), ObjectInfo::key);
  }

  private static void requireSubset(String description, Set<String> subset, Set<String> superset) {
    assertThat(subset.stream().filter(key -> !superset.contains(key))).as(description).isEmpty();
  }

  private static Set<String> listRowKeys(StandinClient reader, int shard) {
    return listKeys(
        start -> reader.getDatabase().scan(shard, start, PAGE_ENTRIES).join(), Row::key);
  }

  private static <T> Set<String> listKeys(
      Function<String, Page<T>> pageReader, Function<T, String> keyAccessor) {
    Set<String> keys = new HashSet<>();
    List<T> entries = pageReader.apply(PREFIX).entries();
    while (keys.addAll(entries.stream().map(keyAccessor).toList())) {
      entries = pageReader.apply(keyAccessor.apply(entries.getLast())).entries();
    }
    return keys.stream()
        .filter(key -> key.startsWith(PREFIX))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static Set<String> listMessageKeys(StandinClient reader) {
    Set<String> keys = new HashSet<>();
    for (long offset = 0; ; ) {
      List<QueueMessage> messages =
          reader
              .getQueue()
              .consume(TOPIC, 0, offset, PAGE_ENTRIES, Duration.ZERO)
              .join()
              .messages();
      if (messages.isEmpty()) {
        return keys;
      }
      messages.forEach(message -> keys.add(new String(message.value(), UTF_8)));
      offset += messages.size();
    }
  }

  /** Lets each payment in progress end, and keeps the record. */
  void pauseLoad() {
    isRunning = false;
    threads.forEach(PaymentRecord::joinThread);
    threads.clear();
  }

  @Override
  public void close() {
    pauseLoad();
    if (client != null) {
      client.close();
    }
  }

  private static void joinThread(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
