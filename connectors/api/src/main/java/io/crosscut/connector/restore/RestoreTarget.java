package io.crosscut.connector.restore;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.source.SourceTopology;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** The destination of a restore, which can be reopened. Sources are written concurrently. */
public interface RestoreTarget extends Closeable {
  /** Returns the names of the sources that have storage here. */
  List<String> listSourceNames() throws IOException;

  /**
   * Returns the writer of {@code source}, and creates its storage if there is none. A later call
   * may list more streams. The writer stays open until its source is deleted.
   */
  SourceWriter openSource(SourceTopology source) throws IOException;

  List<SourceWriter> listOpenWriters();

  /** Deletes a source's storage. After a crash, all of it or none of it exists. */
  void deleteSource(String sourceName) throws IOException;

  /**
   * Resolves in-doubt transactions, and only then makes the sources startable with {@code config}.
   * Every source has the cut durably. After a crash, it is called again with nothing applied.
   */
  void completeRestore(ClusterView config) throws IOException;

  /** Releases the storage without syncing it. No writer is in use. */
  @Override
  void close() throws IOException;
}
