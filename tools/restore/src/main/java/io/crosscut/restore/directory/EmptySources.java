package io.crosscut.restore.directory;

import io.crosscut.connector.Connectors;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.connector.source.TopologyBinding;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Sets {@link AgentConfig#promotedEmpty}. The agent of a source without {@link TopologyBinding}
 * could not otherwise tell an empty promoted source from one that has lost its data.
 */
final class EmptySources {
  /** Ends a scan at its first entry. */
  private static final class FirstEntryVisitor implements MutationVisitor {
    private volatile boolean hasEntry;

    private void abortScan() throws IOException {
      hasEntry = true;
      throw new IOException("the scan needs only the first entry");
    }

    @Override
    public void put(ByteBuffer key, ByteBuffer value) throws IOException {
      abortScan();
    }

    @Override
    public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
      abortScan();
    }

    @Override
    public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
      abortScan();
    }

    @Override
    public void trim(long startOffset) throws IOException {
      abortScan();
    }

    @Override
    public void delete(ByteBuffer key) {}
  }

  private EmptySources() {}

  /** Returns the names of those of {@code sources} that need the key. */
  static List<String> listNames(
      ClusterConfig config, List<SourceTopology> sources, RestoreTarget target) throws IOException {
    List<String> names = new ArrayList<>();
    for (SourceTopology source : sources) {
      if (config.findAgentOf(source.name()).isPresent()
          && !isKnownToBindTopology(config, source)
          && isEmpty(target, source)) {
        names.add(source.name());
      }
    }
    return names;
  }

  /** Returns {@code config} with the key for the agents of {@code sourceNames}. */
  static ClusterConfig markAgents(ClusterConfig config, List<String> sourceNames) {
    return config.withAgents(
        config.agents().stream()
            .map(agent -> sourceNames.contains(agent.source()) ? agent.withPromotedEmpty() : agent)
            .toList());
  }

  /** Does not close the source, because no method may precede {@code isReady}. */
  private static boolean isKnownToBindTopology(ClusterConfig config, SourceTopology definition) {
    try {
      return Connectors.getBySource(definition)
              .createSource(() -> config, definition.name(), new SystemClock(), new SystemDisk())
          instanceof TopologyBinding;
    } catch (RuntimeException | LinkageError _) {
      // createSource can need files of the agent's host. With TopologyBinding, the key has no
      // effect.
      return false;
    }
  }

  private static boolean isEmpty(RestoreTarget target, SourceTopology source) throws IOException {
    SourceWriter writer = target.openSource(source);
    FirstEntryVisitor visitor = new FirstEntryVisitor();
    try {
      for (int index = 0; index < source.streams().size() && !visitor.hasEntry; index++) {
        writer.scanStream(index, visitor);
      }
    } catch (IOException | RuntimeException e) {
      // A connector can wrap or replace the visitor's exception.
      if (!visitor.hasEntry) {
        throw e;
      }
    }
    return !visitor.hasEntry;
  }
}
