package io.crosscut.agent.source;

import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * An empty file in an agent's directory, by which an operator states that the source has the data
 * of this timeline's promotion.
 */
public final class AdoptionFile {
  private final Disk disk;
  private final ClusterConfig config;
  private final AgentConfig agent;
  private final Path path;

  public AdoptionFile(Disk disk, ClusterConfig config, AgentConfig agent) {
    this.disk = disk;
    this.config = config;
    this.agent = agent;
    path = agent.dataDirectory().resolve("adopted-" + config.getTimeline());
  }

  /** Works before the agent's first start, and while it runs. */
  public void createFile() throws IOException {
    try (Closeable _ =
        DataDirectory.tryClaim(disk, agent.dataDirectory(), config.getIdentity(agent))
            .orElse(null)) {
      AtomicFiles.replace(disk, path, ByteBuffer.allocate(0));
    }
  }

  void requireFile() throws SourceFailedException {
    if (!disk.exists(path)) {
      throw new SourceFailedException(
          ("its connector cannot prove that it has the data of the promotion to timeline %d; check"
                  + " that, and run 'crosscut adopt --source %s' on the host of agent '%s'")
              .formatted(config.getTimeline(), agent.source(), agent.name()));
    }
  }
}
