package io.crosscut.connector.source;

import io.crosscut.platform.Names;
import java.util.List;

/**
 * The streams of one source host.
 *
 * @param service tells a restore target how to store the streams; the backup does not interpret it
 * @param streams cluster-wide unique names; a stream's index in this list identifies it in records
 */
public record SourceTopology(String name, String service, List<String> streams) {
  /** A restore uses {@code name} as a directory name, and receives it from the network. */
  public SourceTopology {
    Names.requireValid(name);
  }
}
