package io.crosscut.standin.server;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.Clock;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import io.crosscut.standin.service.QueueService;
import io.crosscut.standin.service.Service;
import io.crosscut.standin.service.UsageDetector;
import io.crosscut.standin.store.LogApplier;
import io.crosscut.standin.store.SessionStore;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Request;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Writes to a stopped queue server's directory from many sessions, without a connection for each.
 */
public final class SessionChurn {
  private static final int WRITES_PER_COMMIT = 8192;

  private SessionChurn() {}

  /**
   * Publishes one message to the second stream from each of the sessions {@code firstId}, {@code
   * firstId + 1} and so on.
   */
  public static void fillGeneration(ClusterConfig config, String name, long firstId)
      throws IOException {
    StandinConfig standin = config.getSource(name, StandinConfig.class);
    Clock clock = new SystemClock();
    try (StateStore store = StateStore.open(standin.dataDirectory(), false);
        WritePipeline pipeline =
            new WritePipeline(
                config,
                name,
                clock,
                new SystemDisk(),
                new MappedControlBlockDirectory(config.getControlDirectory()),
                store,
                new LogApplier(store, false));
        Service service =
            new QueueService(
                standin, store, clock, new UsageDetector(() -> false, () -> false, () -> 0))) {
      ByteBuffer frame =
          Request.startFrame(Operation.PUBLISH, HybridTimestamp.ZERO, standin.streams().get(1))
              .writeKey("key")
              .writeValue(new byte[1])
              .toFrame();
      Request.setSequences(frame, 1, 1);
      byte[] body = new byte[frame.limit() - Integer.BYTES];
      frame.get(Integer.BYTES, body);
      for (int index = 1; index <= SessionStore.GENERATION_SIZE; index++) {
        pipeline.executeWrite(
            service,
            new Handshake(config.clusterId(), 1, firstId + index - 1),
            () -> true,
            1,
            Request.decode(new FrameReader(body)));
        if (index % WRITES_PER_COMMIT == 0) {
          pipeline.commitWrites();
          service.finishCommit();
        }
      }
      pipeline.flushState();
    }
  }
}
