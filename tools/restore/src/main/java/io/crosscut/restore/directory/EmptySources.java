package io.crosscut.restore.directory;

import io.crosscut.connector.Connectors;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.Source;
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
  private static final class EntryFoundException extends IOException {}

  /** Ends a scan at its first entry. */
  private static final class FirstEntryVisitor implements MutationVisitor {
    @Override
    public void put(ByteBuffer key, ByteBuffer value) throws IOException {
      throw new EntryFoundException();
    }

    @Override
    public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
      throw new EntryFoundException();
    }

    @Override
    public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
      throw new EntryFoundException();
    }

    @Override
    public void trim(long startOffset) throws IOException {
      throw new EntryFoundException();
    }

    @Override
    public void delete(ByteBuffer key) {}
  }

  private EmptySources() {}

  /** Returns {@code config} with the key for those of {@code sources} that need it. */
  static ClusterConfig markAgents(
      ClusterConfig config, List<SourceTopology> sources, RestoreTarget target) throws IOException {
    List<AgentConfig> agents = new ArrayList<>(config.agents());
    for (SourceTopology source : sources) {
      AgentConfig agent = config.findAgentOf(source.name()).orElse(null);
      if (agent != null && !hasTopologyBinding(config, source) && isEmpty(target, source)) {
        agents.set(agents.indexOf(agent), agent.withPromotedEmpty());
      }
    }
    return config.withAgents(agents);
  }

  private static boolean hasTopologyBinding(ClusterConfig config, SourceTopology definition)
      throws IOException {
    try (Source source =
        Connectors.getBySource(definition)
            .createSource(() -> config, definition.name(), new SystemClock(), new SystemDisk())) {
      return source instanceof TopologyBinding;
    }
  }

  private static boolean isEmpty(RestoreTarget target, SourceTopology source) throws IOException {
    SourceWriter writer = target.openSource(source);
    try {
      for (int index = 0; index < source.streams().size(); index++) {
        writer.scanStream(index, new FirstEntryVisitor());
      }
      return true;
    } catch (EntryFoundException _) {
      return false;
    }
  }
}
