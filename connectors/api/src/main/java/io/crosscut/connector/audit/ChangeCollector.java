package io.crosscut.connector.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.audit.StrandedWrite.Change;
import io.crosscut.connector.audit.StrandedWrite.Operation;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the keys that a record puts or deletes. Subclasses override what they decode otherwise. */
public class ChangeCollector implements MutationVisitor {
  private final List<Change> changes = new ArrayList<>();

  /** Returns the changes of one record, without sizes and hashes. Call it once. */
  public final List<Change> collectChanges(byte[] bytes, int offset, int length)
      throws IOException {
    MutationReader.visitMutations(bytes, offset, length, this);
    return changes;
  }

  protected final void addChange(
      Operation operation, @Nullable ByteBuffer key, @Nullable Long offset) {
    changes.add(new Change(operation, key == null ? null : UTF_8.decode(key).toString(), offset));
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) {
    addChange(Operation.PUT, key, null);
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) {
    addChange(Operation.PUT, key, null);
  }

  @Override
  public void delete(ByteBuffer key) {
    addChange(Operation.DELETE, key, null);
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
    addChange(Operation.PUBLISH, key, offset);
  }

  @Override
  public void trim(long startOffset) {}
}
