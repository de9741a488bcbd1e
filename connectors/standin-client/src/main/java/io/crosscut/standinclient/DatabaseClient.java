package io.crosscut.standinclient;

import static java.util.Objects.requireNonNull;

import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Operation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The sharded key-value database. Methods without a shard use {@link #getShard} of the key. */
public final class DatabaseClient {
  private final Transport transport;

  DatabaseClient(Transport transport) {
    this.transport = transport;
  }

  public int getShardCount() {
    return getStreams().size();
  }

  /** Returns the shard that {@code key} routes to. */
  public int getShard(String key) {
    return transport.getDirectory().routeKey(key, getStreams());
  }

  private List<String> getStreams() {
    return transport.getDirectory().getShardStreams();
  }

  public String getStream(int shard) {
    return ServiceDirectory.selectStream(getStreams(), shard);
  }

  public CompletableFuture<Optional<byte[]>> get(String key) {
    return get(getShard(key), key);
  }

  /** Reads a row. Waits if a transfer in progress is inserting it, for up to the outage timeout. */
  public CompletableFuture<Optional<byte[]>> get(int shard, String key) {
    return transport.sendRequest(
        Operation.GET_ROW,
        getStream(shard),
        arguments -> arguments.writeKey(key).writeInt(transport.sessions().getOutageTimeoutMs()),
        reply -> reply.readBoolean() ? Optional.of(reply.readValue()) : Optional.empty());
  }

  public CompletableFuture<WriteResult> put(String key, byte[] value) {
    return put(getShard(key), key, value);
  }

  public CompletableFuture<WriteResult> put(int shard, String key, byte[] value) {
    return writeBatch(shard, List.of(new RowChange(key, requireNonNull(value))));
  }

  public CompletableFuture<WriteResult> delete(String key) {
    return delete(getShard(key), key);
  }

  public CompletableFuture<WriteResult> delete(int shard, String key) {
    return writeBatch(shard, List.of(new RowChange(key, null)));
  }

  /** Applies {@code changes} to one shard in order, as one atomic record. */
  public CompletableFuture<WriteResult> writeBatch(int shard, List<RowChange> changes) {
    Limits.checkRange("change count", changes.size(), 1, Integer.MAX_VALUE);
    return transport.sendWrite(
        Operation.WRITE_ROWS,
        getStream(shard),
        arguments ->
            arguments.writeList(
                changes,
                change -> {
                  byte[] value = change.value();
                  arguments.writeKey(change.key()).writeBoolean(value != null);
                  if (value != null) {
                    arguments.writeValue(value);
                  }
                }));
  }

  /** Reads up to {@code maxCount} rows from {@code startKey}, inclusive; "" starts at the first. */
  public CompletableFuture<Page<Row>> scan(int shard, String startKey, int maxCount) {
    return transport.sendRequest(
        Operation.SCAN_ROWS,
        getStream(shard),
        arguments -> {
          Page.writeRange(arguments, startKey, maxCount);
          arguments.writeInt(transport.sessions().getOutageTimeoutMs());
        },
        reply -> Page.decode(reply, () -> new Row(shard, reply.readKey(), reply.readValue())));
  }

  /**
   * Inserts {@code rows} on any shards atomically, by two-phase commit. Fails with {@code CONFLICT}
   * if one of them exists.
   *
   * @return the decision record, on the shard of the first row; a cut that contains it restores
   *     every row, and any other cut restores none
   */
  public CompletableFuture<WriteResult> insertAtomically(List<Row> rows) {
    return new TransactionDriver(transport).insertRows(rows);
  }
}
