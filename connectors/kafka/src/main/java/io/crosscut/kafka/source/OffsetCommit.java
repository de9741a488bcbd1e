package io.crosscut.kafka.source;

import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.util.Optional;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.Record;
import org.jspecify.annotations.Nullable;

/**
 * A record of {@code __consumer_offsets} that sets or deletes a group's offset, in the schemas
 * OffsetCommitKey and OffsetCommitValue of Kafka's group coordinator.
 *
 * @param value null for a deletion
 */
record OffsetCommit(
    String group, PartitionId partition, long logOffset, CutState.@Nullable GroupOffset value) {
  private static final short LAST_KEY_TYPE = 1;
  private static final short FIRST_VERSION_WITH_LEADER_EPOCH = 3;

  /** Kafka adds only tagged fields to this version, so that older brokers can read it (KIP-915). */
  private static final short FLEXIBLE_VERSION = 4;

  /** Returns empty for the log's other records, which describe the members of groups. */
  static Optional<OffsetCommit> parseRecord(Record record) throws IOException {
    ByteBufferAccessor key = new ByteBufferAccessor(record.key());
    if (key.readShort() > LAST_KEY_TYPE) {
      return Optional.empty();
    }
    String group = key.readString(key.readShort());
    PartitionId partition = new PartitionId(key.readString(key.readShort()), key.readInt());
    return Optional.of(
        new OffsetCommit(
            group, partition, record.offset(), record.hasValue() ? parseValue(record) : null));
  }

  private static CutState.GroupOffset parseValue(Record record) throws IOException {
    ByteBufferAccessor value = new ByteBufferAccessor(record.value());
    short version = value.readShort();
    if (version > FLEXIBLE_VERSION) {
      throw new IOException("an offset commit has version " + version + "; upgrade the connector");
    }
    long offset = value.readLong();
    if (version >= FIRST_VERSION_WITH_LEADER_EPOCH) {
      var _ = value.readInt();
    }
    int length = version == FLEXIBLE_VERSION ? value.readUnsignedVarint() - 1 : value.readShort();
    return new CutState.GroupOffset(offset, value.readString(length), record.offset());
  }
}
