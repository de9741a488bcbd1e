package io.crosscut.standin.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/**
 * The rows that a transaction will insert on one shard if its decision shard commits it.
 *
 * @param isFenced see {@link io.crosscut.standinclient.wire.Operation#FENCE_PREPARE}
 */
public record Prepare(int decisionShard, Map<String, ByteBuffer> rows, boolean isFenced) {
  /** Added to the stored {@code decisionShard}. */
  private static final int FENCED_FLAG = 1 << 30;

  public Prepare(int decisionShard, Map<String, ByteBuffer> rows) {
    this(decisionShard, rows, /* isFenced= */ false);
  }

  public static Prepare decode(ByteBuffer value) throws CorruptDataException {
    byte[] bytes = new byte[value.remaining()];
    value.duplicate().get(bytes);
    ByteReader input = new ByteReader(bytes, 0, bytes.length);
    int header = input.readVarInt();
    Prepare prepare =
        new Prepare(header & ~FENCED_FLAG, new LinkedHashMap<>(), (header & FENCED_FLAG) != 0);
    while (input.hasRemaining()) {
      prepare.rows.put(UTF_8.decode(input.readSized()).toString(), input.readSized());
    }
    return prepare;
  }

  ByteBuffer encode() {
    ByteWriter output = new ByteWriter().writeVarLong(decisionShard | (isFenced ? FENCED_FLAG : 0));
    rows.forEach((key, value) -> output.writeSized(KeyPages.encodeKey(key)).writeSized(value));
    return output.asByteBuffer();
  }

  /** Writes the mutations that commit or abort this prepare. */
  void writeResolution(UUID transactionId, boolean isCommitted, MutationWriter mutations) {
    if (isCommitted) {
      rows.forEach((key, value) -> mutations.put(KeyPages.encodeKey(key), value));
    }
    mutations.delete(ReservedKey.PREPARE.wrapKey(transactionId));
  }
}
