package io.crosscut.connector.restore;

import io.crosscut.connector.config.ClusterView;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.SourceTopology;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** A target that has only some sources of a cut, while other hosts have the rest. */
public interface HostRestoreTarget extends RestoreTarget {
  /**
   * What one host needs to complete its sources without the others.
   *
   * @param sourceNames the sources of this host, of all connectors
   * @param decisionsBySource the result of {@link #readDecisions} for every source of the cut
   * @param epochKey the same on all hosts
   */
  record Activation(
      Set<String> sourceNames, Map<String, byte[]> decisionsBySource, EpochKey epochKey) {}

  /**
   * Returns what other sources need from {@code source} to resolve their in-doubt transactions; an
   * empty array if that is nothing. Changes nothing, and depends only on the applied cut.
   */
  byte[] readDecisions(SourceTopology source) throws IOException;

  /**
   * Acts like {@link #completeRestore} for this host's sources.
   *
   * @param config has the sources of all hosts
   */
  void completeSources(ClusterView config, Activation activation) throws IOException;
}
