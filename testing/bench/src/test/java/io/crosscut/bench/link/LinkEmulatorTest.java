package io.crosscut.bench.link;

import static io.crosscut.bench.link.LinkFixture.measureRoundTripMs;
import static io.crosscut.bench.link.LinkFixture.startReceiving;
import static io.crosscut.bench.link.LinkFixture.startSending;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.bench.link.LinkFixture.SocketPair;
import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real sockets. A slow machine can only add delay, so the bounds on that side are wide. */
@Tag("latency")
@Timeout(120)
class LinkEmulatorTest {
  @Test
  void roundTripFollowsTheSettingWhileRunning() throws IOException {
    try (LinkFixture link = new LinkFixture(80, 1000)) {
      SocketPair connection = link.openConnection();
      assertThat(measureMinRoundTripMs(connection)).isBetween(80.0, 110.0);
      link.getControl().sendRequest(new LinkRequest(20.0, null, null, null, null, null));
      assertThat(measureMinRoundTripMs(connection)).isBetween(20.0, 50.0);
    }
  }

  @Test
  void connectionsShareOneCapFairlyAndSeeTheQueue() throws Exception {
    try (LinkFixture link = new LinkFixture(20, 16)) {
      SocketPair probe = link.openConnection();
      List<AtomicLong> receivedBytes = new ArrayList<>();
      List<SocketPair> connections =
          List.of(
              link.openConnection(),
              link.openConnection(),
              link.openConnection(),
              link.openConnection());
      long startNanos = System.nanoTime();
      for (SocketPair connection : connections) {
        receivedBytes.add(startReceiving(connection.standby()));
        startSending(connection.primary());
      }
      Thread.sleep(3000);
      long totalBytes = receivedBytes.stream().mapToLong(AtomicLong::get).sum();
      double capacityBytes = 2e6 * (System.nanoTime() - startNanos) / 1e9;
      assertThat((double) totalBytes).isBetween(0.6 * capacityBytes, capacityBytes);
      assertThat(receivedBytes)
          .allSatisfy(bytes -> assertThat((double) bytes.get() / totalBytes).isBetween(0.2, 0.3));

      double[] roundTripsMs = measureRoundTripsMs(probe);
      assertThat(roundTripsMs[roundTripsMs.length / 2])
          .as("20 ms of delay and 20 ms of queue")
          .isBetween(35.0, 150.0);

      LinkStatus status = link.getControl().getStatus();
      assertThat(status.connectionCount()).isEqualTo(5);
      assertThat(status.toStandby().bytes()).isGreaterThanOrEqualTo(totalBytes);
      assertThat(status.toStandby().busyNanos() / 1e9 * 2e6)
          .isBetween(1.0 * status.toStandby().bytes(), 1.2 * status.toStandby().bytes());
      assertThat(status.toPrimary().bytes()).isEqualTo(roundTripsMs.length);
    }
  }

  @Test
  void bytesArriveInOrderUnderJitterAndBeforeTheClose() throws Exception {
    byte[] content = new byte[5 << 20];
    new SplittableRandom(1).nextBytes(content);
    try (LinkFixture link = new LinkFixture(10, 400);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      link.getControl().sendRequest(new LinkRequest(null, 30.0, null, null, null, null));
      SocketPair connection = link.openConnection();
      Future<byte[]> received =
          executor.submit(() -> connection.standby().getInputStream().readAllBytes());
      connection.primary().getOutputStream().write(content);
      connection.primary().close();
      assertThat(Arrays.mismatch(received.get(), content)).isEqualTo(-1);
    }
  }

  @Test
  void receiverThatDoesNotReadStopsOnlyItsOwnSender() throws Exception {
    try (LinkFixture link = new LinkFixture(10, 1000)) {
      SocketPair stalled = link.openConnection();
      AtomicLong sentBytes = startSending(stalled.primary());
      long previousBytes;
      do {
        previousBytes = sentBytes.get();
        assertThat(previousBytes).isLessThan(32 << 20);
        Thread.sleep(500);
      } while (previousBytes == 0 || sentBytes.get() != previousBytes);
      assertThat(measureMinRoundTripMs(link.openConnection())).isLessThan(40);
      assertThat(stalled.standby().getInputStream().readNBytes(48 << 20)).hasSize(48 << 20);
    }
  }

  @Test
  void linkThatIsDownDeliversNothingAndLosesNothing() throws IOException {
    try (LinkFixture link = new LinkFixture(1000, 1000)) {
      SocketPair connection = link.openConnection();
      connection.primary().getOutputStream().write(1);
      link.getControl().sendRequest(LinkRequest.TAKE_DOWN);
      connection.primary().getOutputStream().write(2);
      link.connectFromPrimary().getOutputStream().write(3);
      connection.standby().setSoTimeout(1500);
      assertThatThrownBy(() -> connection.standby().getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);

      connection.standby().setSoTimeout(30_000);
      link.getControl().sendRequest(LinkRequest.BRING_UP);
      assertThat(connection.standby().getInputStream().readNBytes(2)).containsExactly(1, 2);
      assertThat(link.acceptAtStandby().getInputStream().read()).isEqualTo(3);
    }
  }

  @Test
  void resetDiscardsBytesInFlightAndAllowsNewConnections() throws IOException {
    try (LinkFixture link = new LinkFixture(10, 1000)) {
      SocketPair connection = link.openConnection();
      link.getControl().sendRequest(new LinkRequest(60_000.0, null, null, null, null, null));
      connection.primary().getOutputStream().write(1);
      link.getControl().sendRequest(new LinkRequest(10.0, null, null, null, null, true));
      for (Socket socket : List.of(connection.primary(), connection.standby())) {
        assertThatThrownBy(() -> socket.getInputStream().read())
            .isInstanceOf(SocketException.class);
      }
      assertThat(measureRoundTripMs(link.openConnection())).isGreaterThanOrEqualTo(10);
      assertThat(link.getControl().getStatus().connectionCount()).isEqualTo(1);
    }
  }

  @Test
  void connectionToStoppedStandbyIsReset() throws IOException {
    try (LinkFixture link = new LinkFixture(200, 1000)) {
      link.stopStandby();
      Socket socket = link.connectFromPrimary();
      assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketException.class);
    }
  }

  @Test
  void invalidRequestIsRefusedAndChangesNothing() throws IOException {
    try (LinkFixture link = new LinkFixture(10, 1000)) {
      LinkSettings expected = link.getControl().getStatus().settings();
      assertThatThrownBy(
              () ->
                  link.getControl().sendRequest(new LinkRequest(5.0, null, 0.0, null, null, null)))
          .isInstanceOf(UsageException.class)
          .hasMessageContaining("mbit_s is 0.0");
      assertThat(link.getControl().getStatus().settings()).isEqualTo(expected);
    }
  }

  private static double measureMinRoundTripMs(SocketPair connection) throws IOException {
    return measureRoundTripsMs(connection)[0];
  }

  private static double[] measureRoundTripsMs(SocketPair connection) throws IOException {
    double[] roundTripsMs = new double[11];
    for (int index = 0; index < roundTripsMs.length; index++) {
      roundTripsMs[index] = measureRoundTripMs(connection);
    }
    Arrays.sort(roundTripsMs);
    return roundTripsMs;
  }
}
