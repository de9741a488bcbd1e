package io.crosscut.catalog;

import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig.StandbyConfig;
import io.crosscut.core.frame.Frames;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.CatalogProtocol.Delta;
import io.crosscut.core.protocol.CatalogProtocol.Deltas;
import io.crosscut.core.protocol.CatalogProtocol.ReadDeltas;
import io.crosscut.core.protocol.CatalogProtocol.ReadFrames;
import io.crosscut.core.protocol.CatalogProtocol.StoredFrames;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import io.crosscut.core.system.SystemEventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads manifests and frames from whichever standbys have them. Each standby has its own connection
 * and event loop, so that decryption and decoding run in parallel.
 */
public final class DeltaClient implements DeltaReader, Closeable {
  private final List<SystemEventLoop> loops = new ArrayList<>();
  private final StandbyPool pool;

  /** Creates a client that contacts only {@code standbys}. */
  public DeltaClient(ClusterConfig config, List<StandbyConfig> standbys) {
    Hello hello = Hello.createOperator(config);
    List<StandbyClient> clients = new ArrayList<>();
    for (StandbyConfig standby : standbys) {
      SystemEventLoop loop = new SystemEventLoop();
      loops.add(loop);
      Platform platform = loop.createOperatorPlatform(config);
      clients.add(
          CompletableFuture.supplyAsync(() -> new StandbyClient(platform, standby, hello), loop)
              .join());
    }
    pool = new StandbyPool(clients);
  }

  DeltaClient(StandbyPool pool) {
    this.pool = pool;
  }

  @Override
  public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
    return pool.queryAnyNode(
            new ReadDeltas(sequence, first, Math.clamp(last - first + 1, 1, Integer.MAX_VALUE)),
            Deltas.class,
            answer -> !answer.deltas().isEmpty(),
            sequence.describeDelta(first))
        .deltas();
  }

  @Override
  public List<Frame> readFrames(ReadFrames query) throws IOException {
    return pool.queryAnyNode(
            query,
            StoredFrames.class,
            answer ->
                !answer.frames().isEmpty()
                    && answer.frames().stream().allMatch(Frames::hasValidChecksum),
            "a frame of " + query.sequence().describeDelta(query.epoch()))
        .frames();
  }

  @Override
  public void close() {
    loops.forEach(SystemEventLoop::close);
  }
}
