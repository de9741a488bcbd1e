package io.crosscut.audit.stranded;

import io.crosscut.audit.stranded.StrandedReport.Coverage;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The stranded writes of one source. Each scan covers the same range of its log. */
@FunctionalInterface
interface WriteSource {
  @FunctionalInterface
  interface Visitor {
    void visitWrite(StrandedWrite write) throws IOException;
  }

  /**
   * Passes each write to {@code visitor}, and returns what may be missing.
   *
   * @param valueDestination receives the blobs; null if no values are needed
   */
  Coverage scanWrites(@Nullable ListingDirectory valueDestination, Visitor visitor)
      throws IOException;
}
