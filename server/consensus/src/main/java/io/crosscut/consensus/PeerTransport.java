package io.crosscut.consensus;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.ConsensusProtocol.ConsensusEnvelope;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends envelopes on a connection to each peer, and receives them on the peers' connections. It
 * runs on the event loop.
 */
final class PeerTransport {
  /** Receives the transport's events. */
  interface Listener {
    void onConnected(String peer);

    void onEnvelope(String peer, Envelope envelope);

    /** The connection from {@code peer} has closed, probably because its process has ended. */
    void onDisconnected(String peer);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerTransport.class);
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  private final Listener listener;
  private final Map<String, Dialer> dialers = new HashMap<>();
  private final Map<String, Connection> inboundConnections = new HashMap<>();

  PeerTransport(Platform platform, GroupConfig config, Listener listener) {
    this.listener = listener;
    config
        .peers()
        .forEach(
            (peer, address) ->
                dialers.put(
                    peer,
                    new Dialer(
                        platform,
                        new Endpoint(config.self().role(), peer, address),
                        config.self(),
                        new Dialer.Listener() {
                          @Override
                          public void onConnected() {
                            listener.onConnected(peer);
                          }

                          @Override
                          public void onMessage(Message message) {}
                        })));
  }

  /** Sends {@code envelope}, or drops it if the peer is unreachable or slow. Raft retries. */
  void send(String peer, Envelope envelope) {
    Dialer dialer = requireNonNull(dialers.get(peer));
    if (dialer.isConnected() && dialer.getQueuedBytes() < MAX_QUEUED_BYTES) {
      dialer.send(new ConsensusEnvelope(BinaryCodec.encode(envelope, Envelope.class)));
    }
  }

  Optional<Acceptor.Session> openSession(String peer, Connection connection) {
    return dialers.containsKey(peer)
        ? Optional.of(new PeerSession(peer, connection))
        : Optional.empty();
  }

  private final class PeerSession implements Acceptor.Session {
    private final String peer;
    private final Connection connection;

    PeerSession(String peer, Connection connection) {
      this.peer = peer;
      this.connection = connection;
    }

    @Override
    public void onMessage(Message message) {
      if (!(message instanceof ConsensusEnvelope(byte[] content))) {
        return;
      }
      // The peer's previous connection may still deliver messages of its previous incarnation.
      Connection previous = inboundConnections.put(peer, connection);
      if (previous != null && !previous.equals(connection)) {
        previous.close();
      }
      try {
        listener.onEnvelope(peer, BinaryCodec.decode(content, Envelope.class));
      } catch (IOException e) {
        LOGGER.warn("closing the connection from {}: {}", peer, e.getMessage());
        connection.close();
      }
    }

    @Override
    public void onClose() {
      if (inboundConnections.remove(peer, connection)) {
        listener.onDisconnected(peer);
      }
    }
  }
}
