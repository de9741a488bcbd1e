package io.crosscut.realservices;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.check.RecordBatcher;
import io.crosscut.bench.workload.history.PayloadDigest;
import io.crosscut.platform.Address;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Reads everything back from restored servers, through the official clients without wrappers. */
record RestoredServersReader(StreamLayout layout, Function<String, RecordBatcher> batcherFactory) {
  private static final int FETCH_ROW_COUNT = 4096;
  private static final int OBJECT_THREAD_COUNT = 8;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern OBJECT_KEY = Pattern.compile("(\\d{1,9})/(.*)");

  void readRows(DataSource dataSource) throws SQLException {
    Map<Integer, RecordBatcher> shards = new HashMap<>();
    try (Connection connection = dataSource.getConnection();
        Statement statement = connection.createStatement()) {
      // The driver uses a cursor only in a transaction.
      connection.setAutoCommit(false);
      statement.setFetchSize(FETCH_ROW_COUNT);
      try (ResultSet rows = statement.executeQuery("SELECT shard, key, payload FROM record")) {
        while (rows.next()) {
          shards
              .computeIfAbsent(
                  rows.getInt(1),
                  shard -> batcherFactory.apply(StreamLayout.formatShardStream(shard)))
              .addRecord(rows.getString(2), requireNonNullElse(rows.getBytes(3), new byte[0]), -1);
        }
      }
    }
    shards.values().forEach(RecordBatcher::finishStream);
  }

  void readObjects(S3Client client, String bucket) throws IOException, InterruptedException {
    Map<Integer, List<String>> keysByPartition = new HashMap<>();
    for (S3Object object :
        client.listObjectsV2Paginator(request -> request.bucket(bucket)).contents()) {
      Matcher key = OBJECT_KEY.matcher(object.key());
      if (!key.matches()) {
        throw new IOException(
            "the restored bucket has the key '" + object.key() + "', which no client wrote");
      }
      keysByPartition
          .computeIfAbsent(Integer.parseInt(key.group(1)), _ -> new ArrayList<>())
          .add(key.group(2));
    }
    Queue<Map.Entry<Integer, List<String>>> partitions =
        new ConcurrentLinkedQueue<>(keysByPartition.entrySet());
    Callable<Boolean> task =
        () -> {
          for (var partition = partitions.poll();
              partition != null;
              partition = partitions.poll()) {
            RecordBatcher content =
                batcherFactory.apply(StreamLayout.formatObjectStream(partition.getKey()));
            for (String key : partition.getValue()) {
              String fullKey = ObjectDriver.formatKey(partition.getKey(), key);
              PayloadDigest digest = new PayloadDigest();
              try (InputStream input =
                  client.getObject(request -> request.bucket(bucket).key(fullKey))) {
                input.transferTo(digest);
              }
              content.addRecord(
                  key, digest.getHeader(), digest.getChecksum(), digest.getByteCount(), -1);
            }
            content.finishStream();
          }
          return true;
        };
    ParallelTasks.runAll(Collections.nCopies(OBJECT_THREAD_COUNT, task));
  }

  void readTopics(List<Address> brokers, List<ChainSpec.Consume> groups, boolean resumeConsumers)
      throws IOException {
    Map<String, Object> settings = QueueDriver.createClientSettings(brokers);
    for (String topic : layout.topics().keySet()) {
      Map<TopicPartition, RecordBatcher> contents = new HashMap<>();
      Map<TopicPartition, Long> startOffsets;
      try (Consumer<String, byte[]> consumer = createConsumer(settings, null)) {
        for (PartitionInfo partition : consumer.partitionsFor(topic)) {
          contents.put(
              new TopicPartition(topic, partition.partition()),
              batcherFactory.apply(layout.formatPartitionStream(topic, partition.partition())));
        }
        startOffsets = consumer.beginningOffsets(contents.keySet());
        consumer
            .endOffsets(contents.keySet())
            .forEach(
                (partition, endOffset) ->
                    requireNonNull(contents.get(partition))
                        .setOffsetRange(requireNonNull(startOffsets.get(partition)), endOffset));
        readMessages(
            consumer,
            contents.keySet(),
            (partition, message) ->
                requireNonNull(contents.get(partition))
                    .addRecord(message.key(), message.value(), message.offset()));
      }
      for (ChainSpec.Consume group : groups) {
        if (group.topic().equals(topic)) {
          try (Consumer<String, byte[]> member = createConsumer(settings, group.group())) {
            readGroup(member, group.group(), resumeConsumers, contents, startOffsets);
          }
        }
      }
      contents.values().forEach(RecordBatcher::finishStream);
    }
  }

  private void readGroup(
      Consumer<String, byte[]> member,
      String group,
      boolean resumeConsumers,
      Map<TopicPartition, RecordBatcher> contents,
      Map<TopicPartition, Long> startOffsets)
      throws IOException {
    Map<TopicPartition, OffsetAndMetadata> offsets = member.committed(contents.keySet());
    Map<TopicPartition, LongArrayList> received = new HashMap<>();
    if (resumeConsumers) {
      readMessages(
          member,
          contents.keySet(),
          (partition, message) ->
              received.computeIfAbsent(partition, _ -> new LongArrayList()).add(message.offset()));
    }
    contents.forEach(
        (partition, content) -> {
          OffsetAndMetadata committed = offsets.get(partition);
          if (committed != null) {
            RecordBatcher commits =
                batcherFactory.apply(
                    StreamLayout.formatCommitStream(
                        layout.formatPartitionStream(partition.topic(), partition.partition()),
                        group));
            commits.addCommittedOffset(group, committed.offset());
            commits.finishStream();
          }
          if (resumeConsumers) {
            content.checkResumedConsumer(
                group,
                committed == null ? 0 : committed.offset(),
                received.getOrDefault(partition, new LongArrayList()),
                requireNonNull(startOffsets.get(partition)));
          }
        });
  }

  /** Reads from the group's offsets, or without any from the start, to the end. */
  private static void readMessages(
      Consumer<String, byte[]> consumer,
      Set<TopicPartition> partitions,
      BiConsumer<TopicPartition, ConsumerRecord<String, byte[]>> sink)
      throws IOException {
    consumer.assign(partitions);
    Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
    long progressNanos = System.nanoTime();
    while (endOffsets.entrySet().stream()
        .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
      ConsumerRecords<String, byte[]> messages = consumer.poll(POLL_TIMEOUT);
      for (TopicPartition partition : messages.partitions()) {
        messages.records(partition).forEach(message -> sink.accept(partition, message));
        progressNanos = System.nanoTime();
      }
      if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
        throw new IOException(
            "no message has arrived for "
                + PROGRESS_TIMEOUT.toSeconds()
                + " s, before the end offsets "
                + endOffsets);
      }
    }
  }

  private static Consumer<String, byte[]> createConsumer(
      Map<String, Object> clientSettings, @Nullable String group) {
    return new KafkaConsumer<>(QueueDriver.createConsumerSettings(clientSettings, group));
  }
}
