package io.crosscut.standin.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.crosscut.standin.service.TransactionTable.PrepareOutcome;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.StoredValue;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads a page of a shard as of the timestamp of a snapshot's last record. It adds the rows of each
 * committed prepare whose lock timestamp is at most that timestamp.
 *
 * <p>A write that depends on a transfer, through its rows on another shard, follows the lock
 * timestamp. So if the snapshot has that write, the page has the transfer. A write on which the
 * transfer depends precedes the lock timestamp. So if the page has the transfer, the snapshot has
 * that write.
 */
final class RowScan {
  /** After one row is dropped from more than this, a page and its next key remain. */
  private static final int MAX_PREPARED_BYTES =
      KeyPages.TARGET_PAGE_BYTES + 2 * (Limits.MAX_KEY_BYTES + Limits.MAX_VALUE_BYTES);

  private final int streamIndex;
  private final int shard;
  private final byte[] startKey;
  private final int maxCount;

  RowScan(int streamIndex, int shard, byte[] startKey, int maxCount) {
    this.streamIndex = streamIndex;
    this.shard = shard;
    this.startKey = startKey;
    this.maxCount = maxCount;
  }

  /**
   * Returns a read that owns {@code snapshot}, and may run once {@code outcomes} are final.
   *
   * @param repetition runs instead, with a later snapshot, if a commit has no lock timestamp
   */
  Service.Read createRead(
      StateStore.Snapshot snapshot, List<PrepareOutcome> outcomes, Service.Read repetition) {
    Service.Read page =
        KeyPages.createRead(
            visitor -> mergeRows(snapshot, readPreparedRows(snapshot, outcomes), visitor),
            maxCount,
            (reply, value) -> {
              reply.writeValue(value.getContent());
              return value.getSize();
            });
    return new Service.Read() {
      @Override
      public void writeReply(FrameWriter reply) throws IOException {
        page.writeReply(reply);
      }

      @Override
      public Service.Read selectRead() {
        return listCommits(outcomes).stream()
                .anyMatch(outcome -> outcome.getResolution().lockTimestamp() == null)
            ? repetition
            : this;
      }

      @Override
      public void releaseSnapshot() {
        snapshot.close();
      }
    };
  }

  /**
   * Omits the prepares of the decision shard. The decision deletes such a prepare, so the snapshot
   * has its rows, or precedes every write that depends on them.
   */
  private List<PrepareOutcome> listCommits(List<PrepareOutcome> outcomes) {
    return outcomes.stream()
        .filter(
            outcome -> outcome.getResolution().isCommitted() && outcome.decisionShard() != shard)
        .toList();
  }

  /** Returns enough of the committed prepares' least rows from {@link #startKey} for one page. */
  private NavigableMap<byte[], byte[]> readPreparedRows(
      StateStore.Snapshot snapshot, List<PrepareOutcome> outcomes) throws IOException {
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    long byteCount = 0;
    for (PrepareOutcome outcome : listCommits(outcomes)) {
      StoredValue prepare =
          snapshot.findValue(streamIndex, ReservedKey.PREPARE.encodeKey(outcome.id()));
      // If the snapshot lacks a committed prepare, it has the rows or precedes the decision.
      if (prepare == null
          || requireNonNull(outcome.getResolution().lockTimestamp())
                  .compareTo(snapshot.readLastTimestamp())
              > 0) {
        continue;
      }
      Prepare decoded = Prepare.decode(prepare.getContent());
      for (Map.Entry<String, ByteBuffer> row : decoded.rows().entrySet()) {
        byte[] key = row.getKey().getBytes(UTF_8);
        if (Arrays.compareUnsigned(key, startKey) >= 0) {
          rows.put(key, copyBytes(row.getValue()));
          byteCount += key.length + row.getValue().remaining();
        }
        while (rows.size() > maxCount + 1 || byteCount > MAX_PREPARED_BYTES) {
          Map.Entry<byte[], byte[]> last = rows.pollLastEntry();
          byteCount -= last.getKey().length + last.getValue().length;
        }
      }
    }
    return rows;
  }

  /** The keys of {@code preparedRows} are locked, and therefore absent, in {@code snapshot}. */
  private void mergeRows(
      StateStore.Snapshot snapshot,
      NavigableMap<byte[], byte[]> preparedRows,
      StateStore.KeyVisitor visitor)
      throws IOException {
    var merger =
        new StateStore.KeyVisitor() {
          private boolean continues = true;

          @Override
          public boolean visitKey(ByteBuffer key, StoredValue value) throws IOException {
            if (!preparedRows.isEmpty()) {
              drainRows(preparedRows.headMap(copyBytes(key), false));
            }
            continues = continues && visitor.visitKey(key, value);
            return continues;
          }

          void drainRows(NavigableMap<byte[], byte[]> rows) throws IOException {
            for (Map.Entry<byte[], byte[]> row;
                continues && (row = rows.pollFirstEntry()) != null; ) {
              continues =
                  visitor.visitKey(
                      ByteBuffer.wrap(row.getKey()),
                      new StoredValue.Inline(ByteBuffer.wrap(row.getValue())));
            }
          }
        };
    snapshot.scanKeys(streamIndex, startKey, merger);
    merger.drainRows(preparedRows);
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.duplicate().get(bytes);
    return bytes;
  }
}
