package io.crosscut.connector.audit;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/** A connector whose data {@code crosscut dump} can print. */
public interface DumpSupport {
  /**
   * Writes the logical content of this connector's sources in or below {@code directory} as JSON
   * Lines, in an order that depends only on the content.
   *
   * @return false if there is no such source
   * @throws io.crosscut.platform.UsageException before any output if one is in use or unfinished
   */
  boolean dumpDirectory(Path directory, OutputStream output) throws IOException;
}
