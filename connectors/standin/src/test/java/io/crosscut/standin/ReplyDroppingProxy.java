package io.crosscut.standin;

import io.crosscut.platform.Address;
import io.crosscut.platform.ResourceStack;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.ProofFrame;
import io.crosscut.standinclient.wire.Reply;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards a client's connections to a server, and can drop the replies. */
final class ReplyDroppingProxy implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final BlockingQueue<Reply> droppedReplies = new LinkedBlockingQueue<>();
  private ResourceStack sockets = new ResourceStack();

  /** Null while every connection is closed at once. */
  private Address target;

  private volatile boolean dropsReplies;
  private volatile int maxConnectionCount = Integer.MAX_VALUE;
  private final AtomicInteger connectionCount = new AtomicInteger();

  ReplyDroppingProxy(Address target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::acceptConnections);
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  void limitConnections(int maxCount) {
    maxConnectionCount = maxCount;
  }

  void dropReplies() {
    dropsReplies = true;
  }

  Reply awaitDroppedReply() throws InterruptedException {
    return droppedReplies.take();
  }

  /** Closes the open connections, and forwards later ones to {@code newTarget} without loss. */
  synchronized void redirectConnections(Address newTarget) throws IOException {
    sockets.close();
    sockets = new ResourceStack();
    target = newTarget;
    dropsReplies = false;
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      runUntilClosed(() -> startConnection(listener.accept()));
    }
  }

  private synchronized void startConnection(Socket client) throws IOException {
    if (target == null || connectionCount.get() >= maxConnectionCount) {
      client.close();
      return;
    }
    sockets.add(client);
    Socket server = sockets.add(new Socket(target.host(), target.port()));
    connectionCount.incrementAndGet();
    Thread.startVirtualThread(
        () -> {
          runUntilClosed(() -> client.getInputStream().transferTo(server.getOutputStream()));
          connectionCount.decrementAndGet();
          runUntilClosed(server::shutdownOutput);
        });
    Thread.startVirtualThread(() -> runUntilClosed(() -> forwardReplies(server, client)));
  }

  private void forwardReplies(Socket server, Socket client) throws IOException {
    DataInputStream input = new DataInputStream(server.getInputStream());
    while (true) {
      byte[] body = input.readNBytes(input.readInt());
      if (dropsReplies) {
        Reply reply = Reply.decode(new FrameReader(body));
        if (reply.sequence() != ProofFrame.SEQUENCE
            && reply.sequence() != Reply.HEARTBEAT_SEQUENCE) {
          droppedReplies.add(reply);
        }
      } else {
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.length);
        client.getOutputStream().write(frame.putInt(body.length).put(body).array());
      }
    }
  }

  private static void runUntilClosed(IoAction action) {
    try {
      action.run();
    } catch (IOException closed) {
      // The test or the peer has ended the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    redirectConnections(null);
  }
}
