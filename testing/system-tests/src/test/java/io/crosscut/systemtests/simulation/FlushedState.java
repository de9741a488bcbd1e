package io.crosscut.systemtests.simulation;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.simulation.ModelState;
import io.crosscut.standin.backlog.StateReader;
import io.crosscut.standin.log.Checkpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;

/**
 * A model service's state store: how many writes of its lineage it has, and where its log
 * continues.
 */
record FlushedState(int writeCount, Checkpoint checkpoint) {
  private record StoredSnapshot(FlushedState state, int index) {}

  private static final FileFormat FORMAT = new FileFormat("TEST", 1);
  private static final String FILE_NAME = "state";

  static FlushedState read(Disk disk, Path dataDirectory, ExpectedSource source)
      throws IOException {
    return AtomicFiles.readValue(disk, dataDirectory.resolve(FILE_NAME), FORMAT, FlushedState.class)
        .orElse(new FlushedState(source.firstLineage.restoredCount, Checkpoint.START));
  }

  void write(Disk disk, Path dataDirectory) throws IOException {
    AtomicFiles.writeValue(disk, dataDirectory.resolve(FILE_NAME), FORMAT, this);
  }

  /** Opens the snapshot in {@code snapshotDirectory}, and first takes it if there is none. */
  static StateReader openSnapshot(
      Disk disk, Path dataDirectory, Path snapshotDirectory, ExpectedSource source)
      throws IOException {
    Path file = snapshotDirectory.resolve(FILE_NAME);
    StoredSnapshot snapshot =
        AtomicFiles.readValue(disk, file, FORMAT, StoredSnapshot.class).orElse(null);
    if (snapshot == null) {
      FlushedState state = read(disk, dataDirectory, source);
      snapshot = new StoredSnapshot(state, source.takeSnapshot(state.writeCount));
      AtomicFiles.writeValue(disk, file, FORMAT, snapshot);
    }
    return snapshot.state.openReader(
        ExpectedSource.computeState(source.getSnapshot(snapshot.index), snapshot.index));
  }

  /** The reader yields few records at a time, so that faults can interrupt seeding. */
  private StateReader openReader(List<ModelState.Element> state) {
    Iterator<ModelState.Element> elements = state.iterator();
    return new StateReader() {
      @Override
      public void setStreamOrder(List<Integer> firstIndexes) {
        if (!firstIndexes.isEmpty()) {
          throw new UnsupportedOperationException("the model has no layout to reorder");
        }
      }

      @Override
      public long getPosition() {
        return checkpoint.position();
      }

      @Override
      public long getEstimatedBytes() {
        return 0;
      }

      @Override
      public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
        ModelState.Element element = elements.next();
        ByteWriter record = new ByteWriter().writeBytes(element.mutation());
        sink.acceptRecord(element.streamIndex(), record.getArray(), 0, record.getSize());
        return !elements.hasNext();
      }

      @Override
      public boolean containsObject(BlobObject object) {
        ByteWriter mutation = new ByteWriter();
        new MutationWriter(mutation).putBlob(ByteBuffer.wrap(object.key()), object.blob());
        return state.contains(
            new ModelState.Element(object.streamIndex(), mutation.asByteBuffer()));
      }

      @Override
      public void close() {}
    };
  }
}
