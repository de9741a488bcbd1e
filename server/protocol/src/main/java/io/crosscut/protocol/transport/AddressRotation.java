package io.crosscut.protocol.transport;

import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among the addresses of one node's host name. The node listens on only one of them, so an
 * address at which it has answered is preferred, and otherwise the least recently failed one. Only
 * the event loop uses it.
 */
final class AddressRotation {
  private static final long ANSWERED = -1;
  private static final long UNTRIED = 0;

  /** {@link #ANSWERED}, or the number of the address's last failure. The least is chosen. */
  private final Map<InetAddress, Long> ranks = new HashMap<>();

  private long failureCount;

  Attempt createAttempt(ConnectionHandler handler) {
    return new Attempt(handler);
  }

  /** Records whether one connection opens, and passes its events on. */
  final class Attempt implements ConnectionHandler {
    private final ConnectionHandler handler;

    /** Null before {@link #selectAddress}, and once the connection has opened. */
    private @Nullable InetAddress pendingAddress;

    private Attempt(ConnectionHandler handler) {
      this.handler = handler;
    }

    InetAddress selectAddress(List<InetAddress> addresses) {
      ranks.keySet().retainAll(addresses);
      pendingAddress =
          addresses.stream()
              .min(Comparator.comparingLong(address -> ranks.getOrDefault(address, UNTRIED)))
              .orElseThrow();
      return pendingAddress;
    }

    @Override
    public void onOpen(Connection connection) {
      recordRank(ANSWERED);
      handler.onOpen(connection);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      handler.onMessage(connection, message);
    }

    @Override
    public void onProgress(Connection connection) {
      handler.onProgress(connection);
    }

    @Override
    public void onAuthenticationFailure(Connection connection, String reason) {
      handler.onAuthenticationFailure(connection, reason);
    }

    @Override
    public void onClose(Connection connection) {
      recordRank(++failureCount);
      handler.onClose(connection);
    }

    private void recordRank(long rank) {
      if (pendingAddress != null) {
        ranks.put(pendingAddress, rank);
        pendingAddress = null;
      }
    }
  }
}
