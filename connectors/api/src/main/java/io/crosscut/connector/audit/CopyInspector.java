package io.crosscut.connector.audit;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.source.MutationVisitor;
import java.io.Closeable;
import java.io.IOException;

/**
 * Checks one connector's services in a drill's copy, and never contacts production. The methods are
 * called in this order. Each {@code verify} method returns its finding, or throws an {@link
 * IOException} whose message is the finding. docs/guides/drills.md describes the checks.
 */
public interface CopyInspector extends Closeable {
  /**
   * Returns the restored table {@code source} without settings that delete data during the drill.
   */
  default SourceConfig disableExpiry(SourceConfig source) {
    return source;
  }

  /**
   * Attaches to the completed copy, before any service is started. Throws unless its sources use
   * only files in its directory.
   */
  void openCopy(ClusterView copy) throws IOException;

  /**
   * Verifies that each service answers clients of the copy, and refuses those of {@code
   * production}.
   */
  String verifyServices(ClusterView production) throws IOException;

  /**
   * Verifies that each transaction that was in doubt is resolved as its decision in the cut says.
   */
  String verifyTransactions() throws IOException;

  /**
   * Passes the state of {@code stream} to {@code visitor}, as a client reads it, but without the
   * resolution of transactions. Calls may be concurrent.
   */
  void scanStream(String stream, MutationVisitor visitor) throws IOException;

  /** Returns what {@link #scanStream} has read, such as "12 rows". */
  String describeScannedData();

  /** Verifies that each stream commits a new write and returns it. */
  String verifyWrites() throws IOException;
}
