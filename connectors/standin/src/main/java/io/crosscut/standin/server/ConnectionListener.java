package io.crosscut.standin.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.platform.Address;
import io.crosscut.protocol.transport.ConnectionBudget;
import io.crosscut.standinclient.wire.DirectoryQuery;
import io.crosscut.standinclient.wire.FrameChannel;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.FrameSocket;
import io.crosscut.standinclient.wire.Handshake;
import io.crosscut.standinclient.wire.Reply;
import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, and keeps only the newest connection of each session. */
public final class ConnectionListener implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionListener.class);
  private static final int MAX_CONNECTIONS = 2048;

  /** Left to RocksDB, the log and the jar files, unless the limit is very low. */
  private static final int RESERVED_FILE_COUNT = 1024;

  private static final long MAX_UNSENT_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final int MAX_HANDSHAKE_BYTES = 1024;

  /** Further connections get small buffers, so that all buffers together stay below 150 MB. */
  private static final int MAX_LARGE_BUFFER_CONNECTIONS = 256;

  private static final int SMALL_BUFFER_BYTES = 16 << 10;
  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;
  private static final int ACCEPT_RETRY_DELAY_MS = 100;
  private static final long CLOSE_POLL_INTERVAL_NANOS = 100_000;

  private final ServerSocket serverSocket;
  private final ServerContext server;
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().name("standin-connection-", 0).factory());
  private final RequestMemory requestMemory =
      new RequestMemory(Runtime.getRuntime().maxMemory() / 8);
  private final WaitingReads waitingReads = new WaitingReads(Runtime.getRuntime().maxMemory() / 8);
  private final ConnectionBudget<Socket> budget;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Map<Long, ClientConnection> connectionsBySession = new ConcurrentHashMap<>();

  /** Starts accepting on the bound {@code serverSocket}, which must have a channel. */
  public ConnectionListener(ServerSocket serverSocket, ServerContext server) {
    this.serverSocket = serverSocket;
    this.server = server;
    int fileLimit = ConnectionBudget.readFileLimit();
    budget =
        new ConnectionBudget<>(
            new Address(
                serverSocket.getInetAddress().getHostAddress(), serverSocket.getLocalPort()),
            Math.clamp(
                Math.max(fileLimit / 4, fileLimit - RESERVED_FILE_COUNT), 1, MAX_CONNECTIONS));
    threads.execute(this::acceptConnections);
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      try {
        startConnection(serverSocket.accept());
        // A socket's descriptor stays open until the thread that reads it has woken up.
        while (budget.isExceeded() && !serverSocket.isClosed()) {
          LockSupport.parkNanos(CLOSE_POLL_INTERVAL_NANOS);
        }
      } catch (IOException e) {
        if (!serverSocket.isClosed()) {
          LOGGER.warn("cannot accept a connection: {}", e.toString());
          LockSupport.parkNanos(MILLISECONDS.toNanos(ACCEPT_RETRY_DELAY_MS));
        }
      }
    }
  }

  private synchronized void startConnection(Socket socket) throws IOException {
    if (serverSocket.isClosed()) {
      socket.close();
      return;
    }
    sockets.add(socket);
    Optional<Socket> replaced = budget.addConnection(socket);
    // Before its thread starts, in case the new connection itself is refused.
    if (replaced.isPresent()) {
      replaced.get().close();
    }
    threads.execute(
        () -> {
          try (socket) {
            serveConnection(socket);
          } catch (IOException | ExecutionException | InterruptedException e) {
            LOGGER.debug(
                "connection from {} ended: {}", socket.getRemoteSocketAddress(), e.toString());
          } finally {
            sockets.remove(socket);
            budget.removeConnection(socket);
          }
        });
  }

  private void serveConnection(Socket socket)
      throws IOException, ExecutionException, InterruptedException {
    FrameSocket frames = new FrameSocket(socket);
    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
    Handshake handshake;
    try {
      FrameReader firstFrame = frames.readFrame(MAX_HANDSHAKE_BYTES);
      Optional<DirectoryQuery> query = DirectoryQuery.tryDecode(firstFrame);
      if (query.isPresent()) {
        frames.sendFrames(List.of(query.get().encodeReply(server.directory().get())));
        return;
      }
      handshake = decodeHandshake(firstFrame);
    } catch (IllegalArgumentException refusal) {
      frames.sendFrames(
          List.of(
              Reply.finishFrame(ClientConnection.startFailure(0, refusal), HybridTimestamp.ZERO)));

      return;
    }

    budget.markIdentified(socket);
    ClientConnection connection =
        new ClientConnection(
            server,
            sockets.size() <= MAX_LARGE_BUFFER_CONNECTIONS
                ? new FrameChannel(server.loop(), socket.getChannel())
                : new FrameChannel(server.loop(), socket.getChannel(), SMALL_BUFFER_BYTES),
            handshake,
            requestMemory,
            waitingReads,
            this::enforceUnsentLimit);
    long sessionId = handshake.sessionId();
    ClientConnection previous = connectionsBySession.put(sessionId, connection);
    if (previous != null) {
      previous.close();
    }
    try {
      connection.serveRequests();
    } finally {
      connectionsBySession.remove(sessionId, connection);
    }
  }

  /**
   * Closes the connections with the most unsent bytes, whose clients then repeat their requests.
   */
  private void enforceUnsentLimit() {
    while (true) {
      long totalBytes = 0;
      ClientConnection longest = null;
      for (ClientConnection connection : connectionsBySession.values()) {
        totalBytes += connection.getUnsentBytes();
        if (longest == null || connection.getUnsentBytes() > longest.getUnsentBytes()) {
          longest = connection;
        }
      }
      if (longest == null || totalBytes <= MAX_UNSENT_BYTES) {
        return;
      }
      LOGGER.warn(
          "closing a connection with {} unsent bytes, because all clients together have left {}"
              + " unread; check the clients and their network",
          longest.getUnsentBytes(),
          totalBytes);
      longest.close();
    }
  }

  private Handshake decodeHandshake(FrameReader frame) {
    Handshake handshake = Handshake.decode(frame);
    if (!handshake.clusterId().equals(server.clusterId())
        || handshake.timeline() != server.timeline()) {
      throw new IllegalArgumentException(
          "the server belongs to cluster "
              + server.clusterId()
              + ", timeline "
              + server.timeline()
              + ", but the client to cluster "
              + handshake.clusterId()
              + ", timeline "
              + handshake.timeline()
              + "; give both the same configuration");
    }
    return handshake;
  }

  /** Closes all sockets, and waits until no connection uses the service. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      serverSocket.close();
    }
    connectionsBySession.values().forEach(ClientConnection::close);
    for (Socket socket : sockets) {
      socket.close();
    }
    threads.shutdownNow();
    threads.close();
    waitingReads.close();
  }
}
