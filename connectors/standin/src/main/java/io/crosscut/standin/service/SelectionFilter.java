package io.crosscut.standin.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the selected keys of one stream for a partial restore. It keeps every decision too, because
 * a selected shard can have a prepare of that transaction.
 */
public final class SelectionFilter implements MutationVisitor {
  private final boolean isSelected;
  private final String keyPrefix;
  private final ByteBuffer encodedPrefix;
  private final MutationVisitor output;

  /** {@code keyPrefix} is null if the stream is not selected. */
  public SelectionFilter(@Nullable String keyPrefix, MutationVisitor output) {
    isSelected = keyPrefix != null;
    this.keyPrefix = keyPrefix == null ? "" : keyPrefix;
    encodedPrefix = ByteBuffer.wrap(this.keyPrefix.getBytes(UTF_8));
    this.output = output;
  }

  private boolean keepsKey(ByteBuffer key) {
    Optional<ReservedKey> kind = ReservedKey.findKind(key);
    if (kind.isPresent()) {
      return isSelected || kind.get() == ReservedKey.DECISION;
    }
    int length = encodedPrefix.remaining();
    return isSelected
        && key.remaining() >= length
        && key.slice(key.position(), length).equals(encodedPrefix);
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    if (!keepsKey(key)) {
      return;
    }
    if (ReservedKey.findKind(key).equals(Optional.of(ReservedKey.PREPARE))) {
      Prepare prepare = Prepare.decode(value);
      prepare.rows().keySet().removeIf(rowKey -> !rowKey.startsWith(keyPrefix));
      output.put(key, prepare.encode());
    } else {
      output.put(key, value);
    }
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    if (keepsKey(key)) {
      output.putBlob(key, blob);
    }
  }

  @Override
  public void delete(ByteBuffer key) throws IOException {
    if (keepsKey(key)) {
      output.delete(key);
    }
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
    if (isSelected) {
      output.append(offset, key, value);
    }
  }

  @Override
  public void trim(long startOffset) throws IOException {
    if (isSelected) {
      output.trim(startOffset);
    }
  }
}
