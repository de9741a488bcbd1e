package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;

import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Clients that each write a receipt and then a transfer with one row on every shard, and record the
 * acknowledgements. A payment's id is the key of its receipt, and the prefix of its rows' keys.
 */
final class PaymentLoad implements AutoCloseable {
  private static final int THREAD_COUNT = 4;

  /** The payments whose transfer was acknowledged, each with the time after that. */
  final Map<String, Instant> acknowledgedAt = new ConcurrentHashMap<>();

  /** The payments that have started, each with the time before its first write. */
  final Map<String, Instant> startedAt = new ConcurrentHashMap<>();

  private final StandinClient client;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isClosed;

  PaymentLoad(ClusterConfig config, String idPrefix) {
    client = new StandinClient(ServiceDirectories.fromConfig(config), Duration.ofSeconds(2));
    for (int index = 0; index < THREAD_COUNT; index++) {
      String threadPrefix = idPrefix + index + "-";
      threads.add(Thread.ofPlatform().start(() -> runPayments(threadPrefix)));
    }
  }

  /**
   * Returns one key for each shard. Which of them is first, and so decides, depends on {@code id}.
   */
  static List<String> listRowKeys(StandinClient client, String id) {
    Map<Integer, String> keysByShard = new LinkedHashMap<>();
    for (int index = 0; keysByShard.size() < client.getDatabase().getShardCount(); index++) {
      String key = id + "/" + index;
      keysByShard.putIfAbsent(client.getDatabase().getShard(key), key);
    }
    return List.copyOf(keysByShard.values());
  }

  /** Returns the keys of the writes in a list of {@code promote} or {@code restore --source}. */
  static Set<String> readListedKeys(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> Json.MAPPER.readTree(line).required("key").asString())
        .collect(Collectors.toSet());
  }

  private void runPayments(String threadPrefix) {
    for (int number = 0; !isClosed; number++) {
      String id = threadPrefix + number;
      startedAt.put(id, Instant.now());
      try {
        client.getObjectStore().put(id, new byte[100]).join();
        client
            .getDatabase()
            .insertAtomically(
                listRowKeys(client, id).stream()
                    .map(key -> new Row(client.getDatabase().getShard(key), key, new byte[10]))
                    .toList())
            .join();
        acknowledgedAt.put(id, Instant.now());
        LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
      } catch (CompletionException _) {
        // The test has killed a service, or the machine is overloaded. The outcome is unknown.
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  void awaitFurtherPayments(int count) throws Exception {
    int expectedCount = acknowledgedAt.size() + count;
    waitUntil(
        count + " further payments are acknowledged", () -> acknowledgedAt.size() >= expectedCount);
  }

  /** Returns a token that covers every payment that is acknowledged so far. */
  String exportToken() {
    return client.getCausalContext().exportToken();
  }

  @Override
  public void close() {
    isClosed = true;
    try (client) {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
