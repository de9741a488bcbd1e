package io.crosscut.postgres.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.postgres.wal.BaseState;
import io.crosscut.postgres.wal.BaseState.Base;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** The mutations that add the parts of a base backup, and then replace the previous one by it. */
public final class BaseChanges {
  /** Yields the mutations of one record. */
  @FunctionalInterface
  public interface Mutations {
    void visitMutations(MutationVisitor visitor) throws IOException;
  }

  private BaseChanges() {}

  /** Returns the records of a delta whose marker has {@code end}, after one with {@code start}. */
  public static List<Mutations> listChanges(BaseState start, BaseState end) {
    List<Mutations> changes = new ArrayList<>();
    Base current = end.current();
    if (current.id() != start.current().id()) {
      changes.add(
          visitor -> {
            visitor.put(
                UTF_8.encode(BackupKeys.BASE),
                UTF_8.encode(current.id() + " " + current.partCount()));
            visitor.trim(current.startLsn());
          });
      addDeletions(start.current(), changes);
    }
    Base earlier = start.next();
    if (earlier != null && earlier.id() != current.id() && end.countNextParts(earlier.id()) == 0) {
      addDeletions(earlier, changes);
    }
    // The epochs of one closure share their marker.
    if (end.next() != null && start.countNextParts(end.next().id()) < end.next().partCount()) {
      for (BlobReference part : end.addedParts()) {
        changes.add(visitor -> visitor.putBlob(encodePartKey(part.id()), part));
      }
    }
    return changes;
  }

  /** Takes the value of {@link BackupKeys#BASE}. */
  static List<UUID> listBlobIds(String baseValue) {
    String[] fields = baseValue.split(" ", -1);
    Base base = new Base(Long.parseLong(fields[0]), Integer.parseInt(fields[1]), 0, 0);
    return IntStream.range(0, base.partCount()).mapToObj(base::getBlobId).toList();
  }

  private static void addDeletions(Base base, List<Mutations> changes) {
    for (int index = 0; index < base.partCount(); index++) {
      UUID blobId = base.getBlobId(index);
      changes.add(visitor -> visitor.delete(encodePartKey(blobId)));
    }
  }

  private static ByteBuffer encodePartKey(UUID blobId) {
    return UTF_8.encode(BackupKeys.formatPartKey(blobId));
  }
}
