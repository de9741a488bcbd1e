package io.crosscut.systemtests;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.ObjectInfo;
import io.crosscut.standinclient.ObjectStoreClient;
import io.crosscut.standinclient.QueueClient;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Writes of every kind, and a model of the state that they produce. */
final class SampleData {
  /** The partition count of the database, of the topic and of the object store. */
  static final int PARTITION_COUNT = 3;

  static final String TOPIC = "settlement";
  static final ClusterPlan PLAN =
      new ClusterPlan(
          PARTITION_COUNT,
          Map.of(TOPIC, PARTITION_COUNT),
          PARTITION_COUNT,
          new HostCounts(1, 1, 1),
          null,
          ClusterPlan.createDefault().link(),
          null);

  private static final String GROUP = "bank";
  private static final int BLOB_BYTES = 6_000_001;
  private static final int PAGE_ENTRIES = 1000;

  private final Random random = new Random(1);
  private final Map<String, ByteBuffer> rows = new HashMap<>();
  private final Map<String, ByteBuffer> objects = new HashMap<>();
  private final List<List<ByteBuffer>> messagesByPartition =
      Stream.<List<ByteBuffer>>generate(ArrayList::new).limit(PARTITION_COUNT).toList();
  private final Map<Integer, Integer> offsetsByPartition = new HashMap<>();

  /** Adds data under new keys, then overwrites and deletes some of the previous round's. */
  void writeRound(StandinClient client, int round) {
    DatabaseClient database = client.getDatabase();
    ObjectStoreClient objectStore = client.getObjectStore();
    for (int index = 0; index < 10; index++) {
      String key = round + "/é\"" + index;
      database.put(key, generateValue(rows, key, 50 * index)).join();
      objectStore.put(key, generateValue(objects, key, 5000 * index)).join();
    }
    String blobKey = round + "/blob";
    byte[] blob = generateValue(objects, blobKey, BLOB_BYTES);
    objectStore.upload(blobKey, () -> new ByteArrayInputStream(blob)).join();

    List<Row> transfer = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      String key = round + "/ledger-" + partition;
      transfer.add(new Row(partition, key, generateValue(rows, key, 100)));
      publishMessages(client.getQueue(), partition);
    }
    database.insertAtomically(transfer).join();

    if (round > 0) {
      String overwrittenKey = (round - 1) + "/é\"1";
      database.put(overwrittenKey, generateValue(rows, overwrittenKey, 70)).join();
      String deletedKey = (round - 1) + "/é\"2";
      database.delete(deletedKey).join();
      rows.remove(deletedKey);
      objectStore.delete(deletedKey).join();
      objects.remove(deletedKey);
    }
  }

  /** Writes a row that no round overwrites or deletes. */
  void writeRow(StandinClient client, String key) {
    byte[] value = generateBytes(10);
    client.getDatabase().put(key, value).join();
    rows.put(key, ByteBuffer.wrap(value));
  }

  /** Asserts that the services return exactly the modeled state. */
  void verifyServices(StandinClient client) {
    Map<String, ByteBuffer> actualRows = new HashMap<>();
    Map<String, ByteBuffer> actualObjects = new HashMap<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (Row row : client.getDatabase().scan(partition, "", PAGE_ENTRIES).join().entries()) {
        actualRows.put(row.key(), ByteBuffer.wrap(row.value()));
      }
      ObjectStoreClient objectStore = client.getObjectStore();
      for (ObjectInfo object : objectStore.list(partition, "", PAGE_ENTRIES).join().entries()) {
        actualObjects.put(
            object.key(), ByteBuffer.wrap(objectStore.get(object.key()).join().orElseThrow()));
      }
      verifyPartition(client.getQueue(), partition);
    }
    assertThat(actualRows).isEqualTo(rows);
    assertThat(actualObjects).isEqualTo(objects);
  }

  /** Returns the number of lines that {@code dump} prints for the modeled state. */
  int countElements() {
    return rows.size()
        + objects.size()
        + offsetsByPartition.size()
        + messagesByPartition.stream().mapToInt(List::size).sum();
  }

  /** Leaves the group {@code partition} messages behind the end of the partition. */
  private void publishMessages(QueueClient queue, int partition) {
    List<ByteBuffer> messages = messagesByPartition.get(partition);
    for (int index = 0; index < 5; index++) {
      byte[] value = generateBytes(200);
      assertThat(queue.publish(TOPIC, partition, "merchant", value).join().offset())
          .isEqualTo(messages.size());
      messages.add(ByteBuffer.wrap(value));
    }
    int offset = messages.size() - partition;
    queue.commitOffset(TOPIC, partition, GROUP, offset).join();
    offsetsByPartition.put(partition, offset);
  }

  private void verifyPartition(QueueClient queue, int partition) {
    List<ByteBuffer> messages = messagesByPartition.get(partition);
    assertThat(consumeFrom(queue, partition, 0)).isEqualTo(messages);
    int offset = requireNonNull(offsetsByPartition.get(partition));
    assertThat(queue.fetchOffset(TOPIC, partition, GROUP).join()).hasValue(offset);
    assertThat(consumeFrom(queue, partition, offset))
        .isEqualTo(messages.subList(offset, messages.size()));
  }

  private static List<ByteBuffer> consumeFrom(QueueClient queue, int partition, long offset) {
    return queue
        .consume(TOPIC, partition, offset, PAGE_ENTRIES, Duration.ZERO)
        .join()
        .messages()
        .stream()
        .map(message -> ByteBuffer.wrap(message.value()))
        .toList();
  }

  private byte[] generateValue(Map<String, ByteBuffer> model, String key, int sizeBytes) {
    byte[] value = generateBytes(sizeBytes);
    model.put(key, ByteBuffer.wrap(value));
    return value;
  }

  private byte[] generateBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns the first stand-in of {@code service}. */
  static StandinConfig findStandin(ClusterConfig config, String service) {
    return config.listSources(StandinConfig.class).stream()
        .filter(standin -> standin.service().equals(service))
        .findFirst()
        .orElseThrow();
  }
}
