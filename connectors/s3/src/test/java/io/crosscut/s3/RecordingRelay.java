package io.crosscut.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Forwards HTTP requests without a body to a server, and records them. */
final class RecordingRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
  private final Queue<String> requestLines = new ConcurrentLinkedQueue<>();
  private final AtomicLong replyBytes = new AtomicLong();

  /** The relay forwards no header line that matches this. */
  private final Predicate<String> droppedHeaderFilter;

  RecordingRelay(URI server) throws IOException {
    this(server, _ -> false);
  }

  RecordingRelay(URI server, Predicate<String> droppedHeaderFilter) throws IOException {
    this.droppedHeaderFilter = droppedHeaderFilter;
    Thread.startVirtualThread(() -> acceptConnections(server));
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  long countRequests(Predicate<String> requestLineFilter) {
    return requestLines.stream().filter(requestLineFilter).count();
  }

  long getReplyBytes() {
    return replyBytes.get();
  }

  void resetCounts() {
    requestLines.clear();
    replyBytes.set(0);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(URI server) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket upstream = new Socket(server.getHost(), server.getPort());
        client.setTcpNoDelay(true);
        upstream.setTcpNoDelay(true);
        Thread.startVirtualThread(() -> forwardRequests(client, upstream));
        Thread.startVirtualThread(() -> forwardReplies(upstream, client));
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  private void forwardRequests(Socket client, Socket upstream) {
    try (upstream) {
      BufferedReader input =
          new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
      for (String line; (line = input.readLine()) != null; ) {
        if (line.endsWith(" HTTP/1.1")) {
          requestLines.add(line);
        } else if (droppedHeaderFilter.test(line)) {
          continue;
        }
        upstream.getOutputStream().write((line + "\r\n").getBytes(ISO_8859_1));
      }
    } catch (IOException closed) {
      // The other side sees the end of the connection.
    }
  }

  private void forwardReplies(Socket upstream, Socket client) {
    byte[] buffer = new byte[16 << 10];
    try (client) {
      for (int count; (count = upstream.getInputStream().read(buffer)) > 0; ) {
        replyBytes.addAndGet(count);
        client.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException closed) {
      // The other side sees the end of the connection.
    }
  }
}
