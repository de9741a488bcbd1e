package io.crosscut.externalclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The binary form of a {@link DependencyToken}, as docs/reference/dependency-token.md specifies it.
 */
final class TokenCodec {
  private static final byte COMPLETE_HEADER = (byte) 0xd0;
  private static final byte INCOMPLETE_HEADER = (byte) 0xd1;

  /** A header, a count of positions and the checksum. */
  private static final int MIN_ENCODED_BYTES = 2 + Integer.BYTES;

  private static final int MAX_VARINT_BYTES = 9;
  private static final int MAX_BYTES_PER_CHAR = 3;

  private TokenCodec() {}

  static byte[] encodeToken(DependencyToken token) {
    List<ExternalDependency> entries = listEntries(token);
    int positionCount = 0;
    int maxBytes = 1 + MAX_VARINT_BYTES + Integer.BYTES;
    for (ExternalDependency dependency : entries) {
      maxBytes += Long.BYTES + 2 * MAX_VARINT_BYTES;
      if (dependency instanceof ItemDependency item) {
        maxBytes += MAX_BYTES_PER_CHAR * item.itemId().length();
      } else {
        positionCount++;
      }
    }
    ByteBuffer output = ByteBuffer.allocate(maxBytes);
    output.put(token.isComplete() ? COMPLETE_HEADER : INCOMPLETE_HEADER);
    writeVarint(output, positionCount);
    for (ExternalDependency dependency : entries) {
      output.putLong(dependency.streamId());
      if (dependency instanceof PositionDependency position) {
        writeVarint(output, position.history());
        writeVarint(output, position.position());
      } else {
        byte[] itemId = ((ItemDependency) dependency).itemId().getBytes(UTF_8);
        writeVarint(output, itemId.length);
        output.put(itemId);
      }
    }
    output.putInt(computeChecksum(output.array(), output.position()));
    return Arrays.copyOf(output.array(), output.position());
  }

  static DependencyToken decodeToken(byte[] bytes, boolean separatesCarried) {
    if (bytes.length < MIN_ENCODED_BYTES || bytes.length > DependencyToken.MAX_ENCODED_BYTES) {
      throw new InvalidDependencyTokenException(
          "it has %d bytes, not %d to %d"
              .formatted(bytes.length, MIN_ENCODED_BYTES, DependencyToken.MAX_ENCODED_BYTES));
    }
    if (bytes[0] != COMPLETE_HEADER && bytes[0] != INCOMPLETE_HEADER) {
      throw new InvalidDependencyTokenException(
          "it starts with 0x%02x; it is a stand-in's token, or of a later release"
              .formatted(bytes[0]));
    }
    int bodyLength = bytes.length - Integer.BYTES;
    if (ByteBuffer.wrap(bytes).getInt(bodyLength) != computeChecksum(bytes, bodyLength)) {
      throw new InvalidDependencyTokenException("its checksum is wrong; it was cut off or changed");
    }
    try {
      List<ExternalDependency> entries =
          readDependencies(ByteBuffer.wrap(bytes, 1, bodyLength - 1));
      boolean isComplete = bytes[0] == COMPLETE_HEADER;
      return separatesCarried
          ? separateCarried(entries, isComplete)
          : new DependencyToken(entries, isComplete);
    } catch (BufferUnderflowException e) {
      throw new InvalidDependencyTokenException("it ends within a dependency");
    } catch (CharacterCodingException e) {
      throw new InvalidDependencyTokenException("an item id is not UTF-8");
    }
  }

  /**
   * Among the positions, and among the items, a repeated entry starts the carried ones. A reader of
   * an earlier release takes those for ordinary dependencies.
   */
  private static List<ExternalDependency> listEntries(DependencyToken token) {
    if (token.carriedDependencies().isEmpty()) {
      return token.dependencies();
    }
    List<ExternalDependency> entries = new ArrayList<>();
    for (Class<?> kind : List.of(PositionDependency.class, ItemDependency.class)) {
      token.dependencies().stream().filter(kind::isInstance).forEach(entries::add);
      token.carriedDependencies().stream().filter(kind::isInstance).limit(1).forEach(entries::add);
      token.carriedDependencies().stream().filter(kind::isInstance).forEach(entries::add);
    }
    return entries;
  }

  private static DependencyToken separateCarried(
      List<ExternalDependency> entries, boolean isComplete) {
    List<ExternalDependency> uncarried = new ArrayList<>();
    List<ExternalDependency> carried = new ArrayList<>();
    Class<?> carriedKind = Void.class;
    for (int index = 0; index < entries.size(); index++) {
      ExternalDependency entry = entries.get(index);
      if (index + 1 < entries.size() && entry.equals(entries.get(index + 1))) {
        carriedKind = entry.getClass();
      }
      (carriedKind.isInstance(entry) ? carried : uncarried).add(entry);
    }
    return new DependencyToken(uncarried, isComplete, carried);
  }

  private static List<ExternalDependency> readDependencies(ByteBuffer input)
      throws CharacterCodingException {
    List<ExternalDependency> dependencies = new ArrayList<>();
    for (long remaining = readVarint(input); remaining > 0; remaining--) {
      dependencies.add(
          new PositionDependency(input.getLong(), readVarint(input), readVarint(input)));
    }
    while (input.hasRemaining()) {
      long streamId = input.getLong();
      long length = readVarint(input);
      if (length == 0 || length > ItemDependency.MAX_ITEM_ID_BYTES) {
        throw new InvalidDependencyTokenException("an item id has " + length + " bytes");
      }
      byte[] itemId = new byte[(int) length];
      input.get(itemId);
      dependencies.add(
          new ItemDependency(
              streamId, UTF_8.newDecoder().decode(ByteBuffer.wrap(itemId)).toString()));
    }
    return dependencies;
  }

  /** Writes unsigned LEB128. */
  private static void writeVarint(ByteBuffer output, long value) {
    long remainder = value;
    for (; remainder >= 0x80; remainder >>>= 7) {
      output.put((byte) (remainder | 0x80));
    }
    output.put((byte) remainder);
  }

  private static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      byte next = input.get();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new InvalidDependencyTokenException("a number exceeds 63 bits");
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
