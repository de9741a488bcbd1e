package io.crosscut.postgres.base;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Receives a base backup. Paths are relative to the data directory. */
public interface BaseFiles {
  void requireFreeBytes(long requiredBytes) throws IOException;

  void createDirectory(String path) throws IOException;

  /** {@code content} is empty in the first call for each file. */
  void writeFile(String path, long offset, ByteBuffer content) throws IOException;
}
