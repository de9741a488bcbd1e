package io.crosscut.bench.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.link.LinkFixture.SocketPair;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints the emulator's real delay, rate and CPU use at 80 ms. It is not part of the test suite:
 * {@code mvn -pl testing/bench -am test -Dtest=LinkAccuracyMeasurement}.
 */
class LinkAccuracyMeasurement {
  private static final int MESSAGE_BYTES = 32 << 10;

  /** An offered rate of -1 saturates the link. */
  @ParameterizedTest
  @CsvSource({
    "4000, 100, 1400",
    "4000, 100, 0",
    "4000, 100, 3600",
    "4000, 100, -1",
    "4000, 1, -1",
    "1400, 100, -1",
    "28, 30, -1"
  })
  void measureAccuracy(double mbitS, int connectionCount, double offeredMbitS) throws Exception {
    try (LinkFixture link = new LinkFixture(0, mbitS)) {
      SocketPair probe = link.openConnection();
      List<SocketPair> connections = new ArrayList<>();
      for (int index = 0; index < connectionCount; index++) {
        connections.add(link.openConnection());
      }
      link.getControl().sendRequest(new LinkRequest(80.0, null, null, null, null, null));
      List<AtomicLong> counters =
          connections.stream()
              .map(connection -> LinkFixture.startReceiving(connection.standby()))
              .toList();
      if (offeredMbitS < 0) {
        connections.forEach(connection -> LinkFixture.startSending(connection.primary()));
      } else if (offeredMbitS > 0) {
        Thread.ofPlatform().daemon().start(() -> sendPaced(connections, offeredMbitS));
      }
      Thread.sleep(2000);
      long[] startBytes = counters.stream().mapToLong(AtomicLong::get).toArray();
      long startNanos = System.nanoTime();
      long startCpuNanos = readEmulatorCpuNanos();
      double[] roundTripsMs = new double[60];
      for (int index = 0; index < roundTripsMs.length; index++) {
        roundTripsMs[index] = LinkFixture.measureRoundTripMs(probe);
      }
      double elapsedNanos = (double) (System.nanoTime() - startNanos);
      double[] ratesMbitS =
          IntStream.range(0, connectionCount)
              .mapToDouble(
                  index -> (counters.get(index).get() - startBytes[index]) * 8000 / elapsedNanos)
              .sorted()
              .toArray();
      Arrays.sort(roundTripsMs);
      System.out.printf(
          "cap %.0f, %d connections, offered %.0f: delivered %.1f Mbit/s (%.2f to %.2f each); round"
              + " trip min %.2f, p50 %.2f, p95 %.2f, max %.2f ms; %.2f cores%n",
          mbitS,
          connectionCount,
          offeredMbitS,
          Arrays.stream(ratesMbitS).sum(),
          ratesMbitS[0],
          ratesMbitS[connectionCount - 1],
          roundTripsMs[0],
          roundTripsMs[30],
          roundTripsMs[56],
          roundTripsMs[59],
          (readEmulatorCpuNanos() - startCpuNanos) / elapsedNanos);
      assertThat(roundTripsMs[0]).isGreaterThanOrEqualTo(80);
    }
  }

  private static void sendPaced(List<SocketPair> connections, double mbitS) {
    byte[] message = new byte[MESSAGE_BYTES];
    long intervalNanos = Math.round(MESSAGE_BYTES * 8000.0 / mbitS);
    try {
      for (int index = 0; ; index++) {
        long nextNanos = System.nanoTime() + intervalNanos;
        connections.get(index % connections.size()).primary().getOutputStream().write(message);
        while (System.nanoTime() - nextNanos < 0) {
          Thread.onSpinWait();
        }
      }
    } catch (IOException _) {
      // The fixture has closed the sockets.
    }
  }

  private static long readEmulatorCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("link"))
        .mapToLong(
            thread ->
                java.lang.management.ManagementFactory.getThreadMXBean()
                    .getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
