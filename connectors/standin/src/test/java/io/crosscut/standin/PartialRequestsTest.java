package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.ResourceStack;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standinclient.wire.FrameSocket;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.Limits;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class PartialRequestsTest {
  private static final int CONNECTION_COUNT = 100;

  /** Each client has sent only the length of a request of 4 MiB. Together they exceed the heap. */
  @Test
  void partialRequestsDoNotExhaustTheHeap(@TempDir Path directory) throws Exception {
    Path configFile = directory.resolve("crosscut.toml");
    try (TestCluster cluster = new TestCluster(directory);
        ResourceStack resources = new ResourceStack()) {
      ConfigFiles.write(cluster.disk, configFile, cluster.config);
      Process server =
          ServerProcess.startProcess(configFile, "db-0", "-Xmx128m", "-XX:+ExitOnOutOfMemoryError");
      resources.add(() -> server.destroyForcibly().onExit().join());
      cluster.createClient().getDatabase().put(0, "key", new byte[1]).get();
      Address address = cluster.config.getSource("db-0", StandinConfig.class).address();
      List<FrameSocket> sockets = new ArrayList<>();
      for (int sessionId = 1; sessionId <= CONNECTION_COUNT; sessionId++) {
        sockets.add(resources.add(new FrameSocket(new Socket(address.host(), address.port()))));
        new Handshake(cluster.config.clusterId(), 1, sessionId).performOn(sockets.getLast());
      }

      try {
        for (FrameSocket socket : sockets) {
          socket.sendFrames(
              List.of(ByteBuffer.allocate(Integer.BYTES).putInt(0, Limits.MAX_FRAME_BYTES)));
        }
      } catch (IOException _) {
        // The server has closed a connection or has exited.
      }
      // This write gets its memory only after the stalled requests have lost theirs.
      CompletableFuture<?> write =
          cluster.createClient().getDatabase().put(0, "key", new byte[1 << 20]);
      CompletableFuture.anyOf(write, server.onExit()).get();

      assertThat(Files.readString(directory.resolve("db-0.out")))
          .as("output of the server")
          .doesNotContain("OutOfMemoryError");
      assertThat(write).isCompleted();
    }
  }
}
