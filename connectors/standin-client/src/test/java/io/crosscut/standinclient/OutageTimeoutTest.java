package io.crosscut.standinclient;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class OutageTimeoutTest {
  /** The kernel completes the TCP handshake of a paused server, as it does for this socket. */
  @Test
  void writeToAPausedServerFailsAfterTheOutageTimeout() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        StandinClient client =
            new StandinClient(
                new ServiceDirectory(
                    new UUID(1, 1),
                    1,
                    Map.of("db/0", (InetSocketAddress) server.getLocalSocketAddress())),
                Duration.ofMillis(100))) {
      assertThat(
              client
                  .getDatabase()
                  .put("key", new byte[1])
                  .handle((result, failure) -> String.valueOf(failure)))
          .as("write to a paused server")
          .succeedsWithin(Duration.ofSeconds(4))
          .asString()
          .contains("unreachable");
    }
  }
}
