package io.crosscut.historycheck.support;

import io.crosscut.historycheck.support.Datagram.ObserverAnswer;
import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** A UDP socket for {@link Datagram}s. Any thread may send, and one may receive. */
public final class DatagramPort implements Closeable {
  /** A datagram and its sender. */
  public record Delivery(Datagram datagram, SocketAddress sender) {}

  private static final int RECEIVE_TIMEOUT_MS = 500;
  private static final long OBSERVER_TIMEOUT_US = 15_000_000;

  private final DatagramSocket socket;
  private final byte[] buffer = new byte[65_536];

  public DatagramPort(InetSocketAddress address) throws IOException {
    try {
      socket = new DatagramSocket(address);
    } catch (IOException exception) {
      throw new InputException(
          "cannot listen on %s: %s; choose another --listen address"
              .formatted(address, exception.getMessage()),
          exception);
    }
    socket.setSoTimeout(RECEIVE_TIMEOUT_MS);
  }

  /** Sends {@code datagram}, which is lost if the network is down. */
  public void sendDatagram(Datagram datagram, SocketAddress receiver) {
    byte[] bytes = Json.MAPPER.writeValueAsBytes(datagram);
    try {
      socket.send(new DatagramPacket(bytes, bytes.length, receiver));
    } catch (IOException _) {
      // A partition can make the send itself fail, which is equivalent to a lost packet.
    }
  }

  /** Returns the next datagram, or null after a timeout or a malformed packet. */
  public @Nullable Delivery receiveDatagram() throws IOException {
    var packet = new DatagramPacket(buffer, buffer.length);
    try {
      socket.receive(packet);
      return new Delivery(
          Json.MAPPER.readValue(buffer, 0, packet.getLength(), Datagram.class),
          packet.getSocketAddress());
    } catch (SocketTimeoutException | JacksonException _) {
      return null;
    }
  }

  /** Repeats {@code request} until the observer answers. */
  public ObserverAnswer callObserver(Datagram request, InetSocketAddress observer)
      throws IOException {
    long deadlineUs = MonotonicClock.readMicros() + OBSERVER_TIMEOUT_US;
    while (MonotonicClock.readMicros() < deadlineUs) {
      sendDatagram(request, observer);
      if (receiveDatagram() instanceof Delivery(ObserverAnswer answer, _)) {
        return answer;
      }
    }
    throw new InputException(
        "no answer from --observer "
            + observer
            + "; start 'promise-check observe' there, and allow UDP");
  }

  @Override
  public void close() {
    socket.close();
  }
}
