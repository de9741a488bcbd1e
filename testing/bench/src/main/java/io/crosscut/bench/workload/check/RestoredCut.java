package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.history.History;
import io.crosscut.bench.workload.history.Payloads;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the services returned for one restored cut, reduced to the ids of the writes. */
public final class RestoredCut {
  private final History history;
  private final long epoch;
  private final Map<String, StreamContent> streams = new ConcurrentHashMap<>();
  private final Violations violations = new Violations();

  RestoredCut(History history, long epoch) {
    this.history = history;
    this.epoch = epoch;
  }

  public long getEpoch() {
    return epoch;
  }

  /** Returns the violations that single records show. */
  Violations getViolations() {
    return violations;
  }

  Collection<StreamContent> getStreams() {
    return streams.values();
  }

  StreamContent getStream(String name) {
    return streams.computeIfAbsent(name, StreamContent::new);
  }

  /** The content of one stream. One thread fills it. */
  final class StreamContent {
    private final String name;
    private final int stream;

    /** The writes of this run that were found, in the order read. */
    final IntArrayList writes = new IntArrayList();

    /** For a queue partition, the offset of each element of {@link #writes}. */
    final LongArrayList offsets = new LongArrayList();

    final Long2LongMap committedOffsetsByGroupHash = new Long2LongOpenHashMap();
    long startOffset;
    long endOffset;
    long recordCount;
    long payloadBytes;

    private StreamContent(String name) {
      this.name = name;
      stream = history.findStream(name);
    }

    void addMessage(long offset, String key, byte[] payload) {
      addRecord(key, payload);
      if (offsets.size() < writes.size()) {
        offsets.add(offset);
      }
    }

    void addRecord(String key, byte[] payload) {
      addRecord(key, payload, Payloads.computeChecksum(payload), payload.length);
    }

    /** Adds a record of {@code byteCount} bytes whose payload starts with {@code header}. */
    void addRecord(String key, byte[] header, int checksum, long byteCount) {
      recordCount++;
      payloadBytes += byteCount;
      Payloads.Identity identity = Payloads.readIdentity(header);
      if (identity != null && identity.runId() != history.getRunId()) {
        return;
      }
      if (identity == null
          || identity.writeId() < 0
          || identity.writeId() >= history.getWriteCount()
          || history.getStream((int) identity.writeId()) < 0) {
        violations.addViolation(
            ViolationType.INVENTED_RECORD,
            () -> formatRecord(key) + " stems from no completed write");
        return;
      }
      int write = (int) identity.writeId();
      if (history.getStream(write) != stream
          || history.getKeyHash(write) != Payloads.hashKey(key)) {
        violations.addViolation(
            ViolationType.WRONG_BYTES,
            () ->
                formatRecord(key)
                    + " has the payload of write "
                    + write
                    + ", which went to another key or stream");
        return;
      }
      if (history.getChecksum(write) != checksum) {
        violations.addViolation(
            ViolationType.WRONG_BYTES,
            () -> formatRecord(key) + " differs from the payload of write " + write);
      }
      writes.add(write);
    }

    private String formatRecord(String key) {
      return "in cut " + epoch + ", key '" + key + "' of " + name;
    }
  }
}
