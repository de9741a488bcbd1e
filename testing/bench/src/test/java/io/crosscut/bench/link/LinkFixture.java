package io.crosscut.bench.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.LinkConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** An emulator in front of one listening socket that stands for a standby. */
final class LinkFixture implements Closeable {
  private static final int READ_TIMEOUT_MS = 30_000;

  /** The two ends of one relayed connection. */
  record SocketPair(Socket primary, Socket standby) {}

  private final PortReservation ports = new PortReservation();
  private final List<Socket> sockets = new ArrayList<>();
  private final Address linkAddress;
  private final ServerSocket standbyListener;
  private final LinkEmulator emulator;
  private final LinkClient control;

  LinkFixture(double rttMs, double mbitS) throws IOException {
    Address standbyAddress = ports.allocateAddress();
    linkAddress = ports.allocateAddress();
    LinkConfig link = new LinkConfig("link", ports.allocateAddress(), rttMs, null, mbitS);
    standbyListener = new ServerSocket();
    standbyListener.bind(standbyAddress.toSocketAddress());
    standbyListener.setSoTimeout(READ_TIMEOUT_MS);
    StandbyConfig standby =
        new StandbyConfig("standby-0", standbyAddress, linkAddress, Path.of("unused"), null);
    emulator =
        LinkEmulator.start(
            new ClusterConfig(
                UUID.randomUUID(),
                null,
                null,
                null,
                null,
                null,
                List.of(),
                List.of(standby),
                List.of(),
                List.of(),
                link,
                /* tls= */ null));
    control = new LinkClient(link.controlAddress());
  }

  LinkClient getControl() {
    return control;
  }

  Socket connectFromPrimary() throws IOException {
    return configureSocket(new Socket(linkAddress.host(), linkAddress.port()));
  }

  Socket acceptAtStandby() throws IOException {
    return configureSocket(standbyListener.accept());
  }

  SocketPair openConnection() throws IOException {
    return new SocketPair(connectFromPrimary(), acceptAtStandby());
  }

  void stopStandby() throws IOException {
    standbyListener.close();
  }

  /** Sends one byte to the standby and back. */
  static double measureRoundTripMs(SocketPair connection) throws IOException {
    long startNanos = System.nanoTime();
    connection.primary().getOutputStream().write(7);
    connection.standby().getOutputStream().write(connection.standby().getInputStream().read());
    assertThat(connection.primary().getInputStream().read()).isEqualTo(7);
    return (System.nanoTime() - startNanos) / 1e6;
  }

  /**
   * Writes to {@code socket} as fast as it accepts until it closes, and returns the byte counter.
   */
  static AtomicLong startSending(Socket socket) {
    return startTransfer(
        buffer -> {
          socket.getOutputStream().write(buffer);
          return buffer.length;
        });
  }

  /** Reads from {@code socket} until it closes, and returns the byte counter. */
  static AtomicLong startReceiving(Socket socket) {
    return startTransfer(buffer -> socket.getInputStream().read(buffer));
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    control.close();
    emulator.close();
    standbyListener.close();
    ports.close();
  }

  private Socket configureSocket(Socket socket) throws IOException {
    sockets.add(socket);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MS);
    return socket;
  }

  private interface Transfer {
    int transferBytes(byte[] buffer) throws IOException;
  }

  private static AtomicLong startTransfer(Transfer transfer) {
    AtomicLong totalBytes = new AtomicLong();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              byte[] buffer = new byte[64 << 10];
              try {
                for (int byteCount = 0;
                    byteCount >= 0;
                    byteCount = transfer.transferBytes(buffer)) {
                  totalBytes.addAndGet(byteCount);
                }
              } catch (IOException _) {
                // The fixture has closed the socket.
              }
            });
    return totalBytes;
  }
}
