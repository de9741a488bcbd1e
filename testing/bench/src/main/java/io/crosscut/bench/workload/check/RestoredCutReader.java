package io.crosscut.bench.workload.check;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.history.History;
import io.crosscut.bench.workload.history.PayloadDigest;
import io.crosscut.standinclient.MessageBatch;
import io.crosscut.standinclient.ObjectInfo;
import io.crosscut.standinclient.ObjectStoreClient;
import io.crosscut.standinclient.Page;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.wire.Limits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads everything back from restored, running services through their clients, stream by stream in
 * parallel.
 */
public final class RestoredCutReader {
  private static final int PAGE_ENTRIES = 4096;
  private static final int MAX_PENDING_OBJECT_BYTES = 4 << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 1000;
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16);

  private final StandinClient client;
  private final List<ChainSpec.Consume> consumers;
  private final Function<String, RecordBatcher> batcherFactory;

  private RestoredCutReader(
      StandinClient client,
      List<ChainSpec.Consume> consumers,
      Function<String, RecordBatcher> batcherFactory) {
    this.client = client;
    this.consumers = consumers;
    this.batcherFactory = batcherFactory;
  }

  /** Returns what {@link #readRecords} finds of {@code history}, as the cut {@code epoch}. */
  public static RestoredCut readCut(
      History history, long epoch, ServiceDirectory directory, boolean resumeConsumers)
      throws IOException, InterruptedException {
    RestoredCut cut = new RestoredCut(history, epoch);
    readRecords(
        directory,
        history.getConsumerStarts().stream()
            .map(start -> new ChainSpec.Consume(start.topic(), start.group()))
            .distinct()
            .toList(),
        resumeConsumers,
        stream ->
            new RecordBatcher(
                stream, List.of(history.getRunId()), (batch, _) -> cut.addBatch(batch)));
    return cut;
  }

  /**
   * Reads all records of the services in {@code directory} and changes nothing in them.
   *
   * @param resumeConsumers whether to also consume from each group's restored offsets
   * @param batcherFactory returns the receiver of a stream's records
   */
  public static void readRecords(
      ServiceDirectory directory,
      List<ChainSpec.Consume> consumers,
      boolean resumeConsumers,
      Function<String, RecordBatcher> batcherFactory)
      throws IOException, InterruptedException {
    List<Consumer<RestoredCutReader>> tasks = new ArrayList<>();
    IntStream.range(0, directory.getObjectStreams().size())
        .forEach(partition -> tasks.add(reader -> reader.readObjects(partition)));
    IntStream.range(0, directory.getShardStreams().size())
        .forEach(shard -> tasks.add(reader -> reader.readRows(shard)));
    for (String topic : directory.getTopics()) {
      IntStream.range(0, directory.getTopicStreams(topic).size())
          .forEach(
              partition ->
                  tasks.add(reader -> reader.readPartition(topic, partition, resumeConsumers)));
    }
    Queue<Consumer<RestoredCutReader>> remainingTasks = new ConcurrentLinkedQueue<>(tasks);
    // A client has one connection and one thread for each server, so each reading thread has its
    // own.
    List<StandinClient> clients =
        Stream.generate(() -> new StandinClient(directory)).limit(THREAD_COUNT).toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      try {
        ExecutorCompletionService<Boolean> completions = new ExecutorCompletionService<>(threads);
        for (StandinClient client : clients) {
          Future<?> _ =
              completions.submit(
                  () ->
                      new RestoredCutReader(client, consumers, batcherFactory)
                          .runTasks(remainingTasks),
                  true);
        }
        for (int finishedCount = 0; finishedCount < THREAD_COUNT; finishedCount++) {
          completions.take().get();
        }
      } finally {
        clients.forEach(StandinClient::close);
      }
    } catch (ExecutionException e) {
      throw new IOException(
          "cannot read the records back: " + requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  private void runTasks(Queue<Consumer<RestoredCutReader>> tasks) {
    for (Consumer<RestoredCutReader> task = tasks.poll(); task != null; task = tasks.poll()) {
      task.accept(this);
    }
  }

  private void readRows(int shard) {
    RecordBatcher content = batcherFactory.apply(client.getDatabase().getStream(shard));
    readPages(
        startKey -> client.getDatabase().scan(shard, startKey, PAGE_ENTRIES),
        row -> content.addRecord(row.key(), row.value(), -1));
    content.finishStream();
  }

  private void readObjects(int partition) {
    ObjectStoreClient objects = client.getObjectStore();
    RecordBatcher content = batcherFactory.apply(objects.getStream(partition));
    Deque<Map.Entry<ObjectInfo, CompletableFuture<Optional<byte[]>>>> pending = new ArrayDeque<>();
    AtomicLong pendingBytes = new AtomicLong();
    LongConsumer awaitPendingAbove =
        maxBytes -> {
          while (pendingBytes.get() > maxBytes) {
            Map.Entry<ObjectInfo, CompletableFuture<Optional<byte[]>>> read = pending.remove();
            pendingBytes.addAndGet(-read.getKey().size() - REQUEST_OVERHEAD_BYTES);
            content.addRecord(read.getKey().key(), read.getValue().join().orElse(new byte[0]), -1);
          }
        };
    readPages(
        startKey -> objects.list(partition, startKey, PAGE_ENTRIES),
        object -> {
          if (object.size() > Limits.MAX_VALUE_BYTES) {
            PayloadDigest digest = new PayloadDigest();
            objects.download(partition, object.key(), digest).join();
            content.addRecord(
                object.key(), digest.getHeader(), digest.getChecksum(), digest.getByteCount(), -1);
          } else {
            pending.add(Map.entry(object, objects.get(partition, object.key())));
            pendingBytes.addAndGet(object.size() + REQUEST_OVERHEAD_BYTES);
            awaitPendingAbove.accept(MAX_PENDING_OBJECT_BYTES);
          }
        });
    awaitPendingAbove.accept(0);
    content.finishStream();
  }

  /** Requests each page before it processes the previous one. */
  private static <T> void readPages(
      Function<String, CompletableFuture<Page<T>>> pageReader, Consumer<T> entryConsumer) {
    CompletableFuture<Page<T>> nextPage = pageReader.apply("");
    while (nextPage != null) {
      Page<T> page = nextPage.join();
      nextPage = page.nextKey() == null ? null : pageReader.apply(page.nextKey());
      page.entries().forEach(entryConsumer);
    }
  }

  private void readPartition(String topic, int partition, boolean resumeConsumers) {
    RecordBatcher content = batcherFactory.apply(client.getQueue().getStream(topic, partition));
    MessageBatch firstBatch =
        readMessages(
            topic,
            partition,
            0,
            message -> content.addRecord(message.key(), message.value(), message.offset()));
    long endOffset = firstBatch.endOffset();
    // Read last, because retention may remove messages while they are being read.
    content.setOffsetRange(readStartOffset(topic, partition, endOffset), endOffset);
    for (ChainSpec.Consume consumer : consumers) {
      if (consumer.topic().equals(topic)) {
        OptionalLong offset =
            client.getQueue().fetchOffset(topic, partition, consumer.group()).join();
        offset.ifPresent(committed -> content.addCommittedOffset(consumer.group(), committed));
        if (resumeConsumers) {
          resumeConsumer(consumer, partition, offset.orElse(0), endOffset, content);
        }
      }
    }
    content.finishStream();
  }

  /**
   * Checks that a consumer that restarts at {@code offset} receives every retained message from
   * there on.
   */
  private void resumeConsumer(
      ChainSpec.Consume consumer,
      int partition,
      long offset,
      long endOffset,
      RecordBatcher content) {
    LongArrayList received = new LongArrayList();
    if (offset <= endOffset) {
      readMessages(consumer.topic(), partition, offset, message -> received.add(message.offset()));
    }
    content.checkResumedConsumer(
        consumer.group(),
        offset,
        received,
        readStartOffset(consumer.topic(), partition, endOffset));
  }

  private long readStartOffset(String topic, int partition, long endOffset) {
    return client
        .getQueue()
        .consume(topic, partition, endOffset, 1, Duration.ZERO)
        .join()
        .startOffset();
  }

  /**
   * Returns whether {@code received} has each retained offset from {@code offset} on, once and in
   * order.
   */
  static boolean isComplete(
      LongArrayList received, long offset, long retainedOffset, long endOffset) {
    return offset <= endOffset
        && Arrays.equals(
            received
                .longStream()
                .filter(receivedOffset -> receivedOffset >= retainedOffset)
                .toArray(),
            LongStream.range(Math.max(offset, retainedOffset), endOffset).toArray());
  }

  /**
   * Passes the messages from {@code offset} to the end to {@code messageConsumer}, and returns the
   * first batch.
   */
  private MessageBatch readMessages(
      String topic, int partition, long offset, Consumer<QueueMessage> messageConsumer) {
    MessageBatch firstBatch =
        client.getQueue().consume(topic, partition, offset, PAGE_ENTRIES, Duration.ZERO).join();
    for (MessageBatch batch = firstBatch; !batch.messages().isEmpty(); ) {
      CompletableFuture<MessageBatch> nextBatch =
          client
              .getQueue()
              .consume(
                  topic,
                  partition,
                  batch.messages().getLast().offset() + 1,
                  PAGE_ENTRIES,
                  Duration.ZERO);
      batch.messages().forEach(messageConsumer);
      batch = nextBatch.join();
    }
    return firstBatch;
  }
}
