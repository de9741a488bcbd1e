package io.crosscut.standinclient;

import io.crosscut.standinclient.wire.FrameReader;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET_OBJECT}.
 *
 * @param blobId null if the content is stored in the log and included in the reply
 */
public record StoredObject(@Nullable UUID blobId, long size, byte[] contentOrSha256) {
  static Optional<StoredObject> decode(FrameReader reply) {
    if (!reply.readBoolean()) {
      return Optional.empty();
    }
    if (reply.readBoolean()) {
      return Optional.of(new StoredObject(reply.readUuid(), reply.readLong(), reply.readValue()));
    }
    byte[] content = reply.readValue();
    return Optional.of(new StoredObject(null, content.length, content));
  }
}
