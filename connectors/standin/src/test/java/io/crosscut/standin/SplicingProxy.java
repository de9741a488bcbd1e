package io.crosscut.standin;

import io.crosscut.platform.Address;
import io.crosscut.platform.ResourceStack;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;

/**
 * Models a clone that takes over a TCP stream. Two servers receive the requests of the first
 * connection, and its replies change from the original's to the clone's at a byte offset. Later
 * connections reach only the clone.
 */
final class SplicingProxy implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final ResourceStack sockets = new ResourceStack();
  private long forwardedBytes;
  private long spliceOffset = Long.MAX_VALUE;

  SplicingProxy(Address original, Address clone) throws IOException {
    startThread(
        () -> {
          startConnection(listener.accept(), List.of(original, clone));
          while (true) {
            startConnection(listener.accept(), List.of(clone));
          }
        });
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** Forwards {@code byteCount} further bytes of the original's replies. */
  synchronized void spliceAfter(int byteCount) {
    spliceOffset = forwardedBytes + byteCount;
  }

  private synchronized void startConnection(Socket client, List<Address> targets)
      throws IOException {
    sockets.add(client);
    Socket first = connectSocket(targets.getFirst());
    Socket second = targets.size() == 1 ? null : connectSocket(targets.getLast());
    if (second == null) {
      startThread(() -> client.getInputStream().transferTo(first.getOutputStream()));
      startThread(() -> first.getInputStream().transferTo(client.getOutputStream()));
    } else {
      startThread(() -> duplicateRequests(client.getInputStream(), first, second));
      startThread(() -> spliceReplies(first.getInputStream(), second.getInputStream(), client));
    }
  }

  private Socket connectSocket(Address address) throws IOException {
    return sockets.add(new Socket(address.host(), address.port()));
  }

  private static void duplicateRequests(InputStream requests, Socket original, Socket clone)
      throws IOException {
    for (int value = requests.read(); value >= 0; value = requests.read()) {
      original.getOutputStream().write(value);
      clone.getOutputStream().write(value);
    }
  }

  private void spliceReplies(InputStream original, InputStream clone, Socket client)
      throws IOException {
    for (int value = original.read(); value >= 0; value = original.read()) {
      client.getOutputStream().write(selectByte(value, clone.read()));
    }
  }

  private synchronized int selectByte(int originalByte, int cloneByte) {
    return forwardedBytes++ < spliceOffset ? originalByte : cloneByte;
  }

  private static void startThread(IoAction action) {
    Thread.startVirtualThread(
        () -> {
          try {
            action.run();
          } catch (IOException closed) {
            // The test or the peer has ended the connection.
          }
        });
  }

  @Override
  public synchronized void close() throws IOException {
    listener.close();
    sockets.close();
  }
}
