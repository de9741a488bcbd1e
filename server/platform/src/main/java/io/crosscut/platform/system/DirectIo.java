package io.crosscut.platform.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** Opens files with {@code O_DIRECT}. */
final class DirectIo {
  static final OpenOption OPTION = findOption();

  private DirectIo() {}

  /** Returns the alignment that offsets, lengths and buffers need. */
  static int getBlockBytes(Path path) throws IOException {
    return Math.toIntExact(Files.getFileStore(path).getBlockSize());
  }

  /** A reference in the source would cause a compiler warning that cannot be suppressed. */
  private static OpenOption findOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the runtime lacks the module jdk.unsupported", e);
    }
  }
}
