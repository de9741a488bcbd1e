package io.crosscut.protocol.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import java.util.HashSet;
import java.util.Set;

/**
 * Starts overlapping connection attempts, so that one succeeds soon after a partition ends and none
 * needs a short timeout. Attempts that have reached the peer's host overlap less, because each
 * costs a slow or paused peer a TLS handshake.
 */
final class Connector {
  private static final long ATTEMPT_INTERVAL_NANOS = MILLISECONDS.toNanos(150);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long HANDSHAKE_OVERLAP_DELAY_NANOS = MILLISECONDS.toNanos(700);
  private static final int MAX_ATTEMPT_COUNT = 16;
  private static final int MAX_HANDSHAKE_COUNT = 2;

  private final Platform platform;
  private final Endpoint peer;
  private final ConnectionHandler handler;
  private final Set<Attempt> attempts = new HashSet<>();
  private final Set<Attempt> handshakes = new HashSet<>();
  private long handshakeStartedAtNanos;
  private long setupNanos;
  private long timerGeneration;
  private boolean running;

  /** {@code handler} receives the events of every attempt, and closes those it does not need. */
  Connector(Platform platform, Endpoint peer, ConnectionHandler handler) {
    this.platform = platform;
    this.peer = peer;
    this.handler = handler;
  }

  void startAttempts(long delayNanos) {
    if (!running) {
      running = true;
      scheduleAttempt(delayNanos);
    }
  }

  void stopAttempts() {
    running = false;
  }

  /** Returns how long the most recently opened connection took to open. */
  long getSetupNanos() {
    return setupNanos;
  }

  private void scheduleAttempt(long delayNanos) {
    long generation = ++timerGeneration;
    platform
        .loop()
        .schedule(
            delayNanos,
            () -> {
              if (running && generation == timerGeneration) {
                scheduleAttempt(ATTEMPT_INTERVAL_NANOS);
                startAttemptWithinLimits();
              }
            });
  }

  private void startAttemptWithinLimits() {
    if (attempts.size() < MAX_ATTEMPT_COUNT && isHandshakeAllowed()) {
      Attempt attempt = new Attempt();
      attempts.add(attempt);
      platform.network().connectToNode(peer.name(), peer.address(), attempt);
    }
  }

  private boolean isHandshakeAllowed() {
    return handshakes.isEmpty()
        || (handshakes.size() < MAX_HANDSHAKE_COUNT
            && platform.clock().getMonotonicNanos() - handshakeStartedAtNanos
                > HANDSHAKE_OVERLAP_DELAY_NANOS);
  }

  private final class Attempt implements ConnectionHandler {
    private final long startedAtNanos = platform.clock().getMonotonicNanos();
    private boolean abandoned;

    @Override
    public void onProgress(Connection connection) {
      if (!attempts.contains(this)) {
        handler.onProgress(connection);
      } else if (running && isHandshakeAllowed()) {
        handshakes.add(this);
        handshakeStartedAtNanos = platform.clock().getMonotonicNanos();
      } else {
        abandoned = true;
        connection.close();
      }
    }

    @Override
    public void onOpen(Connection connection) {
      endAttempt();
      setupNanos = platform.clock().getMonotonicNanos() - startedAtNanos;
      handler.onOpen(connection);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      handler.onMessage(connection, message);
    }

    @Override
    public void onAuthenticationFailure(Connection connection, String reason) {
      handler.onAuthenticationFailure(connection, reason);
    }

    @Override
    public void onClose(Connection connection) {
      if (endAttempt() && running && attempts.isEmpty()) {
        scheduleAttempt(RETRY_DELAY_NANOS);
      }
      if (!abandoned) {
        handler.onClose(connection);
      }
    }

    private boolean endAttempt() {
      handshakes.remove(this);
      return attempts.remove(this);
    }
  }
}
