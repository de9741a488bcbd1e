package io.crosscut.connector.audit;

import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Set;

/** A connector whose data {@code crosscut dump} can print. */
public interface DumpSupport {
  /**
   * What a dump has.
   *
   * @param streams empty for all
   * @param keyPrefix unless it is empty, the dump has only the values and messages whose key starts
   *     with it
   */
  record DumpOptions(boolean includesValues, Set<String> streams, String keyPrefix) {
    public static final DumpOptions DEFAULT = new DumpOptions(false, Set.of(), "");
  }

  /**
   * Writes the logical content of this connector's sources in or below {@code directory} as JSON
   * Lines, in an order that depends only on the content.
   *
   * @return false if there is no such source
   * @throws io.crosscut.platform.UsageException before any output if one is in use or unfinished
   */
  boolean dumpDirectory(Path directory, OutputStream output) throws IOException;

  /** Acts like {@link #dumpDirectory(Path, OutputStream)} with {@code options}. */
  default boolean dumpDirectory(Path directory, DumpOptions options, OutputStream output)
      throws IOException {
    if (options.equals(DumpOptions.DEFAULT)) {
      return dumpDirectory(directory, output);
    }
    if (dumpDirectory(directory, OutputStream.nullOutputStream())) {
      throw new UsageException(
          directory
              + " has a source whose connector supports none of --values, --stream and"
              + " --key-prefix");
    }
    return false;
  }
}
