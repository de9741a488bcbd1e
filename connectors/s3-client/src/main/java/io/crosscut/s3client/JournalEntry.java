package io.crosscut.s3client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.externalclient.DependencyToken;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The value of one record in a bucket's journal topic. docs/reference/s3.md specifies the encoding.
 *
 * @param items keys for an {@link Kind#INTENT}, and otherwise item ids of versions
 */
public record JournalEntry(Kind kind, DependencyToken token, List<String> items) {
  /** With keys and version ids of 1 KiB each and a full token, an entry is below 500 KB. */
  public static final int MAX_ITEM_COUNT = 200;

  /** What an entry states. The encoding has the ordinal. */
  public enum Kind {
    /** A write to each key may follow, and depends on the token. */
    INTENT,
    /** The versions were written, and depend on the token. */
    WRITE,
    /** A listing has shown the versions. */
    READ
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Returns the value of the Kafka record. */
  public byte[] encodeEntry() {
    List<byte[]> fields = new ArrayList<>();
    fields.add(token.encodeBytes());
    items.forEach(item -> fields.add(item.getBytes(UTF_8)));
    ByteBuffer output =
        ByteBuffer.allocate(
            1 + fields.stream().mapToInt(field -> Integer.BYTES + field.length).sum());
    output.put((byte) KINDS.indexOf(kind));
    fields.forEach(field -> output.putInt(field.length).put(field));
    return output.array();
  }

  /** Reads the result of {@link #encodeEntry}; empty for anything else. */
  public static Optional<JournalEntry> decodeEntry(byte[] bytes) {
    try {
      ByteBuffer input = ByteBuffer.wrap(bytes);
      Kind kind = KINDS.get(input.get());
      DependencyToken token = DependencyToken.decodeBytes(readField(input));
      List<String> items = new ArrayList<>();
      while (input.hasRemaining() && items.size() < MAX_ITEM_COUNT) {
        items.add(new String(readField(input), UTF_8));
      }
      return input.hasRemaining()
          ? Optional.empty()
          : Optional.of(new JournalEntry(kind, token, items));
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private static byte[] readField(ByteBuffer input) {
    int length = input.getInt();
    if (length < 0 || length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] field = new byte[length];
    input.get(field);
    return field;
  }
}
