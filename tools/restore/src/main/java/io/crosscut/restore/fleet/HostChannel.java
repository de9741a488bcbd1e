package io.crosscut.restore.fleet;

import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.message.HostProtocol;
import io.crosscut.protocol.message.HostProtocol.HostPrepared;
import io.crosscut.protocol.message.HostProtocol.HostReport;
import io.crosscut.protocol.message.HostProtocol.TransactionDecisions;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What {@code promote} knows of one host, on the event loop. A lost connection resets it. */
final class HostChannel implements Dialer.Listener {
  private final Platform platform;
  private final HostConfig host;
  private final Dialer dialer;
  private final Consumer<TransactionDecisions> decisionListener;
  private final Runnable changeListener;
  private final Map<Class<?>, Object> sentVersionsByType = new HashMap<>();
  private @Nullable HostReport report;
  private @Nullable HostPrepared prepared;
  private long absentSinceNanos;
  private int failureCount;

  HostChannel(
      Platform platform,
      HostConfig host,
      Hello hello,
      Consumer<TransactionDecisions> decisionListener,
      Runnable changeListener) {
    this.platform = platform;
    this.host = host;
    this.decisionListener = decisionListener;
    this.changeListener = changeListener;
    absentSinceNanos = platform.clock().getMonotonicNanos();
    dialer =
        new Dialer(platform, new Endpoint(Role.OPERATOR, host.name(), host.address()), hello, this);
  }

  Optional<HostReport> findReport() {
    return Optional.ofNullable(report);
  }

  Optional<HostPrepared> findReply(long requestId) {
    return Optional.ofNullable(prepared).filter(reply -> reply.id() == requestId);
  }

  /** Returns how many attempts of the host have failed since {@link #resetFailureCount}. */
  int getFailureCount() {
    return failureCount;
  }

  void resetFailureCount() {
    failureCount = 0;
  }

  boolean isAbsentFor(Duration timeout) {
    return report == null
        && platform.clock().getMonotonicNanos() - absentSinceNanos >= timeout.toNanos();
  }

  String describeAbsence() {
    return "host '%s' at %s %s"
        .formatted(
            host.name(),
            host.address(),
            dialer
                .getRefusal()
                .map(reason -> "refuses the connection, because " + reason)
                .orElse("does not answer"));
  }

  /** Sends {@code message}, unless this connection has had one of its type and {@code version}. */
  void sendOnce(HostProtocol message, Object version) {
    if (report != null && !version.equals(sentVersionsByType.put(message.getClass(), version))) {
      dialer.send(message);
    }
  }

  void close() {
    dialer.close();
  }

  @Override
  public void onMessage(Message message) {
    switch (message) {
      case HostReport received -> {
        failureCount += received.failure() == null ? 0 : 1;
        report = received;
      }
      case HostPrepared received -> prepared = received;
      case TransactionDecisions received -> decisionListener.accept(received);
      default -> {}
    }
    changeListener.run();
  }

  @Override
  public void onDisconnected() {
    if (report != null) {
      absentSinceNanos = platform.clock().getMonotonicNanos();
    }
    report = null;
    prepared = null;
    sentVersionsByType.clear();
  }
}
