package io.crosscut.connector.restore;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Writes a blob unchanged into {@code file}, which is in {@code directory}. */
public record FileBlobWriter(Disk disk, Path directory, DiskFile file)
    implements SourceWriter.BlobWriter {
  @Override
  public void writeChunk(long offset, ByteBuffer chunk) throws IOException {
    file.write(chunk, offset);
  }

  @Override
  public void syncBlob() throws IOException {
    file.sync();
    disk.syncDirectory(directory);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
