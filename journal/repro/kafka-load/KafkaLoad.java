import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.TrackedProducer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Usage: KafkaLoad COMMAND KEY=VALUE... The topics are topic-0, topic-1 and so on. */
public class KafkaLoad {
  static final Map<String, String> options = new HashMap<>();

  public static void main(String[] arguments) throws Exception {
    Arrays.stream(arguments).skip(1).forEach(text -> options.put(text.split("=")[0], text.split("=")[1]));
    try (Admin admin = Admin.create(createSettings())) {
      switch (arguments[0]) {
        case "create" -> createTopics(admin);
        case "produce" -> produceRecords();
        case "commit" -> commitOffsets(admin);
        case "digest" -> printDigest(admin);
        default -> throw new IllegalArgumentException(arguments[0]);
      }
    }
  }

  static int getOption(String name, int fallback) {
    return Integer.parseInt(options.getOrDefault(name, "" + fallback));
  }

  static Map<String, Object> createSettings() {
    return new HashMap<>(Map.of("bootstrap.servers", options.get("servers"), "default.api.timeout.ms", 300_000));
  }

  static List<TopicPartition> listPartitions() {
    List<TopicPartition> partitions = new ArrayList<>();
    for (int index = 0; index < getOption("topics", 1) * getOption("partitions", 64); index++) {
      partitions.add(new TopicPartition("topic-" + index / getOption("partitions", 64), index % getOption("partitions", 64)));
    }
    return partitions;
  }

  static Consumer<byte[], byte[]> createConsumer() {
    return new KafkaConsumer<>(createSettings(), new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  static void createTopics(Admin admin) throws Exception {
    while (admin.describeCluster().nodes().get().size() < getOption("brokers", 1)) {
      Thread.sleep(200);
    }
    for (int index = 0; index < getOption("topics", 1); index++) {
      admin.createTopics(List.of(new NewTopic("topic-" + index, getOption("partitions", 64), (short) getOption("replicas", 1))
          .configs(Map.of("max.message.bytes", "" + getOption("max_message_bytes", 1_048_588),
              "min.insync.replicas", "" + (getOption("replicas", 1) / 2 + 1))))).all().get();
    }
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      consumer.endOffsets(listPartitions());
    }
  }

  /** Partition i gets a share of 1 / (i + 1). Each thread starts a new context after context_records records. */
  static void produceRecords() throws Exception {
    List<TopicPartition> partitions = listPartitions();
    double[] weights = new double[partitions.size()];
    Arrays.setAll(weights, index -> 1.0 / (index + 1));
    Arrays.parallelPrefix(weights, Double::sum);
    int threadCount = getOption("threads", 1);
    int size = getOption("size", 200);
    int contextRecords = getOption("context_records", Integer.MAX_VALUE);
    double intervalNanos = 1e9 * threadCount / getOption("rate", 1000);
    long durationNanos = getOption("seconds", 10) * 1_000_000_000L;
    byte[] randomBytes = new byte[size + (8 << 20)];
    new SplittableRandom().nextBytes(randomBytes);
    LongAdder recordCount = new LongAdder();
    AtomicReference<Exception> failure = new AtomicReference<>();
    Callable<Object> worker = () -> {
      Map<String, Object> settings = createSettings();
      settings.putAll(Map.of("max.request.size", 9 << 20, "batch.size", getOption("batch_bytes", 16_384)));
      DependencyContext[] context = {new DependencyContext()};
      try (Producer<byte[], byte[]> producer =
          new TrackedProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer(), () -> context[0])) {
        SplittableRandom random = new SplittableRandom();
        long startNanos = System.nanoTime();
        for (long index = 0; System.nanoTime() - startNanos < durationNanos; index++) {
          Thread.sleep(Math.max(0, (long) (index * intervalNanos) - (System.nanoTime() - startNanos)) / 1_000_000);
          if (index % contextRecords == 0) {
            context[0] = new DependencyContext();
          }
          int found = Arrays.binarySearch(weights, random.nextDouble(weights[weights.length - 1]));
          TopicPartition partition = partitions.get(found < 0 ? -found - 1 : found);
          int offset = random.nextInt(8 << 20);
          producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), null,
              Arrays.copyOfRange(randomBytes, offset, offset + size)), (_, error) -> failure.compareAndSet(null, error));
          recordCount.increment();
        }
      }
      return null;
    };
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Object> result : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        result.get();
      }
    }
    if (failure.get() != null) {
      throw failure.get();
    }
    System.out.println(recordCount);
  }

  /** Each group commits random offsets for all partitions of one topic, once and then until the time has passed. */
  static void commitOffsets(Admin admin) throws Exception {
    int groupCount = getOption("groups", 0);
    int partitionCount = getOption("partitions", 64);
    List<TopicPartition> partitions = listPartitions();
    SplittableRandom random = new SplittableRandom();
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      long startNanos = System.nanoTime();
      for (int index = 0; index < groupCount || System.nanoTime() - startNanos < getOption("seconds", 0) * 1e9; ) {
        List<Future<Void>> commits = new ArrayList<>();
        for (int endIndex = index + 20; index < endIndex; index++) {
          int first = index % groupCount % getOption("topics", 1) * partitionCount;
          Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
          partitions.subList(first, first + partitionCount).forEach(
              partition -> offsets.put(partition, new OffsetAndMetadata(random.nextLong(ends.get(partition) + 1))));
          commits.add(admin.alterConsumerGroupOffsets("consumer-group-" + index % groupCount, offsets).all());
        }
        for (Future<Void> commit : commits) {
          commit.get();
        }
        Thread.sleep(getOption("pause_ms", 0));
      }
    }
  }

  /** Prints the counts and checksums of all records and group offsets. */
  static void printDigest(Admin admin) throws Exception {
    long recordCount = 0;
    long recordSum = 0;
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      consumer.assign(listPartitions());
      consumer.seekToBeginning(listPartitions());
      long expectedCount = consumer.endOffsets(listPartitions()).values().stream().mapToLong(Long::longValue).sum();
      while (recordCount < expectedCount) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
          CRC32C checksum = new CRC32C();
          checksum.update((record.topic() + "/" + record.partition() + "/" + record.offset()).getBytes());
          checksum.update(record.value());
          record.headers().forEach(header -> checksum.update(header.value()));
          recordSum += checksum.getValue();
          recordCount++;
        }
      }
    }
    long offsetCount = 0;
    long offsetSum = 0;
    for (GroupListing group : admin.listGroups().all().get()) {
      for (var entry : admin.listConsumerGroupOffsets(group.groupId()).partitionsToOffsetAndMetadata().get().entrySet()) {
        CRC32C checksum = new CRC32C();
        checksum.update((group.groupId() + "/" + entry.getKey() + "/" + entry.getValue().offset()).getBytes());
        offsetSum += checksum.getValue();
        offsetCount++;
      }
    }
    System.out.printf("%d records (%x), %d group offsets (%x)%n", recordCount, recordSum, offsetCount, offsetSum);
  }
}
