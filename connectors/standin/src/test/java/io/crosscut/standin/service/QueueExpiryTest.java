package io.crosscut.standin.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Address;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.simulation.Simulation;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class QueueExpiryTest {

  private static final long MAINTENANCE_INTERVAL_MS = 251;

  /** The message directly follows a maintenance call, as it can in {@code CommitThread}. */
  @ParameterizedTest
  @ValueSource(longs = {1_000, 8_200, 12_000, 16_100, 60_000})
  void trimsAMessageAtMostOneSixteenthOfTheRetentionLate(long retentionMs, @TempDir Path directory)
      throws IOException {
    Simulation simulation = new Simulation(1);
    StandinConfig config =
        new StandinConfig(
            "queue",
            "queue",
            new Address("queue", 1),
            directory,
            List.of("queue/payments/0"),
            retentionMs / 1000.0);
    try (StateStore store = StateStore.open(directory, true);
        QueueService queue =
            new QueueService(
                config,
                store,
                simulation.getHost("queue").getClock(),
                new UsageDetector(() -> false, () -> false, () -> 0))) {
      List<ByteBuffer> trimRecords = new ArrayList<>();
      queue.runMaintenance((_, record) -> trimRecords.add(record));
      ByteBuffer frame =
          Request.startFrame(Operation.PUBLISH, HybridTimestamp.ZERO, "queue/payments/0")
              .writeKey("key")
              .writeValue(new byte[1])
              .toFrame();
      byte[] body = new byte[frame.getInt()];
      frame.get(body);
      queue.executeWrite(
          0,
          Request.decode(new FrameReader(body)),
          () -> true,
          new MutationWriter(new ByteWriter()));
      queue.finishCommit();

      long ageMs = 0;
      while (trimRecords.isEmpty() && ageMs < 2 * retentionMs) {
        simulation.runFor(Duration.ofMillis(MAINTENANCE_INTERVAL_MS));
        ageMs += MAINTENANCE_INTERVAL_MS;
        queue.runMaintenance((_, record) -> trimRecords.add(record));
      }

      assertThat(trimRecords).hasSize(1);
      assertThat(ageMs)
          .as("age of the message at its trim")
          .isBetween(
              retentionMs, retentionMs + Math.max(retentionMs / 16, 2 * MAINTENANCE_INTERVAL_MS));
    }
  }
}
