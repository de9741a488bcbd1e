package io.crosscut.historycheck.recorder;

import io.crosscut.historycheck.history.Element;
import io.crosscut.historycheck.history.ElementKey;
import io.crosscut.historycheck.history.Event.Refusal;
import io.crosscut.historycheck.history.Event.Reply;
import io.crosscut.historycheck.history.Event.Request;
import io.crosscut.historycheck.history.Event.RequestKind;
import io.crosscut.historycheck.history.EventLog;
import io.crosscut.historycheck.support.Datagram.Handoff;
import io.crosscut.historycheck.support.MonotonicClock;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.ObjectStoreClient;
import io.crosscut.standinclient.QueueClient;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.RowChange;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client with its own causal context, used by one thread, that records each request and reply.
 * Each operation depends on the session's previous completed one.
 */
final class RecordingSession {
  /**
   * Ends a chain whose operation failed or timed out. A late reply to a write is still recorded.
   */
  static final class ChainAbortedException extends RuntimeException {
    ChainAbortedException(Throwable cause) {
      super(cause);
    }
  }

  private record Acknowledgement(long position, @Nullable Long offset) {}

  /** Short, so that chains keep reaching the other servers while one is down. */
  private static final long OPERATION_TIMEOUT_MS = 1000;

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final int MAX_CONSUMED_MESSAGES = 10_000;
  static final int MAX_INLINE_OBJECT_BYTES = 1 << 20;

  private final StandinClient processClient;
  private final EventLog log;
  private final String runId;
  private final String name;
  private final List<String> predecessors = new ArrayList<>();
  private final List<String> chainOperationIds = new ArrayList<>();
  private StandinClient client;
  private DatabaseClient database;
  private QueueClient queue;
  private ObjectStoreClient objects;
  private long operationCount;
  private long keyCount;

  RecordingSession(StandinClient client, EventLog log, String runId, String name) {
    processClient = client;
    this.log = log;
    this.runId = runId;
    this.name = name;
    selectClient(client);
  }

  /** Starts a chain that ends in a wait, in a new scope or in the process's context. */
  void startChain(boolean scoped) {
    chainOperationIds.clear();
    selectClient(scoped ? processClient.createScope() : processClient);
  }

  /** Returns the operations of the current chain, all of which its token names. */
  List<String> getChainOperationIds() {
    return List.copyOf(chainOperationIds);
  }

  private void selectClient(StandinClient selectedClient) {
    client = selectedClient;
    database = client.getDatabase();
    queue = client.getQueue();
    objects = client.getObjectStore();
  }

  String createKey() {
    return runId + name + "." + keyCount++;
  }

  /** Exports the session's token, after an operation has completed. */
  Handoff exportHandoff() {
    return new Handoff(runId, predecessors.getFirst(), client.getCausalContext().exportToken());
  }

  void importHandoff(Handoff handoff) {
    client.getCausalContext().importToken(handoff.token());
    predecessors.add(handoff.operationId());
    chainOperationIds.add(handoff.operationId());
  }

  /** Applies {@code changes} atomically on the shard of the first key. */
  void writeRows(RowChange... changes) {
    int shard = database.getShard(changes[0].key());
    recordWrite(
        RequestKind.WRITE,
        Stream.of(changes)
            .map(change -> describeValue(database.getStream(shard), change.key(), change.value()))
            .toList(),
        () -> database.writeBatch(shard, List.of(changes)));
  }

  void transferRows(List<byte[]> values) {
    List<Row> rows = new ArrayList<>();
    for (byte[] value : values) {
      String key = createKey();
      rows.add(new Row(database.getShard(key), key, value));
    }
    recordWrite(
        RequestKind.TRANSFER,
        rows.stream()
            .map(row -> describeValue(database.getStream(row.shard()), row.key(), row.value()))
            .toList(),
        () -> database.insertAtomically(rows));
  }

  /** Puts an object, or deletes it if {@code content} is null. */
  void writeObject(String key, byte @Nullable [] content) {
    recordWrite(
        content != null && content.length > MAX_INLINE_OBJECT_BYTES
            ? RequestKind.UPLOAD
            : RequestKind.WRITE,
        List.of(describeValue(objects.getStream(objects.getPartition(key)), key, content)),
        () -> content == null ? objects.delete(key) : objects.put(key, content));
  }

  void publishMessage(String topic, int partition, byte[] value) {
    String key = createKey();
    sendWrite(
        RequestKind.WRITE,
        List.of(describeMessage(queue.getStream(topic, partition), key, value, null)),
        () ->
            queue
                .publish(topic, partition, key, value)
                .thenApply(result -> new Acknowledgement(result.position(), result.offset())));
  }

  /** Commits the offset of the session's own consumer group. */
  void commitOffset(String topic, int partition, long nextOffset) {
    var key =
        new ElementKey(queue.getStream(topic, partition), ElementKey.GROUP_OFFSET, runId + name);
    recordWrite(
        RequestKind.WRITE,
        List.of(new Element(key, Long.toString(nextOffset), null)),
        () -> queue.commitOffset(topic, partition, key.name(), nextOffset));
  }

  /** Reads a row that is never deleted. Its absence depends on no write, and is not recorded. */
  Optional<byte[]> findRow(String key) {
    return readValue(database.getStream(database.getShard(key)), key, database::get, false);
  }

  /** Reads a row whose put is known to be acknowledged. */
  Optional<byte[]> readRow(String key) {
    return readValue(database.getStream(database.getShard(key)), key, database::get, true);
  }

  /** Reads an object whose put is known to be acknowledged. */
  Optional<byte[]> readObject(String key) {
    return readValue(objects.getStream(objects.getPartition(key)), key, objects::get, true);
  }

  long readEndOffset(String topic, int partition) {
    return awaitResult(queue.consume(topic, partition, 0, 1, Duration.ZERO)).endOffset();
  }

  /** Consumes from {@code offset}, and records the messages of this run as read. */
  List<QueueMessage> consumeMessages(String topic, int partition, long offset) {
    long startUs = MonotonicClock.readMicros();
    List<QueueMessage> messages =
        awaitResult(queue.consume(topic, partition, offset, MAX_CONSUMED_MESSAGES, POLL_TIMEOUT))
            .messages();
    List<Element> observed =
        messages.stream()
            .filter(this::isOwnMessage)
            .map(
                message ->
                    describeMessage(
                        queue.getStream(topic, partition),
                        message.key(),
                        message.value(),
                        message.offset()))
            .toList();
    if (!observed.isEmpty()) {
      recordRead(startUs, observed);
    }
    return messages;
  }

  boolean isOwnMessage(QueueMessage message) {
    return message.key().startsWith(runId);
  }

  private Optional<byte[]> readValue(
      String stream,
      String key,
      Function<String, CompletableFuture<Optional<byte[]>>> reader,
      boolean recordAbsence) {
    long startUs = MonotonicClock.readMicros();
    Optional<byte[]> value = awaitResult(reader.apply(key));
    if (value.isPresent() || recordAbsence) {
      recordRead(startUs, List.of(describeValue(stream, key, value.orElse(null))));
    }
    return value;
  }

  private void recordRead(long startUs, List<Element> observed) {
    long endUs = MonotonicClock.readMicros();
    String id = recordRequest(startUs, RequestKind.READ, List.of());
    log.appendEvent(new Reply(id, endUs, endUs - startUs, 0, null, observed));
    completeOperation(id);
  }

  private void recordWrite(
      RequestKind kind, List<Element> changes, Supplier<CompletableFuture<WriteResult>> sender) {
    sendWrite(
        kind,
        changes,
        () -> sender.get().thenApply(result -> new Acknowledgement(result.position(), null)));
  }

  private void sendWrite(
      RequestKind kind,
      List<Element> changes,
      Supplier<CompletableFuture<Acknowledgement>> sender) {
    String id = recordRequest(MonotonicClock.readMicros(), kind, changes);
    long startUs = MonotonicClock.readMicros();
    awaitResult(
        sender
            .get()
            .whenComplete(
                (result, failure) -> {
                  long endUs = MonotonicClock.readMicros();
                  if (failure == null) {
                    log.appendEvent(
                        new Reply(
                            id,
                            endUs,
                            endUs - startUs,
                            result.position(),
                            result.offset(),
                            List.of()));
                  } else if (failure.getCause() instanceof StandinException refusal
                      && !refusal.isOutcomeUnknown()) {
                    log.appendEvent(new Refusal(id, refusal.getCode().name()));
                  }
                }));
    completeOperation(id);
  }

  private String recordRequest(long timeUs, RequestKind kind, List<Element> changes) {
    String id = name + "#" + operationCount++;
    log.appendEvent(new Request(id, timeUs, kind, predecessors, changes));
    return id;
  }

  private void completeOperation(String id) {
    predecessors.clear();
    predecessors.add(id);
    chainOperationIds.add(id);
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get(OPERATION_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException exception) {
      throw new ChainAbortedException(exception);
    }
  }

  private static Element describeValue(String stream, String key, byte @Nullable [] value) {
    return new Element(
        new ElementKey(stream, ElementKey.VALUE, key),
        value == null ? null : Element.computeFingerprint(value),
        null);
  }

  private static Element describeMessage(
      String stream, String key, byte[] value, @Nullable Long offset) {
    return new Element(
        new ElementKey(stream, ElementKey.MESSAGE, key), Element.computeFingerprint(value), offset);
  }
}
