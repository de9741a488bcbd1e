package io.crosscut.connector.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stranded writes of one source. Each scan covers the same range of its log. */
@FunctionalInterface
public interface WriteSource {
  @FunctionalInterface
  interface Visitor {
    void visitWrite(StrandedWrite write) throws IOException;
  }

  /** The output directory of {@code crosscut stranded --values}. */
  @FunctionalInterface
  interface ValueDestination {
    /** Returns the {@code value_file} of the blob with the hexadecimal {@code sha256}. */
    static String getValueFile(String sha256) {
      return "blobs/" + sha256;
    }

    /** Returns the path of {@code valueFile}, after creating its directory. */
    Path createBlobPath(String valueFile) throws IOException;
  }

  /**
   * Passes each write to {@code visitor}, and returns what may be missing.
   *
   * @param valueDestination receives the blobs; null if no values are needed
   */
  Coverage scanWrites(@Nullable ValueDestination valueDestination, Visitor visitor)
      throws IOException;

  /**
   * Returns a source without writes, whose coverage has {@code state} because of {@code problem}.
   */
  static WriteSource createEmpty(Coverage.State state, String problem) {
    return (_, _) -> new Coverage(state, null, null, List.of(problem), List.of());
  }
}
