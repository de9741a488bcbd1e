package io.crosscut.bench.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransmitQueueTest {
  private static final long MS = 1_000_000;

  /** At 8 Mbit/s, 1,000 bytes take exactly 1 ms. */
  private static final LinkSettings SETTINGS = new LinkSettings(80, 0, 8, 20, true);

  private final TransmitQueue queue = new TransmitQueue(SETTINGS, new SplittableRandom(1), 0);

  @Test
  void chunkOnIdleLinkTakesTransmissionTimePlusHalfTheRoundTrip() {
    assertThat(queue.reserveTransmission(1000, 500 * MS).deliverAtNanos()).isEqualTo(541 * MS);
  }

  @Test
  void simultaneousChunksQueueBehindEachOther() {
    assertThat(
            IntStream.range(0, 3)
                .mapToLong(_ -> queue.reserveTransmission(2000, 0).deliverAtNanos()))
        .containsExactly(42 * MS, 44 * MS, 46 * MS);
  }

  @Test
  void idleTimeEarnsNoBurstAndIsNotBusy() {
    queue.reserveTransmission(1000, 0);
    assertThat(queue.reserveTransmission(10_000, 100 * MS).deliverAtNanos()).isEqualTo(150 * MS);
    assertThat(queue.getCounters(104 * MS).busyNanos()).isEqualTo(5 * MS);
    assertThat(queue.getCounters(900 * MS).busyNanos()).isEqualTo(11 * MS);
  }

  @Test
  void backloggedConnectionsShareTheRateEquallyWithBoundedQueueingDelay() {
    int connectionCount = 10;
    long[] resumeAtNanos = new long[connectionCount];
    long[] deliveredBytes = new long[connectionCount];
    long maxLatencyNanos = 0;
    for (long nowNanos = 0; nowNanos < 10_000 * MS; nowNanos += MS) {
      for (int index = 0; index < connectionCount; index++) {
        if (resumeAtNanos[index] <= nowNanos) {
          TransmitQueue.Reservation reservation = queue.reserveTransmission(1000, nowNanos);
          resumeAtNanos[index] = reservation.resumeAtNanos();
          deliveredBytes[index] += reservation.deliverAtNanos() <= 10_040 * MS ? 1000 : 0;
          maxLatencyNanos = Math.max(maxLatencyNanos, reservation.deliverAtNanos() - nowNanos);
        }
      }
    }
    assertThat(deliveredBytes).containsOnly(1_000_000);
    assertThat(maxLatencyNanos).isEqualTo((40 + 20 + connectionCount) * MS);
    assertThat(queue.getCounters(10_000 * MS).busyNanos()).isEqualTo(10_000 * MS);
  }

  @Test
  void jitterAddsUpToHalfItsValueEachWay() {
    queue.setSettings(new LinkSettings(80, 10, 8, 20, true), 0);
    long[] addedNanos =
        LongStream.range(0, 10_000)
            .map(
                index ->
                    queue.reserveTransmission(1000, index * MS).deliverAtNanos()
                        - (index + 41) * MS)
            .toArray();
    assertThat(LongStream.of(addedNanos).min().orElseThrow()).isBetween(0L, MS / 10);
    assertThat(LongStream.of(addedNanos).max().orElseThrow()).isBetween(49 * MS / 10, 5 * MS);
    assertThat(LongStream.of(addedNanos).average().orElseThrow())
        .isCloseTo(2.5 * MS, within(0.1 * MS));
  }

  @Test
  void newSettingsApplyBehindTheQueuedChunks() {
    queue.reserveTransmission(10_000, 0);
    queue.setSettings(new LinkSettings(20, 0, 80, 20, true), 0);
    assertThat(queue.reserveTransmission(10_000, 0).deliverAtNanos()).isEqualTo(21 * MS);
  }

  @Test
  void takingTheLinkDownEndsItsBusyTime() {
    queue.reserveTransmission(10_000, 0);
    queue.setSettings(LinkRequest.TAKE_DOWN.applyTo(SETTINGS), 3 * MS);
    assertThat(queue.getCounters(100 * MS).busyNanos()).isEqualTo(3 * MS);
  }
}
