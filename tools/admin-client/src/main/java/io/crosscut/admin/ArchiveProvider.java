package io.crosscut.admin;

import io.crosscut.protocol.config.ArchiveConfig;
import java.io.Closeable;

/** Opens archives. {@link java.util.ServiceLoader} finds it, because its module depends on this. */
public interface ArchiveProvider {
  /** The reader of one archive. */
  interface Reader extends HistoryReader, Closeable {
    @Override
    void close();
  }

  /** Returns a reader that reads neither the key nor the store until it is used. */
  Reader createReader(ArchiveConfig config);
}
