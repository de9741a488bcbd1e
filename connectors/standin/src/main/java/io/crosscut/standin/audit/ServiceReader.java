package io.crosscut.standin.audit;

import static io.crosscut.platform.Futures.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.standin.audit.ReservedState.PreparedRow;
import io.crosscut.standinclient.MessageBatch;
import io.crosscut.standinclient.ObjectInfo;
import io.crosscut.standinclient.Page;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StoredObject;
import io.crosscut.standinclient.wire.Limits;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/**
 * Reads a cut back from its running services. The digest precedes the resolution of transactions,
 * so the cut's prepares and decisions replace the rows that it added.
 */
final class ServiceReader {

  /** The objects of one page are in memory together, with up to 1 MiB each. */
  private static final int OBJECTS_PER_PAGE = 32;

  private final StandinClient client;
  private final ReservedState cutState;
  private final Map<String, List<PreparedRow>> preparedRows;
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder messageCount = new LongAdder();
  private final LongAdder offsetCount = new LongAdder();
  private final LongAdder objectCount = new LongAdder();

  /** {@code cutState} is the state before transactions were resolved. */
  ServiceReader(StandinClient client, ReservedState cutState) throws IOException {
    this.client = client;
    this.cutState = cutState;
    preparedRows = cutState.listPreparedRows();
  }

  String describeCounts() {
    return String.format(
        Locale.ROOT,
        "%,d rows, %,d messages, %,d group offsets and %,d objects",
        rowCount.sum(),
        messageCount.sum(),
        offsetCount.sum(),
        objectCount.sum());
  }

  void readStream(String stream, MutationVisitor visitor) throws IOException {
    StreamName name = StreamName.parse(stream);
    List<ReservedState.Entry> reservedEntries =
        requireNonNull(cutState.entriesByStream().get(stream));
    switch (name.service()) {
      case DATABASE -> {
        readRows(name.index(), preparedRows.getOrDefault(stream, List.of()), visitor);
        for (ReservedState.Entry entry : reservedEntries) {
          visitor.put(entry.key().duplicate(), entry.value().duplicate());
        }
      }
      case QUEUE -> {
        for (ReservedState.Entry group : reservedEntries) {
          long offset =
              awaitResult(client.getQueue().fetchOffset(name.topic(), name.index(), group.name()))
                  .orElseThrow(
                      () ->
                          new IOException(
                              stream + " lacks the offset of group '" + group.name() + "'"));
          visitor.put(group.key().duplicate(), ByteBuffer.allocate(Long.BYTES).putLong(0, offset));
          offsetCount.increment();
        }
        readMessages(name, visitor);
      }
      case OBJECTS -> readObjects(name.index(), visitor);
    }
  }

  private void readRows(int shard, List<PreparedRow> prepared, MutationVisitor visitor)
      throws IOException {
    Set<String> resolvedKeys =
        prepared.stream()
            .filter(PreparedRow::isDecided)
            .map(PreparedRow::key)
            .collect(Collectors.toSet());
    for (String startKey = ""; startKey != null; ) {
      Page<Row> page =
          awaitResult(client.getDatabase().scan(shard, startKey, Limits.MAX_PAGE_ENTRIES));
      for (Row row : page.entries()) {
        if (!resolvedKeys.contains(row.key())) {
          visitor.put(encodeKey(row.key()), ByteBuffer.wrap(row.value()));
        }
      }
      rowCount.add(page.entries().size());
      startKey = page.nextKey();
    }
  }

  private void readMessages(StreamName name, MutationVisitor visitor) throws IOException {
    MessageBatch batch = consumeMessages(name, 0);
    if (batch.startOffset() > 0) {
      visitor.trim(batch.startOffset());
    }
    while (!batch.messages().isEmpty()) {
      for (QueueMessage message : batch.messages()) {
        visitor.append(
            message.offset(), encodeKey(message.key()), ByteBuffer.wrap(message.value()));
      }
      messageCount.add(batch.messages().size());
      batch = consumeMessages(name, batch.messages().getLast().offset() + 1);
    }
  }

  private MessageBatch consumeMessages(StreamName name, long offset) throws IOException {
    return awaitResult(
        client
            .getQueue()
            .consume(name.topic(), name.index(), offset, Limits.MAX_PAGE_ENTRIES, Duration.ZERO));
  }

  private void readObjects(int partition, MutationVisitor visitor) throws IOException {
    for (String startKey = ""; startKey != null; ) {
      Page<ObjectInfo> page =
          awaitResult(client.getObjectStore().list(partition, startKey, OBJECTS_PER_PAGE));
      List<CompletableFuture<Optional<StoredObject>>> reads =
          page.entries().stream()
              .map(info -> client.getObjectStore().findStoredObject(partition, info.key()))
              .toList();
      for (int index = 0; index < reads.size(); index++) {
        String key = page.entries().get(index).key();
        StoredObject object =
            awaitResult(reads.get(index))
                .orElseThrow(
                    () -> new IOException("the listed object '" + key + "' does not exist"));
        if (object.blobId() == null) {
          visitor.put(encodeKey(key), ByteBuffer.wrap(object.contentOrSha256()));
        } else {
          visitor.putBlob(encodeKey(key), downloadBlob(partition, key, object.blobId()));
        }
      }
      objectCount.add(reads.size());
      startKey = page.nextKey();
    }
  }

  private BlobReference downloadBlob(int partition, String key, UUID blobId) throws IOException {
    MessageDigest sha256 = Hashes.createSha256();
    OutputStream output = new DigestOutputStream(OutputStream.nullOutputStream(), sha256);
    long size = awaitResult(client.getObjectStore().download(partition, key, output)).orElseThrow();
    return new BlobReference(blobId, size, sha256.digest());
  }

  private static ByteBuffer encodeKey(String key) {
    return ByteBuffer.wrap(key.getBytes(UTF_8));
  }
}
