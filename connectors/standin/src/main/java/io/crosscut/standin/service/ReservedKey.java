package io.crosscut.standin.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.standin.store.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The keys in which a service keeps its own state: byte 0xFF, a tag and a suffix. That byte does
 * not occur in UTF-8, so they sort after the keys of clients and never collide with one.
 */
public enum ReservedKey {
  /** The suffix is a consumer group; the value is its 8-byte offset. */
  GROUP_OFFSET('g'),
  /** The suffix is a transaction id; the value is a {@link Prepare}. */
  PREPARE('p'),
  /** The suffix is a committed transaction's id; the value lists its other shards, 4 bytes each. */
  DECISION('d');

  /** Receives the suffix and the value of a reserved key. */
  @FunctionalInterface
  interface Visitor {
    void visitKey(String suffix, ByteBuffer value) throws IOException;
  }

  private static final byte PREFIX = (byte) 0xFF;

  private final byte tag;

  ReservedKey(char tag) {
    this.tag = (byte) tag;
  }

  /** Returns the kind of {@code key}; empty for a client's key. */
  public static Optional<ReservedKey> findKind(ByteBuffer key) {
    if (key.remaining() < 2 || key.get(key.position()) != PREFIX) {
      return Optional.empty();
    }
    return Stream.of(values()).filter(kind -> kind.tag == key.get(key.position() + 1)).findFirst();
  }

  public static String decodeSuffix(ByteBuffer key) {
    return UTF_8.decode(key.duplicate().position(key.position() + 2)).toString();
  }

  byte[] encodeKey(Object suffix) {
    byte[] suffixBytes = suffix.toString().getBytes(UTF_8);
    byte[] key = new byte[2 + suffixBytes.length];
    ByteBuffer.wrap(key).put(PREFIX).put(tag).put(suffixBytes);
    return key;
  }

  ByteBuffer wrapKey(Object suffix) {
    return ByteBuffer.wrap(encodeKey(suffix));
  }

  void scanKeys(StateStore store, int streamIndex, Visitor visitor) throws IOException {
    store.scanKeys(
        streamIndex,
        encodeKey(""),
        (key, value) -> {
          boolean isMatch = findKind(key).equals(Optional.of(this));
          if (isMatch) {
            visitor.visitKey(decodeSuffix(key), value.getContent());
          }
          return isMatch;
        });
  }
}
