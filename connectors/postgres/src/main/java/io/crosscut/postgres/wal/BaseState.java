package io.crosscut.postgres.wal;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The base backups of a cut. Two consecutive states determine the records that add, use and delete
 * them (rule 29). See journal/postgres-expiry.md.
 *
 * @param current the one from which a restore starts
 * @param next the parts so far of the one that will replace it
 * @param addedParts the last parts of {@code next}, which the previous closure's marker lacks
 */
public record BaseState(Base current, @Nullable Base next, List<BlobReference> addedParts) {
  /** That of a position which is no marker, and of the generations that started in format 1. */
  public static final BaseState UNKNOWN = createSeeded(0, 0);

  /**
   * One base backup.
   *
   * @param id 0 for that of the seeding, which has no parts
   * @param startLsn the start of the first WAL segment that its recovery needs
   */
  public record Base(long id, int partCount, long startLsn, long sizeBytes) {
    public UUID getBlobId(int partIndex) {
      return new UUID(id, partIndex);
    }

    private void writeTo(ByteWriter output) {
      output
          .writeVarLong(id)
          .writeVarLong(partCount)
          .writeVarLong(startLsn)
          .writeVarLong(sizeBytes);
    }

    private static Base readFrom(ByteReader input) throws CorruptDataException {
      return new Base(
          input.readVarLong(), input.readVarInt(), input.readVarLong(), input.readVarLong());
    }
  }

  public static BaseState createSeeded(long startLsn, long sizeBytes) {
    return new BaseState(new Base(0, 0, startLsn, sizeBytes), null, List.of());
  }

  /** Returns how many parts of the next base the cut has, if its id is {@code baseId}. */
  public int countNextParts(long baseId) {
    return next != null && next.id == baseId ? next.partCount : 0;
  }

  void writeTo(ByteWriter output) {
    current.writeTo(output);
    output.writeByte(next == null ? 0 : 1);
    if (next != null) {
      next.writeTo(output);
      output.writeVarLong(addedParts.size());
      for (BlobReference part : addedParts) {
        output.writeVarLong(part.size()).writeBytes(part.sha256(), 0, BlobReference.SHA256_BYTES);
      }
    }
  }

  static BaseState readFrom(ByteReader input) throws CorruptDataException {
    Base current = Base.readFrom(input);
    if (input.readByte() == 0) {
      return new BaseState(current, null, List.of());
    }
    Base next = Base.readFrom(input);
    List<BlobReference> parts = new ArrayList<>();
    for (int index = next.partCount - input.readVarInt(); index < next.partCount; index++) {
      parts.add(
          new BlobReference(
              next.getBlobId(index),
              input.readVarLong(),
              input.readBytes(BlobReference.SHA256_BYTES)));
    }
    return new BaseState(current, next, List.copyOf(parts));
  }
}
