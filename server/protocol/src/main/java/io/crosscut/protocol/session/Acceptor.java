package io.crosscut.protocol.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.message.MessageValidator;
import io.crosscut.protocol.message.SessionProtocol.Heartbeat;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.SessionProtocol.Padding;
import io.crosscut.protocol.message.SessionProtocol.Ping;
import io.crosscut.protocol.message.SessionProtocol.Refusal;
import io.crosscut.protocol.message.SessionProtocol.Welcome;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts connections from {@link Dialer}s, and refuses a peer of another cluster, without a common
 * protocol version, or whose {@link Hello} differs from its certificate. Applies the {@link
 * AccessPolicy} to each message of an operator.
 */
public final class Acceptor {
  /** Handles one accepted connection on the event loop. */
  public interface Session {
    void onMessage(Message message);

    /** Replaces {@link #onMessage} for a message that the {@link AccessPolicy} has refused. */
    default void onDenied(Message message) {}

    default void onClose() {}
  }

  /** Decides what an identified peer may do. */
  @FunctionalInterface
  public interface SessionFactory {
    /**
     * Returns the handler for {@code peer}, or empty if its role and name are not admitted.
     *
     * @throws RefusalException to refuse {@code peer} for another reason, such as its timeline
     */
    Optional<Session> openSession(Hello peer, Connection connection) throws RefusalException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Acceptor.class);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final long HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long READ_IDLE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private static final class ConnectionState {
    boolean identified;
    @Nullable Session session;
    @Nullable Session refusedSession;
    long lastReceivedAtNanos;
  }

  private final Clock clock;
  private final Hello self;
  private final SessionFactory factory;
  private final Map<Connection, ConnectionState> states = new LinkedHashMap<>();

  private Acceptor(Clock clock, Hello self, SessionFactory factory) {
    this.clock = clock;
    this.self = self;
    this.factory = factory;
  }

  /** Accepts connections at {@code address} for the node that {@code self} identifies. */
  public static void listen(
      Platform platform, Address address, Hello self, SessionFactory factory) {
    Acceptor acceptor = new Acceptor(platform.clock(), self, factory);
    platform.network().listen(address, acceptor.new Handler());
    platform.loop().scheduleRepeatedly(HEARTBEAT_INTERVAL_NANOS, acceptor::checkLiveness);
  }

  private void checkLiveness() {
    long nowNanos = clock.getMonotonicNanos();
    states.forEach(
        (connection, state) -> {
          if (nowNanos - state.lastReceivedAtNanos > READ_IDLE_TIMEOUT_NANOS) {
            connection.close();
          } else if (state.session != null) {
            connection.send(new Heartbeat());
          }
        });
  }

  /** Refuses {@code peer} unless it is on {@code timeline}. Session factories call this. */
  public static void requireTimeline(Hello peer, int timeline) throws RefusalException {
    requireTimeline(peer, timeline, _ -> {});
  }

  /** Also passes the messages of a refused {@code peer} to {@code refusedSession}. */
  public static void requireTimeline(Hello peer, int timeline, Session refusedSession)
      throws RefusalException {
    if (peer.timeline() != timeline) {
      throw new RefusalException(
          "it is on timeline " + timeline + ", not " + peer.timeline(), refusedSession);
    }
  }

  private Session admitPeer(Hello peer, Connection connection) throws RefusalException {
    OptionalInt protocolVersion = self.version().findCommonProtocol(peer.version());
    if (protocolVersion.isEmpty()) {
      throw new RefusalException(
          "it runs %s, which has no protocol version in common with %s; upgrade the older one"
              .formatted(self.version(), peer.version()));
    }
    if (!self.clusterId().equals(peer.clusterId())) {
      throw new RefusalException(
          "it belongs to cluster_id " + self.clusterId() + ", not " + peer.clusterId());
    }
    PeerIdentity claimed = new PeerIdentity(peer.clusterId(), peer.role(), peer.name());
    PeerIdentity certified = connection.getPeerIdentity().orElse(claimed);
    if (!certified.hasSameName(claimed)) {
      throw new RefusalException(
          "the client certificate identifies " + certified + ", not " + claimed);
    }
    Session session =
        factory
            .openSession(peer, connection)
            .orElseThrow(
                () ->
                    new RefusalException(
                        "its configuration does not admit "
                            + peer.role()
                            + " '"
                            + peer.name()
                            + "'"));
    connection.send(new Welcome(protocolVersion.getAsInt()));
    return session;
  }

  private static Optional<Message> findDenial(Connection connection, Message message) {
    return connection
        .getPeerIdentity()
        .filter(identity -> identity.role() == Role.OPERATOR)
        .flatMap(operator -> AccessPolicy.findDenial(operator, message));
  }

  private final class Handler implements ConnectionHandler {
    private long nextWarningAtNanos = clock.getMonotonicNanos();

    @Override
    public void onOpen(Connection connection) {
      ConnectionState state = new ConnectionState();
      state.lastReceivedAtNanos = clock.getMonotonicNanos();
      states.put(connection, state);
    }

    /** A message can take longer than the timeout on a slow link. */
    @Override
    public void onProgress(Connection connection) {
      ConnectionState state = states.get(connection);
      if (state != null && state.session != null) {
        state.lastReceivedAtNanos = clock.getMonotonicNanos();
      }
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      ConnectionState state = requireNonNull(states.get(connection));
      if (!MessageValidator.isConsistent(message)) {
        logWarning(
            "closed a connection, because its "
                + message.getClass().getSimpleName()
                + " is inconsistent");
        connection.close();
      } else if (state.session != null) {
        onProgress(connection);
        Optional<Message> denial = findDenial(connection, message);
        if (denial.isPresent()) {
          connection.send(denial.get());
          state.session.onDenied(message);
        } else if (message instanceof Ping) {
          connection.send(message);
        } else if (!(message instanceof Padding)) {
          state.session.onMessage(message);
        }
      } else if (!state.identified && message instanceof Hello peer) {
        state.identified = true;
        try {
          state.session = admitPeer(peer, connection);
        } catch (RefusalException e) {
          state.refusedSession = e.getSession();
          connection.send(new Refusal(requireNonNull(e.getMessage())));
        }
      } else if (!state.identified) {
        connection.close();
      } else if (state.refusedSession != null && findDenial(connection, message).isEmpty()) {
        state.refusedSession.onMessage(message);
      }
    }

    @Override
    public void onAuthenticationFailure(Connection connection, String reason) {
      logWarning("refused a connection, because " + reason);
    }

    /** Logs at a bounded rate, because anyone who reaches the port can cause this. */
    private void logWarning(String text) {
      long nowNanos = clock.getMonotonicNanos();
      if (nowNanos - nextWarningAtNanos >= 0) {
        nextWarningAtNanos = nowNanos + WARNING_INTERVAL_NANOS;
        LOGGER.warn("{}", text);
      }
    }

    @Override
    public void onClose(Connection connection) {
      ConnectionState state = states.remove(connection);
      if (state != null && state.session != null) {
        state.session.onClose();
      }
    }
  }
}
