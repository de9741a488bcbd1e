package io.crosscut.protocol.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Platform;
import io.crosscut.platform.TcpState;
import io.crosscut.protocol.message.MessageValidator;
import io.crosscut.protocol.message.SessionProtocol.Heartbeat;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.SessionProtocol.Ping;
import io.crosscut.protocol.message.SessionProtocol.Refusal;
import io.crosscut.protocol.message.SessionProtocol.Welcome;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one identified connection to a peer open, and replaces it when it fails or times out. The
 * replacement is opened while the unresponsive connection is still open, because that one can stay
 * in TCP retransmission backoff long after a partition has ended.
 *
 * <p>An overloaded peer is unresponsive too, and each replacement costs it a TLS handshake. The
 * timeouts therefore grow with the peer's recent delay. See journal/overload.md.
 */
public final class Dialer {
  /** Receives the events of the current connection on the event loop. */
  public interface Listener {
    /** Messages sent before this call may have been lost. */
    default void onConnected() {}

    void onMessage(Message message);

    default void onDisconnected() {}

    /** An attempt to connect has failed. Another follows. */
    default void onConnectFailed() {}
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Dialer.class);
  private static final long RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long REFUSAL_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(450);
  private static final long IDLE_PING_INTERVAL_NANOS = SECONDS.toNanos(5);
  private static final long SUSPICION_TIMEOUT_NANOS = MILLISECONDS.toNanos(700);
  private static final long REPLACEMENT_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long READ_IDLE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private static final long MAX_MARGIN_NANOS = SECONDS.toNanos(8);

  /** A delay extends the timeouts for this many times its length. */
  private static final int MARGIN_DECAY_DIVISOR = 4;

  /** What is known about the current connection. */
  private enum Liveness {
    /** No ping has returned yet, so a read timeout may be due to a long round trip. */
    UNCONFIRMED,
    CONFIRMED,
    /** It has timed out. Only a returned ping shows that both directions work again. */
    SUSPECTED
  }

  private final Platform platform;
  private final Endpoint peer;
  private final Hello hello;
  private final Listener listener;
  private final Connector connector;
  private @Nullable Connection connection;
  private @Nullable Connection replacement;
  private @Nullable String refusal;
  private Liveness liveness = Liveness.UNCONFIRMED;
  private long lastReceivedAtNanos;
  private long lastPingAtNanos;

  /** When an unanswered ping was sent; the first one, unless an earlier one was answered since. */
  private OptionalLong pendingPingNanos = OptionalLong.empty();

  private long roundTripNanos;
  private boolean roundTripRequested;
  private long checkDueAtNanos;
  private long marginNanos;
  private int protocolVersion;
  private boolean closed;

  /** Creates a dialer, which starts connecting in a later task of the event loop. */
  public Dialer(Platform platform, Endpoint peer, Hello hello, Listener listener) {
    this.platform = platform;
    this.peer = peer;
    this.hello = hello;
    this.listener = listener;
    lastPingAtNanos = getMonotonicNanos();
    connector = new Connector(platform, peer, new Handler());
    connector.startAttempts(0);
    scheduleCheck();
  }

  /** Ends the connection, the timers and reconnection. The listener receives no further event. */
  public void close() {
    closed = true;
    cancelReplacement();
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  /** Sends {@code message}, or drops it if there is no connection. */
  public void send(Message message) {
    if (connection != null) {
      connection.send(message);
    }
  }

  public boolean isConnected() {
    return connection != null;
  }

  public long getQueuedBytes() {
    return connection == null ? 0 : connection.getQueuedBytes();
  }

  long getMonotonicNanos() {
    return platform.clock().getMonotonicNanos();
  }

  Optional<TcpState> readTcpState() {
    return connection == null ? Optional.empty() : connection.readTcpState();
  }

  /**
   * Returns the latest round-trip time including queues, or 0 before the first measurement. It is
   * measured twice a second while it is being read, and seldom otherwise.
   */
  public long getRoundTripNanos() {
    roundTripRequested = true;
    return roundTripNanos;
  }

  /** Returns {@link #getRoundTripNanos}, or the age of an unanswered ping if that is greater. */
  public long getDelayNanos() {
    long nowNanos = getMonotonicNanos();
    return connection == null
        ? 0
        : Math.max(getRoundTripNanos(), nowNanos - pendingPingNanos.orElse(nowNanos));
  }

  /**
   * Returns the protocol version of the current connection. Until the peer has answered, that is
   * this node's lowest, which every peer that accepts the connection understands.
   */
  public int getProtocolVersion() {
    return connection == null ? hello.version().minProtocol() : protocolVersion;
  }

  /** Returns why the peer refuses this node, if it does. */
  public Optional<String> getRefusal() {
    return Optional.ofNullable(refusal);
  }

  /** Starts a round-trip measurement, unless one started within {@code maxAgeNanos}. */
  public void pingIfOlderThan(long maxAgeNanos) {
    long nowNanos = getMonotonicNanos();
    if (nowNanos - lastPingAtNanos >= maxAgeNanos) {
      lastPingAtNanos = nowNanos;
      pendingPingNanos = OptionalLong.of(pendingPingNanos.orElse(nowNanos));
      roundTripRequested = false;
      send(new Ping(nowNanos));
    }
  }

  /** All dialers of a process check at the same instants, so that they share one wake-up. */
  private void scheduleCheck() {
    long nowNanos = getMonotonicNanos();
    checkDueAtNanos =
        nowNanos + CHECK_INTERVAL_NANOS - Math.floorMod(nowNanos, CHECK_INTERVAL_NANOS);
    platform.loop().schedule(checkDueAtNanos - nowNanos, this::checkLiveness);
  }

  private void checkLiveness() {
    if (closed) {
      return;
    }
    long nowNanos = getMonotonicNanos();
    // Time in which this process was paused does not count toward the peer's timeout.
    lastReceivedAtNanos +=
        Math.clamp(nowNanos - checkDueAtNanos, 0, nowNanos - lastReceivedAtNanos);
    scheduleCheck();
    if (connection == null) {
      return;
    }
    long unresponsiveNanos = nowNanos - lastReceivedAtNanos;
    if (unresponsiveNanos > READ_IDLE_TIMEOUT_NANOS + marginNanos) {
      if (liveness == Liveness.UNCONFIRMED) {
        raiseMargin(unresponsiveNanos);
      }
      connection.close();
      return;
    }
    if (liveness == Liveness.CONFIRMED
        && unresponsiveNanos > SUSPICION_TIMEOUT_NANOS + marginNanos) {
      liveness = Liveness.SUSPECTED;
      connector.startAttempts(0);
    }
    if (liveness == Liveness.SUSPECTED || unresponsiveNanos > SUSPICION_TIMEOUT_NANOS) {
      pingIfOlderThan(0);
    } else {
      marginNanos = Math.max(0, marginNanos - CHECK_INTERVAL_NANOS / MARGIN_DECAY_DIVISOR);
      pingIfOlderThan(roundTripRequested ? PING_INTERVAL_NANOS : IDLE_PING_INTERVAL_NANOS);
    }
  }

  /** Records that the peer's host was reachable, and yet the peer took {@code delayNanos}. */
  private void raiseMargin(long delayNanos) {
    marginNanos = Math.clamp(delayNanos, marginNanos, MAX_MARGIN_NANOS);
  }

  private void adoptConnection(Connection opened) {
    connection = opened;
    replacement = null;
    liveness = Liveness.UNCONFIRMED;
    lastReceivedAtNanos = getMonotonicNanos();
    protocolVersion = hello.version().minProtocol();
    opened.send(hello);
    pendingPingNanos = OptionalLong.empty();
    pingIfOlderThan(0);
    listener.onConnected();
  }

  /** The delay lets a peer that was only paused answer on {@code suspected}. */
  private void scheduleReplacement(Connection suspected, Connection opened) {
    replacement = opened;
    platform
        .loop()
        .schedule(
            REPLACEMENT_DELAY_NANOS,
            () -> {
              if (opened.equals(replacement)) {
                suspected.close();
              }
            });
  }

  private void cancelReplacement() {
    connector.stopAttempts();
    if (replacement != null) {
      replacement.close();
      replacement = null;
    }
  }

  private boolean needsConnection() {
    return !closed
        && (connection == null || (liveness == Liveness.SUSPECTED && replacement == null));
  }

  private void handleRefusal(Connection refused, String reason) {
    if (!closed && !reason.equals(refusal)) {
      LOGGER.error("the connection to {} is refused, because {}", peer, reason);
    }
    refusal = reason;
    refused.close();
    if (needsConnection()) {
      connector.stopAttempts();
      connector.startAttempts(REFUSAL_DELAY_NANOS);
    }
  }

  private final class Handler implements ConnectionHandler {
    @Override
    public void onOpen(Connection opened) {
      raiseMargin(connector.getSetupNanos());
      PeerIdentity expected = new PeerIdentity(hello.clusterId(), peer.role(), peer.name());
      PeerIdentity actual = opened.getPeerIdentity().orElse(expected);
      if (!needsConnection()) {
        opened.close();
      } else if (!actual.hasSameName(expected)) {
        handleRefusal(opened, "its certificate identifies " + actual + ", not " + expected);
      } else {
        connector.stopAttempts();
        if (connection == null) {
          adoptConnection(opened);
        } else {
          scheduleReplacement(connection, opened);
        }
      }
    }

    @Override
    public void onProgress(Connection sender) {
      if (sender.equals(connection)) {
        long unresponsiveNanos = getMonotonicNanos() - lastReceivedAtNanos;
        lastReceivedAtNanos += unresponsiveNanos;
        if (unresponsiveNanos > SUSPICION_TIMEOUT_NANOS) {
          raiseMargin(unresponsiveNanos);
        }
      }
    }

    @Override
    public void onMessage(Connection sender, Message message) {
      if (!sender.equals(connection)) {
        return;
      }
      onProgress(sender);
      if (message instanceof Refusal(String reason)) {
        handleRefusal(sender, reason);
        return;
      }
      if (!MessageValidator.isConsistent(message)) {
        handleRefusal(sender, "it has sent an inconsistent " + message.getClass().getSimpleName());
        return;
      }
      if (message instanceof Ping(long sentAtNanos)) {
        // Other messages can precede a refusal.
        refusal = null;
        roundTripNanos = lastReceivedAtNanos - sentAtNanos;
        pendingPingNanos =
            sentAtNanos == lastPingAtNanos
                ? OptionalLong.empty()
                : OptionalLong.of(lastPingAtNanos);
        liveness = Liveness.CONFIRMED;
        cancelReplacement();
      } else if (message instanceof Welcome welcome) {
        refusal = null;
        protocolVersion = welcome.protocolVersion();
      } else if (!(message instanceof Heartbeat)) {
        listener.onMessage(message);
      }
    }

    @Override
    public void onAuthenticationFailure(Connection failed, String reason) {
      // A rotation ends working connections. The next attempt shows whether the peer has a new key.
      if (!failed.equals(connection) || liveness == Liveness.UNCONFIRMED) {
        handleRefusal(failed, reason);
      }
    }

    @Override
    public void onClose(Connection ended) {
      if (ended.equals(connection)) {
        connection = null;
        listener.onDisconnected();
        if (replacement != null) {
          adoptConnection(replacement);
        }
      } else if (ended.equals(replacement)) {
        replacement = null;
      } else if (!closed && connection == null) {
        listener.onConnectFailed();
      }
      if (needsConnection()) {
        connector.startAttempts(refusal == null ? RECONNECT_DELAY_NANOS : REFUSAL_DELAY_NANOS);
      }
    }
  }
}
