package io.crosscut.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Message;
import io.crosscut.protocol.message.ConsensusProtocol.ConsensusEnvelope;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures one loopback connection on which each small request gets a large reply. */
class TlsBenchmark {
  private static final long ROUND_BYTES = 2L << 30;
  private static final int WINDOW_BYTES = 16 << 20;

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 4 << 20})
  void measureThroughput(int messageBytes, @TempDir Path directory) throws Exception {
    Message request = new ConsensusEnvelope(new byte[0]);
    Message reply = new ConsensusEnvelope(new byte[messageBytes]);
    try (TlsFixture fixture = new TlsFixture(directory)) {
      fixture.startServer(
          fixture.config, (_, connection) -> Optional.of(_ -> connection.send(reply)));
      TlsFixture.Client client = fixture.dialServer(fixture.config, request);
      client.replies.take();
      for (int index = 0; index < WINDOW_BYTES / messageBytes; index++) {
        client.sendMessage(request);
      }
      for (int round = 0; round < 4; round++) {
        long startNanos = System.nanoTime();
        long startCpuNanos = readCpuNanos();
        for (int index = 0; index < ROUND_BYTES / messageBytes; index++) {
          assertThat(((ConsensusEnvelope) client.replies.take()).content()).hasSize(messageBytes);
          client.sendMessage(request);
        }
        System.out.printf(
            Locale.ROOT,
            "%d-byte messages: %.2f GB/s, %.2f CPU seconds per GB for both ends%n",
            messageBytes,
            (double) ROUND_BYTES / (System.nanoTime() - startNanos),
            (double) (readCpuNanos() - startCpuNanos) / ROUND_BYTES);
      }
    }
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
