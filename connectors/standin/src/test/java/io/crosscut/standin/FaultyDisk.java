package io.crosscut.standin;

import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.ForwardingDisk.ForwardingFile;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The real disk, with actions that run before each sync of a log segment and deletion of a blob.
 */
final class FaultyDisk extends ForwardingDisk {
  volatile IoAction beforeLogSync = () -> {};
  volatile IoAction beforeBlobDeletion = () -> {};

  FaultyDisk() {
    super(new SystemDisk());
  }

  @Override
  public DiskFile openForWriting(Path path) throws IOException {
    return new ForwardingFile(super.openForWriting(path)) {
      @Override
      public void sync() throws IOException {
        if (path.toString().endsWith(".log")) {
          beforeLogSync.run();
        }
        super.sync();
      }
    };
  }

  @Override
  public void delete(Path file) throws IOException {
    if (file.getParent().endsWith("blobs")) {
      beforeBlobDeletion.run();
    }
    super.delete(file);
  }
}
