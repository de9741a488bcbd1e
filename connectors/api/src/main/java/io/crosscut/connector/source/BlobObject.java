package io.crosscut.connector.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * A key of a stream, and the blob that a record has put under it.
 *
 * @param commitPosition the first position passed to {@link RecordSink#acceptCommit} after the
 *     record; 0 if there is none, as in a snapshot
 */
public record BlobObject(int streamIndex, byte[] key, BlobReference blob, long commitPosition) {
  public static BlobObject copyOf(int streamIndex, ByteBuffer key, BlobReference blob) {
    byte[] keyBytes = new byte[key.remaining()];
    key.duplicate().get(keyBytes);
    return new BlobObject(streamIndex, keyBytes, blob, 0);
  }

  public BlobObject withCommitPosition(long position) {
    return new BlobObject(streamIndex, key, blob, position);
  }

  /**
   * Returns the key for messages: quoted if it is printable UTF-8, and otherwise in hexadecimal.
   */
  public String formatKey() {
    String text = new String(key, UTF_8);
    return text.matches("[^\\p{C}\\x{FFFD}]*")
        ? "'" + text + "'"
        : "0x" + HexFormat.of().formatHex(key);
  }
}
