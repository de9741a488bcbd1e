package io.crosscut.protocol.transport;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Network;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.tls.Credentials;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one identity. It reloads the credentials when their files change, applies them
 * to open connections, and bounds the send queues.
 */
final class TlsConnections {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsConnections.class);
  private static final long RELOAD_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long EXPIRY_CHECK_INTERVAL_NANOS = HOURS.toNanos(6);

  private final EventLoop loop;
  private final Worker worker;
  private final Set<NettyConnection> authenticated = new HashSet<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final FileReloader trustReloader =
      new FileReloader("trust.pem", Credentials::reloadTrust);
  private final FileReloader keyReloader = new FileReloader("key file", Credentials::reloadKey);
  private volatile Credentials credentials;

  TlsConnections(EventLoop loop, Credentials credentials) {
    this.loop = loop;
    this.credentials = credentials;
    worker = loop.createWorker("tls-reload");
    warnOfExpiry();
    scheduleReload();
    loop.scheduleRepeatedly(EXPIRY_CHECK_INTERVAL_NANOS, this::warnOfExpiry);
  }

  Credentials getCredentials() {
    return credentials;
  }

  void addAuthenticated(NettyConnection connection) {
    authenticated.add(connection);
  }

  void removeConnection(NettyConnection connection) {
    authenticated.remove(connection);
  }

  /** Records a change of the bytes in any connection's send queue. Thread-safe. */
  void addQueuedBytes(long byteCount) {
    queuedBytes.addAndGet(byteCount);
  }

  /** Closes the connections with the longest queues until all fit within the limit. */
  void enforceQueueLimit() {
    // queuedBytes includes closed connections until their threads have released the buffers.
    while (queuedBytes.get() > Network.MAX_QUEUED_BYTES
        && authenticated.stream().mapToLong(NettyConnection::getQueuedBytes).sum()
            > Network.MAX_QUEUED_BYTES) {
      Collections.max(authenticated, Comparator.comparingLong(NettyConnection::getQueuedBytes))
          .closeAfterOverflow();
    }
  }

  private void scheduleReload() {
    Credentials current = credentials;
    loop.schedule(
        RELOAD_INTERVAL_NANOS,
        () ->
            worker.submit(
                () -> keyReloader.reloadFile(trustReloader.reloadFile(current)),
                this::applyCredentials));
  }

  private void applyCredentials(Credentials reloaded) {
    boolean changed = !reloaded.equals(credentials);
    credentials = reloaded;
    Instant now = Instant.now();
    for (NettyConnection connection : List.copyOf(authenticated)) {
      if (changed || now.isAfter(connection.getPeerExpiry())) {
        connection.verifyPeer();
      }
    }
    scheduleReload();
  }

  private void warnOfExpiry() {
    if (Instant.now().plus(Credentials.EXPIRY_WARNING_PERIOD).isAfter(credentials.getExpiry())) {
      LOGGER.warn(
          "the certificate expires at {}; run 'crosscut certificates rotate'",
          credentials.getExpiry());
    }
  }

  /** Each file has its own, so that an invalid key file delays no revocation. */
  private static final class FileReloader {
    private final String fileName;
    private final UnaryOperator<Credentials> reader;
    private @Nullable String lastError;

    FileReloader(String fileName, UnaryOperator<Credentials> reader) {
      this.fileName = fileName;
      this.reader = reader;
    }

    Credentials reloadFile(Credentials current) {
      try {
        Credentials reloaded = reader.apply(current);
        if (!reloaded.equals(current)) {
          LOGGER.info("loaded the new {}", fileName);
        }
        lastError = null;
        return reloaded;
      } catch (UsageException e) {
        if (!Objects.equals(lastError, e.getMessage())) {
          LOGGER.error("keeping the previous {}: {}", fileName, e.getMessage());
        }
        lastError = e.getMessage();
        return current;
      }
    }
  }
}
